package org.trackpicture.core.replication.stream;

import java.util.Map;
import java.util.Objects;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.BatchingPolicy;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/**
 * Fills one subscriber's link with frames: states, followed by the positions that they complete.
 */
final class FrameSender {
  private static final int MAX_FAST_FRAME_BYTES = 8_192;

  /**
   * A frame that fits its datagram is decoded as soon as that arrives. This covers its header and
   * the usual error of its estimated size.
   */
  private static final int FRAME_MARGIN_BYTES = 30;

  /** Less room in a datagram is not worth the header of another frame. */
  private static final int MIN_FRAME_BYTES = 90;

  /** Limits the time that one stream's catch-up takes from a poll. */
  private static final int MAX_FRAMES_PER_POLL = 3;

  private final ClusterView view;
  private final Links links;
  private final RecordSender records;
  private final UnsentChanges unsent;
  private final ReleaseSender releases;
  private final PositionAnnouncer wholeAnnouncer;
  private final PositionAnnouncer watchedAnnouncer;
  private final FrameFormat format;
  private final Counters.Counter sentStateCounter;
  private final Counters.Counter sentByteCounter;
  private long nextIdleFrameMillis;

  FrameSender(
      StreamContext context,
      Links links,
      ClusterView view,
      Map<Integer, Subscription> subscriptions,
      RecordSender records,
      UnsentChanges unsent,
      ReleaseSender releases) {
    this.view = view;
    this.links = links;
    this.releases = releases;
    this.records = records;
    this.unsent = unsent;
    wholeAnnouncer = new PositionAnnouncer(context, view, subscriptions, false);
    watchedAnnouncer = new PositionAnnouncer(context, view, subscriptions, true);
    format = new FrameFormat(context.replica().getShardCount());
    sentStateCounter = context.counters().getCounter("picture_states_sent");
    sentByteCounter = context.counters().getCounter("picture_frame_bytes_sent");
  }

  boolean isAnnouncedCurrent(int shard) {
    return wholeAnnouncer.isAnnouncedCurrent(shard);
  }

  void removeShard(int shard) {
    wholeAnnouncer.removeShard(shard);
    watchedAnnouncer.removeShard(shard);
  }

  void discardWatchedProgress() {
    watchedAnnouncer.discardProgress();
  }

  /** Makes a frame due even without states, for the position of a new subscription. */
  void requestFrame() {
    nextIdleFrameMillis = Long.MIN_VALUE;
  }

  void sendDueFrames(boolean isRecovering, int subscriberCount, long nowMillis) {
    boolean isRadioLink = view.hasRadioEnd(records.peerId);
    long intervalMillis =
        isRadioLink
            ? BatchingPolicy.getRadioIntervalMillis(!view.isRadio(view.getLocalPostId()))
            : BatchingPolicy.getFastIntervalMillis(
                links.getRoundTripMillis(records.peerId), subscriberCount);
    if (releases.sendReleaseIfDue(nowMillis)) {
      nextIdleFrameMillis = Math.min(nextIdleFrameMillis, nowMillis + intervalMillis / 2);
    }
    for (int frameCount = 0; frameCount < MAX_FRAMES_PER_POLL; frameCount++) {
      int budgetBytes = getBudgetBytes(isRadioLink);
      if (budgetBytes < MIN_FRAME_BYTES) {
        break;
      }
      UnsentChanges.Batch batch =
          unsent.takeDueBatch(budgetBytes, intervalMillis, nowMillis, view.getClusterTimeMillis());
      if (batch == null && nowMillis < nextIdleFrameMillis) {
        break;
      }
      sendFrame(
          Objects.requireNonNullElse(batch, UnsentChanges.Batch.EMPTY),
          isRecovering || !isRadioLink,
          nowMillis);
      nextIdleFrameMillis = nowMillis + BatchingPolicy.getIdleIntervalMillis(isRadioLink);
    }
  }

  /** States that wait here can still be superseded, so a radio's frame is encoded as it leaves. */
  private int getBudgetBytes(boolean isRadioLink) {
    if (isRadioLink) {
      return links.getImmediateCapacityBytes(records.peerId) - FRAME_MARGIN_BYTES;
    }
    int capacityBytes = links.getSendCapacityBytes(records.peerId, Channel.PICTURE);
    return capacityBytes <= 0
        ? 0
        : Math.max(Network.MAX_DATAGRAM_BYTES, Math.min(capacityBytes, MAX_FAST_FRAME_BYTES));
  }

  private void sendFrame(UnsentChanges.Batch batch, boolean hasShortRounds, long nowMillis) {
    byte[] record =
        format.writeFrame(
            new Frame(
                wholeAnnouncer.takeProgress(
                    unsent.getOldestMillis(false), hasShortRounds, nowMillis),
                watchedAnnouncer.takeProgress(
                    unsent.getOldestMillis(true), hasShortRounds, nowMillis),
                batch.previewTime(),
                batch.encodedStates()));
    if (batch.previewTime() != Frame.NO_PREVIEW) {
      releases.addFrame(nowMillis);
    }
    records.sendRecord(record, batch.cursor());
    sentStateCounter.add(batch.stateCount());
    sentByteCounter.add(record.length);
  }
}
