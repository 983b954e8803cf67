package org.trackpicture.core.codec;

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
      writer.writeEnum(frameCoder.stream.model).writeSigned(frameCoder.stream.frameTime);
      frameCoder.stream.learnedStates.forEach(learned -> learned.writeTo(writer));
    }
    return writer;
  }

  /** The counterpart of {@link #writeModels}. */
  void readModels(ByteReader reader) {
    if (reader.readBoolean()) {
      frameCoder = createFrameCoder(reader.readEnum(MODELS));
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
    if (coder.codeRareFlag(frameCoder == null || frameCoder.stream.model != plan.model)) {
      frameCoder = createFrameCoder(codeFormat(plan.model));
    } else if (frameCoder == null) {
      throw new MalformedDataException("the first frame of a track stream must reset the models");
    }
    frameCoder.codeFrame(plan, handler);
  }

  private FrameCoder createFrameCoder(Model model) {
    return new FrameCoder(new StreamState(model, precision, coder, dictionary, codeLengths));
  }

  private Model codeFormat(Model model) {
    int expectedFormat = FORMAT_VERSION << 2 | precision.ordinal();
    long format = coder.codeRawBits(expectedFormat, 6);
    int ordinal = (int) coder.codeRawBits(model.ordinal(), 2);
    if (format != expectedFormat || ordinal >= MODELS.length) {
      throw new MalformedDataException(
          "track stream has format version %d, precision ordinal %d and model %d, expected %d and %d"
              .formatted(format >> 2, format & 3, ordinal, FORMAT_VERSION, precision.ordinal()));
    }
    return MODELS[ordinal];
  }
}
