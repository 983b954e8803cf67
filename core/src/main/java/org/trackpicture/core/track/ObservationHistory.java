package org.trackpicture.core.track;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.trackpicture.core.wire.Hashes;

/**
 * The values that undated tracks and alerts have had, each with its latest time. Every post fills
 * one instance from its replica, so it has the history of a shard before it becomes the shard's
 * owner.
 */
public final class ObservationHistory {
  /** The size of a hash and its time in {@link #copyEntries}. */
  public static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** The time of values that the history lacks. */
  static final long ABSENT = Long.MIN_VALUE;

  /** One or two times this many observations are remembered, in at most 16 MiB. */
  private static final int GENERATION_SIZE = 250_000;

  private Long2LongHashMap timesByHash = new Long2LongHashMap(ABSENT);
  private Long2LongHashMap olderTimesByHash = new Long2LongHashMap(ABSENT);

  /** Adds the observation of {@code state} if it is undated or an alert. */
  public void addState(TrackState state) {
    addUndatedState(state);
    addAlert(state);
  }

  /** Adds the observation of {@code state} if it is undated. */
  public void addUndatedState(TrackState state) {
    if (state.attributes().quality().isUndated()) {
      addObservation(state.id(), state.observation());
    }
  }

  /** Adds the type, time and position of {@code state} if it is an alert. */
  public void addAlert(TrackState state) {
    if (state.attributes().isAlert()) {
      putTime(
          hashAlert(state.id(), state.attributes().getShownCotType(), state.observation()),
          state.observation().time());
    }
  }

  /** Records that {@code source} reported the position of {@code state}, if that is an alert. */
  public void addAlertSource(TrackState state, String source) {
    if (state.attributes().isAlert() && !source.isEmpty()) {
      long hash = hashAlert(state.id(), state.attributes().getShownCotType(), state.observation());
      // The complement marks a position whose source is known.
      putTime(~hash, state.observation().time());
      putTime(Hashes.combineHashes(hash, Hashes.hashText(source)), state.observation().time());
    }
  }

  /**
   * Returns whether another source gave a state the type, time and position of {@code alert}.
   *
   * @param assumesOwnPosition whether a position of an unknown source counts as the alert's
   *     source's
   */
  public boolean containsEchoedAlert(Request.Report alert, boolean assumesOwnPosition) {
    String cotType = Objects.requireNonNull(alert.description().cotType());
    long hash = hashAlert(alert.trackId(), cotType, alert.observation());
    return getTime(assumesOwnPosition ? ~hash : hash) != ABSENT
        && getTime(Hashes.combineHashes(hash, Hashes.hashText(alert.source()))) == ABSENT;
  }

  void addObservation(String trackId, Observation observation) {
    putTime(hashValues(trackId, observation), observation.time());
  }

  /** Makes {@link #findTime} ignore the track's observations before {@code time}. */
  void discardObservationsBefore(String trackId, long time) {
    putTime(Hashes.hashText(trackId), time);
  }

  /** Returns the latest time at which the track had the values of {@code observation}. */
  long findTime(String trackId, Observation observation) {
    long time = getTime(hashValues(trackId, observation));
    return time >= getTime(Hashes.hashText(trackId)) ? time : ABSENT;
  }

  public boolean isEmpty() {
    return timesByHash.isEmpty() && olderTimesByHash.isEmpty();
  }

  /** Returns every entry, the newer generation first. */
  public ByteBuffer copyEntries() {
    ByteBuffer entries =
        ByteBuffer.allocate(ENTRY_BYTES * (timesByHash.size() + olderTimesByHash.size()));
    timesByHash.forEachLong((hash, time) -> entries.putLong(hash).putLong(time));
    olderTimesByHash.forEachLong((hash, time) -> entries.putLong(hash).putLong(time));
    return entries.flip();
  }

  /** Adds a part of another post's {@link #copyEntries}. */
  public void addEntries(ByteBuffer entries) {
    while (entries.remaining() >= ENTRY_BYTES) {
      long hash = entries.getLong();
      long time = entries.getLong();
      if (time > getTime(hash)) {
        putTime(hash, time);
      }
    }
  }

  private long getTime(long hash) {
    return Math.max(timesByHash.get(hash), olderTimesByHash.get(hash));
  }

  private void putTime(long hash, long time) {
    timesByHash.put(hash, Math.max(time, timesByHash.get(hash)));
    if (timesByHash.size() >= GENERATION_SIZE) {
      olderTimesByHash = timesByHash;
      timesByHash = new Long2LongHashMap(ABSENT);
    }
  }

  private static long hashAlert(String trackId, String cotType, Observation observation) {
    long hash = Hashes.combineHashes(Hashes.hashText(trackId), Hashes.hashText(cotType));
    hash = Hashes.combineHashes(hash, observation.time());
    hash = Hashes.combineHashes(hash, observation.latitude());
    return Hashes.combineHashes(hash, observation.longitude());
  }

  private static long hashValues(String trackId, Observation observation) {
    long hash = Hashes.combineHashes(Hashes.hashText(trackId), observation.latitude());
    hash = Hashes.combineHashes(hash, observation.longitude());
    hash = Hashes.combineHashes(hash, observation.altitude());
    hash = Hashes.combineHashes(hash, observation.speed());
    return Hashes.combineHashes(hash, observation.course());
  }
}
