package org.trackpicture.core.replication.channel;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/** The collaborators that the classes of dissemination share. */
public record ReplicationContext(
    Clock clock, Counters counters, ClusterSettings settings, ClusterView view, Links links) {
  public long getNowMillis() {
    return clock.getMonotonicMillis();
  }

  public int getShardCount() {
    return settings.shardMap().getShardCount();
  }

  /** Returns the cluster time minus the local monotonic time. */
  public long getClusterOffsetMillis() {
    return view.getClusterTimeMillis() - getNowMillis();
  }

  public void sendMessage(int peerId, PictureMessage message) {
    links.sendMessage(peerId, Channel.PICTURE, message.toByteArray());
  }
}
