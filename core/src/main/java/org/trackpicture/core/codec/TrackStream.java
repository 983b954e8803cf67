package org.trackpicture.core.codec;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** One end of a stream: its dictionary, and the models that it has learned since their reset. */
final class TrackStream {
  private static final int FORMAT_VERSION = 2;

  private final RangeCoder coder;
  private StreamState state;

  /** Null until the first frame with new models. */
  private @Nullable FrameCoder frameCoder;

  TrackStream(
      Precision precision,
      boolean encoding,
      TrackDictionary dictionary,
      @Nullable CodeLengths codeLengths) {
    coder = new RangeCoder(encoding);
    state = new StreamState(precision, coder, dictionary, codeLengths);
  }

  static TrackStream createForLog(
      Precision precision, boolean encoding, TrackDictionary dictionary) {
    TrackStream stream = new TrackStream(precision, encoding, dictionary, null);
    stream.state.hasSmallModels = true;
    return stream;
  }

  /** Writes all that frames have taught this end, apart from the contents of the slots. */
  ByteWriter writeModels(ByteWriter writer) {
    writer
        .writeSigned(state.frameTime)
        .writeBoolean(state.fullModel)
        .writeBoolean(frameCoder != null);
    state.learnedStates.forEach(learned -> learned.writeTo(writer));
    return writer;
  }

  /** The counterpart of {@link #writeModels}, for an end that has coded no frame. */
  void readModels(ByteReader reader) {
    state.frameTime = reader.readSigned();
    state.fullModel = reader.readBoolean();
    frameCoder = reader.readBoolean() ? new FrameCoder(state) : null;
    state.learnedStates.forEach(learned -> learned.readFrom(reader));
  }

  StreamState getState() {
    return state;
  }

  RangeCoder getCoder() {
    return coder;
  }

  TrackDictionary getDictionary() {
    return state.dictionary;
  }

  long getFrameTime() {
    return state.frameTime;
  }

  int seedTrack(TrackState track) {
    if (track.dropped()) {
      throw new IllegalArgumentException("the seed of track " + track.id() + " is a tombstone");
    }
    return state.addTrack(track);
  }

  /** Codes a frame up to its end marker. {@code buffer} is the input or the initial output. */
  void codeFrame(
      byte[] buffer, FramePlan plan, FrameHeader header, TrackDecoder.StateHandler handler) {
    coder.startCoding(buffer);
    if (coder.codeRareFlag(frameCoder == null)) {
      codeFormat();
      resetModels();
      frameCoder = new FrameCoder(state);
    } else if (frameCoder == null) {
      throw new MalformedDataException("the first frame of a track stream must reset the models");
    }
    state.startStatistics();
    frameCoder.codeFrame(plan, header, handler);
  }

  void resetModels() {
    state = state.createInitial();
    frameCoder = null;
  }

  private void codeFormat() {
    int expectedFormat = FORMAT_VERSION << 2 | state.precision.ordinal();
    long format = coder.codeRawBits(expectedFormat, 8);
    if (format != expectedFormat) {
      throw new MalformedDataException(
          "track stream has format version "
              + (format >> 2)
              + " and precision ordinal "
              + (format & 3)
              + ", expected "
              + FORMAT_VERSION
              + " and "
              + state.precision.ordinal());
    }
  }
}
