package org.trackpicture.core.track;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UndatedObservationsTest {
  private static final double UNKNOWN = Double.NaN;

  private final UndatedObservations observations =
      new UndatedObservations(Precision.STANDARD, 1_800_000, new ObservationHistory());

  @Test
  void copyOfAnEarlierPositionIsRecognizedWithoutAVelocity() {
    Observation first = createAircraft(0, 54);
    Observation second = createAircraft(1, 54.002);
    assertThat(isCopyOrEarlier(createAircraft(1, 54), first)).isTrue();
    assertThat(isCopyOrEarlier(second, first)).isFalse();
    assertThat(isCopyOrEarlier(createAircraft(181, 54), second)).isTrue();
    assertThat(isCopyOrEarlier(createAircraft(182, 54), second)).isTrue();
    assertThat(isCopyOrEarlier(createAircraft(2, 54.004), second)).isFalse();
  }

  @Test
  void unchangedPositionIsACopyOnlyIfTheObjectMoves() {
    assertThat(isCopyOrEarlier(createVessel(60, 54, 5, 0), createVessel(0, 54, 5, 0))).isTrue();
    for (double speed : new double[] {0, 0.4, UNKNOWN}) {
      assertThat(isCopyOrEarlier(createVessel(60, 54, speed, 0), createVessel(0, 54, speed, 0)))
          .isFalse();
    }
  }

  @Test
  void positionBehindTheTrackIsEarlierUnlessTheObjectCanHaveTurned() {
    Observation northbound = createVessel(0, 54, 5, 0);
    assertThat(isCopyOrEarlier(createVessel(10, 53.997, 5, 2), northbound)).isTrue();
    assertThat(isCopyOrEarlier(createVessel(10, 53.997, 0, UNKNOWN), northbound)).isTrue();
    assertThat(isCopyOrEarlier(createVessel(10, 53.997, 5, 0), createVessel(0, 54, 0, 0))).isTrue();
    assertThat(isCopyOrEarlier(createVessel(90, 53.997, 5, 180), northbound)).isFalse();
    assertThat(isCopyOrEarlier(createVessel(600, 53.997, 5, 0), northbound)).isFalse();
    assertThat(isCopyOrEarlier(createVessel(60, 54.003, 5, 0), northbound)).isFalse();
  }

  @Test
  void repeatedCopyDoesNotMoveASilentTrackBack() {
    Observation second = createAircraft(1, 54.002);
    assertThat(isCopyOrEarlier(second, createAircraft(0, 54))).isFalse();
    assertThat(isCopyOrEarlier(createAircraft(900, 54), second)).isTrue();
    assertThat(isCopyOrEarlier(createAircraft(901, 54), second)).as("second copy").isTrue();
  }

  @Test
  void copyAfterFifteenMinutesIsRecognized() {
    Observation second = createAircraft(1, 54.002);
    assertThat(isCopyOrEarlier(second, createAircraft(0, 54))).isFalse();
    assertThat(isCopyOrEarlier(createAircraft(900, 54), second)).as("copy after 900 s").isTrue();
  }

  private boolean isCopyOrEarlier(Observation reported, Observation held) {
    Domain domain = held.altitude() == Observation.UNKNOWN ? Domain.SEA : Domain.AIR;
    Attributes attributes = new Attributes(domain, Affiliation.UNKNOWN, "", null, null);
    return observations.isCopyOrEarlier(
        new Request.Report("track", reported, domain, null, null),
        new TrackState("track", 1, 1, 1, held, attributes, false));
  }

  private static Observation createAircraft(int second, double latitude) {
    return Precision.STANDARD.roundObservation(second * 1000L, latitude, 18, 300, UNKNOWN, UNKNOWN);
  }

  private static Observation createVessel(
      int second, double latitude, double speed, double course) {
    return Precision.STANDARD.roundObservation(
        second * 1000L, latitude, 18, UNKNOWN, speed, course);
  }
}
