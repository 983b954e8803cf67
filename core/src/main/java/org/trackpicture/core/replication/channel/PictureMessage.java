package org.trackpicture.core.replication.channel;

import java.util.Collection;
import java.util.List;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.ChannelMessage;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.ByteReader;

/**
 * A message of {@link Channel#PICTURE}. Its first byte is its type, which is unique among all
 * {@link MessageTable}s. A frame of a compacted stream has the high bit set instead.
 */
public interface PictureMessage extends ChannelMessage {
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

  static int readShard(ByteReader reader, int shardCount) {
    return ShardMap.checkShard(reader.readUnsignedInt(), shardCount);
  }
}
