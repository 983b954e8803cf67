package org.trackpicture.core.replication.channel;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/** The collaborators that the classes of dissemination share. */
public record ReplicationContext(
    Clock clock,
    Counters counters,
    ClusterSettings settings,
    ClusterView view,
    Links links,
    SourceMonitor sourceMonitor) {
  /** The as-of time of a shard that no source has updated. */
  public static final long NEVER_MILLIS = -1_000_000_000_000L;

  /**
   * When many receivers catch up at once, the rest wait for the next poll, and heartbeats do not.
   */
  public static final long SEND_SLICE_MILLIS = 15;

  /** Time that a source gets to deliver current updates before another post is tried. */
  public static final long SOURCE_TRIAL_MILLIS = 3_000;

  private static final long MAX_CLOCK_DIFFERENCE_MILLIS = 2_000;

  public ReplicationContext(
      Clock clock, Counters counters, ClusterSettings settings, ClusterView view, Links links) {
    this(clock, counters, settings, view, links, new SourceMonitor(links));
  }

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

  /** A time far in the future shows that one end lacks cluster time, and says nothing about lag. */
  public long toLocalAsOfMillis(long clusterMillis) {
    long localMillis = clusterMillis - getClusterOffsetMillis();
    return localMillis > getNowMillis() + MAX_CLOCK_DIFFERENCE_MILLIS
        ? NEVER_MILLIS
        : Math.min(getNowMillis(), localMillis);
  }

  /** Returns whether {@code peerId} has missed heartbeats, or does not hear this post. */
  public boolean isSilent(int peerId) {
    return links.isOverdue(peerId) || links.isSuspected(peerId);
  }

  /** Returns the rate of the slower of this post's link and that of {@code peerId}. */
  public int getPathBytesPerSecond(int peerId) {
    return Math.max(1, Math.min(view.getLinkKbps(peerId), view.getLinkKbps(view.getLocalPostId())))
        * (1000 / Byte.SIZE);
  }

  public boolean hasRadioEnd(int peerId) {
    return view.isRadio(peerId) || view.isRadio(view.getLocalPostId());
  }

  /** Returns {@code standbyId}, or the relay of a standby that is a radio. */
  public int getPreferredSource(int standbyId) {
    int relayId = view.isRadio(standbyId) ? view.getRelayId(standbyId) : -1;
    return relayId >= 0
            && relayId != view.getLocalPostId()
            && standbyId != view.getLocalPostId()
            && view.isReachable(relayId)
        ? relayId
        : standbyId;
  }

  public void sendMessage(int peerId, PictureMessage message) {
    links.sendMessage(peerId, Channel.PICTURE, message.toByteArray());
  }
}
