package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.testing.ExpectedFailure;

/** Sensors with a bias report one object that moves north, under one id. */
class SeveralSensorsTest {
  private static final double METRES_PER_DEGREE = 111_195;
  private static final int DURATION_DECISECONDS = 3_000;

  private record Sensor(
      String name,
      int intervalDeciseconds,
      int phase,
      double biasMetres,
      double accuracyMetres,
      boolean statesVelocity) {
    Sensor(
        String name, int intervalDeciseconds, int phase, double biasMetres, double accuracyMetres) {
      this(name, intervalDeciseconds, phase, biasMetres, accuracyMetres, true);
    }
  }

  /** {@code errorMetres} is the mean distance of the shown position from the present true one. */
  private record Figures(
      int stepCount, int backwardStepCount, double errorMetres, int maxAgeDeciseconds) {}

  @Test
  void twoRadarsWithABiasNeverStepBackwardsOnceTheirIntervalsAreKnown() {
    List<Sensor> radars =
        List.of(new Sensor("east", 40, 0, 100, 15), new Sensor("west", 40, 20, -100, 15));

    Figures figures =
        followObject(
            new SequencedTrack(),
            Domain.LAND,
            20,
            radars,
            new SplittableRandom(1),
            Integer.MAX_VALUE);

    assertThat(figures.backwardStepCount()).isZero();
    assertThat(figures.maxAgeDeciseconds()).isLessThanOrEqualTo(40);
  }

  @Test
  void moreAccurateAndThenMoreFrequentSourceMovesTheTrack() {
    SequencedTrack track = new SequencedTrack();
    List<Sensor> sensors =
        List.of(
            new Sensor("fast", 10, 0, 0, 60),
            new Sensor("slow", 60, 3, 0, 20),
            new Sensor("best", 20, 7, 0, 20));

    followObject(track, Domain.AIR, 200, sensors, new SplittableRandom(1), Integer.MAX_VALUE);

    assertThat(track.getAttributes().source()).isEqualTo("best");
  }

  @Test
  void firstReportOfAWorseSourceLeavesTheTrackToItsOnlySource() {
    SequencedTrack track = new SequencedTrack();
    for (int seconds = 1; seconds <= 5; seconds++) {
      track.submitRequest(track.createReportWithCourse(seconds, "tracker", Description.NONE));
    }

    track.submitRequest(track.createReportWithCourse(5.3, "radar", Description.NONE));

    assertThat(track.getAttributes().source()).isEqualTo("tracker");
  }

  /** The lagging source needs 800 m, divided by the speed, to reach the last shown position. */
  @ParameterizedTest
  @CsvSource({
    "AIR, 200, true",
    "AIR, 20, true",
    "AIR, 20, false",
    "LAND, 10, true",
    "LAND, 10, false"
  })
  void laggingSourceTakesOverFromASilentOneOnceItHasCaughtUp(
      Domain domain, double speed, boolean statesVelocity) {
    SequencedTrack track = new SequencedTrack();
    List<Sensor> sensors =
        List.of(
            new Sensor("silent", 10, 0, 400, 15, statesVelocity),
            new Sensor("lagging", 10, 5, -400, 15, statesVelocity));

    Figures figures = followObject(track, domain, speed, sensors, new SplittableRandom(1), 1_000);

    assertThat(track.getAttributes().source()).isEqualTo("lagging");
    assertThat(figures.backwardStepCount()).as("backward steps").isZero();
    assertThat(figures.maxAgeDeciseconds() / 10.0).isLessThan((800 + 4 * 15) / speed + 1);
  }

  @Test
  void sourceWithoutABiasTakesOverFromASilentOneBeforeTheTrackIsStale() {
    SequencedTrack track = new SequencedTrack();
    List<Sensor> sensors =
        List.of(new Sensor("silent", 10, 0, 0, 15), new Sensor("other", 10, 5, 0, 15));

    Figures figures = followObject(track, Domain.AIR, 20, sensors, new SplittableRandom(1), 1_000);

    assertThat(track.getAttributes().source()).isEqualTo("other");
    assertThat(figures.maxAgeDeciseconds()).isLessThanOrEqualTo(30);
  }

  @Test
  void trackThatWaitsForALaggingSourceKeepsItsTimeAndBecomesStale() {
    SequencedTrack track = new SequencedTrack();
    for (int seconds = 0; seconds <= 10; seconds++) {
      reportMotion(track, "leading", seconds, 800, 10);
    }
    TrackState last = track.getState();

    for (int seconds = 11; seconds < 80; seconds++) {
      reportMotion(track, "lagging", seconds, 0, 10);
    }

    assertThat(track.getState().observation()).isEqualTo(last.observation());
    assertThat(track.getAttributes().getStaleAfterMillis()).isEqualTo(60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trackWaitsForALaggingSourceAfterAnotherChange(boolean isWithdrawn) {
    SequencedTrack track = new SequencedTrack();
    for (int seconds = 0; seconds <= 10; seconds++) {
      reportMotion(track, "leading", seconds, 800, 10);
    }
    track.submitRequest(
        isWithdrawn
            ? track.createWithdrawal(10.5, "leading", false)
            : track.createAmendment(10.5, "BANDIT"));

    for (int seconds = 11; seconds < 80; seconds++) {
      reportMotion(track, "lagging", seconds, 0, 10);
    }

    assertThat(track.getAttributes().source()).isEqualTo("leading");
    assertThat(track.getAttributes().isWithdrawn()).isFalse();
  }

  @Test
  @ExpectedFailure(bug = "local-source-steps-import-back", message = "shown position")
  void trackWaitsForALaggingLocalSourceBehindAFederate() {
    SequencedTrack track = new SequencedTrack();
    for (int seconds = 0; seconds <= 10; seconds++) {
      reportMotion(track, "federate:north", seconds, 800, 10);
    }

    for (int seconds = 11; seconds < 100; seconds++) {
      double shownMetres = getMetres(track.getState());
      reportMotion(track, "lagging", seconds, 0, 10);
      assertThat(getMetres(track.getState()))
          .as("shown position")
          .isGreaterThanOrEqualTo(shownMetres);
    }

    assertThat(track.getAttributes().source()).isEqualTo("lagging");
  }

  @Test
  void laggingSourceTakesOverOnceItsObjectHasStopped() {
    SequencedTrack track = new SequencedTrack();
    for (int seconds = 0; seconds <= 10; seconds++) {
      reportMotion(track, "leading", seconds, 800, 10);
    }

    reportMotion(track, "lagging", 11, 0, 10);
    reportMotion(track, "lagging", 41, 110, 0);

    assertThat(track.getAttributes().source()).isEqualTo("lagging");
  }

  @Test
  void sensorCorrectsASpotReportAheadOfItBeforeTheTrackIsStale() {
    SequencedTrack track = new SequencedTrack();
    reportPosition(track, "observer", 0, 800, Double.NaN);

    for (int seconds = 1; seconds <= 31; seconds++) {
      reportMotion(track, "radar", seconds, 0, 10);
    }

    assertThat(track.getAttributes().source()).isEqualTo("radar");
  }

  @Test
  void handoverWithoutAStatedCourseDoesNotStepBack() {
    SequencedTrack track = new SequencedTrack();
    for (int seconds = 0; seconds < 10; seconds++) {
      reportWithoutCourse(track, "leading", seconds, 100);
    }
    TrackState before = track.getState();
    assertThat(before.attributes().source()).isEqualTo("leading");

    reportWithoutCourse(track, "lagging", 11.5, -100);

    assertThat(getMetres(track.getState()) - getMetres(before))
        .as("step in metres")
        .isNotNegative();
  }

  @Test
  void newOwnerKeepsTheReportingSourceOfATrackWithoutAStatedCourse() {
    SequencedTrack track = new SequencedTrack();
    double shownMetres = 0;
    for (int seconds = 0; seconds < 60; seconds++) {
      reportWithoutCourse(track, "leading", seconds, 100);
      if (seconds % 7 == 0) {
        track.replaceOwner();
      }
      reportWithoutCourse(track, "lagging", seconds + 0.5, -100);

      assertThat(getMetres(track.getState())).isGreaterThan(shownMetres);
      shownMetres = getMetres(track.getState());
    }
  }

  @Test
  void laggingSourceWithoutAStatedCourseTakesOverOnceItHasPassedTheShownPosition() {
    SequencedTrack track = new SequencedTrack();
    reportWithoutCourse(track, "leading", 0, 100);

    for (int seconds = 1; seconds < 10; seconds++) {
      reportWithoutCourse(track, "lagging", seconds, -105);
      assertThat(track.getAttributes().source()).isEqualTo("leading");
    }
    reportWithoutCourse(track, "lagging", 11, -105);

    assertThat(track.getAttributes().source()).isEqualTo("lagging");
  }

  @Test
  void singleReportWithoutACourseMovesATrackWhoseSourceIsSilent() {
    SequencedTrack track = new SequencedTrack();
    reportWithoutCourse(track, "radar", 0, 0);

    reportWithoutCourse(track, "observer", 20, 100);

    assertThat(track.getAttributes().source()).isEqualTo("observer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void randomSensorsRarelyStepBackwardsAndAreNoWorseThanOneAlone(boolean statesVelocity) {
    int stepCount = 0;
    int backwardStepCount = 0;
    double errorMetres = 0;
    double singleErrorMetres = 0;
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Domain domain = List.of(Domain.AIR, Domain.LAND, Domain.SEA).get(seed % 3);
      double speed = List.of(200, 20, 8).get(seed % 3);
      List<Sensor> sensors = new ArrayList<>();
      for (int count = random.nextInt(2, 5); count > 0; count--) {
        int interval = random.nextInt(10, 121);
        sensors.add(
            new Sensor(
                "sensor" + count,
                interval,
                random.nextInt(interval),
                random.nextDouble(50, 400) * Math.cos(random.nextDouble(Math.PI)),
                random.nextDouble(15, 200),
                statesVelocity));
      }
      Figures figures =
          followObject(new SequencedTrack(), domain, speed, sensors, random, Integer.MAX_VALUE);
      stepCount += figures.stepCount();
      backwardStepCount += figures.backwardStepCount();
      errorMetres += figures.errorMetres();
      singleErrorMetres +=
          followObject(
                  new SequencedTrack(),
                  domain,
                  speed,
                  sensors.subList(0, 1),
                  random,
                  Integer.MAX_VALUE)
              .errorMetres();
    }
    assertThat(errorMetres).isLessThanOrEqualTo(singleErrorMetres);
    assertThat(backwardStepCount)
        .as("backward steps of %d", stepCount)
        .isLessThanOrEqualTo(stepCount / 1_000);
  }

  /**
   * The first sensor is silent from {@code silentFrom}. A step back counts from four deviations.
   */
  private static Figures followObject(
      SequencedTrack track,
      Domain domain,
      double speed,
      List<Sensor> sensors,
      SplittableRandom random,
      int silentFrom) {
    int stepCount = 0;
    int backwardStepCount = 0;
    int maxAge = 0;
    int sampleCount = 0;
    double errorSum = 0;
    for (int time = 0; time < DURATION_DECISECONDS; time++) {
      double trueMetres = speed * time / 10;
      for (Sensor sensor : sensors) {
        if (time % sensor.intervalDeciseconds() == sensor.phase()
            && (time < silentFrom || !sensor.equals(sensors.get(0)))) {
          TrackState before = track.getState();
          double metres =
              trueMetres + sensor.biasMetres() + random.nextGaussian() * sensor.accuracyMetres();
          track.submitRequest(
              new Request.Report(
                  SequencedTrack.ID,
                  Precision.STANDARD.roundObservation(
                      SequencedTrack.toMillis(time / 10.0),
                      54 + metres / METRES_PER_DEGREE,
                      18,
                      Double.NaN,
                      sensor.statesVelocity() ? speed : Double.NaN,
                      sensor.statesVelocity() ? 0 : Double.NaN),
                  sensor.name(),
                  new Description(domain, null, null, null),
                  new Quality(
                      new Accuracy(sensor.accuracyMetres(), Double.NaN, Double.NaN, Double.NaN),
                      0,
                      false)));
          if (before != null && !before.observation().equals(track.getState().observation())) {
            stepCount++;
            backwardStepCount +=
                getMetres(before) - getMetres(track.getState()) > 4 * sensor.accuracyMetres()
                    ? 1
                    : 0;
          }
        }
      }
      if (track.getState() != null) {
        sampleCount++;
        errorSum += Math.abs(getMetres(track.getState()) - trueMetres);
        maxAge =
            Math.max(
                maxAge,
                (int)
                    (SequencedTrack.toMillis(time / 10.0) / 100
                        - track.getState().observation().time()));
      }
    }
    return new Figures(stepCount, backwardStepCount, errorSum / sampleCount, maxAge);
  }

  /** Reports a vehicle that moves at 20 m/s. */
  private static void reportWithoutCourse(
      SequencedTrack track, String source, double seconds, double biasMetres) {
    reportPosition(track, source, seconds, 20 * seconds + biasMetres, Double.NaN);
  }

  private static void reportMotion(
      SequencedTrack track, String source, double seconds, double startMetres, double speed) {
    reportPosition(track, source, seconds, speed * seconds + startMetres, speed);
  }

  private static void reportPosition(
      SequencedTrack track, String source, double seconds, double northMetres, double speed) {
    track.submitRequest(
        new Request.Report(
            SequencedTrack.ID,
            Precision.STANDARD.roundObservation(
                SequencedTrack.toMillis(seconds),
                54 + northMetres / METRES_PER_DEGREE,
                18,
                Double.NaN,
                speed,
                Double.isNaN(speed) ? Double.NaN : 0),
            source,
            new Description(Domain.LAND, null, null, null),
            Quality.NONE));
  }

  private static double getMetres(TrackState state) {
    return (Precision.STANDARD.toDegrees(state.observation().latitude()) - 54) * METRES_PER_DEGREE;
  }
}
