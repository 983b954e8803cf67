package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.DeadReckoning.EAST;
import static org.trackpicture.core.codec.DeadReckoning.NORTH;
import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.limitMagnitude;
import static org.trackpicture.core.codec.Quantizers.toOctave;
import static org.trackpicture.core.codec.Quantizers.toSignedOctave;

import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;

/**
 * Codes a position after its speed and course. Dead reckoning gives the displacement; a bank of
 * alpha-beta filters estimates where within and around the last rounded position the object was,
 * and the bias of its reported velocity. The filter with the lowest recent error predicts.
 * Distances are position units with 8 fractional bits, and biases are per time unit with 16.
 */
final class PositionCoder {
  private static final int FILTER_COUNT = 3;

  /** Each filter has an offset and a bias for each axis, then its error. */
  private static final int FILTER_SIZE = 5;

  static final int VARIABLE_COUNT = FILTER_COUNT * FILTER_SIZE;
  private static final int OFFSET = 0;
  private static final int BIAS = 2;
  private static final int ERROR = 4;
  private static final int ONE = 256;
  private static final int MAX_DISTANCE = 1 << 22;

  // Manoeuvre classes other than the magnitude of the change in velocity.
  private static final int UNKNOWN_VELOCITY = -1;
  private static final int STOPPED = -2;

  // The gains of the filters, in 1/256.
  private static final int[] ALPHAS = {150, 110, 70};
  private static final int[] BETAS = {1, 8, 2};

  /** Without a reported velocity the bias is the whole velocity, and must follow manoeuvres. */
  private static final int[] BETAS_WITHOUT_VELOCITY = {180, 40, 6};

  private final TrackVariables track;
  private final DeadReckoning deadReckoning;
  private final ValueModel model;
  private final int[] meanPositions;
  private final int[] absoluteCounts;

  // The update being coded, by axis.
  private final long[] velocities = new long[2];
  private final long[] changes = new long[2];
  private int manoeuvreClass;
  private int latitude;
  private int longitude;

  PositionCoder(StreamState stream) {

    track = stream.variables;
    deadReckoning = new DeadReckoning(stream.precision);
    model = stream.createModel();
    meanPositions = stream.createLearnedArray(2 * Domain.values().length, 0);
    absoluteCounts = stream.createLearnedArray(Domain.values().length, 0);
  }

  /** Returns the latitude that was coded last. */
  int getLatitude() {
    return latitude;
  }

  int getLongitude() {
    return longitude;
  }

  /** Codes the first position of a track, relative to the mean of those of its domain. */
  void codeAbsolute(Observation observation, int domain) {
    int shift = toOctave(absoluteCounts[domain]);
    absoluteCounts[domain] = Math.min(63, absoluteCounts[domain] + 1);
    latitude = codeAbsoluteAxis(observation.latitude(), 2 * domain + NORTH, shift);
    longitude = codeAbsoluteAxis(observation.longitude(), 2 * domain + EAST, shift);
  }

  private int codeAbsoluteAxis(int value, int meanIndex, int shift) {
    int mean = meanPositions[meanIndex];
    int result =
        mean
            + (int)
                model.selectContext(combineContexts(-1, meanIndex, 0, 0)).codeSigned(value - mean);
    meanPositions[meanIndex] = Quantizers.updateMean(mean, result, shift);
    return result;
  }

  /**
   * Codes the position of {@code observation}, whose {@code speed} and {@code course} are known.
   */
  void codeChange(
      Observation observation, int speed, int course, Observation previous, UpdateStep step) {
    boolean hasVelocity = computeVelocity(speed, course, previous, step);
    changes[NORTH] = (long) observation.latitude() - previous.latitude();
    changes[EAST] = (long) observation.longitude() - previous.longitude();
    if (step.ignoresHistory()) {
      codeWithoutFilters(step);
    } else {
      codePredicted(step);
      boolean hadVelocity = deadReckoning.hasVelocity(previous.speed(), previous.course());
      for (int filterIndex = 0; filterIndex < FILTER_COUNT; filterIndex++) {
        int beta =
            hasVelocity
                ? BETAS[filterIndex]
                : Math.max(BETAS_WITHOUT_VELOCITY[filterIndex], ONE / step.sampleCount() - 16);
        updateFilter(filterIndex, beta, step);
        if (hasVelocity && !hadVelocity) {
          resetFilter(filterIndex);
        }
      }
    }
    latitude = (int) (previous.latitude() + changes[NORTH]);
    longitude = (int) (previous.longitude() + changes[EAST]);
  }

  /** Sets the mean of the two reported velocities, and returns whether the new one is known. */
  private boolean computeVelocity(int speed, int course, Observation previous, UpdateStep step) {
    if (!deadReckoning.computeVelocity(
        speed, course, previous.speed(), previous.course(), previous.latitude())) {
      manoeuvreClass = UNKNOWN_VELOCITY;
    } else if (speed == 0 && previous.speed() == 0) {
      manoeuvreClass = STOPPED;
    } else {
      manoeuvreClass = toOctave((deadReckoning.getVelocityChange() * step.interval()) >> 16);
    }
    velocities[NORTH] = deadReckoning.getVelocity(NORTH);
    velocities[EAST] = deadReckoning.getVelocity(EAST);
    return deadReckoning.hasVelocity(speed, course);
  }

  private void codeWithoutFilters(UpdateStep step) {
    long residual = 0;
    for (int axis = NORTH; axis <= EAST; axis++) {
      long base = deadReckoning.getDistance(axis, step.interval());
      model.selectContext(
          combineContexts(-2, step.domain(), step.intervalClass() / 3, manoeuvreClass),
          combineContexts(-2, step.domain(), axis, toSignedOctave(base)),
          combineContexts(-2, step.domain(), axis * toOctave(residual), manoeuvreClass >> 1));
      residual = model.codeSigned(changes[axis] - base);
      changes[axis] = base + residual;
    }
    for (int filterIndex = 0; filterIndex < FILTER_COUNT; filterIndex++) {
      resetFilter(filterIndex);
    }
  }

  private void codePredicted(UpdateStep step) {
    int best = getFilterOffset(0);
    for (int filterIndex = 1; filterIndex < FILTER_COUNT; filterIndex++) {
      if (track.getVariable(getFilterOffset(filterIndex) + ERROR)
          < track.getVariable(best + ERROR)) {
        best = getFilterOffset(filterIndex);
      }
    }
    int error = track.getVariable(best + ERROR);
    int firstAxis = Math.abs(velocities[NORTH]) > Math.abs(velocities[EAST]) ? NORTH : EAST;
    int secondAxis = 1 - firstAxis;
    long firstPrediction = predictChange(best, firstAxis, step);
    codeAxis(
        firstAxis,
        0,
        firstPrediction,
        error,
        Long.signum(velocities[firstAxis]) * toOctave(velocities[firstAxis] >> 11),
        step);
    int firstResidual = limitMagnitude(changes[firstAxis] * ONE - firstPrediction, MAX_DISTANCE);
    // A rounded time stamp moves both coordinates along the velocity, so one residual predicts the
    // other. Rounding adds variances of velocity^2 / 12 for the time and 1 / 12 for the position.
    long firstVelocity = limitMagnitude(velocities[firstAxis] >> 8, 1 << 16);
    long secondVelocity = limitMagnitude(velocities[secondAxis] >> 8, 1 << 16);
    long variance = firstVelocity * firstVelocity + 9L * ONE * ONE / 16;
    long correction = firstResidual * firstVelocity * secondVelocity / variance;
    int hint = toSignedOctave(firstResidual >> 7) * (firstVelocity * secondVelocity < 0 ? -1 : 1);
    codeAxis(secondAxis, 1, predictChange(best, secondAxis, step) + correction, error, hint, step);
  }

  private void codeAxis(int axis, int rank, long prediction, int error, int hint, UpdateStep step) {
    long base = (prediction + ONE / 2) >> 8;
    int fraction = (int) (prediction - base * ONE);
    // Mirroring makes the nearer neighbour +1, which halves the number of contexts.
    int sign = fraction < 0 ? -1 : 1;
    int fractionClass = Math.min(3, Math.abs(fraction) >> 5);
    int kind = 2 * axis + rank;
    int errorClass = step.sampleCount() == 1 ? -1 - step.domain() : toOctave(error >> 5);
    model.selectContext(errorClass);
    model.addContexts(
        combineContexts(
            step.domain(),
            rank,
            manoeuvreClass,
            manoeuvreClass == STOPPED ? limitMagnitude(base, 2) * sign : fractionClass),
        combineContexts(step.domain() * 4 + kind, hint * sign));
    changes[axis] = base + sign * model.codeSigned(sign * (changes[axis] - base));
  }

  private long predictChange(int filter, int axis, UpdateStep step) {
    return track.getVariable(filter + OFFSET + axis)
        + (((velocities[axis] + track.getVariable(filter + BIAS + axis)) * step.interval()) >> 8);
  }

  private void updateFilter(int filterIndex, int beta, UpdateStep step) {
    int filter = getFilterOffset(filterIndex);
    int alpha =
        Math.max(ALPHAS[filterIndex], step.sampleCount() < 8 ? ONE / (step.sampleCount() + 1) : 0);
    int meanError = track.getVariable(filter + ERROR);
    int errorSum = 0;
    for (int axis = NORTH; axis <= EAST; axis++) {
      int residual =
          limitMagnitude(changes[axis] * ONE - predictChange(filter, axis, step), MAX_DISTANCE);
      errorSum += Math.abs(residual);
      // A residual far above the usual one is a manoeuvre or a jump, which must not be smoothed.
      int smoothed = limitMagnitude(residual, 2 * meanError + ONE);
      track.setVariable(filter + OFFSET + axis, -smoothed * (ONE - alpha) / ONE);
      int biasChange =
          (manoeuvreClass == UNKNOWN_VELOCITY ? residual : smoothed) * beta / step.interval();
      track.setVariable(
          filter + BIAS + axis,
          manoeuvreClass == STOPPED
              ? 0
              : limitMagnitude(
                  (long) track.getVariable(filter + BIAS + axis) + biasChange, MAX_DISTANCE));
    }
    track.updateMean(
        filter + ERROR,
        Math.min(errorSum, 8 * meanError + 64 * ONE),
        Math.min(4, toOctave(step.sampleCount() - 1)));
  }

  private void resetFilter(int filterIndex) {
    for (int variable = 0; variable < ERROR; variable++) {
      track.setVariable(getFilterOffset(filterIndex) + variable, 0);
    }
  }

  private static int getFilterOffset(int filterIndex) {
    return TrackVariables.POSITION_VARIABLES + filterIndex * FILTER_SIZE;
  }
}
