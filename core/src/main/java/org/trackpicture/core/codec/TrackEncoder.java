package org.trackpicture.core.codec;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/**
 * Encodes frames of track states without loss. It is stateful: one {@link TrackDecoder} must get
 * every frame, in order. Each track has a slot, a dense index that a tombstone frees. Frames that
 * hold all changes of a contiguous range of slots are the cheapest. Not thread-safe.
 */
public final class TrackEncoder {
  /** The order in which the ids of new tracks take the fewest bits. */
  public static final Comparator<String> ID_ORDER = FramePlan.ID_ORDER;

  /** The predictors of more slots would take over 10 MB of a snapshot. */
  private static final int MAX_PREDICTOR_SLOT_COUNT = 150_000;

  private final TrackStream stream;
  private StreamState.Model model;
  private int group;
  private boolean hasEpochTimes;

  public TrackEncoder(Precision precision) {
    this(precision, null, null);
  }

  /**
   * @param shardMap predicts the owners of tracks of several shards. The decoder needs the same.
   * @param codeLengths gets the size of each part of the frames
   */
  public TrackEncoder(
      Precision precision, @Nullable ShardMap shardMap, @Nullable CodeLengths codeLengths) {
    this(
        new TrackStream(precision, new TrackDictionary(shardMap), codeLengths),
        StreamState.Model.FAST);
  }

  TrackEncoder(TrackStream stream, StreamState.Model model) {
    this.stream = stream;
    this.model = model;
  }

  /**
   * Adds a track without sending it, and returns its slot. The decoder must add equal states in the
   * same order, between the same two frames. {@code state} must not be a tombstone. If its version
   * is 0, it gives only the id and the attributes, and the next observation is coded by itself.
   */
  public int seedTrack(TrackState state) {
    if (getSlot(state.id()) >= 0) {
      throw new IllegalArgumentException("the seeded track " + state.id() + " already has a slot");
    }
    return stream.seedTrack(state);
  }

  /**
   * Selects the full model for all later frames, as a slow link needs. The default model takes less
   * processor time and memory, but more bits. A change discards what the stream has learned.
   */
  public void setMinimizesBits(boolean minimizesBits) {
    model = minimizesBits ? StreamState.Model.FULL : StreamState.Model.FAST;
  }

  /**
   * Lets the full model predict each update's epoch from its time, and keeps what it has learned.
   * The decoder needs cluster version 8.
   */
  public void enableEpochTimes() {
    hasEpochTimes = true;
  }

  /**
   * Says that later frames serve only one subset of the tracks, such as a priority class, or all
   * tracks if {@code group} is 0. The tracks of other subsets then cost almost nothing to skip. It
   * is only a hint: any frame can hold any track.
   */
  public void setGroup(int group) {
    this.group = Objects.checkIndex(group, ChangeSetCoder.GROUP_COUNT);
  }

  /** Encodes {@code states}. Several versions of one track must be in ascending order. */
  public byte[] encodeFrame(List<TrackState> states) {
    return encodePlan(new FramePlan(states, stream.dictionary));
  }

  byte[] encodePlan(FramePlan plan) {
    return encodePlan(plan, plan.estimateFrameTime(stream.getFrameTime()), 0);
  }

  /**
   * Encodes {@code states} with the sender's clock, instead of an estimate from the observations.
   * It saves bits if a frame holds the changes of its slots up to that time, as in a sweep.
   *
   * @param holdMillis the age that the oldest unsent change of a track must have for the frame to
   *     hold its newest state. If negative, the track must instead have changed within that time.
   *     It is only a hint.
   */
  public byte[] encodeFrame(List<TrackState> states, long clockMillis, long holdMillis) {
    FramePlan plan = new FramePlan(states, stream.dictionary);
    plan.holdMillis = holdMillis;
    int unitMillis = stream.precision.millisPerTimeUnit;
    return encodePlan(
        plan, Math.floorDiv(clockMillis, unitMillis), Math.floorMod(clockMillis, unitMillis));
  }

  private byte[] encodePlan(FramePlan plan, long frameTime, int extraMillis) {
    plan.model = model;
    plan.time = frameTime;
    plan.extraMillis = extraMillis;
    plan.group = group;
    plan.hasEpochTimes = hasEpochTimes && model == StreamState.Model.FULL;
    stream.coder.startCoding(true, new byte[16 + 3 * plan.getUpdateCount()]);
    stream.codeFrame(plan, (slot, state) -> {});
    return stream.coder.finishEncoding();
  }

  /** Returns the slot of {@code trackId}, or -1 if it is not in the dictionary. */
  public int getSlot(String trackId) {
    return stream.dictionary.getSlotIndex().findSlot(trackId);
  }

  /** Returns one more than the highest slot that was ever used. */
  public int getSlotCount() {
    return stream.dictionary.getSlotCount();
  }

  /** Returns the occupied slots whose shard {@code isSelected} accepts, in ascending order. */
  public int[] findSlots(IntPredicate isSelected) {
    return stream.dictionary.findSlots(isSelected);
  }

  /** Returns the id of the track in {@code slot}, or null if the slot is free. */
  public @Nullable String getTrackId(int slot) {
    return isOccupied(slot) ? stream.dictionary.getId(slot) : null;
  }

  /** Returns a copy of the last state encoded in {@code slot}, or null if the slot is free. */
  public @Nullable TrackState getLastEncoded(int slot) {
    return isOccupied(slot) ? stream.dictionary.getState(slot) : null;
  }

  private boolean isOccupied(int slot) {
    return stream.dictionary.isOccupied(Objects.checkIndex(slot, getSlotCount()));
  }

  /** Frees {@code slot} without a tombstone. The decoder must do so between the same two frames. */
  public void freeSlot(int slot) {
    stream.dictionary.freeSlot(slot);
  }

  /** Returns the last version encoded in the occupied {@code slot}. */
  public long getLastVersion(int slot) {
    return stream.dictionary.getVersion(slot);
  }

  /** Returns a copy of the present state, from which another post can decode the later frames. */
  public CodecSnapshot createSnapshot() {
    if (resetsModelsForSnapshot()) {
      stream.resetModels();
    }
    return new CodecSnapshot(stream);
  }

  /** The inverse of {@link TrackDecoder#convertToEncoder}. This encoder must not be used again. */
  public TrackDecoder convertToDecoder(UnaryOperator<TrackState> deduplicator) {
    stream.dictionary.deduplicator = deduplicator;
    return new TrackDecoder(stream);
  }

  /** Returns whether the stream would rather learn its models again than copy them. */
  public boolean resetsModelsForSnapshot() {
    return getSlotCount() > MAX_PREDICTOR_SLOT_COUNT;
  }
}
