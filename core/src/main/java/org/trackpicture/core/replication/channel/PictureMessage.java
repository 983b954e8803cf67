package org.trackpicture.core.replication.channel;

import java.util.Collection;
import java.util.List;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.ChannelMessage;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** A message of {@link Channel#PICTURE}. */
public interface PictureMessage extends ChannelMessage {
  /** The first byte of a message. A frame of a compacted stream has the high bit set instead. */
  enum Type {
    CONFIRMATION_REQUEST,
    CONFIRMATION,
    SUBSCRIBE,
    UNSUBSCRIBE,
    BEGIN,
    FREE_SLOTS,
    WATCH,
    WATCH_APPLIED,
    DIGEST,
    RELEASE,
    RESUBSCRIBE,
    HELD_SHARDS,
    OPEN,
    STARTED,
    CLOSE,
    CLOSED,
    SET_BACKUPS,
    MIRROR_STATUS,
    RESUME,
    SUMMARY,
    MISMATCH,
    OFFER,
    FULL_MATCH,
    MATCH,
    ACCEPT,
    SEED,
    WATCHED_TRACKS,
    MIRROR_START,
    MIRROR_PART,
    MIRROR_COPY,
    MIRROR_INVITE,
    MIRROR_FETCH,
    MIRROR_ATTACH,
    MIRROR_REFUSAL,
    MIRROR_FILTERS,
    MIRROR_CURRENT,
    LOG_RECORDS,
    LOG_SUBSCRIBE,
    LOG_UNSUBSCRIBE,
    LOG_FETCH,
    LOG_FORWARD,
    SNAPSHOT_HEADER,
    SNAPSHOT_STATES
  }

  /** A message about one shard. */
  interface OfShard extends PictureMessage {
    int shard();

    @Override
    default Collection<Integer> shards() {
      return List.of(shard());
    }
  }

  /** Returns the shards that the message names. */
  default Collection<Integer> shards() {
    return List.of();
  }

  @Override
  default Channel getChannel() {
    return Channel.PICTURE;
  }

  static ByteWriter startMessage(Type type) {
    return new ByteWriter().writeEnum(type);
  }

  static int readShard(ByteReader reader, int shardCount) {
    return ShardMap.checkShard(reader.readUnsignedInt(), shardCount);
  }
}
