package org.trackpicture.core.replication.stream;

import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;

/**
 * The stream of a silent relay that no backup has continued, as when a partition separates a radio
 * from all three. Another source would seed a new dictionary and train a new codec, which delays
 * the picture after the partition by up to 30 s. The stream therefore keeps each shard of which no
 * other source can have new updates, and the radio returns to it when the relay does.
 */
final class RetainedStream {
  /** The view shows within this time which posts were lost together with the relay. */
  private static final long MAX_VIEW_DELAY_MILLIS = 3_500;

  /** A small picture waits for the view no longer than a radio needs to offer its tracks. */
  private static final int OFFERED_TRACKS_PER_MILLISECOND = 5;

  final BackupRequester requester;
  private final StreamContext context;
  private final Links links;
  private final ClusterView view;

  /** From this time on, contact with a quorum means that the relay is lost for the others too. */
  private long expiryMillis;

  private final long viewCurrentMillis;

  RetainedStream(StreamContext context, Links links, ClusterView view, BackupRequester requester) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.requester = requester;
    viewCurrentMillis =
        links.getLastHeardMillis(getSourceId())
            + Math.min(
                MAX_VIEW_DELAY_MILLIS,
                context.replica().getEntryCount() / OFFERED_TRACKS_PER_MILLISECOND);
    expiryMillis = viewCurrentMillis;
  }

  int getSourceId() {
    return requester.getStream().sourceId;
  }

  boolean hasSourceReturned() {
    return links.isHeard(getSourceId()) && !links.isOverdueEitherWay(getSourceId());
  }

  /** At the end of a partition, the relay or a backup can answer a round trip after the quorum. */
  boolean checkExpiry(long nowMillis) {
    if (!view.hasQuorumContact()) {
      expiryMillis = Math.max(expiryMillis, nowMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS);
    }
    return nowMillis >= expiryMillis
        || !view.getRoster().isMember(getSourceId())
        || view.isRadio(getSourceId())
        || requester.getStream().state != InboundStream.State.OPEN;
  }

  /** Returns whether {@code shard} stays with this stream, if that is its present source. */
  boolean keepsShard(int shard, long nowMillis) {
    Grant grant = view.getGrant(shard);
    boolean canSave = grant != null && view.isAlive(grant.owner()) && view.isAlive(grant.standby());
    return context.replica().getShard(shard).getPublishingEpoch() == 0
        && (nowMillis < viewCurrentMillis || view.hasQuorumContact() || !canSave);
  }
}
