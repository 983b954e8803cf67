package org.trackpicture.core.replication.replica;

import java.util.Objects;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/**
 * The newest saved state of one track in the replica. Compared by identity. The state is stored in
 * fields, so that an update neither writes a reference nor keeps a young object alive.
 */
public final class ReplicaEntry {
  /** The index bound of a state whose source did not name one. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public final int shard;
  public final String id;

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

  private long version;
  private int epoch;
  private int ownerId;
  private long time;
  private int latitude;
  private int longitude;
  private int altitude;
  private int speed;
  private int course;
  private Attributes attributes;
  private boolean isDropped;
  private boolean hasBeenAlert;
  private boolean isUndated;

  public ReplicaEntry(int shard, int index, long serialNumber, TrackState state, long indexBound) {
    this.serialNumber = serialNumber;
    this.shard = shard;
    this.index = index;
    this.indexBound = indexBound;
    id = state.id();
    attributes = state.attributes();
    hasBeenAlert = attributes.isAlert();
    isUndated = attributes.quality().isUndated();
    setState(state);
  }

  public long getVersion() {
    return version;
  }

  public boolean isDropped() {
    return isDropped;
  }

  /** Returns whether any state was an alert. It saves the cache miss of reading the attributes. */
  public boolean hasBeenAlert() {
    return hasBeenAlert;
  }

  /** Like {@link #hasBeenAlert}, it saves a cache miss. */
  public boolean isUndated() {
    return isUndated;
  }

  /** Reads a field of each cache line that an update needs, and returns a meaningless value. */
  long prefetchFields() {
    return shard + version + latitude + (isRemoved ? 1 : 0) + (Objects.isNull(attributes) ? 1 : 0);
  }

  /** Returns a new instance. */
  public TrackState getState() {
    return new TrackState(
        id,
        version,
        epoch,
        ownerId,
        new Observation(time, latitude, longitude, altitude, speed, course),
        attributes,
        isDropped);
  }

  @SuppressWarnings("ReferenceEquality")
  public void setState(TrackState state) {

    Observation observation = state.observation();
    version = state.version();
    epoch = state.epoch();
    ownerId = state.ownerId();
    time = observation.time();
    latitude = observation.latitude();
    longitude = observation.longitude();
    altitude = observation.altitude();
    speed = observation.speed();
    course = observation.course();
    isDropped = state.dropped();
    if (attributes != state.attributes()) {
      attributes = state.attributes();
      hasBeenAlert |= attributes.isAlert();
      isUndated = attributes.quality().isUndated();
    }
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
