package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.replication.replica.ShardReplica;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.TrackState;

/**
 * Compares shards with a stream's dictionary and adds the differences to its backlog. That starts a
 * subscription, continues another relay's stream, and applies new filters.
 */
final class ShardScanner {
  /** This many entries take about 5 ms. */
  private static final int MAX_ENTRIES_PER_POLL = 8_000;

  private final Replica replica;
  private final TrackEncoder encoder;
  private final UnsentChanges unsent;
  private final WatchedFilters filters;

  /**
   * For each waiting subscription, in order, the entries that remain; null before its scan has
   * started.
   */
  private final Map<Subscription, @Nullable List<ReplicaEntry>> scans = new LinkedHashMap<>();

  ShardScanner(
      Replica replica, TrackEncoder encoder, UnsentChanges unsent, WatchedFilters filters) {
    this.replica = replica;
    this.encoder = encoder;
    this.unsent = unsent;
    this.filters = filters;
  }

  /** Returns a seeded {@code subscription} to {@code state}, unless it is in an earlier one. */
  void restartScan(Subscription subscription, Subscription.State state) {
    if (subscription.state != Subscription.State.UNSEEDED) {
      subscription.state = subscription.hasReached(state) ? state : subscription.state;
      scans.put(subscription, null);
    }
  }

  void cancelScan(Subscription subscription) {
    scans.remove(subscription);
  }

  /**
   * Continues the scans, and passes each subscription that leaves {@code COMPARING} to {@code
   * listener}.
   *
   * @param defersBursts false for a subscriber that shows nothing until it has everything
   * @return whether the scans have used the whole budget of this poll
   */
  boolean continueScans(boolean defersBursts, long nowMillis, Consumer<Subscription> listener) {
    int budget = MAX_ENTRIES_PER_POLL;
    for (var iterator = scans.entrySet().iterator(); iterator.hasNext() && budget > 0; ) {
      var scan = iterator.next();
      Subscription subscription = scan.getKey();
      ShardReplica shard = replica.getShard(subscription.shard);
      if (shard.getWatermark() < subscription.startWatermark) {
        continue;
      }
      List<ReplicaEntry> entries =
          Objects.requireNonNullElseGet(scan.getValue(), () -> List.copyOf(shard.getEntries()));
      int count = Math.min(budget, entries.size());
      budget -= count;
      scanEntries(subscription, entries.subList(0, count), defersBursts, nowMillis);
      scan.setValue(entries.subList(count, entries.size()));
      if (count == entries.size()) {
        iterator.remove();
        finishScan(subscription, listener);
      }
    }
    return budget == 0;
  }

  private static void finishScan(Subscription subscription, Consumer<Subscription> listener) {

    if (subscription.state == Subscription.State.COMPARING) {
      listener.accept(subscription);
    }
    subscription.state = Subscription.State.STREAMING;
    subscription.wasScanned = true;
    subscription.watchedIds.clear();
    subscription.seededSlots = Set.of();
  }

  private void scanEntries(
      Subscription subscription, List<ReplicaEntry> entries, boolean defersBursts, long nowMillis) {
    List<ReplicaEntry> newEntries = new ArrayList<>();
    for (ReplicaEntry entry : entries) {
      int slot = encoder.getSlot(entry.id);
      if (slot < 0) {
        // A tombstone has no slot once it is sent, so each change of filters would repeat it.
        if (!entry.isDropped()
            || subscription.state == Subscription.State.COMPARING
            || subscription.mayHoldTrack(entry.id)) {
          newEntries.add(entry);
        }
        continue;
      }
      if (entry.isDropped() && encoder.getLastVersion(slot) == 0) {
        subscription.seededTombstoneIds.add(entry.id);
      }
      if (!subscription.wasScanned && !entry.isDropped()) {
        unsent.removeQueuedEntry(entry);
      }
      if (entry.getVersion() > encoder.getLastVersion(slot)) {
        Priority priority = classifyEntry(subscription, entry, slot);
        unsent.addEntry(
            entry,
            defersBursts && entry.isInBurst && entry.isDropped() ? priority.toBulk() : priority,
            nowMillis);
      }
    }
    // In this order, ids are coded as small differences.
    newEntries.sort(Comparator.comparing(entry -> entry.id, TrackEncoder.ID_ORDER));
    for (ReplicaEntry entry : newEntries) {
      Priority priority = classifyEntry(subscription, entry, -1);
      unsent.addEntry(
          entry, defersBursts && entry.isInBurst ? priority.toBulk() : priority, nowMillis);
    }
  }

  private Priority classifyEntry(Subscription subscription, ReplicaEntry entry, int slot) {
    TrackState held = slot < 0 ? null : encoder.getLastEncoded(slot);
    TrackState state = entry.getState();
    Priority priority = filters.classifyChange(state, held, true);
    if (priority.isWatched()) {
      return priority;
    }
    if (subscription.watchedIds.stream().anyMatch(ids -> ids.containsId(entry.id))) {
      return Priority.NARROW;
    }
    if (subscription.wasScanned || (slot >= 0 && !subscription.seededSlots.contains(slot))) {
      return priority;
    }
    boolean isUrgent =
        state.attributes().domain() == Domain.AIR
            || state.attributes().getShownAffiliation() == Affiliation.HOSTILE;
    return isUrgent && (held == null || held.version() == 0) ? Priority.URGENT : Priority.CATCH_UP;
  }
}
