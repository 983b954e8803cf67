package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;
import static org.trackpicture.core.codec.Quantizers.toBit;

import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/** Codes one state of a track: its first, or one relative to its previous state. */
final class StateCoder {
  // The bits of the mask that says how an update differs from an ordinary new observation.
  private static final int OWNERSHIP_CHANGED = 1;
  private static final int GENERATION_CHANGED = 2;
  private static final int ATTRIBUTES_CHANGED = 4;
  private static final int DROPPED = 8;
  private static final int FIELDS_CHANGED = 16;
  private static final int OBSERVATION_UNCHANGED = 32;
  private static final int OBSERVATION_ABSOLUTE = 64;
  private static final int EXCEPTION_BITS = 7;
  private static final long GENERATION_SIZE = Generations.moveToGeneration(0, 1);

  private enum Field {
    EXCEPTIONS,
    GENERATION,
    COUNTER,
    COUNTER_STEP,
    AGE,
    DROPPED
  }

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final TimingCoder timingCoder;
  private final FastUpdateCoder fastCoder;
  private final ObservationCoder observationCoder;
  private final AttributeCoder attributeCoder;
  private final OwnershipCoder ownershipCoder;
  private final TextCoder idCoder;
  private final FlagModel exceptionalModel;
  private final ValueModel model;
  private final int[] lastNewGeneration;

  StateCoder(StreamState stream, TimingCoder timingCoder) {
    this.stream = stream;
    this.timingCoder = timingCoder;
    dictionary = stream.dictionary;
    fastCoder = new FastUpdateCoder(stream);
    observationCoder = new ObservationCoder(stream);
    attributeCoder = new AttributeCoder(stream);
    ownershipCoder = new OwnershipCoder(stream);
    idCoder = new TextCoder(stream, true);
    exceptionalModel = new FlagModel(stream, 2 << ObservationCoder.FIELD_MASK_BITS);
    model = stream.createModel();
    lastNewGeneration = stream.createLearnedArray(1, 0);
  }

  TrackState codeFirstState(TrackState state) {
    String id = idCoder.codeText(state.id(), 0);
    int idClass = idCoder.getLastIndex();
    Attributes attributes =
        attributeCoder.codeAttributes(state.attributes(), Attributes.NONE, idClass);
    int domain = attributes.domain().ordinal();
    long pair = ownershipCoder.codePair(OwnershipCoder.getPair(state), idClass);
    lastNewGeneration[0] +=
        (int)
            selectField(Field.GENERATION, 0)
                .codeSigned(Generations.getGeneration(state.version()) - lastNewGeneration[0]);
    long generationStart = lastNewGeneration[0] * GENERATION_SIZE;
    long version =
        generationStart
            + selectField(Field.COUNTER, domain).codeUnsigned(state.version() - generationStart);
    boolean dropped = selectField(Field.DROPPED, 0).codeFlag(state.dropped());
    Observation observation = codeAbsoluteObservation(state.observation(), domain);
    stream.attributeBits(CodeLengths.Part.NEW_TRACK);
    return createState(state, id, version, pair, observation, attributes, dropped);
  }

  /**
   * Codes the next state of {@code slot} and stores it there. {@code remainingCount} counts this
   * state and the track's later ones in the frame.
   */
  TrackState codeUpdate(int slot, TrackState state, int remainingCount) {
    int fieldMask = ObservationCoder.getFieldMask(dictionary.getObservation(slot));
    int exceptions = codeExceptions(slot, state, fieldMask);
    if (exceptions != 0) {
      TrackState result = codeExceptionalUpdate(slot, state, exceptions, remainingCount);
      dictionary.setState(slot, result);
      return result;
    }
    long versionStep =
        codeVersionStep(slot, state.version() - dictionary.getVersion(slot), remainingCount);
    long version = dictionary.getVersion(slot) + versionStep;
    Observation observation =
        codeObservation(slot, state.observation(), fieldMask, versionStep, remainingCount);
    dictionary.setObservation(slot, version, observation);
    return stream.coder.isEncoding() ? state : dictionary.createState(slot, version, observation);
  }

  private TrackState codeExceptionalUpdate(
      int slot, TrackState state, int exceptions, int remainingCount) {
    TrackState previous = dictionary.getState(slot);
    long pair = OwnershipCoder.getPair(previous);
    int fieldMask = ObservationCoder.getFieldMask(previous.observation());
    if ((exceptions & OWNERSHIP_CHANGED) != 0) {
      pair = ownershipCoder.codeReplacement(OwnershipCoder.getPair(state), pair);
    }
    long version = previous.version();
    if ((exceptions & GENERATION_CHANGED) != 0) {
      version +=
          GENERATION_SIZE
              * selectField(Field.GENERATION, 1)
                  .codeSigned(
                      (long) Generations.getGeneration(state.version())
                          - Generations.getGeneration(version));
    }
    Attributes attributes =
        (exceptions & ATTRIBUTES_CHANGED) == 0
            ? previous.attributes()
            : attributeCoder.codeAttributes(state.attributes(), previous.attributes(), -1);
    int domain = attributes.domain().ordinal();
    if ((exceptions & FIELDS_CHANGED) != 0) {
      fieldMask =
          observationCoder.codeFieldMask(
              ObservationCoder.getFieldMask(state.observation()), domain, fieldMask);
    }
    Observation observation = previous.observation();
    if ((exceptions & (OBSERVATION_UNCHANGED | OBSERVATION_ABSOLUTE)) == 0) {
      long versionStep = codeVersionStep(slot, state.version() - version, remainingCount);
      version += versionStep;
      observation =
          codeObservation(slot, state.observation(), fieldMask, versionStep, remainingCount);
    } else {
      version += selectField(Field.COUNTER_STEP, 0).codeSigned(state.version() - version);
      if ((exceptions & OBSERVATION_ABSOLUTE) != 0) {
        observation = codeAbsoluteObservation(state.observation(), domain);
      }
      stream.attributeBits(CodeLengths.Part.VERSION);
    }
    return createState(
        state, previous.id(), version, pair, observation, attributes, (exceptions & DROPPED) != 0);
  }

  private long codeVersionStep(int slot, long step, int remainingCount) {
    if (!stream.fullModel) {
      return fastCoder.codeVersionStep(step);
    }
    timingCoder.selectSlot(slot);
    long result = timingCoder.codeVersionStep(step, remainingCount);
    stream.attributeBits(CodeLengths.Part.VERSION);
    return result;
  }

  private Observation codeObservation(
      int slot, Observation observation, int fieldMask, long versionStep, int remainingCount) {
    if (!stream.fullModel) {
      return fastCoder.codeObservation(slot, observation, fieldMask);
    }
    Observation previous = dictionary.getObservation(slot);
    long interval =
        timingCoder.codeInterval(observation.time() - previous.time(), versionStep, remainingCount);
    stream.attributeBits(CodeLengths.Part.TIME);
    UpdateStep step =
        UpdateStep.create(
            interval, dictionary.getDomain(slot), timingCoder.getSampleCount(), stream.precision);
    return observationCoder.codeChange(
        observation, previous, previous.time() + interval, fieldMask, step);
  }

  private int codeExceptions(int slot, TrackState state, int fieldMask) {
    int exceptions = stream.coder.isEncoding() ? findExceptions(slot, state, fieldMask) : 0;
    int context = 2 * fieldMask + toBit(ownershipCoder.wasReplaced(dictionary.getOwnership(slot)));
    return exceptionalModel.codeFlag(context, exceptions != 0)
        ? selectField(Field.EXCEPTIONS, context).codeSymbol(exceptions, EXCEPTION_BITS)
        : 0;
  }

  private int findExceptions(int slot, TrackState state, int fieldMask) {
    Observation observation = state.observation();
    return (OwnershipCoder.getPair(state) == dictionary.getOwnership(slot) ? 0 : OWNERSHIP_CHANGED)
        | (Generations.getGeneration(state.version())
                == Generations.getGeneration(dictionary.getVersion(slot))
            ? 0
            : GENERATION_CHANGED)
        | (dictionary.matchAttributes(slot, state.attributes()) ? 0 : ATTRIBUTES_CHANGED)
        | (state.dropped() ? DROPPED : 0)
        | (ObservationCoder.getFieldMask(observation) == fieldMask ? 0 : FIELDS_CHANGED)
        | (observation.time() == dictionary.getTime(slot)
                && observation.equals(dictionary.getObservation(slot))
            ? OBSERVATION_UNCHANGED
            : 0)
        | (observationCoder.isPredictable(observation) ? 0 : OBSERVATION_ABSOLUTE);
  }

  private Observation codeAbsoluteObservation(Observation observation, int domain) {
    long time =
        stream.frameTime
            - selectField(Field.AGE, domain).codeSigned(stream.frameTime - observation.time());
    return observationCoder.codeAbsolute(observation, time, domain);
  }

  /** An encoder needs no new object. */
  private TrackState createState(
      TrackState original,
      String id,
      long version,
      long pair,
      Observation observation,
      Attributes attributes,
      boolean dropped) {
    return stream.coder.isEncoding()
        ? original
        : new TrackState(
            id,
            version,
            OwnershipCoder.getEpoch(pair),
            OwnershipCoder.getOwnerId(pair),
            observation,
            attributes,
            dropped);
  }

  private ValueModel selectField(Field field, int context) {
    return model.selectContext(combineContexts(context, field.ordinal()));
  }
}
