package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/** The source's end of the stream to one subscriber: its subscriptions and its dictionary. */
final class OutboundStream {
  private static final long MAINTENANCE_INTERVAL_MILLIS = 1_000;

  /** A subscriber has a shard's confirmed index within this time after the shard has started. */
  private static final long CONFIRMATION_MILLIS = 1_000;

  /** A post that was cut off has nearly all shards this long after it has half of them. */
  private static final long RETURN_MILLIS = 4_000;

  /** A lost standby can have saved updates for this long after its last as-of time. */
  private static final long UNSENT_TAIL_MILLIS = 500;

  /** A report that takes an extra hop over a link with this delay loses at least twice as much. */
  private static final int MIN_LONG_DELAY_MILLIS = 100;

  final ReleaseSender releases;
  final RecordSender records;
  private final StreamContext context;
  private final Links links;
  private final ClusterView view;
  private final Replica replica;
  private final TrackEncoder encoder;
  private final Map<Integer, Subscription> subscriptions = new TreeMap<>();
  private final @Nullable Subscription[] subscriptionsByShard;
  private final WatchedFilters filters = new WatchedFilters();
  private final UnsentChanges unsent;
  private final ShardScanner scanner;
  private final FrameSender frames;

  /** Where the previous relay's sweeps ended, until the backlog has been rebuilt. */
  private final List<Frame.Cursor> resumedCursors = new ArrayList<>();

  private boolean isRecovering;
  private boolean takesPreviews;
  private long lastPollMillis;
  private long lastMaintenanceMillis;

  /** A restarted subscriber needs the changes up to this time before it shows anything. */
  private long confirmationEndMillis = Long.MIN_VALUE;

  /** Until then, the changes of stale shards are those of an outage of this post. */
  private long returnEndMillis = Long.MIN_VALUE;

  OutboundStream(
      StreamContext context,
      Links links,
      ClusterView view,
      RecordSender records,
      TrackEncoder encoder) {
    this.context = context;
    this.links = links;
    this.view = view;
    replica = context.replica();
    this.records = records;
    this.encoder = encoder;
    subscriptionsByShard = new Subscription[replica.getShardCount()];
    releases = new ReleaseSender(context, links, records.peerId);
    unsent = new UnsentChanges(encoder, this::findServedSubscription, this::takePreview);
    scanner = new ShardScanner(replica, encoder, unsent, filters);
    frames = new FrameSender(context, links, view, subscriptions, records, unsent, releases);
    lastMaintenanceMillis = context.clock().getMonotonicMillis();
  }

  /** Restores the filters, cursors and seeded shards of {@code mirror}. */
  void restoreMirror(Mirror mirror, HandshakeMessage.Resume resume) {
    releases.verifyDictionary(encoder, context.clock().getMonotonicMillis());
    filters.setFilters(mirror.filters);
    resumedCursors.addAll(mirror.cursors.values());
    mirror.unseededIdsByShard.forEach(
        (shard, ids) ->
            startComparison(addSubscription(shard, resume.watermarks().get(shard)), ids));
  }

  int getPeerId() {
    return records.peerId;
  }

  private @Nullable Subscription findServedSubscription(int shard) {
    Subscription subscription = subscriptionsByShard[shard];
    return subscription != null
            && replica.getShard(shard).getWatermark() >= subscription.startWatermark
        ? subscription
        : null;
  }

  private Subscription getSubscription(int shard) {
    Subscription subscription = subscriptionsByShard[shard];
    if (subscription == null) {
      throw new MalformedDataException(
          "post " + getPeerId() + " has no subscription of shard " + shard);
    }
    return subscription;
  }

  void onRequest(StreamMessage.Request request) {
    if (request instanceof StreamMessage.Subscribe subscribe) {
      removeSubscriptions(subscribe.requestId(), subscribe.shards());
      for (int index = 0; index < subscribe.shards().size(); index++) {
        addSubscription(subscribe.shards().get(index), subscribe.watermarks().get(index));
      }
    } else if (request instanceof StreamMessage.Unsubscribe unsubscribe) {
      removeSubscriptions(StreamMessage.Begin.NO_REQUEST, unsubscribe.shards());
    } else if (request instanceof StreamMessage.HeldShards held) {
      releases.limitVerification(held.shards()::contains, held.time());
    } else if (request instanceof StreamMessage.Watch watch) {
      applyWatch(watch);
    } else if (request instanceof HandshakeMessage.SetBackups backups) {
      records.setBackups(backups);
    } else {
      onInventoryRequest(request);
    }
  }

  private void onInventoryRequest(StreamMessage.Request request) {
    if (request instanceof InventoryMessage.Offer offer) {
      Subscription subscription = getSubscription(offer.shard());
      subscription.inventory =
          Inventory.guessStates(offer, replica.getShard(offer.shard()), replica.getHistory());
      List<TrackState> guesses = subscription.inventory.getKnownStates();
      if (Inventory.computeSummary(guesses) == offer.digest()) {
        links.sendMessage(getPeerId(), new InventoryMessage.FullMatch());
        seedDictionary(subscription, guesses, IdSet.EMPTY);
      } else {
        links.sendMessage(getPeerId(), subscription.inventory.createMatch());
      }
    } else if (request instanceof InventoryMessage.Accept accept) {
      Subscription subscription = getSubscription(accept.shard());
      seedDictionary(
          subscription,
          subscription.inventory.getSeedStates(accept.agreements()),
          accept.unseededIds());
    } else if (request instanceof InventoryMessage.Summary summary) {
      List<TrackState> states =
          view.isRadio(view.getLocalPostId()) && !view.hasLinkJustFallen(view.getLocalPostId())
              ? replica.getShard(summary.shard()).getLiveStates()
              : replica
                  .getHistory()
                  .getLiveStatesAt(
                      replica, summary.shard(), getSubscription(summary.shard()).startWatermark);
      if (Inventory.computeSummary(states) == summary.digest()) {
        seedDictionary(getSubscription(summary.shard()), states, IdSet.EMPTY);
      } else {
        links.sendMessage(getPeerId(), new InventoryMessage.Mismatch(summary.shard()));
      }
    } else if (request instanceof InventoryMessage.WatchedTracks watched) {
      getSubscription(watched.shard()).watchedIds.add(watched.ids());
      scanner.restartScan(getSubscription(watched.shard()), Subscription.State.CLASSIFYING);
    }
  }

  private Subscription addSubscription(int shard, long watermark) {
    Subscription subscription =
        new Subscription(shard, watermark, context.clock().getMonotonicMillis());
    subscriptions.put(shard, subscription);
    subscriptionsByShard[shard] = subscription;
    return subscription;
  }

  private void removeSubscriptions(int requestId, List<Integer> shards) {
    for (int shard : shards) {
      Subscription removed = subscriptions.remove(shard);
      if (removed != null) {
        subscriptionsByShard[shard] = null;
        scanner.cancelScan(removed);
        frames.removeShard(shard);
        releases.removeShard(shard);
      }
    }
    Arrays.stream(encoder.findSlots(Set.copyOf(shards)::contains)).forEach(unsent::freeSlot);
    records.sendRecord(new StreamMessage.Begin(requestId, shards).toByteArray(), null);
  }

  private void applyWatch(StreamMessage.Watch watch) {
    List<TrackFilter> newFilters = watch.applyTo(filters.getFilters());
    if (!new HashSet<>(filters.getFilters()).containsAll(newFilters)) {
      subscriptions
          .values()
          .forEach(
              subscription -> scanner.restartScan(subscription, Subscription.State.CLASSIFYING));
      frames.discardWatchedProgress();
    }
    filters.setFilters(newFilters);
    filters.rebalanceIfDue(
        replica, view.getPathBytesPerSecond(getPeerId()), context.clock().getMonotonicMillis());
    links.sendMessage(getPeerId(), new StreamMessage.WatchApplied());
  }

  /** A track that has been sent since the offer keeps its slot. */
  private void seedDictionary(
      Subscription subscription, List<TrackState> agreedStates, IdSet unseededIds) {
    List<TrackState> states =
        Inventory.sortSeeds(agreedStates).stream()
            .filter(state -> encoder.getSlot(state.id()) < 0)
            .toList();
    subscription.seededSlots = new HashSet<>();
    for (TrackState state : states) {
      subscription.seededSlots.add(encoder.seedTrack(state));
    }
    subscription.inventory = Inventory.EMPTY;
    startComparison(subscription, unseededIds);
    records.sendSeed(subscription, states);
    long partialCount = states.stream().filter(state -> state.version() == 0).count();
    context.counters().getCounter("picture_states_seeded").add(states.size() - partialCount);
    context.counters().getCounter("picture_ids_seeded").add(partialCount);
  }

  private void startComparison(Subscription subscription, IdSet unseededIds) {
    subscription.unseededIds = unseededIds;
    subscription.state = Subscription.State.COMPARING;
    scanner.restartScan(subscription, Subscription.State.COMPARING);
  }

  /**
   * Frees the slots of tracks that the replica has collected or never held, so that the subscriber
   * drops them.
   */
  private void finishComparison(Subscription subscription, long nowMillis) {
    ShardReplica shard = replica.getShard(subscription.shard);
    int[] slots =
        Arrays.stream(encoder.findSlots(other -> other == subscription.shard))
            .filter(
                slot ->
                    encoder.getLastVersion(slot) < shard.getVersionFloor()
                        && replica.findEntry(Objects.requireNonNull(encoder.getTrackId(slot)))
                            == null)
            .toArray();
    if (slots.length > 0) {
      Arrays.stream(slots).forEach(unsent::freeSlot);
      records.sendRecord(new StreamMessage.FreeSlots(slots).toByteArray(), null);
    }
    // A fast post gets the missing tombstones with its snapshot of the log, and then sends them.
    subscription.isIncomplete =
        view.isRadio(view.getLocalPostId())
            && shard.lacksRetainedTombstones()
            && !subscription.unseededIds.isCoveredBy(shard.getEntries());
    subscription.replacementMillis = nowMillis;
    frames.requestFrame();
  }

  void onTombstonesSkipped(int shard) {
    Subscription subscription = subscriptionsByShard[shard];
    if (subscription != null) {
      scanner.restartScan(subscription, Subscription.State.COMPARING);
    }
  }

  private Map<Integer, IdSet> collectUnseededIds() {
    Map<Integer, IdSet> unseededIdsByShard = new TreeMap<>();
    subscriptions.values().stream()
        .filter(subscription -> subscription.state != Subscription.State.UNSEEDED)
        .forEach(
            subscription -> unseededIdsByShard.put(subscription.shard, subscription.unseededIds));
    return unseededIdsByShard;
  }

  MirrorDonation createDonation(int backupId) {
    return new MirrorDonation(
        backupId,
        new MirrorMessage.Start(records.epoch, records.history.getEnd(), collectUnseededIds()),
        encoder.createSnapshot());
  }

  /** The inverse of {@link #restoreMirror}. This stream must have ended. */
  Mirror convertToMirror(int successorId) {
    Mirror mirror =
        new Mirror(context, successorId, records.createInvite(SourceSelector.NONE, false));
    mirror.adoptStream(records.history, encoder.convertToDecoder(replica::deduplicateState));
    mirror.unseededIdsByShard.putAll(collectUnseededIds());
    mirror.filters = filters.getFilters();
    return mirror;
  }

  void onChanged(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long nowMillis) {
    releases.forgetSavedPreview(entry);
    Subscription subscription = findServedSubscription(entry.shard);
    if (subscription != null) {
      Priority priority = classifyChange(entry, state, previous);
      // A track takes several times the bits before its shard is seeded.
      boolean isDeferred =
          (entry.isInBurst && !isRecovering)
              || (priority == Priority.ROUTINE && !entry.hasBeenAlert() && entry.isImported())
              || (subscription.state == Subscription.State.UNSEEDED && priority != Priority.NARROW);
      if (isDeferred) {
        priority = priority.toBulk();
      } else if (priority == Priority.WIDE && isTailOfLostStandby(entry.shard, state, nowMillis)) {
        priority = Priority.NARROW;
      } else if (priority == Priority.ROUTINE && isCatchingUp(entry.shard, nowMillis)) {
        priority = Priority.CATCH_UP;
      }
      long sinceMillis = nowMillis;
      if (nowMillis < returnEndMillis && isStale(entry.shard, nowMillis)) {
        sinceMillis -= Priority.CATCH_UP.getAdvanceMillis();
        unsent.extendCatchUp(sinceMillis);
      }
      unsent.addChange(entry, state, priority, sinceMillis);
    }
  }

  /** While a link that watches everything keeps up, a second sweep would only cost 1% of it. */
  private Priority classifyChange(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous) {
    return takesPreviews && filters.watchesAll()
        ? Priority.WIDE
        : filters.classifyChange(state, previous, entry.hasBeenAlert());
  }

  boolean takesPreviews() {
    return takesPreviews;
  }

  private boolean takesPreviews(int shard) {
    Subscription subscription = takesPreviews ? findServedSubscription(shard) : null;
    return subscription != null && subscription.wasScanned;
  }

  void onPreview(ReplicaEntry entry, TrackState state, long nowMillis) {
    if (takesPreviews(entry.shard) && !Scope.isFederateSource(state.attributes().source())) {
      unsent.addPreview(entry, classifyChange(entry, state, null), nowMillis);
    }
  }

  private @Nullable TrackState takePreview(ReplicaEntry entry) {
    return takesPreviews(entry.shard) ? releases.takePreview(entry, lastPollMillis) : null;
  }

  /** Returns whether the subscriber has just restarted, or this post was cut off from the shard. */
  private boolean isCatchingUp(int shard, long nowMillis) {
    return nowMillis < confirmationEndMillis || isStale(shard, nowMillis);
  }

  private boolean isStale(int shard, long nowMillis) {
    return nowMillis - replica.getShard(shard).getAsOfMillis()
        > Priority.CATCH_UP.getAdvanceMillis();
  }

  /** Such updates arrive only from the next standby, and are then older than the whole backlog. */
  private boolean isTailOfLostStandby(int shard, TrackState state, long nowMillis) {
    long tailAgeMillis = nowMillis - replica.getShard(shard).getAsOfMillis() - UNSENT_TAIL_MILLIS;
    Grant grant = tailAgeMillis > UNSENT_TAIL_MILLIS ? view.getGrant(shard) : null;
    return grant != null
        && state.epoch() < grant.epoch()
        && context.settings().precision().toMillis(state.observation().time())
            < view.getClusterTimeMillis() - tailAgeMillis;
  }

  void runDueTasks(long nowMillis, int subscriberCount) {
    int linkBytesPerSecond = view.getPathBytesPerSecond(getPeerId());
    lastPollMillis = nowMillis;
    isRecovering = !view.isEligible(getPeerId());
    if (isRecovering && subscriptions.values().stream().anyMatch(this::isStarting)) {
      confirmationEndMillis = nowMillis + CONFIRMATION_MILLIS;
      unsent.extendCatchUp(confirmationEndMillis);
    }
    encoder.setMinimizesBits(view.hasRadioEnd(getPeerId()));
    if (view.getRoster().clusterVersion() >= ClusterVersions.V8) {
      encoder.enableEpochTimes();
    }
    filters.rebalanceIfDue(replica, linkBytesPerSecond, nowMillis);
    boolean isScanning =
        scanner.continueScans(
            !isRecovering, nowMillis, subscription -> finishComparison(subscription, nowMillis));
    // The oldest changes follow the cursor. Those of a later scan would wait for a whole sweep.
    resumedCursors.forEach(
        cursor -> unsent.setCursor(cursor, view.getClusterTimeMillis() - nowMillis));
    if (!isScanning) {
      resumedCursors.clear();
    }
    if (nowMillis - lastMaintenanceMillis >= MAINTENANCE_INTERVAL_MILLIS) {
      unsent.updateLoad((nowMillis - lastMaintenanceMillis) * linkBytesPerSecond / 1000);
      unsent.setDistantShards(findDistantShards());
      // A link with room has repairs instead, and a long backlog gains nothing.
      takesPreviews =
          view.isRadio(getPeerId())
              && unsent.isBusy(takesPreviews)
              && unsent.getOldestMillis(false) > nowMillis - TimeBase.LAG_BOUND_MILLIS;
      if (2 * subscriptions.keySet().stream().filter(shard -> isStale(shard, nowMillis)).count()
          > subscriptions.size()) {
        returnEndMillis = nowMillis + RETURN_MILLIS;
      }
      lastMaintenanceMillis = nowMillis;
      sendDigest(nowMillis);
      // A source that has since got every tombstone, as a new standby does, can complete the shard.
      subscriptions.values().stream()
          .filter(
              subscription ->
                  subscription.isIncomplete
                      && !replica.getShard(subscription.shard).lacksRetainedTombstones())
          .forEach(subscription -> scanner.restartScan(subscription, Subscription.State.COMPARING));
    }
    frames.sendDueFrames(isRecovering, subscriberCount, nowMillis);
    records.sendDueMessages(filters.getFilters(), !encoder.resetsModelsForSnapshot(), nowMillis);
  }

  private BitSet findDistantShards() {
    BitSet shards = new BitSet();
    for (int shard : subscriptions.keySet()) {
      Grant grant = view.getGrant(shard);
      if (grant != null) {
        int ownerId = grant.owner().postId();
        // A radio's entries pass through its standby.
        int hopPostId = view.isRadio(ownerId) ? grant.standby().postId() : ownerId;
        boolean isHome =
            context
                .settings()
                .shardMap()
                .isHomeShard(shard, view.getRoster().getPost(hopPostId).name());
        shards.set(shard, !isHome && view.getLinkDelayMillis(hopPostId) >= MIN_LONG_DELAY_MILLIS);
      }
    }
    return shards;
  }

  /** Returns whether the shard is not yet seeded, or not yet current here after a restart. */
  private boolean isStarting(Subscription subscription) {
    return subscription.state == Subscription.State.UNSEEDED
        || replica.getShard(subscription.shard).getAsOfMillis() == AsOfTimes.NEVER_MILLIS;
  }

  private void sendDigest(long nowMillis) {
    long intervalMillis = ShardDigests.getIntervalMillis(replica.getEntryCount());
    Subscription due =
        subscriptions.values().stream()
            .filter(
                subscription ->
                    frames.isAnnouncedCurrent(subscription.shard)
                        && subscription.hasReached(Subscription.State.CLASSIFYING)
                        && nowMillis - subscription.lastDigestMillis >= intervalMillis)
            .min(Comparator.comparingLong(subscription -> subscription.lastDigestMillis))
            .orElse(null);
    if (due != null && links.isHeard(getPeerId())) {
      due.lastDigestMillis = nowMillis;
      ShardReplica shard = replica.getShard(due.shard);
      links.sendMessage(
          getPeerId(),
          new StreamMessage.Digest(
              due.shard, shard.getWatermark(), unsent.computeDigest(replica, due.shard)));
    }
  }
}
