package org.trackpicture.core.cluster;

/**
 * The cluster versions that this build implements: its own and the previous one.
 *
 * <p>What a post sends, stores and decides follows the version in the roster, and for a shard the
 * version in its grant, never the build. A build may append a tagged field or a {@code MessageType}
 * at any time if the previous build can ignore it. Every other change, and any new field of a
 * decided value, waits until {@code admin finalize-upgrade} has raised the roster's version.
 */
public final class ClusterVersions {
  /** The version of every cluster that an earlier release started, which had no such number. */
  public static final int FIRST = 7;

  /** The version that release 0.5.0 introduces. */
  public static final int V8 = 8;

  public static final int NEWEST = V8;
  public static final int OLDEST = Math.max(FIRST, NEWEST - 1);

  private ClusterVersions() {}

  public static boolean isSupported(int clusterVersion) {
    return clusterVersion >= OLDEST && clusterVersion <= NEWEST;
  }

  /** Returns why this build cannot run in a cluster of the unsupported {@code clusterVersion}. */
  public static String describeMismatch(int clusterVersion) {
    return "the cluster has version "
        + clusterVersion
        + (clusterVersion > NEWEST
            ? ", but this build implements versions up to " + NEWEST + "; install a newer build"
            : ", but this build implements versions from "
                + OLDEST
                + "; install the previous release and run admin finalize-upgrade");
  }
}
