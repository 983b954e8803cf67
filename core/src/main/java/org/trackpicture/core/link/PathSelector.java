package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.TimeBase;

/**
 * Selects the path to one peer among the pairs of bearers that share a network.
 *
 * <p>Each end decides only on which paths it does not hear the other, and says so in the {@link
 * BearerProbe}s that it sends on every path. Both use the first path that neither has marked as
 * failed, so they agree without a negotiation. A path fails only while the peer is heard on
 * another, so a peer that stops or pauses changes nothing.
 *
 * <p>All times are on the clock of the {@link FailureDetector}.
 */
final class PathSelector {
  static final long MAX_PROBE_INTERVAL_MILLIS = 10_000;

  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int MISSED_HEARTBEAT_COUNT = 3;
  private static final int MISSED_PROBE_COUNT = 4;

  /** 17 times a probe, so that one probe of each post takes 6% of an idle bearer. */
  private static final long PROBE_SPACING_BITS = 10_000;

  /** Probes are this much rarer on the selected path, and on a slow bearer that is in use. */
  private static final int BUSY_PATH_FACTOR = 8;

  private static final long REPEAT_DELAY_MILLIS = 100;

  /** A peer that is silent on all paths for this long can have restarted. */
  private static final long CONTACT_TIMEOUT_MILLIS = 2_000;

  /** A failed path must work for this long. The time doubles whenever the path fails again soon. */
  private static final long MIN_RETURN_DELAY_MILLIS = 5_000;

  private static final long MAX_RETURN_DELAY_MILLIS = 40_000;

  private static final class Path {
    final BearerPair pair;
    final SilenceMeter silence = new SilenceMeter();
    int remoteKbps;
    boolean hasFailed;
    boolean isReplyDue;
    long lastArrivalMillis = NEVER;
    long heardSinceMillis;
    long lastProbeMillis = NEVER;
    long recoveredAtMillis = NEVER;
    long returnDelayMillis;

    Path(BearerPair pair) {
      this.pair = pair;
    }
  }

  private final Peer peer;
  private final LinkContext context;
  private List<Path> paths = List.of();
  private @Nullable Path selected;
  private @Nullable BearerProbe report;
  private boolean hasAlternatives;
  private long revision;
  private int announcementCount;
  private long lastArrivalMillis = NEVER;

  /** When the selected path was selected, or the peer was last not monitored. */
  private long expectedSinceMillis;

  PathSelector(Peer peer, LinkContext context) {
    this.peer = peer;
    this.context = context;
  }

  /** Both posts list their paths in the same order. */
  void setPosts(RosterPost localPost, RosterPost remotePost, long nowMillis) {
    List<Bearer> localBearers = localPost.getBearers();
    List<Bearer> remoteBearers = remotePost.getBearers();
    List<Path> newPaths = new ArrayList<>();
    for (BearerPair pair : localPost.getBearerPairs(remotePost)) {
      Path path = findPath(pair);
      path = path == null ? new Path(pair) : path;
      path.remoteKbps = remoteBearers.get(pair.remote()).linkKbps();
      newPaths.add(path);
    }
    newPaths.sort(
        Comparator.<Path>comparingInt(path -> path.pair.local() + path.pair.remote())
            .thenComparingInt(
                path -> localPost.id() < remotePost.id() ? path.pair.local() : path.pair.remote()));
    paths = newPaths;
    hasAlternatives = localBearers.size() > 1 || paths.size() > 1;
    selectPath(nowMillis);
  }

  /** Returns null if the two posts share no network. */
  @Nullable BearerPair getSelectedPair() {
    return selected == null ? null : selected.pair;
  }

  /** Returns the roster's rate of the peer's end of the selected path, or 0. */
  int getRemoteKbps() {
    return selected == null ? 0 : selected.remoteKbps;
  }

  /** Returns the bearer that paces the traffic, which without a path takes an intermediate post. */
  LocalBearer getLocalBearer() {
    return selected != null
            && isUsable(selected)
            && (paths.size() > 1 || peer.route.isHeardDirectly())
        ? context.bearers().getBearer(selected.pair.local())
        : context.bearers().getCurrent();
  }

  /** Returns whether the selected path works in both directions. */
  boolean isInContact(long nowMillis) {
    return selected != null
        && isUsable(selected)
        && nowMillis - selected.lastArrivalMillis <= CONTACT_TIMEOUT_MILLIS
        && (paths.size() > 1 || isOnlyPathStable(selected, nowMillis));
  }

  /** An only path carries traffic as soon as it can, but the post returns to its bearer later. */
  private boolean isOnlyPathStable(Path path, long nowMillis) {
    return peer.route.isHeardDirectly()
        && (path.pair.local() >= context.bearers().getCurrent().index
            || nowMillis - path.heardSinceMillis >= MIN_RETURN_DELAY_MILLIS);
  }

  /** Records any datagram that the peer itself has sent on {@code pair}. */
  void recordArrival(BearerPair pair, long nowMillis) {
    Path arrivalPath = hasAlternatives ? findPath(pair) : null;
    if (arrivalPath == null) {
      return;
    }
    long gapMillis = nowMillis - lastArrivalMillis;
    lastArrivalMillis = nowMillis;
    for (Path path : paths) {
      if (path == arrivalPath) {
        recordPathArrival(path, nowMillis);
      } else if (gapMillis > CONTACT_TIMEOUT_MILLIS && isExpected(path)) {
        path.silence.extendTimeout();
      } else if (!path.hasFailed && path.silence.addSilence(gapMillis, getTimeoutMillis(path))) {
        setFailed(path, true, nowMillis);
      }
    }
  }

  private void recordPathArrival(Path path, long nowMillis) {
    if (nowMillis - path.lastArrivalMillis
            > (paths.size() > 1
                ? MISSED_HEARTBEAT_COUNT * getProbeIntervalMillis(path)
                : CONTACT_TIMEOUT_MILLIS)
        || (paths.size() == 1 && !peer.route.isHeardDirectly())) {
      path.heardSinceMillis = nowMillis;
    }
    if (path.hasFailed
        && (nowMillis - path.heardSinceMillis >= path.returnDelayMillis
            || paths.stream().noneMatch(this::isUsable))) {
      setFailed(path, false, nowMillis);
    }
    path.lastArrivalMillis = nowMillis;
    path.silence.recordArrival();
  }

  void recordProbe(BearerProbe probe, BearerPair pair, long nowMillis) {
    if (report == null
        || report.processId() != probe.processId()
        || report.revision() <= probe.revision()) {
      report = probe;
      selectPath(nowMillis);
    }
    Path path = findPath(pair);
    if (path != null && path != selected) {
      path.isReplyDue |= probe.requestsReply();
    }
  }

  void markBearerFailed(int bearerIndex, long nowMillis) {
    for (Path path : paths) {
      if (path.pair.local() == bearerIndex && !path.hasFailed) {
        setFailed(path, true, nowMillis);
      }
    }
  }

  void transmitDueProbes(long nowMillis) {
    if (paths.size() < 2 || selected == null) {
      return;
    }
    if (!isExpected(selected)) {
      expectedSinceMillis = nowMillis;
    } else if (nowMillis - expectedSinceMillis < peer.path.getRoundTripMillis()) {
      // The peer cannot know yet that it must send heartbeats on this path.
      selected.silence.recordArrival();
    }
    boolean isSearching = isSelectedPathLate(selected, nowMillis);
    for (Path path : paths) {
      boolean requestsReply = isSearching && path != selected;
      boolean announces = announcementCount > 0 && path == selected;
      long intervalMillis =
          announces || path.isReplyDue
              ? REPEAT_DELAY_MILLIS
              : requestsReply ? TimeBase.HEARTBEAT_MILLIS : getProbeIntervalMillis(path);
      if (nowMillis - path.lastProbeMillis >= intervalMillis) {
        announcementCount -= announces ? 1 : 0;
        transmitProbe(path, requestsReply, nowMillis);
      }
    }
  }

  private void transmitProbe(Path path, boolean requestsReply, long nowMillis) {
    // The phase differs between peers, so that a bearer gets its probes evenly.
    path.lastProbeMillis =
        path.lastProbeMillis == NEVER && announcementCount == 0
            ? nowMillis - context.random().nextLong(getProbeIntervalMillis(path))
            : nowMillis;
    path.isReplyDue = false;
    int failedPaths = 0;
    for (Path other : paths) {
      failedPaths |= other.hasFailed ? getBit(other.pair) : 0;
    }
    BearerProbe probe =
        new BearerProbe(
            context.processId(),
            revision,
            failedPaths,
            context.bearers().getCurrent().index,
            requestsReply);
    context
        .bearers()
        .getBearer(path.pair.local())
        .accessLink
        .transmitDatagram(peer.id, path.pair.remote(), probe.encodeDatagram());
  }

  /** True for a limited time, after which the peer has probably stopped. */
  private boolean isSelectedPathLate(Path path, long nowMillis) {
    long lateMillis =
        nowMillis
            - Math.max(path.lastArrivalMillis, expectedSinceMillis + peer.path.getRoundTripMillis())
            - getMissedHeartbeatsMillis();
    return lateMillis > 0
        && (lateMillis < TimeBase.VOTE_BOUND_MILLIS
            || nowMillis - lastArrivalMillis < CONTACT_TIMEOUT_MILLIS);
  }

  private void setFailed(Path path, boolean hasFailed, long nowMillis) {
    path.hasFailed = hasFailed;
    if (hasFailed) {
      path.lastArrivalMillis = NEVER;
      path.returnDelayMillis =
          nowMillis - path.recoveredAtMillis < MAX_RETURN_DELAY_MILLIS
              ? Math.min(MAX_RETURN_DELAY_MILLIS, 2 * path.returnDelayMillis)
              : MIN_RETURN_DELAY_MILLIS;
    } else {
      path.recoveredAtMillis = nowMillis;
    }
    revision++;
    announcementCount = 2;
    selectPath(nowMillis);
  }

  /** Without a usable path, heartbeats take one on which this post still hears the peer. */
  private void selectPath(long nowMillis) {
    Path best =
        paths.stream()
            .min(Comparator.comparingInt(path -> isUsable(path) ? 0 : path.hasFailed ? 2 : 1))
            .orElse(null);
    if (best != selected) {
      selected = best;
      expectedSinceMillis = nowMillis;
      if (best != null) {
        best.silence.recordArrival();
        best.lastProbeMillis = NEVER;
      }
    }
  }

  private boolean isUsable(Path path) {
    return !path.hasFailed
        && (report == null || (report.failedPaths() & getBit(path.pair.reverseEnds())) == 0);
  }

  /** Returns whether the heartbeats of the session should arrive on {@code path}. */
  private boolean isExpected(Path path) {
    return path == selected && peer.detector.getSharedInterest() != null;
  }

  /** The round trip bounds the time by which another path can be faster. */
  private long getTimeoutMillis(Path path) {
    return isExpected(path)
        ? getMissedHeartbeatsMillis() + peer.path.getRoundTripMillis()
        : MISSED_PROBE_COUNT * getProbeIntervalMillis(path) + TimeBase.VOTE_BOUND_MILLIS;
  }

  private long getMissedHeartbeatsMillis() {
    return (long) MISSED_HEARTBEAT_COUNT
        * peer.detector.getExpectedIntervalMillis(peer.detector.getSharedInterest());
  }

  private long getProbeIntervalMillis(Path path) {
    int localKbps = context.bearers().getBearer(path.pair.local()).configuredKbps;
    boolean isBusy =
        path == selected
            || (localKbps < AccessLink.SLOW_KBPS
                && path.pair.local() == context.bearers().getCurrent().index)
            || (path.remoteKbps < AccessLink.SLOW_KBPS
                && path.pair.remote() == (report == null ? 0 : report.currentBearer()));
    long spacingMillis =
        context.postCount().getAsInt()
            * PROBE_SPACING_BITS
            / Math.max(1, Math.min(localKbps, path.remoteKbps));
    return Math.min(
        MAX_PROBE_INTERVAL_MILLIS,
        Math.max(TimeBase.HEARTBEAT_MILLIS, spacingMillis) * (isBusy ? BUSY_PATH_FACTOR : 1));
  }

  /** Returns whether both ends of {@code pair} are fast, so that it could carry every role. */
  boolean isFast(BearerPair pair) {
    Path path = findPath(pair);
    return path != null
        && Math.min(path.remoteKbps, context.bearers().getBearer(pair.local()).configuredKbps)
            >= AccessLink.SLOW_KBPS;
  }

  private @Nullable Path findPath(BearerPair pair) {
    for (Path path : paths) {
      if (path.pair.equals(pair)) {
        return path;
      }
    }
    return null;
  }

  private static int getBit(BearerPair pair) {
    return 1 << (pair.local() * Bearer.MAX_COUNT + pair.remote());
  }
}
