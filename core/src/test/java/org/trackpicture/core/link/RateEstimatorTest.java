package org.trackpicture.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.Counters;

class RateEstimatorTest {
  private final RateEstimator estimator =
      new RateEstimator(10_000, new Counters().getCounter("congestion_events"));

  private void addIntervals(int count, int delayMillis, double deliveredKbps, double lossFraction) {
    for (int index = 0; index < count; index++) {
      estimator.updateEstimate(
          List.of(new QueueDelayMeter.Interval(delayMillis, deliveredKbps, lossFraction)),
          400,
          true);
    }
  }

  @Test
  void collapseOfDeliveredRateIsMeasuredBeforeLossAverageHasRisen() {
    addIntervals(20, 0, 1_500, 0);
    addIntervals(1, 500, 256, 0.1);
    assertThat(estimator.getRateKbps()).isBetween(200.0, 256.0);
  }

  @Test
  void fallUnderALightLoadIsMeasuredOnceTheFullQueueLosesDatagrams() {
    addIntervals(20, 0, 500, 0);
    addIntervals(1, 110, 256, 0);
    addIntervals(1, 300, 256, 0);
    addIntervals(1, 490, 256, 0.19);
    assertThat(estimator.getRateKbps()).isBetween(200.0, 256.0);
  }

  @Test
  void briefLossWithAShortQueueLeavesTheEstimateOfAnIdleLink() {
    addIntervals(20, 0, 250, 0);
    addIntervals(3, 100, 220, 0.15);
    assertThat(estimator.getRateKbps()).isEqualTo(10_000);
  }

  @Test
  void lossWithQueueAtUnchangedDeliveredRateIsNoCollapse() {
    addIntervals(20, 0, 1_500, 0);
    addIntervals(2, 100, 1_200, 0.2);
    assertThat(estimator.getRateKbps()).isEqualTo(10_000);
  }

  @Test
  void longerRouteLeavesTheEstimateOfALinkWithSpareCapacity() {
    addIntervals(20, 0, 6_500, 0);
    for (int count = 0; count < 10; count++) {
      addIntervals(1, 95, 6_500, 0.03);
      assertThat(estimator.getRateKbps()).isEqualTo(10_000);
    }
  }

  @Test
  void radioWhoseSendersOverlappedHasItsRateAgainOnceTheQueueHasDrained() {
    RateEstimator radio = new RateEstimator(256, new Counters().getCounter("congestion_events"));
    for (int delayMillis : new int[] {100, 180, 260, 340, 420}) {
      radio.updateEstimate(
          List.of(new QueueDelayMeter.Interval(delayMillis, 225, 0.05)), 400, true);
    }
    assertThat(radio.getRateKbps()).isLessThan(225);

    radio.updateEstimate(List.of(new QueueDelayMeter.Interval(0, 190, 0.05)), 400, true);

    assertThat(radio.getRateKbps()).isEqualTo(256);
  }

  @Test
  void queueOfTrainLeavesDegradedEstimate() {
    estimator.setRateKbps(220);
    addIntervals(2, 300, 60, 0);
    assertThat(estimator.getRateKbps()).isEqualTo(220);
  }

  @Test
  void degradedEstimateFollowsLowSamplesOnlyIfTheyPersist() {
    estimator.setRateKbps(220);
    addIntervals(4, 900, 100, 0);
    assertThat(estimator.getRateKbps()).isGreaterThan(130);
    addIntervals(3, 900, 100, 0);
    assertThat(estimator.getRateKbps()).isLessThan(100);
  }

  @Test
  void degradedEstimateRisesSlowlyNearMeasuredRateAndThenFaster() {
    estimator.setRateKbps(100);
    addIntervals(20, 0, 999, 0);
    assertThat(estimator.getRateKbps()).isBetween(115.0, 130.0);
    addIntervals(20, 0, 999, 0);
    assertThat(estimator.getRateKbps()).isGreaterThan(500);
  }
}
