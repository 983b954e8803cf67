package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.track.TrackFilter;

/**
 * Keeps each shard subscribed at the source that {@link SourceSelector} names, on one stream per
 * source.
 */
final class Subscriber {
  private static final int NONE = SourceSelector.NONE;

  /**
   * Further filters get no priority. Classifying a change takes up to 2 microseconds with this
   * many.
   */
  private static final int MAX_WATCHED_FILTER_COUNT = 1_024;

  final RelaySelector relaySelector;

  private final StreamContext context;
  private final RandomGenerator random;
  private final Links links;
  private final ClusterView view;
  private final SourceSelector sourceSelector;
  private final Map<Integer, InboundStream> streamsByPeer = new TreeMap<>();
  private final int[] sourceIds;

  /** That of the relay's stream, or of a fenced stream that the new relay is asked to continue. */
  private @Nullable BackupRequester backup;

  private @Nullable RetainedStream retained;

  /** A replaced relay that has not been heard since, or {@link #NONE}. */
  private int silentRelayId = NONE;

  private List<TrackFilter> watchedFilters = List.of();
  private boolean isApplyingMessage;
  private long rateSettledMillis = Long.MIN_VALUE;

  Subscriber(StreamContext context, Links links, ClusterView view, RandomGenerator random) {
    this.context = context;
    this.links = links;
    this.view = view;
    this.random = random;
    relaySelector = new RelaySelector(context, links, view, this::isMirroredAt);
    sourceSelector = new SourceSelector(context, links, view, random);
    sourceIds = new int[context.replica().getShardCount()];
    Arrays.fill(sourceIds, NONE);
  }

  /** {@code filters} are in the order in which their consoles connected. */
  void setWatchedFilters(List<TrackFilter> filters) {
    Set<TrackFilter> previousFilters = new HashSet<>(watchedFilters);
    watchedFilters = filters.stream().distinct().limit(MAX_WATCHED_FILTER_COUNT).toList();
    if (!previousFilters.containsAll(watchedFilters)) {
      context.replica().resetWatchedAsOf();
    }
    streamsByPeer.values().forEach(stream -> stream.setFilters(watchedFilters));
  }

  /** Processes a record or an answer of the source {@code peerId}. */
  void onMessage(int peerId, byte[] message) {
    InboundStream stream = streamsByPeer.get(peerId);
    if (stream != null && stream.state == InboundStream.State.OPEN) {
      applyOwnChanges(() -> stream.applyMessage(message));
    }
  }

  private void applyOwnChanges(Runnable action) {
    isApplyingMessage = true;
    try {
      action.run();
    } finally {
      isApplyingMessage = false;
    }
  }

  /**
   * The source would not send the drop of a track that this post has from a log, so it needs a new
   * offer.
   */
  void onTrackCreated(int shard) {
    if (!isApplyingMessage && sourceIds[shard] != NONE) {
      streamsByPeer.values().forEach(stream -> stream.invalidateShard(shard));
      if (backup != null) {
        backup.getStream().invalidateShard(shard);
      }
    }
  }

  void onStarted(int peerId, HandshakeMessage.Started started) {
    InboundStream stream = streamsByPeer.get(peerId);
    if (stream == null) {
      applyOwnChanges(() -> resumeStream(peerId, started));
    } else if (stream.epoch == started.epoch()) {
      stream.state = InboundStream.State.OPEN;
    }
  }

  private void resumeStream(int peerId, HandshakeMessage.Started started) {
    if (retained != null && retained.requester.isMirroredAt(peerId)) {
      restoreRetainedStream(retained);
    }
    BackupRequester requester = backup;
    InboundStream resumed =
        requester != null && requester.isMirroredAt(peerId)
            ? requester.getStream().tryResume(peerId, started)
            : null;
    if (requester == null || resumed == null) {
      links.sendMessage(peerId, new HandshakeMessage.Close());
      onMirrorLost(peerId);
      return;
    }
    closeStream(requester.getStream());
    silentRelayId = requester.getStream().sourceId;
    addStream(resumed);
    requester.onResumed(resumed);
    relaySelector.setRelay(peerId);
    context.counters().incrementCounter("picture_streams_resumed");
  }

  void onMirrorStatus(int peerId, HandshakeMessage.MirrorStatus status) {
    getRequesters().forEach(requester -> requester.onStatus(peerId, status));
  }

  private void onMirrorLost(int peerId) {
    getRequesters().forEach(requester -> requester.onMirrorLost(peerId));
  }

  private Stream<BackupRequester> getRequesters() {
    return Stream.of(backup, retained == null ? null : retained.requester).filter(Objects::nonNull);
  }

  private boolean isMirroredAt(int postId) {
    return backup != null && backup.isMirroredAt(postId);
  }

  void onClosed(int peerId, long epoch) {
    InboundStream stream = streamsByPeer.get(peerId);
    if (stream != null && stream.epoch == epoch) {
      links.releaseShare(peerId);
      if (backup != null && backup.getStream().equals(stream)) {
        backup.onClosed();
      }
      onStreamEnded(peerId);
    }
  }

  /** The source has forgotten the stream. A relay's backup still has it. */
  void onSessionReset(int peerId) {
    onMirrorLost(peerId);
    onStreamEnded(peerId);
  }

  private void onStreamEnded(int peerId) {
    InboundStream stream = streamsByPeer.get(peerId);
    if (stream != null) {
      removeStream(stream);
    }
    relaySelector.onStreamEnded(peerId);
    followRelayChange();
    if (backup != null
        && backup.getStream().equals(stream)
        && !isMirroredAt(relaySelector.getRelayId())) {
      backup = null;
    }
  }

  void runDueTasks(boolean subscribes, long nowMillis) {
    relaySelector.runDueTasks(nowMillis);
    sourceSelector.runDueTasks(nowMillis);
    discardSessionOfLostRelay();
    if (!subscribes) {
      backup = null;
      // A falling link can need a relay within this time, and offers to every standby would congest
      // it.
      rateSettledMillis = nowMillis + TimeBase.ROUND_TRIP_BOUND_MILLIS;
    }
    if (view.isMassTakeoverRunning() && view.hasLinkJustFallen(view.getLocalPostId())) {
      // The replica stays at the watermarks of the logs until the streams open.
      rateSettledMillis = Math.max(rateSettledMillis, nowMillis);
    }
    boolean hasSources =
        subscribes && (nowMillis >= rateSettledMillis || relaySelector.getRelayId() != NONE);
    followRelayChange();
    followRetainedStream(subscribes, nowMillis);
    BitSet usedIds = new BitSet();
    for (int shard = 0; shard < sourceIds.length; shard++) {
      sourceIds[shard] = hasSources ? selectSource(shard, nowMillis) : NONE;
      if (sourceIds[shard] != NONE && view.getRoster().isMember(sourceIds[shard])) {
        usedIds.set(sourceIds[shard]);
      }
    }
    List.copyOf(streamsByPeer.values()).stream()
        .filter(stream -> !usedIds.get(stream.sourceId))
        .forEach(this::closeStream);
    if (backup != null && backup.getStream().state == InboundStream.State.FENCED) {
      return;
    }
    usedIds.stream().filter(peerId -> !streamsByPeer.containsKey(peerId)).forEach(this::openStream);
    streamsByPeer.forEach(
        (peerId, stream) ->
            stream.updateSubscriptions(
                shard -> sourceIds[shard] == peerId,
                nowMillis < rateSettledMillis + TimeBase.VOTE_BOUND_MILLIS,
                nowMillis));
    updateBackup();
  }

  /** At its return, the relay would fill the link with the frames that it has yet to deliver. */
  private void discardSessionOfLostRelay() {
    if (!view.getRoster().isMember(silentRelayId)
        || (links.isHeard(silentRelayId) && !links.isOverdueEitherWay(silentRelayId))) {
      silentRelayId = NONE;
    } else if (!view.isReachable(silentRelayId)) {
      links.resetSession(silentRelayId);
      silentRelayId = NONE;
    }
  }

  private void followRetainedStream(boolean subscribes, long nowMillis) {
    RetainedStream stream = retained;
    if (stream == null || !subscribes || stream.checkExpiry(nowMillis)) {
      retained = null;
    } else if (stream.hasSourceReturned() || stream.getSourceId() == relaySelector.getRelayId()) {
      restoreRetainedStream(stream);
    } else {
      stream.requester.runDueTasks(stream.requester.getNamedIds(), false);
    }
  }

  private void restoreRetainedStream(RetainedStream restored) {
    retained = null;
    backup = restored.requester;
    relaySelector.restoreRelay(restored.getSourceId(), backup.getNamedIds());
    context.counters().incrementCounter("picture_streams_restored");
  }

  private int selectSource(int shard, long nowMillis) {
    InboundStream stream = streamsByPeer.get(sourceIds[shard]);
    boolean isRetained =
        retained != null
            && retained.getSourceId() == sourceIds[shard]
            && retained.keepsShard(shard, nowMillis);
    return isRetained || relaySelector.isAwaitingRelay()
        ? sourceIds[shard]
        : sourceSelector.selectSource(
            shard,
            relaySelector.getRelayId(),
            sourceIds[shard],
            stream != null && stream.isLoading(shard));
  }

  /** Fences the stream of a replaced relay, if the new relay can continue it. */
  private void followRelayChange() {
    BackupRequester requester = backup;
    if (requester == null) {
      return;
    }
    InboundStream stream = requester.getStream();
    if (isMirroredAt(relaySelector.getRelayId())) {
      closeStream(stream);
      requester.fenceRelay(relaySelector.getRelayId());
    } else if (stream.state != InboundStream.State.OPEN) {
      backup = null;
    } else if (stream.sourceId != relaySelector.getRelayId()) {
      backup = null;
      if (retained == null
          && relaySelector.getRelayId() != NONE
          && !links.isHeard(stream.sourceId)) {
        retained = new RetainedStream(context, links, view, requester);
      }
    }
  }

  private void updateBackup() {
    InboundStream stream = streamsByPeer.get(relaySelector.getRelayId());
    if (stream == null || stream.state != InboundStream.State.OPEN) {
      backup = null;
      return;
    }
    if (backup == null) {
      backup = new BackupRequester(context, links, view, stream);
    }
    backup.runDueTasks(relaySelector.getBackupIds(), relaySelector.isLeavingRelay());
  }

  private void openStream(int peerId) {
    long epoch = random.nextLong() >>> Byte.SIZE & -1L << HandshakeMessage.CHANGE_COUNT_BITS;
    links.sendMessage(peerId, new HandshakeMessage.Open(epoch));
    addStream(
        new InboundStream(
            context,
            links,
            view,
            peerId,
            epoch,
            new RecordHistory(RecordHistory.Position.START),
            new RecordApplier(
                context.clock(), context.counters(), context.settings(), view, context.replica())));
  }

  private void addStream(InboundStream stream) {
    streamsByPeer.put(stream.sourceId, stream);
    stream.setFilters(watchedFilters);
    context.sourceMonitor().addSource(stream.sourceId);
  }

  private void closeStream(InboundStream stream) {
    if (stream.equals(streamsByPeer.get(stream.sourceId))) {
      removeStream(stream);
      if (view.getRoster().isMember(stream.sourceId)) {
        links.sendMessage(stream.sourceId, new HandshakeMessage.Close());
      }
    }
  }

  private void removeStream(InboundStream stream) {
    streamsByPeer.remove(stream.sourceId);
    retained = retained != null && retained.getSourceId() == stream.sourceId ? null : retained;
    context.sourceMonitor().removeSource(stream.sourceId);
  }
}
