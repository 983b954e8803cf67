package org.trackpicture.core.codec;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The whole state of an encoder between two frames, in parts that each take about a millisecond.
 */
public final class CodecSnapshot {
  private static final int SLOTS_PER_PART = 256;
  private static final int VALUES_PER_SLOT =
      TrackVariables.VARIABLE_COUNT + SlotSchedules.SCHEDULE_SIZE;

  /**
   * The predictors of more slots would take over 10 MB, so the stream learns them again instead.
   */
  private static final int MAX_PREDICTOR_SLOT_COUNT = 150_000;

  private static final int MODEL_BYTES_PER_PART = 16 * 1024;

  /** Builds a decoder from all parts, in their order. */
  public static final class Reader {
    private final Precision precision;
    private final TrackStream stream;
    private final ByteWriter models = new ByteWriter();
    private final List<Integer> freeSlots = new ArrayList<>();

    /** {@code deduplicator} can replace each state that the stream holds by an equal one. */
    public Reader(Precision precision, UnaryOperator<TrackState> deduplicator) {
      this.precision = precision;
      stream = new TrackStream(precision, false, new TrackDictionary(), null);
      // Building the index only in TrackDecoder.convertToEncoder would delay the first frame.
      stream.getDictionary().getSlotIndex();
      stream.getDictionary().deduplicator = deduplicator;
    }

    /**
     * Passes the tracks of {@code part} to {@code handler}. Returns the decoder after the last
     * part.
     */
    public @Nullable TrackDecoder addPart(byte[] part, TrackDecoder.StateHandler handler) {
      ByteReader reader = new ByteReader(part);
      if (reader.readBoolean()) {
        readSlots(reader, handler);
        return null;
      }
      models.writeRemainingBytes(reader.readBytes());
      if (!reader.readBoolean()) {
        return null;
      }
      stream.readModels(new ByteReader(models.toByteArray()));
      freeSlots.forEach(stream.getDictionary()::freeSlot);
      return new TrackDecoder(stream);
    }

    private void readSlots(ByteReader reader, TrackDecoder.StateHandler handler) {
      List<TrackState> sortedStates = new TrackDecoder(precision).decodeFrame(reader.readBytes());
      boolean hasPredictors = reader.readBoolean();
      while (reader.hasRemaining()) {
        int index = reader.readUnsignedInt();
        if (index >= sortedStates.size()) {
          // The next track would take a free slot, so that is occupied until the last part.
          freeSlots.add(
              stream.seedTrack(
                  new TrackState(
                      "\0" + freeSlots.size(),
                      0,
                      0,
                      0,
                      new Observation(0, 0, 0, 0, 0, 0),
                      Attributes.NONE,
                      false)));
          continue;
        }
        int slot = stream.getState().addTrack(sortedStates.get(index));
        handler.handleState(slot, sortedStates.get(index));
        for (IntBuffer values :
            hasPredictors ? getPredictors(stream, slot) : List.<IntBuffer>of()) {
          while (values.hasRemaining()) {
            values.put((int) reader.readSigned());
          }
        }
      }
    }
  }

  private final Precision precision;
  private final TrackDictionary dictionary;
  private final IntBuffer predictors;
  private final byte[] models;
  private int nextSlot;
  private int modelOffset;

  CodecSnapshot(TrackStream stream) {
    precision = stream.getState().precision;
    dictionary = stream.getDictionary().createCopy();
    boolean hasPredictors = dictionary.getSlotCount() <= MAX_PREDICTOR_SLOT_COUNT;
    if (!hasPredictors) {
      stream.resetModels();
    }
    predictors =
        IntBuffer.allocate(hasPredictors ? dictionary.getSlotCount() * VALUES_PER_SLOT : 0);
    for (int slot = 0; predictors.hasRemaining(); slot++) {
      getPredictors(stream, slot).forEach(predictors::put);
    }
    models = stream.writeModels(new ByteWriter()).toByteArray();
  }

  private static List<IntBuffer> getPredictors(TrackStream stream, int slot) {
    StreamState state = stream.getState();
    return List.of(state.variables.getSlotBuffer(slot), state.schedules.getSlotBuffer(slot));
  }

  public boolean isComplete() {
    return modelOffset == models.length;
  }

  public byte[] takePart() {
    boolean hasSlots = nextSlot < dictionary.getSlotCount();
    ByteWriter writer = new ByteWriter().writeBoolean(hasSlots);
    if (hasSlots) {
      writeSlots(Math.min(dictionary.getSlotCount(), nextSlot + SLOTS_PER_PART), writer);
    } else {
      int startOffset = modelOffset;
      modelOffset = Math.min(models.length, modelOffset + MODEL_BYTES_PER_PART);
      writer
          .writeBytes(Arrays.copyOfRange(models, startOffset, modelOffset))
          .writeBoolean(isComplete());
    }
    return writer.toByteArray();
  }

  private void writeSlots(int endSlot, ByteWriter writer) {
    List<TrackState> states =
        IntStream.range(nextSlot, endSlot)
            .filter(dictionary::isOccupied)
            .mapToObj(dictionary::getState)
            .toList();
    List<String> sortedIds =
        states.stream().map(TrackState::id).sorted(FramePlan.ID_ORDER).toList();
    boolean hasPredictors = predictors.capacity() > 0;
    writer.writeBytes(new TrackEncoder(precision).encodeFrame(states)).writeBoolean(hasPredictors);
    for (; nextSlot < endSlot; nextSlot++) {
      if (!dictionary.isOccupied(nextSlot)) {
        writer.writeUnsigned(states.size());
        continue;
      }
      writer.writeUnsigned(
          Collections.binarySearch(sortedIds, dictionary.getId(nextSlot), FramePlan.ID_ORDER));
      for (int offset = 0; hasPredictors && offset < VALUES_PER_SLOT; offset++) {
        writer.writeSigned(predictors.get(nextSlot * VALUES_PER_SLOT + offset));
      }
    }
  }
}
