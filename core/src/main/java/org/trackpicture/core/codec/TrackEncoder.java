package org.trackpicture.core.codec;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * Encodes frames of track states without loss. It is stateful: one {@link TrackDecoder} must get
 * every frame, in order. Each track has a slot, a dense index that a tombstone frees. Frames that
 * hold all changes of a contiguous range of slots are the cheapest. Not thread-safe.
 */
public final class TrackEncoder {
  /** The order in which the ids of new tracks take the fewest bits. */
  public static final Comparator<String> ID_ORDER = FramePlan.ID_ORDER;

  /** The samples for the frame time. The fast model gains nothing from more. */
  private static final int FAST_TIME_SAMPLE_COUNT = 16;

  private static final int FULL_TIME_SAMPLE_COUNT = 256;

  private final Precision precision;
  private final TrackStream stream;
  private boolean minimizesBits;
  private int group;
  private TrackDecoder.StateHandler stateHandler = (slot, state) -> {};

  public TrackEncoder(Precision precision) {
    this(precision, null);
  }

  /** Creates an encoder that adds the size of each part of its frames to {@code codeLengths}. */
  public TrackEncoder(Precision precision, @Nullable CodeLengths codeLengths) {
    this(new TrackStream(precision, true, new TrackDictionary(), codeLengths), precision);
  }

  TrackEncoder(TrackStream stream, Precision precision) {
    this.precision = precision;
    this.stream = stream;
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
   * processor time and memory, but more bits.
   */
  public void setMinimizesBits(boolean minimizesBits) {
    this.minimizesBits = minimizesBits;
  }

  /**
   * Says that later frames serve only one subset of the tracks, such as a priority class, or all
   * tracks if {@code group} is 0. The tracks of other subsets then cost almost nothing to skip. It
   * is only a hint: any frame can hold any track.
   */
  public void setGroup(int group) {
    this.group = Objects.checkIndex(group, SlotSchedules.MAX_GROUP_COUNT);
  }

  /** Makes later frames pass each state with its slot to {@code stateHandler}. */
  public void setStateHandler(TrackDecoder.StateHandler stateHandler) {
    this.stateHandler = stateHandler;
  }

  /** Encodes {@code states}. Several versions of one track must be in ascending order. */
  public byte[] encodeFrame(List<TrackState> states) {
    FramePlan plan = new FramePlan(states, stream.getDictionary());
    int sampleCount = minimizesBits ? FULL_TIME_SAMPLE_COUNT : FAST_TIME_SAMPLE_COUNT;
    return encodePlan(plan, plan.estimateFrameTime(stream.getFrameTime(), sampleCount), 0);
  }

  /**
   * Encodes {@code states} with the sender's clock, instead of an estimate from the observations.
   * It saves bits if a frame holds the changes of its slots up to that time, as in a sweep.
   */
  public byte[] encodeFrame(List<TrackState> states, long clockMillis) {
    int unitMillis = precision.millisPerTimeUnit;
    return encodePlan(
        new FramePlan(states, stream.getDictionary()),
        Math.floorDiv(clockMillis, unitMillis),
        Math.floorMod(clockMillis, unitMillis) * Ticks.PER_UNIT / unitMillis);
  }

  private byte[] encodePlan(FramePlan plan, long frameTime, int frameTicks) {
    stream.codeFrame(
        new byte[16 + 3 * plan.getUpdateCount()],
        plan,
        new FrameHeader(minimizesBits, frameTime, frameTicks, group),
        stateHandler);
    return stream.getCoder().finishEncoding();
  }

  /** Returns the slot of {@code trackId}, or -1 if it is not in the dictionary. */
  public int getSlot(String trackId) {
    return stream.getDictionary().getSlotIndex().findSlot(trackId);
  }

  /** Returns one more than the highest slot that was ever used. */
  public int getSlotCount() {
    return stream.getDictionary().getSlotCount();
  }

  /** Returns the id of the track in {@code slot}, or null if the slot is free. */
  public @Nullable String getTrackId(int slot) {
    return isOccupied(slot) ? stream.getDictionary().getId(slot) : null;
  }

  /** Returns a copy of the last state encoded in {@code slot}, or null if the slot is free. */
  public @Nullable TrackState getLastEncoded(int slot) {
    return isOccupied(slot) ? stream.getDictionary().getState(slot) : null;
  }

  private boolean isOccupied(int slot) {
    return stream.getDictionary().isOccupied(Objects.checkIndex(slot, getSlotCount()));
  }

  /** Frees {@code slot} without a tombstone. The decoder must do so between the same two frames. */
  public void freeSlot(int slot) {
    stream.getDictionary().freeSlot(slot);
  }

  /** Returns the last version encoded in the occupied {@code slot}. */
  public long getLastVersion(int slot) {
    return stream.getDictionary().getVersion(slot);
  }

  /** Returns a copy of the present state, from which another post can decode the later frames. */
  public CodecSnapshot createSnapshot() {
    return new CodecSnapshot(stream);
  }
}
