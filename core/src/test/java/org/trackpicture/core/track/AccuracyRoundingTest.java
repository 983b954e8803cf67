package org.trackpicture.core.track;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class AccuracyRoundingTest {
  private static final Precision STANDARD = Precision.STANDARD;
  private static final Accuracy RADAR = new Accuracy(45, 31, 3, 6);

  @Property(tries = 5000, seed = "1")
  void errorIsAtMostHalfOfEachStandardDeviation(@ForAll long seed, @ForAll Precision precision) {
    SplittableRandom random = new SplittableRandom(seed);
    Accuracy accuracy =
        new Accuracy(
            Math.pow(10, random.nextDouble(-1, 5)),
            Math.pow(10, random.nextDouble(-1, 4)),
            Math.pow(10, random.nextDouble(-1, 2)),
            Math.pow(10, random.nextDouble(-1, 2.5)));
    Observation reported = drawObservation(10_000, precision, random);
    Observation rounded =
        new AccuracyRounding(precision)
            .roundObservation(reported, accuracy, drawObservation(0, precision, random));
    Displacement error =
        Displacement.between(
            precision.toDegrees(reported.latitude()),
            precision.toDegrees(reported.longitude()),
            precision.toDegrees(rounded.latitude()),
            precision.toDegrees(rounded.longitude()));
    assertThat(rounded.time()).isEqualTo(reported.time());
    assertWithinHalf(error.northMetres(), accuracy.horizontalMetres());
    assertWithinHalf(error.eastMetres(), accuracy.horizontalMetres());
    assertWithinHalf(
        precision.toMetres(rounded.altitude() - reported.altitude()), accuracy.altitudeMetres());
    assertWithinHalf(
        precision.toMetresPerSecond(rounded.speed() - reported.speed()),
        accuracy.speedMetresPerSecond());
    assertWithinHalf(
        Math.IEEEremainder(precision.toCourseDegrees(rounded.course() - reported.course()), 360),
        accuracy.courseDegrees());
    assertThat(precision.toDegrees(rounded.latitude())).isBetween(-90.0, 90.0);
    assertThat(precision.toDegrees(rounded.longitude())).isBetween(-180.0, 180.0);
    assertThat(precision.toCourseDegrees(rounded.course())).isBetween(0.0, 359.9);
    assertThat(rounded.speed()).isNotNegative();
    assertThat(AccuracyRounding.canRoundTo(createReport(reported, accuracy), rounded, precision))
        .isTrue();
  }

  @Example
  void roundingAddsLessThanFivePercentToTheError() {
    SplittableRandom random = new SplittableRandom(1);
    AccuracyRounding rounding = new AccuracyRounding(STANDARD);
    for (int step = 1; step <= 8; step++) {
      Accuracy accuracy = createAccuracy(22.6 * step);
      assertThat(RoundingSteps.fromAccuracy(accuracy, STANDARD).getLatitudeStep()).isEqualTo(step);
      Observation held = createNorthbound(0, 0);
      double sensorSquareSum = 0;
      double shownSquareSum = 0;
      for (int second = 1; second < 50_000; second++) {
        double truth = second * 99 / 11.13;
        double noise = 2 * step * random.nextGaussian();
        held = rounding.roundObservation(createNorthbound(second, truth + noise), accuracy, held);
        sensorSquareSum += noise * noise;
        shownSquareSum += Math.pow(held.latitude() - truth, 2);
      }
      assertThat(Math.sqrt(shownSquareSum / sensorSquareSum)).as("step %d", step).isLessThan(1.045);
    }
  }

  @Example
  void eachStepStartsAtTheLeastDeviationForWhichItAddsATwelfthOfTheVariance() {
    for (int step = 2; step <= 8; step++) {
      double deviation = 2 * step - 1.5;
      double truncationMeanSquare = (step - 1) * (2 * step - 1) / 6.0;

      assertThat(truncationMeanSquare / (deviation * deviation)).isBetween(0.079, 1 / 12.0);
      assertThat(getLatitudeStep(deviation + 0.1)).isEqualTo(step);
      assertThat(getLatitudeStep(deviation - 0.1)).isEqualTo(step - 1);
    }
  }

  private static int getLatitudeStep(double deviationUnits) {
    return RoundingSteps.fromAccuracy(createAccuracy(11.17 * deviationUnits), STANDARD)
        .getLatitudeStep();
  }

  @Property(tries = 200, seed = "1")
  void changeOfStepNeverMovesATrackBackwards(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    AccuracyRounding rounding = new AccuracyRounding(STANDARD);
    double unitsPerSecond = random.nextDouble(3);
    Observation held = createNorthbound(0, 0);
    for (int second = 1; second < 200; second++) {
      Accuracy accuracy = createAccuracy(random.nextDouble(10, 200));
      Observation reported = createNorthbound(second, unitsPerSecond * second);
      Observation rounded = rounding.roundObservation(reported, accuracy, held);
      assertThat(rounded.latitude()).isBetween(held.latitude(), reported.latitude());
      held = rounded;
    }
  }

  @Example
  void unchangedValuesStayWhateverTheirAccuracy() {
    Observation held = new Observation(0, 543_211, 186_543, 401, 0, 91);
    Observation reported = new Observation(10, 543_211, 186_543, 401, 0, 91);
    for (double deviation = 1; deviation < 10_000; deviation *= 1.1) {
      Accuracy accuracy = new Accuracy(deviation, deviation, deviation, deviation);
      assertThat(new AccuracyRounding(STANDARD).roundObservation(reported, accuracy, held))
          .isEqualTo(reported);
    }
  }

  @Example
  void onlyValuesWithAStatedAccuracyAreRounded() {
    AccuracyRounding rounding = new AccuracyRounding(STANDARD);
    Observation held = new Observation(0, 600_000, 180_000, 400, 0, 358);
    Observation reported = new Observation(10, 600_005, 180_005, 405, 5, 3);
    Observation rounded = new Observation(10, 600_004, 180_004, 404, 6, 4);
    assertThat(rounding.roundObservation(reported, Accuracy.NONE, held)).isEqualTo(reported);
    assertThat(rounding.roundObservation(reported, createAccuracy(45), held))
        .isEqualTo(new Observation(10, 600_004, 180_004, 405, 5, 3));
    assertThat(rounding.roundObservation(reported, RADAR, held)).isEqualTo(rounded);
    assertThat(
            AccuracyRounding.canRoundTo(
                createReport(reported, createAccuracy(45)), rounded, STANDARD))
        .isFalse();
  }

  @Example
  void unknownValuesStayUnknown() {
    int unknown = Observation.UNKNOWN;
    Observation reported = new Observation(10, 0, 0, unknown, unknown, unknown);
    assertThat(
            new AccuracyRounding(STANDARD)
                .roundObservation(reported, RADAR, createNorthbound(0, 0)))
        .isEqualTo(reported);
  }

  @Example
  void twoSensorsInTurnShowTheirExactAccuracies() {
    SplittableRandom random = new SplittableRandom(1);
    AccuracyHysteresis hysteresis = new AccuracyHysteresis(STANDARD);
    Accuracy shown = Accuracy.NONE;
    for (int second = 0; second < 100; second++) {
      Accuracy stated = createAccuracy(random.nextBoolean() ? 30 : 32);
      shown = hysteresis.selectAccuracy(createReport(createNorthbound(second, 0), stated), shown);
      assertThat(shown).isEqualTo(stated);
    }
  }

  @Example
  void jitteringAccuracyChangesRarelyAndNeverPermitsALargerStep() {
    SplittableRandom random = new SplittableRandom(1);
    for (double metres : new double[] {5, 45, 200}) {
      AccuracyHysteresis hysteresis = new AccuracyHysteresis(STANDARD);
      Accuracy held = Accuracy.NONE;
      int changeCount = 0;
      for (int second = 0; second < 1000; second++) {
        Accuracy stated = createAccuracy(metres * random.nextDouble(0.87, 1.15));
        Accuracy shown =
            hysteresis.selectAccuracy(createReport(createNorthbound(second, 0), stated), held);
        assertThat(shown.horizontalMetres() / stated.horizontalMetres()).isBetween(0.75, 1.34);
        assertThat(RoundingSteps.fromAccuracy(shown, STANDARD).getLatitudeStep())
            .isLessThanOrEqualTo(RoundingSteps.fromAccuracy(stated, STANDARD).getLatitudeStep());
        changeCount += shown.equals(held) ? 0 : 1;
        held = shown;
      }
      assertThat(changeCount).isLessThan(10);
    }
  }

  private static void assertWithinHalf(double error, double deviation) {
    assertThat(error).isCloseTo(0, within(deviation / 2 + 1e-9));
  }

  /** A tenth of the coordinates are at a pole or at the antimeridian. */
  private static Observation drawObservation(
      long millis, Precision precision, SplittableRandom random) {
    return precision.roundObservation(
        millis,
        Math.max(-90, Math.min(90, random.nextDouble(-100, 100))),
        Math.max(-180, Math.min(180, random.nextDouble(-200, 200))),
        random.nextDouble(-400, 20_000),
        Math.max(0, random.nextDouble(-30, 300)),
        random.nextDouble(360));
  }

  private static Observation createNorthbound(int second, double latitudeUnits) {
    return new Observation(10L * second, (int) Math.round(latitudeUnits), 0, 0, 99, 0);
  }

  private static Accuracy createAccuracy(double horizontalMetres) {
    return new Accuracy(horizontalMetres, Double.NaN, Double.NaN, Double.NaN);
  }

  private static Request.Report createReport(Observation observation, Accuracy accuracy) {
    return new Request.Report(
        "a", observation, "", Description.NONE, new Quality(accuracy, 0, false));
  }
}
