package org.trackpicture.core.ingress;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.track.Request;

/**
 * Selects the tracks whose requests precede ordinary reports on a full link, because one of them is
 * an alert or a cancellation. Their rate is limited, so that a flood of alerts cannot starve other
 * sensors.
 */
final class AlertPriority {
  /** About a tenth of a radio's uplink. */
  private static final double ALERTS_PER_MILLI = 0.04;

  private static final int MAX_BURST_COUNT = 200;

  private double tokenCount = MAX_BURST_COUNT;
  private long refilledAtMillis;

  /** All requests of a selected track stay together, so that they keep their order. */
  Set<String> selectTrackIds(List<Request> requests, long nowMillis) {
    tokenCount =
        Math.min(MAX_BURST_COUNT, tokenCount + ALERTS_PER_MILLI * (nowMillis - refilledAtMillis));
    refilledAtMillis = nowMillis;
    Set<String> trackIds = new HashSet<>();
    for (Request request : requests) {
      if (tokenCount >= 1 && isUrgent(request) && trackIds.add(request.trackId())) {
        tokenCount--;
      }
    }
    return trackIds;
  }

  private static boolean isUrgent(Request request) {
    return request instanceof Request.Report report
        ? report.isAlert()
        : request instanceof Request.Withdrawal withdrawal
            && withdrawal.effect() == Request.Withdrawal.Effect.CANCELLATION;
  }
}
