package org.trackpicture.core.replication.stream;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.codec.CodecSnapshot;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Counts the records of one stream, and sends each to its subscriber and to its mirror. */
final class RecordSender {
  final int peerId;

  private final Counters counters;
  private final ClusterSettings settings;
  private final Links links;
  private final ClusterView view;
  private final long epoch;
  private long recordCount;
  private int backupId = SourceSelector.NONE;
  private @Nullable MirrorSender mirror;
  private long lastPollMillis;
  private long mirrorDueMillis = Long.MIN_VALUE;

  RecordSender(
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      int peerId,
      HandshakeMessage.Started started) {
    this.counters = counters;
    this.settings = settings;
    this.links = links;
    this.view = view;
    this.peerId = peerId;
    epoch = started.epoch();
    recordCount = started.recordCount();
    links.sendMessage(peerId, started);
  }

  void sendRecord(byte[] record, Frame.@Nullable Cursor cursor) {
    recordCount++;
    links.sendMessage(peerId, Channel.PICTURE, record);
    sendToMirror(() -> new MirrorMessage.Copy(peerId, cursor, record));
  }

  void sendSeed(Subscription subscription, List<TrackState> states) {
    recordCount++;
    links.sendMessage(peerId, new InventoryMessage.Seed(subscription.shard));
    sendToMirror(
        () ->
            new MirrorMessage.Seed(
                peerId,
                subscription.shard,
                subscription.unseededIds,
                new TrackEncoder(settings.precision()).encodeFrame(states)));
  }

  void sendToMirror(Supplier<MirrorMessage> messageFactory) {
    if (mirror != null) {
      mirror.addMessage(messageFactory.get());
    }
  }

  /** Ends the present mirror. The next one starts at {@code newBackupId}. */
  void setBackup(int newBackupId) {
    backupId = newBackupId;
    mirror = null;
  }

  void onSessionReset(int postId) {
    if (postId == backupId) {
      mirror = null;
      // The backup can have become a radio, whose link a mirror would fill before it announces
      // that.
      mirrorDueMillis = lastPollMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
    }
  }

  boolean needsMirror() {
    return (mirror == null || mirror.hasOverflowed())
        && hasBackup()
        && lastPollMillis >= mirrorDueMillis;
  }

  private boolean hasBackup() {
    return view.getRoster().isMember(backupId)
        && backupId != view.getLocalPostId()
        && !view.isRadio(backupId);
  }

  void startMirror(
      Collection<Subscription> subscriptions, List<TrackFilter> filters, CodecSnapshot snapshot) {
    Map<Integer, IdSet> unseededIdsByShard = new TreeMap<>();
    subscriptions.stream()
        .filter(subscription -> subscription.state != Subscription.State.UNSEEDED)
        .forEach(
            subscription -> unseededIdsByShard.put(subscription.shard, subscription.unseededIds));
    mirror =
        new MirrorSender(
            counters,
            links,
            view,
            backupId,
            new MirrorMessage.Start(peerId, epoch, recordCount, unseededIdsByShard),
            snapshot);
    mirror.addMessage(new MirrorMessage.Filters(peerId, filters));
  }

  void sendDueMessages(long nowMillis) {
    lastPollMillis = nowMillis;
    mirror = hasBackup() ? mirror : null;
    if (mirror != null) {
      mirror.sendDueMessages(nowMillis);
    }
  }
}
