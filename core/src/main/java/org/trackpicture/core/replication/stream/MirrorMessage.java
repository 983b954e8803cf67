package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.channel.PictureMessage.readShard;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** A message from a relay to the backup of its stream to {@link #subscriberId}. */
@SuppressWarnings("ArrayRecordComponent")
interface MirrorMessage extends StreamMessage {
  enum Kind {
    START,
    PART,
    COPY,
    SEED,
    FILTERS,
    CURRENT
  }

  int subscriberId();

  /** Starts a mirror after {@code recordCount} records, with the shards that are seeded by then. */
  record Start(
      int subscriberId, long epoch, long recordCount, Map<Integer, IdSet> unseededIdsByShard)
      implements MirrorMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.START, subscriberId)
          .writeUnsigned(epoch)
          .writeUnsigned(recordCount)
          .writeList(
              unseededIdsByShard.entrySet(),
              (entry, writer) -> entry.getValue().writeTo(writer.writeUnsigned(entry.getKey())))
          .toByteArray();
    }
  }

  /** A part of the codec's state at the start. */
  record Part(int subscriberId, byte[] bytes) implements MirrorMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.PART, subscriberId).writeRemainingBytes(bytes).toByteArray();
    }
  }

  /** The next record, as the subscriber gets it. */
  record Copy(int subscriberId, Frame.@Nullable Cursor cursor, byte[] record)
      implements MirrorMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.COPY, subscriberId)
          .writeNullable(
              cursor,
              (value, writer) -> writer.writeEnum(value.priority()).writeUnsigned(value.slot()))
          .writeRemainingBytes(record)
          .toByteArray();
    }
  }

  /** The next record is a seed of these states. */
  record Seed(int subscriberId, int shard, IdSet unseededIds, byte[] encodedStates)
      implements MirrorMessage {
    @Override
    public byte[] toByteArray() {
      return unseededIds
          .writeTo(startMessage(Kind.SEED, subscriberId).writeUnsigned(shard))
          .writeRemainingBytes(encodedStates)
          .toByteArray();
    }
  }

  record Filters(int subscriberId, List<TrackFilter> filters) implements MirrorMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.FILTERS, subscriberId)
          .writeList(filters, TrackFilter::writeTo)
          .toByteArray();
    }
  }

  /** Follows the records that waited for the codec's state. */
  record Current(int subscriberId) implements MirrorMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.CURRENT, subscriberId).toByteArray();
    }
  }

  private static ByteWriter startMessage(Kind kind, int subscriberId) {
    return PictureMessage.startMessage(Type.MIRROR).writeEnum(kind).writeUnsigned(subscriberId);
  }

  static MirrorMessage readFrom(ByteReader reader, int shardCount) {
    Kind kind = reader.readEnum(Kind.values());
    int subscriberId = reader.readUnsignedInt();
    return switch (kind) {
      case START ->
          new Start(
              subscriberId,
              reader.readUnsigned(),
              reader.readUnsigned(),
              reader
                  .readList(input -> Map.entry(readShard(input, shardCount), IdSet.readFrom(input)))
                  .stream()
                  .collect(
                      Collectors.toMap(
                          Map.Entry::getKey, Map.Entry::getValue, (first, last) -> last)));
      case PART -> new Part(subscriberId, reader.readRemainingBytes());
      case COPY ->
          new Copy(
              subscriberId,
              reader.readNullable(
                  input ->
                      new Frame.Cursor(input.readEnum(Priority.values()), input.readUnsignedInt())),
              reader.readRemainingBytes());
      case SEED ->
          new Seed(
              subscriberId,
              readShard(reader, shardCount),
              IdSet.readFrom(reader),
              reader.readRemainingBytes());
      case CURRENT -> new Current(subscriberId);
      case FILTERS -> new Filters(subscriberId, reader.readList(TrackFilter::readFrom));
    };
  }
}
