package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toBit;

import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.RoundingSteps;
import org.trackpicture.core.track.TrackState;

/** Codes the mask that says how an update differs from an ordinary new observation. */
final class ExceptionCoder {
  static final int OWNERSHIP_CHANGED = 1;
  static final int GENERATION_CHANGED = 2;
  static final int ATTRIBUTES_CHANGED = 4;
  static final int DROPPED = 8;
  static final int FIELDS_CHANGED = 16;
  static final int OBSERVATION_UNCHANGED = 32;
  static final int OBSERVATION_ABSOLUTE = 64;

  /**
   * The changes are not multiples of the steps, as after versions with other steps were skipped.
   */
  static final int UNROUNDED = 128;

  /** The accuracy is the only attribute that has changed. */
  static final int ACCURACY_CHANGED = 256;

  private static final int EXCEPTION_BITS = 9;
  private static final int CAUSE_BITS = 2;

  /** The exceptions that follow from a track's own sensors, and so do not come in runs. */
  private static final int SENSOR_EXCEPTIONS = UNROUNDED | ACCURACY_CHANGED;

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final AccuracyCoder accuracyCoder;
  private final int[] flagWeights;
  private final ValueModel model;

  /** Those of the previous update. Drops come in runs. */
  private final int[] lastExceptions;

  ExceptionCoder(StreamState stream, AccuracyCoder accuracyCoder) {
    this.stream = stream;
    this.accuracyCoder = accuracyCoder;
    dictionary = stream.dictionary;
    flagWeights =
        stream.createLearnedArray(
            AccuracyCoder.HISTORY_CLASS_COUNT << (CAUSE_BITS + ObservationFields.FIELD_MASK_BITS),
            0);
    model = stream.createModel();
    lastExceptions = stream.createLearnedArray(1, 0);
  }

  int codeExceptions(
      int slot, TrackState state, Observation previous, int fieldMask, RoundingSteps steps) {
    int exceptions =
        stream.coder.isEncoding() ? findExceptions(slot, state, previous, fieldMask, steps) : 0;
    int historyClass = 0;
    if (stream.model == StreamState.Model.FULL) {
      stream.variables.selectSlot(slot);
      historyClass = accuracyCoder.getHistoryClass();
    }
    int causes = toBit(steps.isNoisy()) | toBit(lastExceptions[0] != 0) << 1;
    int context =
        (historyClass << ObservationFields.FIELD_MASK_BITS | fieldMask) << CAUSE_BITS | causes;
    if (Logistic.codeBit(stream.coder, flagWeights, context, toBit(exceptions != 0)) == 0) {
      exceptions = 0;
    } else if (model
        .selectContext(combineContexts(-1, historyClass << CAUSE_BITS | causes))
        .codeFlag(exceptions == ACCURACY_CHANGED)) {
      exceptions = ACCURACY_CHANGED;
    } else {
      exceptions =
          model
              .selectContext(combineContexts(lastExceptions[0], fieldMask << CAUSE_BITS | causes))
              .codeSymbol(exceptions, EXCEPTION_BITS);
    }
    lastExceptions[0] = exceptions & ~SENSOR_EXCEPTIONS;
    if (stream.model == StreamState.Model.FULL) {
      accuracyCoder.learnUpdate((exceptions & ACCURACY_CHANGED) != 0);
    }
    return exceptions;
  }

  private boolean isUsualPair(long pair, int slot) {
    long previous = dictionary.getOwnership(slot);
    return stream.epochTimeCoder == null
        ? pair == previous
        : stream.epochTimeCoder.canCodePair(pair, previous, dictionary.getShard(slot));
  }

  private int findExceptions(
      int slot, TrackState state, Observation previous, int fieldMask, RoundingSteps steps) {
    Observation observation = state.observation();
    Attributes attributes = state.attributes();
    long version = dictionary.getVersion(slot);
    int exceptions = 0;
    RoundingSteps newSteps = steps;
    if (!dictionary.matchAttributes(slot, attributes)) {
      newSteps = RoundingSteps.fromAccuracy(attributes.getAccuracy(), stream.precision);
      exceptions =
          dictionary.getAttributes(slot).withAccuracy(attributes.getAccuracy()).equals(attributes)
              ? ACCURACY_CHANGED
              : ATTRIBUTES_CHANGED;
    }
    if (observation.time() == previous.time() && observation.equals(previous)) {
      exceptions |= OBSERVATION_UNCHANGED;
    } else if (newSteps.bits() != 0
        && !ObservationFields.isRounded(observation, previous, newSteps, stream.precision)) {
      exceptions |= UNROUNDED;
    }
    boolean isPredictable =
        version != 0
            && (observation.course() == Observation.UNKNOWN
                || ObservationFields.isInCircle(observation.course(), stream.precision));
    return exceptions
        | (isUsualPair(OwnershipCoder.getPair(state), slot) ? 0 : OWNERSHIP_CHANGED)
        | (Generations.getGeneration(state.version()) == Generations.getGeneration(version)
            ? 0
            : GENERATION_CHANGED)
        | (state.dropped() ? DROPPED : 0)
        | (ObservationFields.getFieldMask(observation) == fieldMask ? 0 : FIELDS_CHANGED)
        | (isPredictable ? 0 : OBSERVATION_ABSOLUTE);
  }
}
