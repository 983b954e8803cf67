package org.trackpicture.core.codec;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The whole state of an encoder between two frames, in parts that each take about a millisecond:
 * first its slots, and then its models.
 */
public final class CodecSnapshot {
  private static final int SLOTS_PER_PART = 256;
  private static final int MODEL_BYTES_PER_PART = 16 * 1024;

  /** Builds a decoder from all parts, in their order. */
  public static final class Reader {
    private final TrackStream stream;
    private ByteWriter models = new ByteWriter();

    /** {@code deduplicator} can replace each state that the stream holds by an equal one. */
    public Reader(
        Precision precision, @Nullable ShardMap shardMap, UnaryOperator<TrackState> deduplicator) {
      stream = new TrackStream(precision, new TrackDictionary(shardMap), null);
      // Building the index only in TrackDecoder.convertToEncoder would delay the first frame.
      stream.dictionary.getSlotIndex();
      stream.dictionary.deduplicator = deduplicator;
    }

    /** Returns the decoder after the last part. */
    public @Nullable TrackDecoder addPart(byte[] part) {
      ByteReader reader = new ByteReader(part);
      if (reader.readBoolean()) {
        List<TrackState> states =
            new TrackDecoder(stream.precision).decodeFrame(reader.readBytes());
        for (int index : reader.readList(ByteReader::readUnsignedInt)) {
          stream.dictionary.appendSlot(index < states.size() ? states.get(index) : null);
        }
        return null;
      }
      int length = Math.min(reader.readUnsignedInt(), MODEL_BYTES_PER_PART);
      models.writeRemainingBytes(ByteCoder.decodeBytes(reader.readBytes(), length));
      if (!reader.readBoolean()) {
        return null;
      }
      stream.readModels(new ByteReader(models.toByteArray()));
      models = new ByteWriter();
      return new TrackDecoder(stream);
    }
  }

  private final Precision precision;
  private final TrackDictionary dictionary;
  private final byte[] models;
  private int nextSlot;
  private int modelOffset;

  CodecSnapshot(TrackStream stream) {
    precision = stream.precision;
    dictionary = stream.dictionary.createCopy();
    models = stream.writeModels(new ByteWriter()).toByteArray();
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
      byte[] part = Arrays.copyOfRange(models, startOffset, modelOffset);
      writer
          .writeUnsigned(part.length)
          .writeBytes(ByteCoder.encodeBytes(part))
          .writeBoolean(isComplete());
    }
    return writer.toByteArray();
  }

  /** Writes a frame, and for each slot the index of its state there or an index beyond them all. */
  private void writeSlots(int endSlot, ByteWriter writer) {
    TrackEncoder encoder = new TrackEncoder(precision);
    List<TrackState> states =
        IntStream.range(nextSlot, endSlot)
            .filter(dictionary::isOccupied)
            .mapToObj(dictionary::getState)
            .toList();
    writer.writeBytes(encoder.encodeFrame(states)).writeUnsigned(endSlot - nextSlot);
    for (; nextSlot < endSlot; nextSlot++) {
      writer.writeUnsigned(
          dictionary.isOccupied(nextSlot)
              ? encoder.getSlot(dictionary.getId(nextSlot))
              : states.size());
    }
  }
}
