package org.trackpicture.lab.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Precision;
import org.trackpicture.server.config.ClusterSpec;

/**
 * The posts of a lab and their shared settings.
 *
 * @param tls whether the HTTP API uses TLS
 * @param adjustableClocks whether posts run under libfaketime, which {@code skew-clock} requires
 */
public record LabSpec(
    List<LabPost> posts,
    boolean tls,
    Precision precision,
    long expiryMillis,
    int standbyCount,
    boolean autoMerge,
    boolean adjustableClocks) {
  public static final int MIN_POST_COUNT = 2;
  public static final int MAX_POST_COUNT = 250;

  public LabSpec {
    posts = List.copyOf(posts);
    checkPostCount(posts.size());
    if (posts.stream().map(LabPost::name).distinct().count() != posts.size()) {
      throw new LabException(
          "post names must be unique: " + posts.stream().map(LabPost::name).toList());
    }
    if (posts.stream().map(post -> post.link() == null).distinct().count() != 1) {
      throw new LabException("either every post or no post must have a link");
    }
  }

  /** Returns {@code postCount} posts on loopback, with plain HTTP. */
  public static LabSpec createLoopback(int postCount) {
    checkPostCount(postCount);
    List<LabPost> posts =
        IntStream.range(0, postCount)
            .mapToObj(LabPost::getDefaultName)
            .map(name -> new LabPost(name, null, name, List.of(), true))
            .toList();
    return new LabSpec(
        posts,
        false,
        Precision.STANDARD,
        ClusterSpec.DEFAULT_EXPIRY_MILLIS,
        ClusterSettings.DEFAULT_STANDBY_COUNT,
        false,
        false);
  }

  /** Returns the posts of {@code clusterCount} such clusters, with different names. */
  LabSpec repeatPosts(int clusterCount) {
    List<LabPost> repeated = new ArrayList<>();
    for (int cluster = 0; cluster < clusterCount; cluster++) {
      for (LabPost post : posts) {
        repeated.add(
            new LabPost(
                getRepeatedName(post.name(), cluster),
                post.link(),
                post.failureDomain(),
                post.preferredStandbys(),
                post.voter(),
                post.backupLink(),
                post.site()));
      }
    }
    return new LabSpec(
        repeated, tls, precision, expiryMillis, standbyCount, autoMerge, adjustableClocks);
  }

  static String getRepeatedName(String postName, int cluster) {
    return cluster == 0 ? postName : postName + "." + cluster;
  }

  public boolean hasLinks() {
    return posts.get(0).link() != null;
  }

  /**
   * Returns whether there are over two posts per processor. The lab's JVMs then use only the quick
   * compiler: on 2 cores the optimizing one took 40% of the first minute, and delayed heartbeats
   * enough to cause takeovers (journal/lab.md).
   */
  public boolean overloadsMachine() {
    return posts.size() > 2 * Runtime.getRuntime().availableProcessors();
  }

  public List<String> getPostNames() {
    return posts.stream().map(LabPost::name).toList();
  }

  /** Throws a {@link LabException} for an unknown {@code postName}. */
  public int getPostIndex(String postName) {
    int index = getPostNames().indexOf(postName);
    if (index < 0) {
      throw new LabException(
          "unknown post '" + postName + "'; the posts are " + String.join(", ", getPostNames()));
    }
    return index;
  }

  private static void checkPostCount(int postCount) {
    if (postCount < MIN_POST_COUNT || postCount > MAX_POST_COUNT) {
      throw new LabException(
          "post count " + postCount + " is outside " + MIN_POST_COUNT + ".." + MAX_POST_COUNT);
    }
  }
}
