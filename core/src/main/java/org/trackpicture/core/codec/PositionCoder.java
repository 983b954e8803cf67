package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitReal;
import static org.trackpicture.core.track.DeadReckoning.EAST;
import static org.trackpicture.core.track.DeadReckoning.NORTH;

import org.trackpicture.core.track.DeadReckoning;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;

/**
 * Codes a position after its speed and course. Dead reckoning gives the displacement. A fast and a
 * slow alpha-beta filter estimate the error of the last position and the bias of the velocity.
 *
 * <p>One {@link Regression} combines them along the track and one across it, because errors of time
 * and speed act along it and errors of course across. Distances are in units of latitude.
 */
final class PositionCoder {
  static final int VARIABLE_COUNT = 12;

  // Each of these variables has a north and an east part.
  private static final int FAST_OFFSET = TrackVariables.POSITION_VARIABLES;
  private static final int FAST_BIAS = FAST_OFFSET + 2;
  private static final int SLOW_OFFSET = FAST_OFFSET + 4;
  private static final int SLOW_BIAS = FAST_OFFSET + 6;

  // Each of these has a part along the track and one across it.
  private static final int LAST_RESIDUAL = FAST_OFFSET + 8;
  private static final int MEAN_ERROR = FAST_OFFSET + 10;
  private static final int ALONG = 0;
  private static final int ACROSS = 1;

  /** A bias is the distance in this many time units. */
  private static final double BIAS_TIME_UNITS = 256;

  // The initial weights of the features, in the order of predictComponent.
  private static final double[] MEAN_WEIGHTS = {0.5, 0.15, 0.2, 0, 0, 0, 0.2};
  private static final double[] SCALE_WEIGHTS = {0.05, 0.5, 0.5, 0.1, 0.1, 0.005, 0.1};

  /** What rounding to a step of 1 adds to the square of a scale. */
  private static final double ROUNDING_VARIANCE = 0.12;

  /** The mean length of the two axes' steps, relative to that of the latitude, which is longer. */
  private static final double MEAN_STEP_FRACTION = 0.85;

  private static final int ERROR_SAMPLE_COUNT = 10;

  private record Gains(double alpha, double beta) {
    Gains raiseTo(double minAlpha, double minBeta) {
      return new Gains(Math.max(alpha, minAlpha), Math.max(beta, minBeta));
    }
  }

  private static final Gains FAST_GAINS = new Gains(0.6, 0.012);
  private static final Gains SLOW_GAINS = new Gains(0.15, 0);
  private static final Gains FAST_GAINS_WITHOUT_VELOCITY = new Gains(0.9, 0.7);
  private static final Gains SLOW_GAINS_WITHOUT_VELOCITY = new Gains(0.4, 0.08);

  private enum Motion {
    MOVING,
    STOPPED,
    UNKNOWN_VELOCITY
  }

  private final Precision precision;
  private final TrackVariables track;
  private final DeadReckoning deadReckoning;
  private final DistributionCoder coder;

  // By component.
  private final Regression[] regressions;
  private final ScalarCoder[] velocityCoders;

  // The update being coded.
  private Motion motion = Motion.MOVING;
  private double reckonedNorth;
  private double reckonedEast;
  private double distance;
  private double headingNorth;
  private double headingEast;
  private int latitude;
  private int longitude;

  PositionCoder(StreamState stream, ScalarCoder speedCoder, ScalarCoder courseCoder) {
    precision = stream.precision;
    track = stream.variables;
    deadReckoning = new DeadReckoning(precision);
    coder = new DistributionCoder(stream);
    regressions =
        new Regression[] {
          new Regression(stream, MEAN_WEIGHTS, SCALE_WEIGHTS),
          new Regression(stream, MEAN_WEIGHTS, SCALE_WEIGHTS)
        };
    velocityCoders = new ScalarCoder[] {speedCoder, courseCoder};
  }

  /** Returns the latitude that was coded last. */
  int getLatitude() {
    return latitude;
  }

  int getLongitude() {
    return longitude;
  }

  /** Returns the error of the speed that would explain the last position's residual. */
  double estimateSpeedCorrection(int interval) {
    return track.getReal(LAST_RESIDUAL + ALONG) / (deadReckoning.getUnitVelocity() * interval);
  }

  double estimateCourseCorrection(int speed, int interval) {
    double length = Math.abs(speed * deadReckoning.getUnitVelocity() * interval) + 1;
    return track.getReal(LAST_RESIDUAL + ACROSS) / (length * getRadiansPerCourseUnit());
  }

  /** Codes the position of {@code observation}, after its {@code speed} and {@code course}. */
  void codeChange(
      Observation observation, int speed, int course, Observation previous, UpdateStep update) {
    boolean hasVelocity =
        deadReckoning.computeVelocity(
            speed, course, previous.speed(), previous.course(), previous.latitude());
    motion =
        speed == 0 && previous.speed() == 0
            ? Motion.STOPPED
            : hasVelocity ? Motion.MOVING : Motion.UNKNOWN_VELOCITY;
    double velocityFactor = (double) update.interval() / DeadReckoning.VELOCITY_SCALE;
    double biasFactor = getBiasFactor(update);
    reckonedNorth = deadReckoning.getVelocity(NORTH) * velocityFactor;
    reckonedEast = deadReckoning.getEastGroundVelocity() * velocityFactor;
    double baseNorth = reckonedNorth + track.getReal(FAST_BIAS + NORTH) * biasFactor;
    double baseEast = reckonedEast + track.getReal(FAST_BIAS + EAST) * biasFactor;
    distance = Math.sqrt(baseNorth * baseNorth + baseEast * baseEast);
    headingNorth = distance == 0 ? 1 : baseNorth / distance;
    headingEast = distance == 0 ? 0 : baseEast / distance;
    predictComponent(ALONG, headingNorth, headingEast, update);
    predictComponent(ACROSS, -headingEast, headingNorth, update);
    codeAxes(observation, previous, baseNorth, baseEast, update);

    double north = (double) latitude - previous.latitude();
    double east = ((double) longitude - previous.longitude()) / deadReckoning.getSecant();
    learnComponent(
        ALONG, (north - baseNorth) * headingNorth + (east - baseEast) * headingEast, update);
    learnComponent(
        ACROSS, (east - baseEast) * headingNorth - (north - baseNorth) * headingEast, update);
    updateFilters(north - reckonedNorth, east - reckonedEast, update);
    if (hasVelocity ? motion == Motion.STOPPED : deadReckoning.hasVelocity(speed, course)) {
      clearBiases();
    }
  }

  private void predictComponent(int component, double north, double east, UpdateStep update) {
    double biasFactor = getBiasFactor(update);
    double velocityFactor = (double) update.interval() / DeadReckoning.VELOCITY_SCALE;
    double northChange = deadReckoning.getGroundVelocityChange(NORTH) * velocityFactor;
    double eastChange = deadReckoning.getGroundVelocityChange(EAST) * velocityFactor;
    // The distance by which one unit of speed, or of course, moves the position.
    double leverage =
        component == ALONG
            ? deadReckoning.getUnitVelocity() * update.interval()
            : distance * getRadiansPerCourseUnit();
    double meanError = track.getReal(MEAN_ERROR + component);
    double fastDrift = projectVariable(FAST_BIAS, north, east) * biasFactor;
    Regression regression = regressions[component];
    double[] means = regression.meanFeatures;
    means[0] = projectVariable(FAST_OFFSET, north, east);
    means[1] = projectVariable(SLOW_OFFSET, north, east);
    means[2] = projectVariable(SLOW_BIAS, north, east) * biasFactor - fastDrift;
    means[3] = limitReal(fastDrift, 2 * meanError);
    means[4] = track.getReal(LAST_RESIDUAL + component);
    means[5] = northChange * north + eastChange * east;
    means[6] = velocityCoders[component].getMeanOffset() * leverage;
    double[] scales = regression.scaleFeatures;
    scales[0] = 1;
    scales[1] = update.rounding().getHorizontalDeviation();
    scales[2] = meanError;
    scales[3] = Math.abs(means[4]);
    scales[4] = Math.abs(means[5]) / 2;
    scales[5] = distance;
    scales[6] = velocityCoders[component].getMeanError() * leverage;
    regression.predictValue(combineContexts(update.getContext(), motion.ordinal()));
  }

  /** Codes the latitude, and then the longitude with the distribution that the latitude leaves. */
  private void codeAxes(
      Observation observation,
      Observation previous,
      double baseNorth,
      double baseEast,
      UpdateStep update) {
    Regression along = regressions[ALONG];
    Regression across = regressions[ACROSS];
    double northMean = baseNorth + along.getMean() * headingNorth - across.getMean() * headingEast;
    double eastMean = baseEast + along.getMean() * headingEast + across.getMean() * headingNorth;
    double acrossVariance = across.getScale() * across.getScale();
    double excessVariance = along.getScale() * along.getScale() - acrossVariance;
    double northVariance = acrossVariance + excessVariance * headingNorth * headingNorth;
    double eastVariance = acrossVariance + excessVariance * headingEast * headingEast;
    double covariance = excessVariance * headingNorth * headingEast;

    int northStep = update.rounding().getLatitudeStep();
    long north = (long) observation.latitude() - previous.latitude();
    north = codeAxis(north, northStep, northMean, northVariance, 0, update);
    latitude = (int) (previous.latitude() + north);

    double residual = north - northMean;
    double inverseVariance = 1 / (northVariance + ROUNDING_VARIANCE * northStep * northStep);
    double secant = deadReckoning.getSecant();
    long east =
        codeAxis(
            (long) observation.longitude() - previous.longitude(),
            update.rounding().getLongitudeStep(latitude, precision),
            (eastMean + covariance * inverseVariance * residual) * secant,
            (eastVariance - covariance * covariance * inverseVariance) * secant * secant,
            1 + Math.min(4, Quantizers.toOctave((long) (residual * residual * inverseVariance))),
            update);
    longitude = (int) (previous.longitude() + east);
  }

  private long codeAxis(
      long change, int step, double mean, double variance, int errorClass, UpdateStep update) {
    int sign = mean < 0 ? -1 : 1;
    int context = combineContexts(update.getSensorClass(), motion.ordinal());
    return sign
        * coder.codeChange(
            sign * change,
            step,
            sign * mean,
            Math.sqrt(Math.abs(variance)),
            combineContexts(context, errorClass),
            combineContexts(context, Math.min(1, errorClass)));
  }

  private void learnComponent(int component, double value, UpdateStep update) {
    regressions[component].learnValue(
        value, MEAN_STEP_FRACTION * update.rounding().getLatitudeStep());
    double residual = value - regressions[component].getMean();
    double meanError = track.getReal(MEAN_ERROR + component);
    // Without a velocity, the first residual is the whole displacement and says nothing about
    // errors.
    int sampleCount = update.sampleCount() - Quantizers.toBit(motion == Motion.UNKNOWN_VELOCITY);
    if (sampleCount > 0) {
      residual = sampleCount == 1 ? residual : limitReal(residual, 8 * (meanError + 2));
      track.setReal(LAST_RESIDUAL + component, residual);
      track.setReal(
          MEAN_ERROR + component,
          meanError + (Math.abs(residual) - meanError) / Math.min(ERROR_SAMPLE_COUNT, sampleCount));
    }
  }

  /** {@code north} and {@code east} are the displacement that dead reckoning does not explain. */
  private void updateFilters(double north, double east, UpdateStep update) {
    // Without a reported velocity the bias is the whole velocity, and must follow manoeuvres.
    if (motion == Motion.UNKNOWN_VELOCITY) {
      // These gains fit a line through all positions so far.
      double pointCount = update.sampleCount() + 1;
      double beta = 6 / (pointCount * (pointCount + 1));
      double alpha = beta * (2 * pointCount - 1) / 3;
      updateFilter(
          FAST_OFFSET, FAST_GAINS_WITHOUT_VELOCITY.raiseTo(alpha, beta), north, east, update);
      updateFilter(
          SLOW_OFFSET, SLOW_GAINS_WITHOUT_VELOCITY.raiseTo(alpha, beta), north, east, update);
    } else {
      updateFilter(FAST_OFFSET, FAST_GAINS, north, east, update);
      updateFilter(
          SLOW_OFFSET,
          SLOW_GAINS.raiseTo(1.0 / (update.sampleCount() + 1), 0),
          north,
          east,
          update);
    }
  }

  private void updateFilter(int offset, Gains gains, double north, double east, UpdateStep update) {
    int bias = offset + FAST_BIAS - FAST_OFFSET;
    double biasFactor = getBiasFactor(update);
    double biasGain = gains.beta() * BIAS_TIME_UNITS / update.interval();
    // A residual far above the usual one is a manoeuvre or a jump, which must not be smoothed.
    double maxNoise =
        2 * (track.getReal(MEAN_ERROR + ALONG) + track.getReal(MEAN_ERROR + ACROSS)) + 1;
    for (int axis = NORTH; axis <= EAST; axis++) {
      double residual =
          (axis == NORTH ? north : east)
              - track.getReal(offset + axis)
              - track.getReal(bias + axis) * biasFactor;
      double noise = limitReal(residual, maxNoise);
      track.setReal(offset + axis, (gains.alpha() - 1) * noise);
      track.setReal(
          bias + axis,
          track.getReal(bias + axis)
              + biasGain * (motion == Motion.UNKNOWN_VELOCITY ? residual : noise));
    }
  }

  private void clearBiases() {
    for (int axis = NORTH; axis <= EAST; axis++) {
      track.setReal(FAST_BIAS + axis, 0);
      track.setReal(SLOW_BIAS + axis, 0);
    }
  }

  private double getBiasFactor(UpdateStep update) {
    return (motion == Motion.UNKNOWN_VELOCITY ? update.interval() : update.trendInterval())
        / BIAS_TIME_UNITS;
  }

  private double projectVariable(int variable, double north, double east) {
    return track.getReal(variable + NORTH) * north + track.getReal(variable + EAST) * east;
  }

  private double getRadiansPerCourseUnit() {
    return Math.PI / 180 / precision.courseUnitsPerDegree;
  }
}
