package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.channel.PictureMessage.readShard;
import static org.trackpicture.core.replication.channel.PictureMessage.startMessage;

import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;

/** The messages of a compacted stream, except frames, which {@link FrameFormat} codes. */
interface StreamMessage extends PictureMessage {
  int PROTOCOL_VERSION = 1;

  /** How a subscription starts. */
  enum Mode {
    /** The source sends the tracks that changed after the subscriber's watermark. */
    INCREMENTAL,
    /** The source sends every track, and the subscriber drops the collected ones that it holds. */
    REPLACE,
    /** Like {@code REPLACE}, after a digest mismatch: the source's states override local ones. */
    REPAIR
  }

  /** A message from a subscriber that changes its stream. The source applies them in order. */
  interface StreamRequest extends StreamMessage {}

  /**
   * A subscriber's position in one shard.
   *
   * @param digest that of its live tracks, or 0 towards a relay, which is always ahead
   */
  record ShardRequest(int shard, long watermark, boolean isRepair, long digest) {}

  /** Starts or restarts subscriptions. {@code isRelayed} omits index bounds and most positions. */
  record Subscribe(boolean isRelayed, List<ShardRequest> shards) implements StreamRequest {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.SUBSCRIBE)
          .writeByte(PROTOCOL_VERSION)
          .writeBoolean(isRelayed)
          .writeList(
              shards,
              (request, writer) ->
                  writer
                      .writeUnsigned(request.shard())
                      .writeUnsigned(request.watermark())
                      .writeBoolean(request.isRepair())
                      .writeUnsigned(request.digest()))
          .toByteArray();
    }
  }

  record Unsubscribe(List<Integer> shards) implements StreamRequest {
    @Override
    public byte[] toByteArray() {
      return writeShards(Type.UNSUBSCRIBE, shards);
    }
  }

  /**
   * Confirms an {@link Unsubscribe}: the as-of times of later frames do not cover {@code shards}.
   */
  record End(List<Integer> shards) implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return writeShards(Type.END, shards);
    }
  }

  /** Replaces the filters whose tracks get priority on the stream to the sender. */
  record Watch(List<TrackFilter> filters) implements StreamRequest {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.WATCH).writeList(filters, TrackFilter::writeTo).toByteArray();
    }
  }

  /** Precedes the states of a subscription. Its first position ends a replacing snapshot. */
  record Begin(int shard, Mode mode, long collectedIndexBound) implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.BEGIN)
          .writeUnsigned(shard)
          .writeEnum(mode)
          .writeUnsigned(collectedIndexBound)
          .toByteArray();
    }
  }

  /**
   * The digest that a subscriber which is not ahead of {@code watermark} must have at this point of
   * the stream, over the live tracks of {@code shard} except {@code excludedIds}.
   */
  record Digest(int shard, long watermark, long digest, List<String> excludedIds)
      implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.DIGEST)
          .writeUnsigned(shard)
          .writeUnsigned(watermark)
          .writeUnsigned(digest)
          .writeList(excludedIds, (trackId, writer) -> writer.writeString(trackId))
          .toByteArray();
    }
  }

  /** Empties the stream's dictionary. */
  record RestartCodec() implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.RESTART_CODEC).toByteArray();
    }
  }

  /** Ends a stream. A later subscription starts with new codec state. */
  record Close() implements StreamMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.CLOSE).toByteArray();
    }
  }

  private static byte[] writeShards(Type type, List<Integer> shards) {
    return startMessage(type)
        .writeList(shards, (shard, writer) -> writer.writeUnsigned(shard))
        .toByteArray();
  }

  /** Reads the rest of a message of {@code type}. */
  static PictureMessage readMessage(Type type, ByteReader reader, int shardCount) {
    return switch (type) {
      case SUBSCRIBE -> readSubscribe(reader, shardCount);
      case UNSUBSCRIBE -> new Unsubscribe(reader.readList(input -> readShard(input, shardCount)));
      case END -> new End(reader.readList(input -> readShard(input, shardCount)));
      case WATCH -> new Watch(reader.readList(TrackFilter::readFrom));
      case WATCHED_TRACKS -> WatchedTracksMessage.read(reader, shardCount);
      case BEGIN ->
          new Begin(
              readShard(reader, shardCount), reader.readEnum(Mode.values()), reader.readUnsigned());
      case DIGEST ->
          new Digest(
              readShard(reader, shardCount),
              reader.readUnsigned(),
              reader.readUnsigned(),
              reader.readList(ByteReader::readString));
      case RESTART_CODEC -> new RestartCodec();
      case INVENTORY_OFFER, INVENTORY_SEED -> InventoryMessage.read(type, reader, shardCount);

      case CLOSE -> new Close();
      default -> throw new IllegalArgumentException("type " + type + " is not a stream message");
    };
  }

  private static Subscribe readSubscribe(ByteReader reader, int shardCount) {
    int version = reader.readByte();
    if (version != PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "subscription has protocol version " + version + ", expected " + PROTOCOL_VERSION);
    }
    return new Subscribe(
        reader.readBoolean(),
        reader.readList(
            input ->
                new ShardRequest(
                    readShard(input, shardCount),
                    input.readUnsigned(),
                    input.readBoolean(),
                    input.readUnsigned())));
  }
}
