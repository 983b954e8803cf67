package org.trackpicture.core.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The part of the policy that chooses forwarders. They hold no state, so they need no hysteresis,
 * and follow the present load instead of the {@link Plan}.
 */
public final class ForwarderShares {
  private ForwarderShares() {}

  /**
   * Returns each post's fraction of {@code excessKbps}, or only zeros if no post has room. The
   * nearest posts that suffice, and those of their delay class, share it by their spare rates.
   */
  public static double[] divideExcess(double excessKbps, double[] spareKbps, long[] delaysMillis) {
    long maxDelayMillis = 0;
    double totalKbps = 0;
    double[] selectedKbps = new double[spareKbps.length];
    for (int postId :
        IntStream.range(0, spareKbps.length)
            .filter(id -> spareKbps[id] > 0)
            .boxed()
            .sorted(Comparator.comparingLong(id -> delaysMillis[id]))
            .toList()) {
      if (totalKbps <= excessKbps) {
        maxDelayMillis = delaysMillis[postId] + PlacementPolicy.DELAY_CLASS_MILLIS;
      }
      if (delaysMillis[postId] < maxDelayMillis) {
        selectedKbps[postId] = spareKbps[postId];
        totalKbps += spareKbps[postId];
      }
    }
    double divisorKbps = totalKbps;
    return Arrays.stream(selectedKbps).map(kbps -> kbps == 0 ? 0 : kbps / divisorKbps).toArray();
  }
}
