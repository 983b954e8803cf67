package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.TimeBase;

/**
 * The paths to one peer, which are the pairs of bearers that share a network. Each post states its
 * current bearer in its {@link PathProbe}s, and both use the first path that has no earlier bearer
 * at either end. Only a post with several bearers probes them.
 *
 * <p>All times are on the clock of the {@link FailureDetector}.
 */
final class PathSelector {
  static final long MAX_PROBE_INTERVAL_MILLIS = 10_000;

  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int MISSED_REPLY_COUNT = 3;

  /** 17 times a probe, so that one probe to each post takes 6% of an idle bearer. */
  private static final long PROBE_SPACING_BITS = 10_000;

  /** Probes are this much rarer on a slow bearer that is in use. */
  private static final int BUSY_BEARER_FACTOR = 8;

  private static final int ANNOUNCEMENT_COUNT = 2;

  /** A loss of a third in one direction is below this, and a radio's usual loss far above it. */
  private static final double MIN_REPLY_FRACTION = 0.75;

  /** The weight that a probe or a reply keeps with each further probe. */
  private static final double PROBE_DECAY = 0.96;

  private static final class Path {
    final BearerPair pair;
    final int remoteKbps;
    long nextProbeMillis = NEVER;
    long lastProbeMillis = NEVER;
    int announcementCount;
    double probeWeight;
    double replyWeight;

    /** When the path last worked in both directions. */
    long contactMillis = NEVER;

    Path(BearerPair pair, int remoteKbps) {
      this.pair = pair;
      this.remoteKbps = remoteKbps;
    }
  }

  private final Peer peer;
  private final LinkContext context;
  private final LocalBearers bearers;
  private List<Path> paths = List.of();
  private PathProbe report = new PathProbe((short) 0, 0, 0, false);
  private int primaryKbps = AccessLink.SLOW_KBPS;
  private long lastAnswerMillis = NEVER;

  PathSelector(Peer peer, LinkContext context) {
    this.peer = peer;
    this.context = context;
    bearers = context.bearers();
  }

  /** Both posts list their paths in the same order. */
  void setPosts(RosterPost localPost, RosterPost remotePost) {
    List<Path> newPaths = new ArrayList<>();
    for (BearerPair pair : localPost.getBearerPairs(remotePost)) {
      Path path = findPath(pair);
      int remoteKbps = remotePost.getBearers().get(pair.remote()).linkKbps();
      newPaths.add(
          path != null && path.remoteKbps == remoteKbps ? path : new Path(pair, remoteKbps));
    }
    newPaths.sort(
        Comparator.<Path>comparingInt(path -> path.pair.local() + path.pair.remote())
            .thenComparingInt(
                path -> localPost.id() < remotePost.id() ? path.pair.local() : path.pair.remote()));
    paths = newPaths;
    primaryKbps = remotePost.linkKbps();
  }

  /** Returns null if the two posts share no network. */
  @Nullable BearerPair selectPair() {
    return paths.stream()
        .map(path -> path.pair)
        .min(Comparator.comparing(this::hasFailedEnd))
        .orElse(null);
  }

  private boolean hasFailedEnd(BearerPair pair) {
    return pair.local() < bearers.getCurrent().index || pair.remote() < report.currentBearer();
  }

  /** Returns the roster's rate of the peer's end of {@code pair}, or of its first bearer. */
  int getRemoteKbps(@Nullable BearerPair pair) {
    Path path = findPath(pair);
    return path == null ? primaryKbps : path.remoteKbps;
  }

  int getKbps(BearerPair pair) {
    return findPath(pair) == null
        ? 0
        : Math.min(getRemoteKbps(pair), bearers.getBearer(pair.local()).configuredKbps);
  }

  /** Answers {@code probe}. Returns whether the peer has changed its bearer. */
  boolean recordProbe(PathProbe probe, BearerPair pair, long nowMillis) {
    if (probe.isReply()) {
      countReply(findPath(pair), nowMillis);
      recordAnswer(pair, 0, nowMillis);
    } else if (findPath(pair) != null) {
      transmitProbe(pair, true);
    }
    int previousBearer = report.currentBearer();
    if (report.processId() != probe.processId() || report.revision() <= probe.revision()) {
      report = probe;
    }
    return report.currentBearer() != previousBearer;
  }

  /** The probes that an outage has lost say nothing about the path after it. */
  private void countReply(@Nullable Path path, long nowMillis) {
    if (path != null) {
      boolean endsOutage =
          nowMillis - path.contactMillis > 2L * MISSED_REPLY_COUNT * getIntervalMillis(path);
      path.probeWeight = endsOutage ? 1 : path.probeWeight;
      path.replyWeight = endsOutage ? 1 : path.replyWeight + 1;
    }
  }

  /**
   * Returns whether every path from that bearer loses so many datagrams that it could carry no
   * role.
   */
  boolean isLossyOn(int bearerIndex) {
    return paths.stream()
        .filter(path -> path.pair.local() == bearerIndex)
        .allMatch(
            path ->
                hasHeartbeats(path)
                    ? peer.progress.isLossy()
                    : path.replyWeight + 1 < MIN_REPLY_FRACTION * path.probeWeight);
  }

  private boolean hasHeartbeats(Path path) {
    return path.pair.equals(peer.getPair())
        && peer.route.isDirect()
        && peer.detector.getSharedInterest() != null;
  }

  /** Records an answer to a datagram that arrived {@code holdMillis} before the peer answered. */
  void recordAnswer(BearerPair pair, long holdMillis, long nowMillis) {
    Path path = bearers.hasBackup() ? findPath(pair) : null;
    if (path != null) {
      path.contactMillis = Math.max(path.contactMillis, nowMillis - holdMillis);
      lastAnswerMillis = nowMillis;
    }
  }

  /** A peer that pauses is late on all paths, so each is compared with its last answer. */
  boolean isAnsweringOn(int bearerIndex, long nowMillis) {
    long newestMillis = Math.max(lastAnswerMillis, nowMillis - TimeBase.VOTE_BOUND_MILLIS);
    for (Path path : paths) {
      if (path.pair.local() == bearerIndex
          && newestMillis - path.contactMillis <= MISSED_REPLY_COUNT * getIntervalMillis(path)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the peer has answered on a fast bearer of its own since the given time. */
  boolean hasFastContactSince(long sinceMillis) {
    return paths.stream()
        .anyMatch(
            path -> path.contactMillis >= sinceMillis && path.remoteKbps >= AccessLink.SLOW_KBPS);
  }

  /** Returns whether a path leads from that bearer to a fast one of the peer. */
  boolean hasFastEndFrom(int bearerIndex) {
    return paths.stream()
        .anyMatch(
            path -> path.pair.local() == bearerIndex && path.remoteKbps >= AccessLink.SLOW_KBPS);
  }

  /** Probes every path at once, because the peer can have changed its bearer too. */
  void announceBearer() {
    for (Path path : paths) {
      if (path.pair.local() >= bearers.getCurrent().index) {
        path.announcementCount = ANNOUNCEMENT_COUNT;
        path.nextProbeMillis = 0;
      }
    }
  }

  void transmitDueProbes(long nowMillis) {
    for (Path path : paths) {
      if (path.nextProbeMillis == NEVER) {
        // The phase differs between peers, so that a bearer gets its replies evenly.
        path.nextProbeMillis = nowMillis + context.random().nextLong(getIntervalMillis(path));
      }
      boolean isUrgent =
          bearers.isCurrentInDoubt(nowMillis)
              && path.pair.local() != bearers.getCurrent().index
              && path.lastProbeMillis != NEVER
              && nowMillis - path.lastProbeMillis >= getIdleIntervalMillis(path);
      if (nowMillis < path.nextProbeMillis && !isUrgent) {
        continue;
      }
      boolean announces = path.announcementCount > 0;
      if (announces || !hasHeartbeats(path)) {
        path.probeWeight = PROBE_DECAY * path.probeWeight + 1;
        path.replyWeight *= PROBE_DECAY;
        transmitProbe(path.pair, false);
      }
      path.announcementCount -= announces ? 1 : 0;
      path.lastProbeMillis = nowMillis;
      path.nextProbeMillis =
          nowMillis + (announces ? TimeBase.RELAY_HEARTBEAT_MILLIS : getIntervalMillis(path));
    }
  }

  private void transmitProbe(BearerPair pair, boolean isReply) {
    bearers
        .getBearer(pair.local())
        .transmitDatagram(peer.id, pair.remote(), bearers.createProbe(isReply).encodeDatagram());
  }

  private long getIntervalMillis(Path path) {
    AccessLink current = bearers.getCurrent();
    boolean isBusy =
        path.pair.local() >= current.index
            && ((current.isSlow() && path.pair.local() == current.index)
                || (path.remoteKbps < AccessLink.SLOW_KBPS
                    && path.pair.remote() == report.currentBearer()));
    return Math.min(
        MAX_PROBE_INTERVAL_MILLIS, getIdleIntervalMillis(path) * (isBusy ? BUSY_BEARER_FACTOR : 1));
  }

  private long getIdleIntervalMillis(Path path) {
    return Math.max(
        TimeBase.HEARTBEAT_MILLIS,
        context.postCount().getAsInt() * PROBE_SPACING_BITS / getKbps(path.pair));
  }

  private @Nullable Path findPath(@Nullable BearerPair pair) {
    for (Path path : paths) {
      if (path.pair.equals(pair)) {
        return path;
      }
    }
    return null;
  }
}
