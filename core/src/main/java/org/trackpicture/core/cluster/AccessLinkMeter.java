package org.trackpicture.core.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;

/**
 * Estimates the delay and the loss of this post's access link. A path's delay is the sum of two
 * access links', so each peer's announced delay leaves a remainder for this post. All posts move to
 * their median remainder at once. Increases go only halfway, because full steps in both directions
 * oscillate.
 */
final class AccessLinkMeter {
  /** Leaves an announcement the time to arrive. */
  static final long STEP_INTERVAL_MILLIS = 1_000;

  /** A revision goes on for this many steps, so that it ends far inside the tolerance. */
  private static final int STEP_COUNT = 6;

  /** The queues and losses of a burst end before this many steps. */
  private static final int LASTING_STEP_COUNT = 15;

  private static final double DELAY_TOLERANCE_FRACTION = 0.2;
  private static final int MIN_DELAY_TOLERANCE_MILLIS = 20;
  private static final int MIN_ERROR_MILLIS = 6;
  private static final int LOSS_UNIT_PERCENT = 10;

  private final Links links;
  private final Announcements announcements;
  private final Interval stepInterval = new Interval();
  private int delayMillis = Measurements.UNKNOWN_DELAY;
  private int remainingStepCount = STEP_COUNT;
  private int delayExcessCount;
  private int lossPercent;
  private int lossDeviationCount;

  AccessLinkMeter(Links links, Announcements announcements) {
    this.links = links;
    this.announcements = announcements;
  }

  int getDelayMillis() {
    return delayMillis;
  }

  int getLossPercent() {
    return lossPercent;
  }

  void refreshEstimates(List<Integer> peerIds, long nowMillis) {
    if (!stepInterval.isDue(nowMillis, STEP_INTERVAL_MILLIS)) {
      return;
    }
    List<Integer> remaindersMillis = new ArrayList<>();
    List<Integer> lossPercents = new ArrayList<>();
    for (int peerId : peerIds) {
      PathMeasurement path = links.getPathMeasurement(peerId);
      if (path != null) {
        int pathMillis = (int) path.minRoundTripMillis() / 2;
        remaindersMillis.add(
            pathMillis - announcements.getDelayMillis(peerId).orElse(pathMillis / 2));
        lossPercents.add((int) (100 * path.lossFraction()));
      }
    }
    if (!remaindersMillis.isEmpty()) {
      reviseLoss(getLowerMedian(lossPercents));
      // A radio's roles depend on its rate, beside which its delay does not matter.
      if (!Announcements.isRadioRate(links.getMeasuredKbps())) {
        reviseDelay(Math.max(0, getLowerMedian(remaindersMillis)));
      }
    }
  }

  private void reviseDelay(int measuredMillis) {
    if (delayMillis == Measurements.UNKNOWN_DELAY) {
      delayMillis = measuredMillis;
    }
    int errorMillis = measuredMillis - delayMillis;
    double toleranceMillis =
        Math.max(MIN_DELAY_TOLERANCE_MILLIS, DELAY_TOLERANCE_FRACTION * delayMillis);
    delayExcessCount = errorMillis > toleranceMillis ? delayExcessCount + 1 : 0;
    if (errorMillis < -toleranceMillis || delayExcessCount >= LASTING_STEP_COUNT) {
      remainingStepCount = STEP_COUNT;
    }
    if (remainingStepCount > 0) {
      remainingStepCount--;
      int stepMillis = errorMillis < 0 ? errorMillis : errorMillis / 2;
      delayMillis += Math.abs(errorMillis) >= MIN_ERROR_MILLIS ? stepMillis : 0;
    }
  }

  private void reviseLoss(int measuredPercent) {
    boolean deviates =
        measuredPercent >= lossPercent + LOSS_UNIT_PERCENT || measuredPercent < lossPercent * 3 / 4;
    lossDeviationCount = deviates ? lossDeviationCount + 1 : 0;
    if (lossDeviationCount >= LASTING_STEP_COUNT) {
      lossPercent = measuredPercent / LOSS_UNIT_PERCENT * LOSS_UNIT_PERCENT;
    }
  }

  private static int getLowerMedian(List<Integer> values) {
    Collections.sort(values);
    return values.get((values.size() - 1) / 2);
  }
}
