package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.channel.PictureMessage.readShard;
import static org.trackpicture.core.replication.channel.PictureMessage.startMessage;

import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The messages of a compacted stream, except frames, which {@link FrameFormat} codes. Frames,
 * {@link Begin}, {@link FreeSlots} and {@link InventoryMessage.Seed} change the dictionary, and are
 * the stream's <i>records</i>.
 */
@SuppressWarnings("ArrayRecordComponent")
interface StreamMessage extends PictureMessage {
  /** A message from a subscriber to its source. */
  interface Request extends StreamMessage {}

  /**
   * Starts or restarts the subscriptions of {@code shards}, which the subscriber holds up to {@code
   * watermarks}.
   */
  record Subscribe(int requestId, List<Integer> shards, List<Long> watermarks) implements Request {
    @Override
    public byte[] toByteArray() {
      return writeNumbers(
              watermarks,
              writeNumbers(shards, startMessage(Type.SUBSCRIBE).writeUnsigned(requestId)))
          .toByteArray();
    }
  }

  record Unsubscribe(List<Integer> shards) implements Request {
    @Override
    public byte[] toByteArray() {
      return writeNumbers(shards, startMessage(Type.UNSUBSCRIBE)).toByteArray();
    }
  }

  /**
   * Frees the slots of {@code shards}. Their later states and positions answer {@code requestId}.
   */
  record Begin(int requestId, List<Integer> shards) implements StreamMessage {
    static final int NO_REQUEST = 0;

    @Override
    public byte[] toByteArray() {
      return writeNumbers(shards, startMessage(Type.BEGIN).writeUnsigned(requestId)).toByteArray();
    }
  }

  /** Frees the slots of tracks that the source does not hold. */
  record FreeSlots(int[] slots) implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return SortedNumbers.write(slots, startMessage(Type.FREE_SLOTS)).toByteArray();
    }
  }

  /**
   * Changes the filters whose tracks get priority. With {@code removesAll}, only {@code added}
   * remain.
   */
  record Watch(boolean removesAll, List<TrackFilter> removed, List<TrackFilter> added)
      implements Request {
    static Watch fromDifference(List<TrackFilter> oldFilters, List<TrackFilter> newFilters) {
      return new Watch(
          oldFilters.isEmpty(),
          subtractFilters(oldFilters, newFilters),
          subtractFilters(newFilters, oldFilters));
    }

    private static List<TrackFilter> subtractFilters(
        List<TrackFilter> filters, List<TrackFilter> others) {
      return filters.stream().filter(Predicate.not(new HashSet<>(others)::contains)).toList();
    }

    List<TrackFilter> applyTo(List<TrackFilter> filters) {
      return removesAll
          ? added
          : Stream.concat(subtractFilters(filters, removed).stream(), added.stream()).toList();
    }

    @Override
    public byte[] toByteArray() {
      return startMessage(Type.WATCH)
          .writeBoolean(removesAll)
          .writeList(removed, TrackFilter::writeTo)
          .writeList(added, TrackFilter::writeTo)
          .toByteArray();
    }
  }

  /** Answers a {@link Watch}: the watched progress of later frames covers its filters. */
  record WatchApplied() implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.WATCH_APPLIED).toByteArray();
    }
  }

  /**
   * The digest of {@code shard} that a subscriber which is not ahead of {@code watermark} must have
   * at this point of the stream.
   */
  record Digest(int shard, long watermark, long digest) implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.DIGEST)
          .writeUnsigned(shard)
          .writeUnsigned(watermark)
          .writeUnsigned(digest)
          .toByteArray();
    }
  }

  static ByteWriter writeNumbers(List<? extends Number> numbers, ByteWriter writer) {
    return writer.writeList(numbers, (number, output) -> output.writeUnsigned(number.longValue()));
  }

  /** Reads a list of {@link #writeNumbers} that must have {@code expectedCount} elements. */
  static List<Long> readWatermarks(ByteReader reader, int expectedCount) {
    List<Long> watermarks = reader.readList(ByteReader::readUnsigned);
    if (watermarks.size() != expectedCount) {
      throw new MalformedDataException(
          watermarks.size() + " watermarks for " + expectedCount + " shards");
    }
    return watermarks;
  }

  static StreamMessage readMessage(byte[] message, int shardCount) {
    ByteReader reader = new ByteReader(message);
    Type type = reader.readEnum(Type.values());
    return switch (type) {
      case SUBSCRIBE -> {
        int requestId = reader.readUnsignedInt();
        List<Integer> shards = readShards(reader, shardCount);
        yield new Subscribe(requestId, shards, readWatermarks(reader, shards.size()));
      }
      case UNSUBSCRIBE -> new Unsubscribe(readShards(reader, shardCount));
      case BEGIN -> new Begin(reader.readUnsignedInt(), readShards(reader, shardCount));
      case FREE_SLOTS -> new FreeSlots(SortedNumbers.read(reader));
      case WATCH ->
          new Watch(
              reader.readBoolean(),
              reader.readList(TrackFilter::readFrom),
              reader.readList(TrackFilter::readFrom));
      case WATCH_APPLIED -> new WatchApplied();
      case DIGEST ->
          new Digest(readShard(reader, shardCount), reader.readUnsigned(), reader.readUnsigned());
      case HANDSHAKE -> HandshakeMessage.readFrom(reader, shardCount);
      case INVENTORY -> InventoryMessage.readFrom(reader, shardCount);
      case MIRROR -> MirrorMessage.readFrom(reader, shardCount);
      default -> throw new MalformedDataException("type " + type + " is not a stream message");
    };
  }

  private static List<Integer> readShards(ByteReader reader, int shardCount) {
    return reader.readList(input -> readShard(input, shardCount));
  }
}
