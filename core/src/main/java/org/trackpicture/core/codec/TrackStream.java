package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.StreamState.Model;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** One end of a stream: its dictionary, and the models that it has learned since their reset. */
final class TrackStream {
  private static final int FORMAT_VERSION = 3;
  private static final Model[] MODELS = Model.values();

  /** In place of a model's ordinal: the full model, with an {@link EpochTimeCoder} added. */
  private static final int EPOCH_TIMES = MODELS.length;

  final Precision precision;
  final TrackDictionary dictionary;
  final RangeCoder coder = new RangeCoder();

  private final @Nullable CodeLengths codeLengths;

  /** Null until the first frame with new models. */
  private @Nullable FrameCoder frameCoder;

  TrackStream(Precision precision, TrackDictionary dictionary, @Nullable CodeLengths codeLengths) {
    this.precision = precision;
    this.dictionary = dictionary;
    this.codeLengths = codeLengths;
  }

  /** Writes all that frames have taught this end, apart from the dictionary. */
  ByteWriter writeModels(ByteWriter writer) {
    writer.writeBoolean(frameCoder != null);
    if (frameCoder != null) {
      StreamState state = frameCoder.stream;
      writer
          .writeByte(state.epochTimeCoder == null ? state.model.ordinal() : EPOCH_TIMES)
          .writeSigned(state.frameTime);
      state.learnedStates.forEach(learned -> learned.writeTo(writer));
    }
    return writer;
  }

  /** The counterpart of {@link #writeModels}. */
  void readModels(ByteReader reader) {
    if (reader.readBoolean()) {
      int ordinal = checkLimit("model", reader.readByte(), EPOCH_TIMES);
      frameCoder = createFrameCoder(ordinal == EPOCH_TIMES ? Model.FULL : MODELS[ordinal]);
      if (ordinal == EPOCH_TIMES) {
        addEpochTimeCoder();
      }
      frameCoder.stream.frameTime = reader.readSigned();
      frameCoder.stream.learnedStates.forEach(learned -> learned.readFrom(reader));
    }
  }

  /** Makes the next frame start new models. */
  void resetModels() {
    frameCoder = null;
  }

  long getFrameTime() {
    return frameCoder == null ? 0 : frameCoder.stream.frameTime;
  }

  int seedTrack(TrackState track) {
    if (track.dropped()) {
      throw new IllegalArgumentException("the seed of track " + track.id() + " is a tombstone");
    }
    return frameCoder == null ? dictionary.addTrack(track) : frameCoder.addTrack(track);
  }

  /** Codes a frame up to its end marker. A change of the model resets the models. */
  void codeFrame(FramePlan plan, TrackDecoder.StateHandler handler) {
    StreamState state = frameCoder == null ? null : frameCoder.stream;
    boolean resetsModels = state == null || state.model != plan.model;
    if (coder.codeRareFlag(
        resetsModels || (state != null && plan.hasEpochTimes && state.epochTimeCoder == null))) {
      int ordinal = codeFormat(resetsModels ? plan.model.ordinal() : EPOCH_TIMES);
      if (ordinal == EPOCH_TIMES) {
        addEpochTimeCoder();
      } else {
        frameCoder = createFrameCoder(MODELS[ordinal]);
      }
    }
    if (frameCoder == null) {
      throw new MalformedDataException("the first frame of a track stream must reset the models");
    }
    frameCoder.codeFrame(plan, handler);
  }

  private FrameCoder createFrameCoder(Model model) {
    return new FrameCoder(new StreamState(model, precision, coder, dictionary, codeLengths));
  }

  private void addEpochTimeCoder() {
    StreamState state = frameCoder == null ? null : frameCoder.stream;
    if (state == null || state.model != Model.FULL || state.epochTimeCoder != null) {
      throw new MalformedDataException("epoch times need a full model that does not have them");
    }
    state.epochTimeCoder = new EpochTimeCoder(state);
  }

  private int codeFormat(int modelOrdinal) {
    int expectedFormat = FORMAT_VERSION << 2 | precision.ordinal();
    long format = coder.codeRawBits(expectedFormat, 6);
    int ordinal = (int) coder.codeRawBits(modelOrdinal, 2);
    if (format != expectedFormat) {
      throw new MalformedDataException(
          "track stream has format version %d, precision ordinal %d and model %d, expected %d and %d"
              .formatted(format >> 2, format & 3, ordinal, FORMAT_VERSION, precision.ordinal()));
    }
    return ordinal;
  }
}
