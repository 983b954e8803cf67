package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

/**
 * What a sensor states about one observation. The next observation replaces all of it.
 *
 * @param validitySeconds the age at which the observation is stale, or 0 if it is not stated
 * @param isUndated whether the observation time is that of receipt
 * @param cotDetail the CoT detail elements of an alert, or empty
 * @param replaySpeed how many times as fast as it was recorded the observation is replayed, from 1;
 *     a track keeps neither this nor the following values
 * @param cachedLabelMillis the time of the earlier name from which a feed has added the label, or 0
 * @param startsTrack whether the sensor has reused the id for another object
 */
public record Quality(
    Accuracy accuracy,
    int validitySeconds,
    boolean isPressureAltitude,
    boolean isUndated,
    String cotDetail,
    int replaySpeed,
    long cachedLabelMillis,
    boolean startsTrack) {
  public static final int MAX_REPLAY_SPEED = 1_000_000_000;
  public static final Quality NONE = new Quality(Accuracy.NONE, 0, false);

  private static final int IS_PRESSURE_ALTITUDE = 1;
  private static final int IS_UNDATED = 2;
  private static final int HAS_COT_DETAIL = 4;
  private static final int HAS_REPLAY_SPEED = 8;
  private static final int HAS_CACHED_LABEL = 16;
  private static final int STARTS_TRACK = 64;

  /** A cache by hash code. Its elements are immutable, so threads need no lock. */
  private static final @Nullable Quality[] SHARED_INSTANCES = new Quality[4_096];

  public Quality(
      Accuracy accuracy,
      int validitySeconds,
      boolean isPressureAltitude,
      boolean isUndated,
      String cotDetail,
      int replaySpeed) {
    this(
        accuracy, validitySeconds, isPressureAltitude, isUndated, cotDetail, replaySpeed, 0, false);
  }

  public Quality(
      Accuracy accuracy,
      int validitySeconds,
      boolean isPressureAltitude,
      boolean isUndated,
      String cotDetail) {
    this(accuracy, validitySeconds, isPressureAltitude, isUndated, cotDetail, 1);
  }

  public Quality(Accuracy accuracy, int validitySeconds, boolean isPressureAltitude) {
    this(accuracy, validitySeconds, isPressureAltitude, false, "");
  }

  /** Returns an equal instance, which the tracks of one sensor nearly always share. */
  public Quality getSharedInstance() {
    int index = (int) Hashes.mixBits(hashCode()) & (SHARED_INSTANCES.length - 1);
    Quality shared = SHARED_INSTANCES[index];
    if (shared != null && shared.equals(this)) {
      return shared;
    }
    SHARED_INSTANCES[index] = cotDetail.isEmpty() ? this : shared;
    return this;
  }

  public Quality withAccuracy(Accuracy newAccuracy) {
    return newAccuracy.equals(accuracy)
        ? this
        : withStoredValues(newAccuracy, validitySeconds, isUndated, cotDetail);
  }

  public Quality withValidity(int seconds) {
    return withStoredValues(accuracy, seconds, isUndated, cotDetail);
  }

  public Quality withCotDetail(String detail) {
    return withStoredValues(accuracy, validitySeconds, isUndated, detail);
  }

  public Quality withUndated() {
    return withStoredValues(accuracy, validitySeconds, true, cotDetail);
  }

  private Quality withStoredValues(
      Accuracy newAccuracy, int seconds, boolean newIsUndated, String detail) {
    return new Quality(
        newAccuracy,
        seconds,
        isPressureAltitude,
        newIsUndated,
        detail,
        replaySpeed,
        cachedLabelMillis,
        startsTrack);
  }

  public Quality withNewTrack() {
    return withFeedValues(cachedLabelMillis, true);
  }

  public Quality withoutNewTrack() {
    return withFeedValues(cachedLabelMillis, false);
  }

  public Quality withCachedLabel(long namedAtMillis) {
    return withFeedValues(namedAtMillis, startsTrack);
  }

  private Quality withFeedValues(long namedAtMillis, boolean newStartsTrack) {
    return new Quality(
        accuracy,
        validitySeconds,
        isPressureAltitude,
        isUndated,
        cotDetail,
        replaySpeed,
        namedAtMillis,
        newStartsTrack);
  }

  public boolean hasCachedLabel() {
    return cachedLabelMillis != 0;
  }

  /**
   * Returns the quality of a position that a person has placed, for which any distance is
   * plausible.
   */
  public Quality withUnlimitedReach() {
    return new Quality(
        accuracy, validitySeconds, isPressureAltitude, false, cotDetail, MAX_REPLAY_SPEED);
  }

  /** Returns whether this is the quality of a position that a person has placed. */
  public boolean isManual() {
    return replaySpeed == MAX_REPLAY_SPEED && !isUndated;
  }

  /** Returns the part that a track keeps. */
  public Quality toStoredForm() {
    return (replaySpeed != 1 || hasCachedLabel() || startsTrack)
        ? new Quality(accuracy, validitySeconds, isPressureAltitude, isUndated, cotDetail)
        : this;
  }

  public void writeTo(ByteWriter writer) {
    accuracy.writeTo(writer);
    writer
        .writeUnsigned(validitySeconds)
        .writeByte(
            (isPressureAltitude ? IS_PRESSURE_ALTITUDE : 0)
                | (isUndated ? IS_UNDATED : 0)
                | (cotDetail.isEmpty() ? 0 : HAS_COT_DETAIL)
                | (replaySpeed == 1 ? 0 : HAS_REPLAY_SPEED)
                | (hasCachedLabel() ? HAS_CACHED_LABEL : 0)
                | (startsTrack ? STARTS_TRACK : 0));
    if (!cotDetail.isEmpty()) {
      writer.writeString(cotDetail);
    }
    if (replaySpeed != 1) {
      writer.writeUnsigned(replaySpeed);
    }
    if (hasCachedLabel()) {
      writer.writeSigned(cachedLabelMillis);
    }
  }

  public static Quality readFrom(ByteReader reader) {
    Accuracy accuracy = Accuracy.readFrom(reader);
    int validitySeconds = reader.readUnsignedInt();
    int flags = reader.readByte();
    return new Quality(
        accuracy,
        validitySeconds,
        (flags & IS_PRESSURE_ALTITUDE) != 0,
        (flags & IS_UNDATED) != 0,
        (flags & HAS_COT_DETAIL) == 0 ? "" : reader.readString(),
        (flags & HAS_REPLAY_SPEED) == 0 ? 1 : reader.readUnsignedInt(),
        (flags & HAS_CACHED_LABEL) == 0 ? 0 : reader.readSigned(),
        (flags & STARTS_TRACK) != 0);
  }
}
