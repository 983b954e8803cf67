package org.trackpicture.core.link;

import java.util.Comparator;
import java.util.List;

/**
 * One peer's part of this post's downlink. Peers that use their whole share divide what the others
 * leave, weighted by the priority of their backlog. Every other peer is offered what it would get
 * by joining them, so that a burst such as a takeover needs no round trip to obtain capacity.
 */
final class DownlinkShare {
  static final double SATURATION_FRACTION = 0.7;

  /** Covers heartbeats and keeps every channel moving. */
  private static final int MIN_KBPS = 8;

  /** Leaves a relay a quarter beside a copy of a log, which is enough for the watched tracks. */
  private static final int MIN_RELAY_WEIGHT = 6;

  private static final Comparator<DownlinkShare> BY_DESCENDING_USAGE =
      Comparator.comparingDouble(DownlinkShare::getUsagePerWeight).reversed();

  private double usageKbps;
  private double shareKbps;
  private boolean isSilent;
  private boolean isSaturated;

  /** Whether the traffic of the current interval has ended since. */
  private boolean isReleased;

  private int weight = 1;

  DownlinkShare(double initialKbps) {
    shareKbps = Math.max(MIN_KBPS, initialKbps);
  }

  int getKbps() {
    return (int) shareKbps;
  }

  /**
   * {@code isRelay} says whether this post is a radio, and takes its picture from this fast peer.
   */
  void setBacklogPriority(Channel priority, boolean isRelay) {
    weight =
        switch (priority) {
          case CONTROL, LOG -> 16;
          case REQUEST -> isRelay ? MIN_RELAY_WEIGHT : 4;
          case PICTURE -> isRelay ? MIN_RELAY_WEIGHT : 1;
        };
  }

  void recordUsage(double intervalKbps, boolean isPeerSilent) {
    usageKbps += ((isReleased ? 0 : intervalKbps) - usageKbps) / 2;
    isReleased = false;
    isSilent = isPeerSilent;
  }

  void resetUsage() {
    usageKbps = 0;
    isSilent = true;
  }

  /** Forgets the usage of a peer that has stopped sending. Returns whether that frees capacity. */
  boolean releaseUsage() {
    boolean wasUsed = usageKbps > MIN_KBPS;
    usageKbps = wasUsed ? 0 : usageKbps;
    isReleased |= wasUsed;
    return wasUsed;
  }

  static void divideCapacity(List<DownlinkShare> shares, double capacityKbps) {
    int saturatedWeight = 0;
    int silentCount = 0;
    double spareKbps = capacityKbps;
    for (DownlinkShare share : shares) {
      share.isSaturated = share.usageKbps > SATURATION_FRACTION * share.shareKbps;
      saturatedWeight += share.isSaturated ? share.weight : 0;
      silentCount += share.isSilent ? 1 : 0;
      spareKbps -= share.isSaturated ? MIN_KBPS : share.usageKbps;
    }
    // Max-min fairness: a peer that uses more than the saturated ones would get joins them.
    for (DownlinkShare share : shares.stream().sorted(BY_DESCENDING_USAGE).toList()) {
      if (!share.isSaturated
          && share.usageKbps > MIN_KBPS
          && share.getUsagePerWeight() * saturatedWeight > spareKbps) {
        share.isSaturated = true;
        saturatedWeight += share.weight;
        spareKbps += share.usageKbps - MIN_KBPS;
      }
    }
    for (DownlinkShare share : shares) {
      // Silent peers tend to return together, each with a backlog.
      int joiningWeight = share.isSilent ? Math.max(silentCount, share.weight) : share.weight;
      double extraKbps =
          share.isSaturated
              ? spareKbps / saturatedWeight
              : (spareKbps + share.usageKbps - MIN_KBPS) / (saturatedWeight + joiningWeight);
      share.shareKbps = MIN_KBPS + Math.max(0, extraKbps * share.weight);
    }
  }

  private double getUsagePerWeight() {
    return (usageKbps - MIN_KBPS) / weight;
  }
}
