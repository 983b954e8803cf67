package org.trackpicture.core.replication.stream;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Tells one stream's source what this post holds; see {@link InventoryMessage}. The source answers
 * each offer and each acceptance once, in order.
 */
final class InventorySender {
  /** Keeps the uplink busy, without delaying an acceptance for long. */
  private static final int MAX_QUEUED_BYTES = 2 * Network.MAX_DATAGRAM_BYTES;

  private static final int MAX_TRACKS_PER_POLL = 3_000;

  /**
   * A summary needs no sorting, and the stream of a post that has lost its fast link waits for it.
   */
  private static final int SUMMARY_COST_DIVISOR = 4;

  private final StreamContext context;
  private final ClusterView view;
  private final Links links;
  private final int sourceId;
  private final Set<Integer> unofferedShards = new LinkedHashSet<>();

  /** By shard, the new filters whose tracks the source cannot tell from its dictionary. */
  private final Map<Integer, Set<TrackFilter>> unlistedFilters = new LinkedHashMap<>();

  private final ArrayDeque<Inventory.Offered> unansweredOffers = new ArrayDeque<>();

  /** By shard, the unanswered offer of the present subscription. */
  private final Map<Integer, Inventory> currentOffers = new HashMap<>();

  private final ArrayDeque<List<TrackState>> acceptedStates = new ArrayDeque<>();

  /** By shard, the states in the summary of the present subscription. */
  private final Map<Integer, List<TrackState>> summarizedStates = new HashMap<>();

  /** By shard, the states at the time of the subscription, until their summary is sent. */
  private final Map<Integer, List<TrackState>> statesAtWatermark = new HashMap<>();

  InventorySender(StreamContext context, Links links, ClusterView view, int sourceId) {
    this.view = view;
    this.context = context;
    this.links = links;
    this.sourceId = sourceId;
  }

  /** {@code isAtWatermark} says that the replica has exactly the log's states at its watermark. */
  void addShard(int shard, boolean isAtWatermark) {
    removeShard(shard);
    if (isAtWatermark && (!view.isRadio(sourceId) || view.hasLinkJustFallen(sourceId))) {
      statesAtWatermark.put(shard, context.replica().getShard(shard).getLiveStates());
    }
    unofferedShards.add(shard);
  }

  void removeShard(int shard) {
    unofferedShards.remove(shard);
    unlistedFilters.remove(shard);
    currentOffers.remove(shard);
    summarizedStates.remove(shard);
    statesAtWatermark.remove(shard);
  }

  /** Lists the watched tracks of {@code shard}, unless its acceptance will. */
  void listWatchedTracks(int shard, List<TrackFilter> addedFilters) {
    if (!unofferedShards.contains(shard) && !currentOffers.containsKey(shard)) {
      unlistedFilters.computeIfAbsent(shard, unused -> new LinkedHashSet<>()).addAll(addedFilters);
    }
  }

  /** Returns whether an offer awaits its turn or its answer. */
  boolean isSeeding() {
    return !(unofferedShards.isEmpty() && unansweredOffers.isEmpty() && acceptedStates.isEmpty());
  }

  /** Sends lists and offers while the uplink has room. */
  void sendDueMessages(List<TrackFilter> filters) {
    int trackCount = 0;
    while (!(unofferedShards.isEmpty() && unlistedFilters.isEmpty())
        && trackCount < MAX_TRACKS_PER_POLL
        && links.getQueuedBytes(sourceId, Channel.PICTURE) < MAX_QUEUED_BYTES) {
      int shard =
          (unlistedFilters.isEmpty() ? unofferedShards : unlistedFilters.keySet())
              .iterator()
              .next();
      List<TrackState> loggedStates =
          unlistedFilters.isEmpty() ? statesAtWatermark.remove(shard) : null;
      List<TrackState> states =
          loggedStates != null ? loggedStates : context.replica().getShard(shard).getLiveStates();
      trackCount += loggedStates != null ? states.size() / SUMMARY_COST_DIVISOR : states.size();
      unofferedShards.remove(shard);
      if (unlistedFilters.containsKey(shard)) {
        List<TrackFilter> added =
            List.copyOf(Objects.requireNonNull(unlistedFilters.remove(shard)));
        sendWatchedIds(
            shard,
            IdSet.fromStates(
                states.stream().filter(state -> TrackFilter.matchesAny(added, state)),
                states.size()));
      } else if (states.isEmpty()) {
        acceptedStates.add(List.of());
        links.sendMessage(sourceId, new InventoryMessage.Accept(shard, List.of(), IdSet.EMPTY));
      } else if ((loggedStates != null || mayAgree(shard))
          && summarizedStates.putIfAbsent(shard, states) == null) {
        acceptedStates.add(states);
        links.sendMessage(
            sourceId, new InventoryMessage.Summary(shard, Inventory.computeSummary(states)));
      } else {
        Inventory.Offered offered = Inventory.createOffer(shard, states);
        unansweredOffers.add(offered);
        currentOffers.put(shard, offered.inventory());
        links.sendMessage(sourceId, offered.offer());
      }
    }
  }

  /** Radios that are cut off together try each other in turn, and soon hold the same states. */
  private boolean mayAgree(int shard) {
    return view.isRadio(sourceId)
        && context.clock().getMonotonicMillis() - context.replica().getShard(shard).getAsOfMillis()
            >= SourceMonitor.SOURCE_TRIAL_MILLIS;
  }

  @SuppressWarnings("ReferenceEquality")
  void onMismatch(int shard) {
    if (summarizedStates.get(shard) == takeSeedStates()) {
      unlistedFilters.remove(shard);
      unofferedShards.add(shard);
    }
  }

  void onFullMatch() {
    Inventory.Offered offered = removeFirst(unansweredOffers, "a match");
    currentOffers.remove(offered.offer().shard(), offered.inventory());
    acceptedStates.addFirst(offered.inventory().getKnownStates());
  }

  void onMatch(InventoryMessage.Match match, List<TrackFilter> filters) {
    Inventory.Offered offered = removeFirst(unansweredOffers, "a match");
    int shard = offered.offer().shard();
    Inventory held = offered.inventory();
    if (!currentOffers.remove(shard, held)) {
      return;
    }
    Inventory expected = held.getExpectedGuesses(match);
    List<Inventory.Agreement> agreements = expected.compareBlocks(match);
    List<TrackState> seeds = expected.getSeedStates(agreements);
    Map<String, Long> seededVersions =
        seeds.stream().collect(Collectors.toMap(TrackState::id, TrackState::version));
    acceptedStates.add(seeds);
    sendWatchedIds(
        shard,
        held.selectIds(
            state ->
                seededVersions.getOrDefault(state.id(), 0L) == 0
                    && TrackFilter.matchesAny(filters, state)));
    links.sendMessage(
        sourceId,
        new InventoryMessage.Accept(
            shard, agreements, held.selectIds(state -> !seededVersions.containsKey(state.id()))));
  }

  private void sendWatchedIds(int shard, IdSet ids) {
    if (!ids.isEmpty()) {
      links.sendMessage(sourceId, new InventoryMessage.WatchedTracks(shard, ids));
      context.counters().getCounter("picture_watched_tracks_listed").add(ids.hashes().length);
    }
  }

  /** Returns the states that the source has just added to its dictionary. */
  List<TrackState> takeSeedStates() {
    return removeFirst(acceptedStates, "a seed");
  }

  private <T> T removeFirst(ArrayDeque<T> requests, String answerName) {
    if (requests.isEmpty()) {
      throw new MalformedDataException(
          "post " + sourceId + " sent " + answerName + " without a request");
    }
    return requests.removeFirst();
  }
}
