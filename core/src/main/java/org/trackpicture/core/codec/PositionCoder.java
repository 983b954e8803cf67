package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.MAX_LEARNED_CHANGE;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.limitReal;

import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;

/**
 * Codes a position after its speed and course. Dead reckoning gives the displacement. A fast and a
 * slow filter estimate the error of the last position, and the velocity if none is reported.
 *
 * <p>One {@link Regression} combines them along the track and one across it, because errors of time
 * and speed act along it and errors of course across. Distances are in units of latitude.
 */
final class PositionCoder {
  static final int VARIABLE_COUNT = 12;

  // Each of these variables has a north and an east part.
  private static final int FAST_OFFSET = TrackVariables.POSITION_VARIABLES;
  private static final int SLOW_OFFSET = FAST_OFFSET + 2;
  private static final int FAST_VELOCITY = FAST_OFFSET + 4;
  private static final int SLOW_VELOCITY = FAST_OFFSET + 6;
  private static final int NORTH = 0;
  private static final int EAST = 1;

  // Each of these has a part along the track and one across it.
  private static final int LAST_RESIDUAL = FAST_OFFSET + 8;
  private static final int MEAN_ERROR = FAST_OFFSET + 10;

  private static final double[] INITIAL_WEIGHTS = {
    0.5, 0.15, 0.2, 0.05, 0.02, 0, 0.6, 0.5, 0.1, 0.07, 0.01, 0.1
  };

  /** What rounding to a step of 1 adds to the square of a scale. */
  private static final float ROUNDING_VARIANCE = 0.12f;

  /** The mean length of the two axes' steps, relative to that of the latitude, which is longer. */
  private static final float MEAN_STEP_FRACTION = 0.85f;

  private static final int ERROR_SAMPLE_COUNT = 15;
  private static final int SLOW_SAMPLE_COUNT = 7;
  private static final float FAST_ALPHA = 0.6f;
  private static final float MAX_VELOCITY = 256;

  // The kinds of motion.
  private static final int MOVING = 0;
  private static final int STOPPED = 1;
  private static final int UNKNOWN_VELOCITY = 2;
  private static final int MOTION_COUNT = 3;

  /** The prediction along the track or across it. */
  private final class Component {
    final int index;
    final Regression regression;
    final ScalarCoder velocityCoder;
    float mean;
    float scale;

    Component(StreamState stream, int index, ScalarCoder velocityCoder) {
      this.index = index;
      this.velocityCoder = velocityCoder;
      regression = new Regression(stream, UpdateStep.CONTEXT_COUNT * MOTION_COUNT, INITIAL_WEIGHTS);
    }

    /** {@code leverage} is the distance by which one unit of speed, or of course, moves it. */
    void predictError(float north, float east, float leverage, UpdateStep update) {
      float lastResidual = track.getReal(LAST_RESIDUAL + index);
      float acceleration = northAcceleration * north + eastAcceleration * east;
      // A smoothed velocity is a second estimate of the displacement.
      float drift =
          motion == UNKNOWN_VELOCITY
              ? projectVariable(SLOW_VELOCITY, north, east) * update.interval()
                  - distance * (1 - index)
              : velocityCoder.getMeanOffset() * leverage;
      regression.selectContext(update.context() * MOTION_COUNT + motion);
      mean =
          regression.predictMean(
              projectVariable(FAST_OFFSET, north, east),
              projectVariable(SLOW_OFFSET, north, east),
              drift,
              lastResidual,
              acceleration,
              index == 0 ? distance / 50 : velocityCoder.getTrendOffset() * leverage);
      scale =
          regression.predictScale(
              (float) update.rounding().getHorizontalDeviation() + 0.4f,
              track.getReal(MEAN_ERROR + index),
              Math.abs(lastResidual),
              Math.abs(acceleration),
              distance,
              velocityCoder.getMeanError() * leverage);
    }

    void learnError(float error, float step, UpdateStep update) {
      regression.learnError(error - mean, scale, MEAN_STEP_FRACTION * step);
      // Without a velocity, the first residual is the whole displacement and says nothing about
      // errors.
      int sampleCount = update.sampleCount() - Quantizers.toBit(motion == UNKNOWN_VELOCITY);
      if (sampleCount > 0) {
        // The first limit keeps every variable finite.
        float maxResidual =
            limitReal(8 * (track.getReal(MEAN_ERROR + index) + 2), MAX_LEARNED_CHANGE);
        float residual =
            limitReal(error - mean, sampleCount == 1 ? MAX_LEARNED_CHANGE : maxResidual);
        track.setReal(LAST_RESIDUAL + index, residual);
        track.updateMean(
            MEAN_ERROR + index,
            Math.abs(residual),
            Quantizers.getGain(sampleCount, ERROR_SAMPLE_COUNT));
      }
    }
  }

  // The position that was coded last.
  int latitude;
  int longitude;

  private final Precision precision;
  private final TrackVariables track;
  private final DeadReckoning deadReckoning;
  private final DistributionCoder coder;
  private final Component along;
  private final Component across;

  // The update being coded. An acceleration is the change of velocity times the interval.
  private int motion;
  private float northAcceleration;
  private float eastAcceleration;
  private float distance;

  PositionCoder(StreamState stream, ScalarCoder speedCoder, ScalarCoder courseCoder) {
    precision = stream.precision;
    track = stream.variables;
    deadReckoning = DeadReckoning.getInstance(precision);
    coder = new DistributionCoder(stream, 2);
    along = new Component(stream, 0, speedCoder);
    across = new Component(stream, 1, courseCoder);
  }

  /** Returns the last residual across the track, in units of its usual size. */
  float getCourseEvidence() {
    return limitReal(
        track.getReal(LAST_RESIDUAL + across.index)
            / (track.getReal(MEAN_ERROR + across.index) + 0.3f),
        3);
  }

  /** Codes the position of {@code observation}, after its {@code speed} and {@code course}. */
  void codeChange(
      Observation observation, int speed, int course, Observation previous, UpdateStep update) {
    boolean hasVelocity = deadReckoning.hasVelocities(speed, course, previous);
    motion = (speed | previous.speed()) == 0 ? STOPPED : hasVelocity ? MOVING : UNKNOWN_VELOCITY;
    float interval = update.interval();
    float baseNorth = 0;
    float baseEast = 0;
    northAcceleration = 0;
    eastAcceleration = 0;
    if (hasVelocity) {
      float north = deadReckoning.getNorthVelocity(speed, course) * interval;
      float east = deadReckoning.getEastVelocity(speed, course) * interval;
      northAcceleration =
          north - deadReckoning.getNorthVelocity(previous.speed(), previous.course()) * interval;
      eastAcceleration =
          east - deadReckoning.getEastVelocity(previous.speed(), previous.course()) * interval;
      baseNorth = north - northAcceleration / 2;
      baseEast = east - eastAcceleration / 2;
    } else if (motion == UNKNOWN_VELOCITY) {
      baseNorth = track.getReal(FAST_VELOCITY + NORTH) * interval;
      baseEast = track.getReal(FAST_VELOCITY + EAST) * interval;
    }
    // The small terms give an object at rest a heading.
    baseNorth += 1e-4f;
    distance = (float) Math.sqrt(baseNorth * baseNorth + baseEast * baseEast + 1e-12f);
    float headingNorth = baseNorth / distance;
    float headingEast = baseEast / distance;
    along.predictError(headingNorth, headingEast, deadReckoning.unitVelocity * interval, update);
    across.predictError(
        -headingEast, headingNorth, distance * deadReckoning.radiansPerCourseUnit, update);
    float secant = deadReckoning.getSecant(previous.latitude());
    int step = update.rounding().getLatitudeStep();
    codeAxes(observation, previous, headingNorth, headingEast, secant, step, update);

    float north = limitMagnitude(latitude - previous.latitude(), MAX_LEARNED_CHANGE);
    float east = limitMagnitude(longitude - previous.longitude(), MAX_LEARNED_CHANGE) / secant;
    along.learnError(north * headingNorth + east * headingEast - distance, step, update);
    across.learnError(east * headingNorth - north * headingEast, step, update);
    // A residual far above the usual one is a manoeuvre or a jump, which must not be smoothed.
    float maxNoise = 1.4f * (track.getReal(MEAN_ERROR) + track.getReal(MEAN_ERROR + 1)) + 1;
    if (motion == UNKNOWN_VELOCITY) {
      updateVelocities(north, east, maxNoise, update);
    } else {
      float slowAlpha = Quantizers.getGain(update.sampleCount() + 1, SLOW_SAMPLE_COUNT);
      updateOffset(FAST_OFFSET + NORTH, north - baseNorth, FAST_ALPHA, maxNoise);
      updateOffset(FAST_OFFSET + EAST, east - baseEast, FAST_ALPHA, maxNoise);
      updateOffset(SLOW_OFFSET + NORTH, north - baseNorth, slowAlpha, maxNoise);
      updateOffset(SLOW_OFFSET + EAST, east - baseEast, slowAlpha, maxNoise);
    }
  }

  /** Codes the latitude, and then the longitude with the distribution that the latitude leaves. */
  private void codeAxes(
      Observation observation,
      Observation previous,
      float headingNorth,
      float headingEast,
      float secant,
      int northStep,
      UpdateStep update) {
    float northMean = (distance + along.mean) * headingNorth - across.mean * headingEast;
    float eastMean = (distance + along.mean) * headingEast + across.mean * headingNorth;
    float acrossVariance = across.scale * across.scale;
    float excessVariance = along.scale * along.scale - acrossVariance;
    float northVariance = Math.abs(acrossVariance + excessVariance * headingNorth * headingNorth);
    float eastVariance = acrossVariance + excessVariance * headingEast * headingEast;
    float covariance = excessVariance * headingNorth * headingEast;
    int shape = Quantizers.toBit(motion == STOPPED);
    long north =
        coder.codeChange(
            (long) observation.latitude() - previous.latitude(),
            northStep,
            northMean,
            (float) Math.sqrt(northVariance),
            shape);
    latitude = (int) (previous.latitude() + north);

    float residual = north - northMean;
    float inverseVariance = 1 / (northVariance + ROUNDING_VARIANCE * northStep * northStep);
    float remainingVariance = Math.abs(eastVariance - covariance * inverseVariance * covariance);
    long east =
        coder.codeChange(
            (long) observation.longitude() - previous.longitude(),
            update.rounding().getLongitudeStep(latitude, precision),
            (eastMean + covariance * inverseVariance * residual) * secant,
            (float) Math.sqrt(remainingVariance) * secant,
            shape);
    longitude = (int) (previous.longitude() + east);
  }

  /** Without a reported velocity, each filter estimates one from the displacement. */
  private void updateVelocities(float north, float east, float maxNoise, UpdateStep update) {
    // These gains fit a line through all positions so far.
    float pointCount = update.sampleCount() + 1;
    float lineBeta = 6 / (pointCount * (pointCount + 1));
    float lineAlpha = lineBeta * (2 * pointCount - 1) / 3;
    for (int index = 0; index < 4; index++) {
      boolean isFast = index <= EAST;
      float velocity = track.getReal(FAST_VELOCITY + index);
      float alpha = Math.max(lineAlpha, isFast ? 0.9f : 0.4f);
      float beta = Math.max(lineBeta, isFast ? 0.7f : 0.08f);
      float error = (index % 2 == NORTH ? north : east) - velocity * update.interval();
      float residual = updateOffset(FAST_OFFSET + index, error, alpha, maxNoise);
      track.setReal(
          FAST_VELOCITY + index,
          limitReal(velocity + beta * residual / update.interval(), MAX_VELOCITY));
    }
  }

  /** Returns the part of {@code error} that the offset does not explain. */
  private float updateOffset(int offset, float error, float alpha, float maxNoise) {
    float residual = error - track.getReal(offset);
    track.setReal(offset, (alpha - 1) * limitReal(residual, maxNoise));
    return residual;
  }

  private float projectVariable(int variable, float north, float east) {
    return track.getReal(variable + NORTH) * north + track.getReal(variable + EAST) * east;
  }
}
