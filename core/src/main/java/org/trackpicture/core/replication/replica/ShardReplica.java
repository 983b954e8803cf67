package org.trackpicture.core.replication.replica;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.replication.channel.AsOfTimes;
import org.trackpicture.core.track.TrackState;

/** The entries and the position of one shard. Only {@link Replica} changes it. */
public final class ShardReplica {
  final List<ReplicaEntry> entries = new ArrayList<>();
  int tombstoneCount;
  long weight;
  long lastSerialNumber;
  final UnstoredChanges unstoredChanges = new UnstoredChanges();
  boolean hasUnstoredWatermark;

  long watermark;
  long versionFloor;

  /** A subscriber whose watermark is below this index may have missed a collected tombstone. */
  long collectedIndexBound;

  /** The watermark at which a tombstone of an unknown index was last collected, or -1. */
  long unboundedCollectionWatermark = -1;

  /** The epoch in which this post is the installed standby, or 0. */
  int publishingEpoch;

  /** When {@link #watermark} last rose. */
  long advancedAtMillis = AsOfTimes.NEVER_MILLIS;

  long asOfMillis = AsOfTimes.NEVER_MILLIS;
  long watchedAsOfMillis = AsOfTimes.NEVER_MILLIS;

  public long getWatermark() {
    return watermark;
  }

  public long getVersionFloor() {
    return versionFloor;
  }

  public long getCollectedIndexBound() {
    return collectedIndexBound;
  }

  /** Returns whether a track can be absent because of a drop after the watermark. */
  public boolean mayHaveCollectedLaterDrop() {
    return unboundedCollectionWatermark == watermark;
  }

  public int getPublishingEpoch() {
    return publishingEpoch;
  }

  public long getAsOfMillis() {
    return asOfMillis;
  }

  public long getWatchedAsOfMillis() {
    return watchedAsOfMillis;
  }

  public int getTombstoneCount() {
    return tombstoneCount;
  }

  /** Returns the sum of the {@code TrackWeight} of its entries. */
  public long getWeight() {
    return weight;
  }

  public List<ReplicaEntry> getEntries() {
    return entries;
  }

  public ShardPosition getPosition() {
    return new ShardPosition(watermark, versionFloor, asOfMillis);
  }

  /** Returns whether a subscriber at {@code index} needs a replacing snapshot. */
  public boolean lacksTombstonesAfter(long index) {
    return index < collectedIndexBound;
  }

  /**
   * Returns whether a stream has left out tombstones that are not yet collected, of tracks that
   * this post never held.
   */
  public boolean lacksRetainedTombstones() {
    return collectedIndexBound == ReplicaEntry.UNBOUNDED;
  }

  public List<TrackState> getStates() {
    List<TrackState> states = new ArrayList<>(entries.size());
    entries.forEach(entry -> states.add(entry.getState()));
    return states;
  }

  public List<TrackState> getLiveStates() {
    return entries.stream()
        .filter(entry -> !entry.isDropped())
        .map(ReplicaEntry::getState)
        .toList();
  }
}
