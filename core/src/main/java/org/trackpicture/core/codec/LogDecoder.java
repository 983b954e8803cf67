package org.trackpicture.core.codec;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** Decodes the frames of a {@link LogEncoder}, from its start or from another decoder's state. */
public final class LogDecoder {
  /** Limits the memory that a malformed state can claim. */
  private static final int MAX_SLOT_COUNT = 1 << 22;

  private final TrackStream stream;
  private final TrackDecoder decoder;

  /** Starts where an encoder with the same live {@code tracks} starts. */
  public LogDecoder(Precision precision, Collection<TrackState> tracks) {
    this(precision, TrackDictionary.fromTracks(tracks));
  }

  private LogDecoder(Precision precision, TrackDictionary dictionary) {
    stream = new TrackStream(precision, dictionary, null);
    decoder = new TrackDecoder(stream);
  }

  /**
   * Returns a copy of the decoder that had {@code states} and {@code savedState}. Wrong states of
   * the right number are not detected, so the caller must compare a digest.
   */
  public static LogDecoder restoreDecoder(
      Precision precision, Collection<TrackState> states, byte[] savedState) {
    ByteReader reader = new ByteReader(savedState);
    int slotCount = checkLimit("slotCount", reader.readUnsigned(), MAX_SLOT_COUNT);
    @Nullable TrackState[] statesBySlot = new TrackState[slotCount];
    long slot = 0;
    long lastSlotOfRun = 0;
    for (TrackState state : TrackDictionary.sortLiveTracks(states)) {
      if (++slot > lastSlotOfRun) {
        slot = reader.readUnsignedInt();
        lastSlotOfRun = slot + reader.readUnsignedInt();
      }
      if (slot >= slotCount || statesBySlot[(int) slot] != null) {
        throw new MalformedDataException("slot " + slot + " of " + slotCount + " is not free");
      }
      statesBySlot[(int) slot] = state;
    }
    LogDecoder restored = new LogDecoder(precision, TrackDictionary.fromSlots(statesBySlot));
    restored.stream.readModels(reader);
    return restored;
  }

  /** Returns an independent decoder in the same state. It copies only arrays. */
  public LogDecoder createCopy() {
    LogDecoder copy = new LogDecoder(stream.precision, stream.dictionary.createCopy());
    copy.stream.readModels(new ByteReader(stream.writeModels(new ByteWriter()).toByteArray()));
    return copy;
  }

  /** Returns the slots and the models: all that a copy needs apart from {@link #getStates}. */
  public byte[] saveState() {
    TrackDictionary dictionary = stream.dictionary;
    ByteWriter writer = new ByteWriter().writeUnsigned(dictionary.getSlotCount());
    // Runs of consecutive slots: only the tracks that began or ended since the start break them.
    int[] slots = dictionary.sortSlots();
    for (int start = 0, end = 1; end <= slots.length; end++) {
      if (end == slots.length || slots[end] != slots[end - 1] + 1) {
        writer.writeUnsigned(slots[start]).writeUnsigned(end - start - 1L);
        start = end;
      }
    }
    return stream.writeModels(writer).toByteArray();
  }

  /** See {@link TrackDecoder#decodeFrame(byte[], TrackDecoder.StateHandler)}. */
  public void decodeFrame(byte[] frame, TrackDecoder.StateHandler handler) {
    decoder.decodeFrame(frame, handler);
  }

  /** Returns a decoder that starts from this one's live tracks alone. */
  public LogDecoder createRestarted() {
    return new LogDecoder(stream.precision, stream.dictionary.createSortedCopy());
  }

  /** Returns the sum of {@code getTerm} over the live tracks. */
  public long sumStates(ToLongFunction<TrackState> getTerm) {
    return stream.dictionary.sumStates(getTerm);
  }

  /** Returns the last state of each live track. */
  public List<TrackState> getStates() {
    return stream.dictionary.getStates();
  }
}
