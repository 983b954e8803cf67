package org.trackpicture.core.replication.channel;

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
    HANDSHAKE,
    INVENTORY,
    MIRROR,
    LOG_RECORDS,
    LOG_SUBSCRIBE,
    LOG_UNSUBSCRIBE,
    LOG_FETCH,
    LOG_FORWARD,
    SNAPSHOT_HEADER,
    SNAPSHOT_STATES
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
