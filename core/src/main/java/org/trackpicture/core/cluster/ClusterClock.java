package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.ClockReading;
import org.trackpicture.core.link.ClockStatus;
import org.trackpicture.core.link.Links;

/**
 * Cluster time: the median of the clocks that a post hears, so that one wrong clock is harmless. A
 * post that hears few takes the cluster time of a neighbour that hears more.
 */
final class ClusterClock {
  /** Fewer clocks cannot outvote a wrong one. The last median then runs on the monotonic clock. */
  private static final int MIN_CLOCK_COUNT = 3;

  /** Clocks that differ by less agree, and a smaller change of cluster time is no step. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /** The time in which each reading is renewed or expires, including one that is on its way. */
  private static final long STEP_DELAY_MILLIS =
      Links.MAX_CLOCK_READING_AGE_MILLIS + TimeBase.ROUND_TRIP_BOUND_MILLIS;

  private static final int OWN_CLOCK_ID = -1;

  private final Clock clock;
  private final Links links;
  private final LocalPost localPost;
  private final ClusterSettings settings;
  private final SuspensionDetector suspensionDetector;
  private ClockSteps steps = new ClockSteps(List.of());
  private long offsetMillis;

  /** The lowest offset since the last forward step. */
  private long baseOffsetMillis;

  /** The offset of a stored time that the wall clock precedes, until other clocks replace it. */
  private OptionalLong minOffsetMillis = OptionalLong.empty();

  /** The offset of the time that this post's disk has recorded, as of the process's start. */
  private long storedOffsetMillis = Long.MIN_VALUE;

  private boolean isVerified;

  /**
   * Whether the time is the earlier of two clocks that disagree, by which nothing expires early.
   */
  private boolean isEarlierOfTwo;

  /** The offset that the clocks last called for. */
  private long pendingOffsetMillis = Long.MAX_VALUE;

  /** The monotonic time since which the clocks have called for a step, or the maximum. */
  private long stepPendingSinceMillis = Long.MAX_VALUE;

  /** The posts whose clocks have called for the pending step. */
  private final Set<Integer> steppedPostIds = new HashSet<>();

  ClusterClock(Clock clock, Links links, LocalPost localPost, ClusterSettings settings) {
    this.clock = clock;
    this.links = links;
    this.localPost = localPost;
    this.settings = settings;
    suspensionDetector = new SuspensionDetector(clock);
    offsetMillis = clock.getWallMillis() - clock.getMonotonicMillis();
  }

  long getTimeMillis() {
    return clock.getMonotonicMillis() + offsetMillis;
  }

  long getSuspendedMillis() {
    return suspensionDetector.getSuspendedMillis(offsetMillis);
  }

  /** See {@link Membership#restoreClusterTime}. */
  void restoreTime(long storedMillis) {
    storedOffsetMillis = storedMillis - clock.getMonotonicMillis();
    if (storedMillis > getTimeMillis() + ClusterSettings.MAX_FUTURE_MILLIS) {
      offsetMillis = storedOffsetMillis;
      minOffsetMillis = OptionalLong.of(offsetMillis);
    }
  }

  /** See {@link ClusterView#getExpiryTime}. */
  ExpiryTime getExpiryTime() {
    if (!isVerified && !isEarlierOfTwo) {
      return ExpiryTime.UNVERIFIED;
    }
    long nowMillis = clock.getMonotonicMillis();
    long timeMillis = nowMillis + Math.min(offsetMillis, pendingOffsetMillis);
    ClockSteps presentSteps = steps;
    return state -> {
      ClockSteps.Step step =
          presentSteps.findLowestStep(nowMillis - settings.getLifetimeMillis(state.attributes()));
      return step == null
          ? timeMillis
          : Math.min(timeMillis, nowMillis + step.previousOffsetMillis());
    };
  }

  void refreshOffset(boolean isRadio, boolean hasQuorumContact) {
    Map<Integer, Long> wallOffsetsByPostId = new HashMap<>();
    List<ClockReading> verifiedReadings = new ArrayList<>();
    wallOffsetsByPostId.put(OWN_CLOCK_ID, clock.getWallMillis() - clock.getMonotonicMillis());
    for (int peerId : localPost.getPeerIds()) {
      ClockReading reading = links.getPeerClockReading(peerId);
      if (reading != null) {
        links
            .getPeerWallOffsetMillis(peerId)
            .ifPresent(offset -> wallOffsetsByPostId.put(peerId, offset));
        if (reading.status().isVerified()) {
          verifiedReadings.add(reading);
        }
      }
    }
    List<Long> wallOffsets = wallOffsetsByPostId.values().stream().sorted().toList();
    OptionalLong selected = selectPeerOffset(verifiedReadings, wallOffsets.size(), isRadio);
    if (selected.isEmpty()) {
      selected = selectWallOffset(wallOffsets, verifiedReadings, hasQuorumContact);
    }
    if (isVerified) {
      followOffset(selected.orElse(offsetMillis), wallOffsetsByPostId, verifiedReadings);
    } else if ((selected.isPresent() && localPost.isActive()) || !verifiedReadings.isEmpty()) {
      adoptFirstOffset(
          selected.orElseGet(() -> verifiedReadings.get(0).clusterOffsetMillis()),
          verifiedReadings);
    } else if (selected.isPresent()) {
      // The first posts of a cold start can be a minority, so their median is only provisional.
      offsetMillis = selected.getAsLong();
      isEarlierOfTwo = false;
      minOffsetMillis = OptionalLong.empty();
    } else if (wallOffsets.size() == 2 && hasQuorumContact) {
      // Two posts that start with different clocks cannot tell which is right, but must agree.
      offsetMillis = wallOffsets.get(0);
      isEarlierOfTwo = true;
      minOffsetMillis = OptionalLong.empty();
    } else if (minOffsetMillis.isPresent()) {
      offsetMillis =
          Math.max(minOffsetMillis.getAsLong(), clock.getWallMillis() - clock.getMonotonicMillis());
    }
    suspensionDetector.refreshState(offsetMillis, verifiedReadings);
    links.setOwnClockReading(new ClockReading(offsetMillis, createStatus(wallOffsets.size())));
  }

  /** Only a peer that reads more than {@code clockCount} clocks is followed, so no cycle forms. */
  private OptionalLong selectPeerOffset(
      List<ClockReading> readings, int clockCount, boolean isRadio) {
    if (!isRadio && clockCount >= MIN_CLOCK_COUNT) {
      return OptionalLong.empty();
    }
    int minCount = Math.max(MIN_CLOCK_COUNT, clockCount + 1);
    List<Long> offsets =
        readings.stream()
            .filter(reading -> reading.status().clockCount() >= minCount)
            .map(ClockReading::clusterOffsetMillis)
            .sorted()
            .toList();
    if (offsets.isEmpty()) {
      return OptionalLong.empty();
    }
    // One path can falsify its reading, so between two middle ones the present time decides.
    long upperMillis = offsets.get((offsets.size() - (isVerified ? 0 : 1)) / 2);
    return OptionalLong.of(
        Math.max(offsets.get((offsets.size() - 1) / 2), Math.min(offsetMillis, upperMillis)));
  }

  private OptionalLong selectWallOffset(
      List<Long> sortedOffsets, List<ClockReading> verifiedReadings, boolean hasQuorumContact) {
    int count = sortedOffsets.size();
    if (count >= MIN_CLOCK_COUNT || localPost.getPeerIds().isEmpty()) {
      return OptionalLong.of(sortedOffsets.get((count - 1) / 2));
    }
    if (count == 1 || !hasQuorumContact) {
      return OptionalLong.empty();
    }
    if (isWithinTolerance(sortedOffsets.get(0), sortedOffsets.get(1))) {
      return OptionalLong.of(sortedOffsets.get(0));
    }
    // A clock that precedes the stored time is the wrong one, and could revive ended tracks.
    if (!isVerified
        && verifiedReadings.isEmpty()
        && sortedOffsets.get(0) + TOLERANCE_MILLIS < storedOffsetMillis
        && sortedOffsets.get(1) + TOLERANCE_MILLIS >= storedOffsetMillis) {
      return OptionalLong.of(sortedOffsets.get(1));
    }

    // Either clock can be drifting, so the verified time runs on. If the monotonic clocks drift
    // apart
    // too, both posts take the later time, because the earlier one would refuse correct reports.
    return verifiedReadings.stream()
        .mapToLong(ClockReading::clusterOffsetMillis)
        .filter(offset -> offset >= offsetMillis + TOLERANCE_MILLIS / 2)
        .filter(offset -> offset < sortedOffsets.get(1) + TOLERANCE_MILLIS)
        .findFirst();
  }

  private static boolean isWithinTolerance(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) < TOLERANCE_MILLIS;
  }

  /** A process that starts after a step learns of it from {@code readings}. */
  private void adoptFirstOffset(long newOffsetMillis, List<ClockReading> readings) {
    isVerified = true;
    offsetMillis = newOffsetMillis;
    baseOffsetMillis = newOffsetMillis;
    long nowMillis = clock.getMonotonicMillis();
    for (ClockReading reading : readings) {
      long previousMillis = reading.clusterOffsetMillis() - reading.status().stepMillis();
      if (newOffsetMillis - previousMillis >= TOLERANCE_MILLIS) {
        steps =
            steps.withStep(
                new ClockSteps.Step(nowMillis - reading.status().stepAgeMillis(), previousMillis));
      }
    }
  }

  /**
   * A disputed step waits until all readings are renewed, because one can be of a clock that is now
   * right. For the same reason, the wait starts again with each further clock that calls for it.
   * Even if all readings agree, they can be of successive wrong clocks, so a peer's cluster time
   * must confirm the step.
   */
  private void followOffset(
      long newOffsetMillis, Map<Integer, Long> wallOffsetsByPostId, List<ClockReading> readings) {
    long nowMillis = clock.getMonotonicMillis();
    pendingOffsetMillis = newOffsetMillis;
    stepPendingSinceMillis = Math.min(stepPendingSinceMillis, nowMillis);
    if (!isWithinTolerance(newOffsetMillis, offsetMillis)) {
      List<Integer> postIds =
          wallOffsetsByPostId.entrySet().stream()
              .filter(entry -> isWithinTolerance(entry.getValue(), newOffsetMillis))
              .map(Map.Entry::getKey)
              .toList();
      if (steppedPostIds.addAll(postIds)) {
        stepPendingSinceMillis = nowMillis;
      }
      boolean isConfirmed =
          readings.isEmpty()
              || readings.stream()
                  .anyMatch(
                      reading -> isWithinTolerance(reading.clusterOffsetMillis(), newOffsetMillis));
      if ((postIds.size() < wallOffsetsByPostId.size() || !isConfirmed)
          && nowMillis - stepPendingSinceMillis < STEP_DELAY_MILLIS) {
        return;
      }
    }
    steppedPostIds.clear();
    stepPendingSinceMillis = Long.MAX_VALUE;
    offsetMillis = newOffsetMillis;
    baseOffsetMillis = Math.min(baseOffsetMillis, offsetMillis);
    if (!isWithinTolerance(offsetMillis, baseOffsetMillis)) {
      steps = steps.withStep(new ClockSteps.Step(nowMillis, baseOffsetMillis));
      baseOffsetMillis = offsetMillis;
    }
  }

  private ClockStatus createStatus(int clockCount) {
    long nowMillis = clock.getMonotonicMillis();
    ClockSteps.Step step = steps.findLowestStep(nowMillis - settings.expiryMillis());
    return step == null || step.previousOffsetMillis() >= offsetMillis
        ? new ClockStatus(clockCount, isVerified, 0, 0)
        : new ClockStatus(
            clockCount,
            isVerified,
            offsetMillis - step.previousOffsetMillis(),
            nowMillis - step.atMillis());
  }
}
