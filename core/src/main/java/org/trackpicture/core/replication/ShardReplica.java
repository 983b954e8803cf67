package org.trackpicture.core.replication;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.track.TrackState;

/** The entries and the position of one shard. Only {@link Replica} changes it. */
final class ShardReplica {
  final List<ReplicaEntry> entries = new ArrayList<>();
  int tombstoneCount;
  long lastSerialNumber;
  boolean hasUnstoredChanges;
  long watermark;
  long versionFloor;

  /** The highest index of the states that came from the pair and not through a stream. */
  long directlyAppliedIndex;

  /** A subscriber whose watermark is below this index may have missed a collected tombstone. */
  long collectedIndexBound;

  /** The epoch in which this post is the installed standby, or 0. */
  int publishingEpoch;

  /** When {@link #watermark} last rose. */
  long advancedAtMillis = ShardPosition.NEVER_MILLIS;

  long asOfMillis = ShardPosition.NEVER_MILLIS;
  long watchedAsOfMillis = ShardPosition.NEVER_MILLIS;

  ShardPosition getPosition() {
    return new ShardPosition(watermark, versionFloor, asOfMillis);
  }

  /** Returns whether a subscriber at {@code index} needs a replacing snapshot. */
  boolean lacksTombstonesAfter(long index) {
    return index < collectedIndexBound;
  }

  /** Returns the entries that a subscriber at {@code index} may lack. */
  List<ReplicaEntry> getEntriesAfter(long index) {
    return entries.stream().filter(entry -> entry.indexBound > index).toList();
  }

  List<TrackState> getStates() {
    List<TrackState> states = new ArrayList<>(entries.size());
    entries.forEach(entry -> states.add(entry.getState()));
    return states;
  }
}
