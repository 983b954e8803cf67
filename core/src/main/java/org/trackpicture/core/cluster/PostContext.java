package org.trackpicture.core.cluster;

import java.util.List;
import java.util.random.RandomGenerator;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.track.ShardMap;

/** The services that every protocol component of one post shares. */
public record PostContext(
    Clock clock,
    RandomGenerator random,
    Counters counters,
    ClusterSettings settings,
    Links links,
    Messenger messenger,
    RecordLog recordLog,
    LocalPost local) {
  public long getNowMillis() {
    return clock.getMonotonicMillis();
  }

  public int getPostId() {
    return local.getPostId();
  }

  public Roster getRoster() {
    return local.getRoster();
  }

  /** Applies {@link ShardMap#checkShard} with this cluster's shard count. */
  public int checkShard(int shard) {
    return ShardMap.checkShard(shard, settings.shardMap().getShardCount());
  }

  /** Sends {@code message} unless {@code receiverId} has left the roster. */
  public void sendMessage(int receiverId, Message message) {
    if (getRoster().isMember(receiverId)) {
      messenger.sendMessage(receiverId, message);
    }
  }

  /** Returns the ids of the roster's members other than this post. */
  public List<Integer> getPeerIds() {
    return local.getPeerIds();
  }
}
