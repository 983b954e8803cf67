package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackState;

/** A source's record of one subscriber's interest in one shard. */
final class Subscription {
  /**
   * A subscription passes through these in order. A change of filters returns it to {@link
   * #CLASSIFYING}, and skipped tombstones to {@link #COMPARING}.
   */
  enum State {
    /** The source does not know what the subscriber holds, and sends only new changes. */
    UNSEEDED,
    /** The replica has yet to be compared with the dictionary. */
    COMPARING,
    /** Every difference is in the backlog, but a watched one can lack its priority. */
    CLASSIFYING,
    STREAMING
  }

  final int shard;

  /**
   * The subscriber's first watermark. A source that is behind it could revive a dropped track, so
   * it waits.
   */
  final long startWatermark;

  State state = State.UNSEEDED;

  /** The source's answer to the subscriber's offer, until that is accepted. */
  Inventory inventory = Inventory.EMPTY;

  /** The tracks that the subscriber held outside the dictionary when it was seeded. */
  IdSet unseededIds = IdSet.EMPTY;

  /**
   * Seeded tracks of which the source held a tombstone. That frees the slot, even if the subscriber
   * ignores it as older.
   */
  final Set<String> seededTombstoneIds = new HashSet<>();

  /**
   * Tracks that the subscriber holds inside its filters, at positions that the source does not
   * know.
   */
  final List<IdSet> watchedIds = new ArrayList<>();

  /** Whether the source may lack the tombstone of a track that the subscriber holds. */
  boolean isIncomplete;

  /**
   * The time from which the next announced position makes the subscriber drop collected tracks, or
   * the maximum.
   */
  long replacementMillis = Long.MAX_VALUE;

  /** Kept until the first scan has ended. */
  Set<Integer> seededSlots = Set.of();

  /** Before the first scan has ended, a track that has been seeded can still wait as a new one. */
  boolean wasScanned;

  boolean hasOmittedTombstones;
  long lastDigestMillis;

  Subscription(int shard, long startWatermark, long nowMillis) {
    this.shard = shard;
    this.startWatermark = startWatermark;
    lastDigestMillis = nowMillis;
  }

  boolean hasReached(State other) {
    return state.compareTo(other) >= 0;
  }

  /**
   * Returns whether the subscriber can do without the tombstone {@code entry}, which has no slot.
   */
  boolean tryOmitTombstone(ReplicaEntry entry) {
    if (mayHoldTrack(entry.id) || mayEndLocalContact(entry)) {
      return false;
    }
    hasOmittedTombstones |= entry.indexBound > startWatermark;
    return true;
  }

  /** Returns whether the subscriber can hold {@code trackId} although it has no slot. */
  boolean mayHoldTrack(String trackId) {
    return unseededIds.containsId(trackId) || seededTombstoneIds.contains(trackId);
  }

  /** Expiries and the drops of a flood are too many to send to a post that never held them. */
  private boolean mayEndLocalContact(ReplicaEntry entry) {
    TrackState tombstone = entry.getState();
    return entry.indexBound > startWatermark
        && !entry.isInBurst
        && !tombstone.isDroppedWithSource()
        && !tombstone.isExpired();
  }
}
