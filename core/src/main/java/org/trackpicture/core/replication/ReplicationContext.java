package org.trackpicture.core.replication;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/** The collaborators that the classes of this package share. */
record ReplicationContext(
    Clock clock, Counters counters, ClusterSettings settings, ClusterView view, Links links) {
  long getNowMillis() {
    return clock.getMonotonicMillis();
  }

  int getShardCount() {
    return settings.shardMap().getShardCount();
  }

  /** Returns the cluster time minus the local monotonic time. */
  long getClusterOffsetMillis() {
    return view.getClusterTimeMillis() - getNowMillis();
  }

  void sendMessage(int peerId, PictureMessage message) {
    links.sendMessage(peerId, Channel.PICTURE, message.toByteArray());
  }
}
