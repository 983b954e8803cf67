package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.FirstVersionCoder.GENERATION_SIZE;
import static org.trackpicture.core.codec.Quantizers.combineContexts;

import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.RoundingSteps;
import org.trackpicture.core.track.TrackState;

/** Codes one state of a track: its first, or one relative to its previous state. */
final class StateCoder {
  private enum Field {
    GENERATION,
    COUNTER_STEP,
    AGE,
    DROPPED
  }

  private final StreamState stream;
  private final TrackDictionary dictionary;
  private final UpdateCoder updateCoder;
  private final AbsoluteCoder absoluteCoder;
  private final AccuracyCoder accuracyCoder;
  private final AttributeCoder attributeCoder;
  private final OwnershipCoder ownershipCoder;
  private final TextCoder idCoder;
  private final ExceptionCoder exceptionCoder;
  private final ValueModel model;
  private final FirstVersionCoder firstVersionCoder;

  StateCoder(StreamState stream, UpdateCoder updateCoder, AbsoluteCoder absoluteCoder) {
    this.stream = stream;
    this.updateCoder = updateCoder;
    this.absoluteCoder = absoluteCoder;
    dictionary = stream.dictionary;
    accuracyCoder = new AccuracyCoder(stream);
    attributeCoder = new AttributeCoder(stream, accuracyCoder);
    ownershipCoder = new OwnershipCoder(stream);
    idCoder = new TextCoder(stream, true);
    exceptionCoder = new ExceptionCoder(stream, accuracyCoder);
    model = stream.createModel();
    firstVersionCoder = new FirstVersionCoder(stream);
  }

  TrackState codeFirstState(TrackState state) {
    String id = idCoder.codeText(state.id(), 0);
    stream.attributeBits(CodeLengths.Part.NEW_ID);
    int idClass = idCoder.getLastIndex();
    Attributes attributes =
        attributeCoder.codeAttributes(state.attributes(), Attributes.NONE, idClass);
    int domain = attributes.domain().ordinal();
    long pair =
        ownershipCoder.codePair(
            OwnershipCoder.getPair(state), dictionary.computeShard(id), idClass);
    long version = firstVersionCoder.codeVersion(state.version(), pair + idClass, domain);
    boolean dropped = model.selectField(Field.DROPPED, 0).codeFlag(state.dropped());
    stream.attributeBits(CodeLengths.Part.NEW_ATTRIBUTES);
    // A track that has had more updates than others has a shorter period, so a younger position.
    int counterClass = firstVersionCoder.getLastCounterClass();
    Observation observation = codeAbsoluteObservation(state.observation(), domain, counterClass);
    stream.attributeBits(CodeLengths.Part.NEW_OBSERVATION);
    attributes =
        attributeCoder.codeFacts(state.attributes(), attributes, observation.time(), counterClass);
    stream.attributeBits(CodeLengths.Part.NEW_ATTRIBUTES);
    return createState(state, id, version, pair, observation, attributes, dropped);
  }

  /**
   * Codes the next state of {@code slot} and stores it there. {@code remainingCount} counts this
   * state and the track's later ones in the frame.
   */
  TrackState codeUpdate(int slot, TrackState state, int remainingCount) {
    EpochTimeCoder epochTimeCoder = stream.epochTimeCoder;
    if (epochTimeCoder == null) {
      codeNewEpoch(slot, state);
    }
    Observation previous = dictionary.getObservation(slot);
    RoundingSteps steps = dictionary.getRoundingSteps(slot, stream.precision);
    int fieldMask = ObservationFields.getFieldMask(previous);
    int exceptions = exceptionCoder.codeExceptions(slot, state, previous, fieldMask, steps);
    stream.attributeBits(CodeLengths.Part.EXCEPTIONS);
    if (exceptions != 0) {
      TrackState result = codeExceptionalUpdate(slot, state, exceptions, remainingCount);
      dictionary.setState(slot, result);
      // The next update would find the attributes outside the cache.
      dictionary.computeRoundingSteps(slot, stream.precision);
      return result;
    }
    long version = codeVersion(slot, state.version(), dictionary.getVersion(slot), remainingCount);
    Observation observation =
        updateCoder.codeObservation(slot, state.observation(), previous, fieldMask, steps);
    dictionary.setObservation(slot, version, observation);
    if (epochTimeCoder != null) {
      dictionary.setOwnership(slot, codePairByTime(epochTimeCoder, slot, state, observation, true));
    }
    return stream.coder.isEncoding() ? state : dictionary.createState(slot, version, observation);
  }

  /** After a takeover, the next update of nearly every track follows its shard's epoch. */
  private void codeNewEpoch(int slot, TrackState state) {
    long pair = dictionary.getOwnership(slot);
    long newPair =
        ownershipCoder.codeAdoption(OwnershipCoder.getPair(state), pair, dictionary.getShard(slot));
    if (newPair != pair) {
      dictionary.setOwnership(slot, newPair);
    }
  }

  private long codePairByTime(
      EpochTimeCoder coder, int slot, TrackState state, Observation observation, boolean isNew) {
    long pair =
        coder.codePair(
            OwnershipCoder.getPair(state),
            dictionary.getOwnership(slot),
            dictionary.getShard(slot),
            observation.time(),
            isNew);
    stream.attributeBits(CodeLengths.Part.EXCEPTIONS);
    return pair;
  }

  private TrackState codeExceptionalUpdate(
      int slot, TrackState state, int exceptions, int remainingCount) {
    TrackState previous = dictionary.getState(slot);
    long pair = OwnershipCoder.getPair(previous);
    int fieldMask = ObservationFields.getFieldMask(previous.observation());
    if ((exceptions & ExceptionCoder.OWNERSHIP_CHANGED) != 0) {
      pair = ownershipCoder.codePair(OwnershipCoder.getPair(state), dictionary.getShard(slot), -1);
    }
    long version = previous.version();
    if ((exceptions & ExceptionCoder.GENERATION_CHANGED) != 0) {
      version +=
          GENERATION_SIZE
              * model
                  .selectField(Field.GENERATION, 1)
                  .codeSigned(
                      (long) Generations.getGeneration(state.version())
                          - Generations.getGeneration(version));
    }
    Attributes attributes =
        (exceptions & ExceptionCoder.ATTRIBUTES_CHANGED) == 0
            ? previous.attributes()
            : attributeCoder.codeAttributes(state.attributes(), previous.attributes(), -1);
    if ((exceptions & ExceptionCoder.ACCURACY_CHANGED) != 0) {
      attributes =
          attributes.withAccuracy(
              accuracyCoder.codeChange(state.attributes().getAccuracy(), attributes.getAccuracy()));
    }
    int domain = attributes.domain().ordinal();
    if ((exceptions & ExceptionCoder.FIELDS_CHANGED) != 0) {
      fieldMask =
          absoluteCoder.codeFieldMask(
              ObservationFields.getFieldMask(state.observation()), domain, fieldMask);
    }
    stream.attributeBits(CodeLengths.Part.EXCEPTIONS);
    Observation observation = previous.observation();
    if ((exceptions & (ExceptionCoder.OBSERVATION_UNCHANGED | ExceptionCoder.OBSERVATION_ABSOLUTE))
        == 0) {
      version = codeVersion(slot, state.version(), version, remainingCount);
      RoundingSteps steps =
          (exceptions & ExceptionCoder.UNROUNDED) != 0
              ? RoundingSteps.NONE
              : RoundingSteps.fromAccuracy(attributes.getAccuracy(), stream.precision);
      observation =
          updateCoder.codeObservation(slot, state.observation(), observation, fieldMask, steps);
    } else {
      version += model.selectField(Field.COUNTER_STEP, 0).codeSigned(state.version() - version);
      if ((exceptions & ExceptionCoder.OBSERVATION_ABSOLUTE) != 0) {
        observation = codeAbsoluteObservation(state.observation(), domain, -1);
      }
      stream.attributeBits(CodeLengths.Part.VERSION);
    }
    if ((exceptions & ExceptionCoder.ATTRIBUTES_CHANGED) != 0) {
      attributes = attributeCoder.codeFacts(state.attributes(), attributes, observation.time(), -1);
      stream.attributeBits(CodeLengths.Part.EXCEPTIONS);
    }
    EpochTimeCoder epochTimeCoder = stream.epochTimeCoder;
    if (epochTimeCoder != null && (exceptions & ExceptionCoder.OWNERSHIP_CHANGED) != 0) {
      epochTimeCoder.addPair(pair, dictionary.getShard(slot), observation.time());
    } else if (epochTimeCoder != null) {
      boolean isNew = (exceptions & ExceptionCoder.OBSERVATION_UNCHANGED) == 0;
      pair = codePairByTime(epochTimeCoder, slot, state, observation, isNew);
    }
    return createState(
        state,
        previous.id(),
        version,
        pair,
        observation,
        attributes,
        (exceptions & ExceptionCoder.DROPPED) != 0);
  }

  private long codeVersion(int slot, long version, long previousVersion, int remainingCount) {
    long step = updateCoder.codeVersionStep(slot, version - previousVersion, remainingCount);
    stream.attributeBits(CodeLengths.Part.VERSION);
    return previousVersion + step;
  }

  private Observation codeAbsoluteObservation(
      Observation observation, int domain, int counterClass) {
    long time =
        stream.frameTime
            - model
                .selectField(Field.AGE, combineContexts(domain, counterClass))
                .codeSigned(stream.frameTime - observation.time());
    return absoluteCoder.codeObservation(observation, time, domain);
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
}
