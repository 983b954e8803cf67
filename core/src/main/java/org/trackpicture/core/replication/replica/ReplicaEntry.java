package org.trackpicture.core.replication.replica;

import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.MutableState;
import org.trackpicture.core.track.TrackState;

/** The newest saved state of one track in the replica. */
public final class ReplicaEntry extends MutableState {
  /** The index bound of a state whose source did not name one. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public final int shard;

  /** Identifies the entry on disk. It ascends within {@link ShardReplica#entries}. */
  final long serialNumber;

  /** Dense among the entries of the replica, which reuses the index of a removed one. */
  public final int index;

  /** At least the shard index at which the state was sequenced. */
  public long indexBound;

  /** The usual time between two observations, or the maximum before the second. */
  public int intervalMillis = Integer.MAX_VALUE;

  /** Whether the replica has removed this entry. A later state of the track gets a new one. */
  public boolean isRemoved;

  /** The newest record of the track in the {@link StateHistory}. */
  public long lastHistoryRecord = StateHistory.NO_RECORD;

  /**
   * Whether the state is a creation or drop among very many of its sensor, which a radio gets last.
   */
  public boolean isInBurst;

  private boolean hasBeenAlert;
  private boolean isUndated;
  private boolean isImported;

  public ReplicaEntry(int shard, int index, long serialNumber, TrackState state, long indexBound) {
    super(state);
    this.serialNumber = serialNumber;
    this.shard = shard;
    this.index = index;
    this.indexBound = indexBound;
    cacheAttributes(state.attributes());
  }

  /** Returns whether any state was an alert. It saves the cache miss of reading the attributes. */
  public boolean hasBeenAlert() {
    return hasBeenAlert;
  }

  /** Like {@link #hasBeenAlert}, it saves a cache miss. */
  public boolean isUndated() {
    return isUndated;
  }

  /** Returns whether a federate is the reporting source. It saves a cache miss too. */
  public boolean isImported() {
    return isImported;
  }

  /** Reads a field of each cache line that an update needs, and returns a meaningless value. */
  long prefetchFields() {
    return shard + getVersion() + getObservation().time() + (isRemoved ? 1 : 0);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void setState(TrackState state) {
    if (getAttributes() != state.attributes()) {
      cacheAttributes(state.attributes());
    }
    super.setState(state);
  }

  private void cacheAttributes(Attributes attributes) {
    hasBeenAlert |= attributes.isAlert();
    isUndated = attributes.quality().isUndated();
    isImported = Scope.isFederateSource(attributes.source());
  }

  /** Learns from the time between two observations. Missed reports weigh little. */
  void addIntervalSample(long sampleMillis) {
    int limitedMillis =
        (int) Math.min(sampleMillis, Math.min(Integer.MAX_VALUE, intervalMillis * 3L / 2));
    intervalMillis =
        intervalMillis == Integer.MAX_VALUE
            ? limitedMillis
            : intervalMillis
                + (limitedMillis - intervalMillis)
                    / (limitedMillis < intervalMillis * 3L / 5 ? 2 : 8);
  }
}
