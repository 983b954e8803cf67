package org.trackpicture.core.track;

import org.trackpicture.core.wire.Hashes;

/**
 * Orders observations whose time is only that of their receipt. A delayed copy has the later time,
 * so its values must show that it is not the later observation. One instance serves one shard's
 * owner, where the copies from all feeds and posts meet.
 */
public final class UndatedObservations {
  /** A receiver at rest reports speeds up to this. AIS class B slows its reports at 2 knots. */
  public static final double MAX_STATIONARY_METRES_PER_SECOND = 1.03;

  /** The fixes of a receiver at rest lie within this distance of each other. */
  public static final double MAX_JITTER_METRES = 25;

  /** After this time an object can have turned full circle, and so lie behind its last position. */
  private static final long MAX_STRAIGHT_MILLIS = 180_000;

  /** The size of a direct-mapped cache: a collision forgets the older observation. */
  private static final int HISTORY_LENGTH = 8_192;

  /**
   * Later than this, equal values of an object at rest mean that it has returned, as to its berth.
   */
  private static final long MAX_STATIONARY_COPY_MILLIS = 30_000;

  private long[] heldHashes = new long[0];
  private long[] heldTimes = new long[0];

  /** Returns whether the observations differ at most in their times. */
  public static boolean haveEqualValues(Observation first, Observation second) {
    return hashValues("", first) == hashValues("", second);
  }

  /** Returns whether {@code reported} repeats or precedes the track's {@code held} observation. */
  public boolean isCopyOrEarlier(
      String trackId, Observation reported, Observation held, Precision precision) {
    if (heldHashes.length == 0) {
      heldHashes = new long[HISTORY_LENGTH];
      heldTimes = new long[HISTORY_LENGTH];
    }
    long heldHash = hashValues(trackId, held);
    heldHashes[Math.floorMod(heldHash, HISTORY_LENGTH)] = heldHash;
    heldTimes[Math.floorMod(heldHash, HISTORY_LENGTH)] = held.time();
    long reportedHash = hashValues(trackId, reported);
    int index = Math.floorMod(reportedHash, HISTORY_LENGTH);
    boolean isRepeated =
        heldHashes[index] == reportedHash
            && (!canBeStationary(reported, precision)
                || precision.toMillis(reported.time() - heldTimes[index])
                    <= MAX_STATIONARY_COPY_MILLIS);
    Displacement displacement =
        Displacement.between(
            precision.toDegrees(held.latitude()),
            precision.toDegrees(held.longitude()),
            precision.toDegrees(reported.latitude()),
            precision.toDegrees(reported.longitude()));
    if (displacement.getLengthMetres() <= MAX_JITTER_METRES) {
      return isRepeated && !canBeStationary(reported, precision);
    }
    double heldAdvance = getAdvanceMetres(held, displacement, precision);
    double reportedAdvance = getAdvanceMetres(reported, displacement, precision);
    return isRepeated
        || (precision.toMillis(reported.time() - held.time()) <= MAX_STRAIGHT_MILLIS
            && Math.max(heldAdvance, reportedAdvance) <= 0
            // The displacement is within about 25 degrees of the reverse course.
            && Math.min(heldAdvance, reportedAdvance) < -0.9 * displacement.getLengthMetres());
  }

  /** Without a speed, an altitude marks an aircraft in flight. */
  private static boolean canBeStationary(Observation observation, Precision precision) {
    return observation.speed() == Observation.UNKNOWN
        ? observation.altitude() == Observation.UNKNOWN
        : !isMoving(observation, precision);
  }

  private static boolean isMoving(Observation observation, Precision precision) {
    return precision.toMetresPerSecond(observation.speed()) > MAX_STATIONARY_METRES_PER_SECOND;
  }

  /** Returns the part of {@code displacement} along the course, or 0 without a stated motion. */
  private static double getAdvanceMetres(
      Observation observation, Displacement displacement, Precision precision) {
    if (!isMoving(observation, precision) || observation.course() == Observation.UNKNOWN) {
      return 0;
    }
    double courseRadians = Math.toRadians(precision.toCourseDegrees(observation.course()));
    return displacement.northMetres() * StrictMath.cos(courseRadians)
        + displacement.eastMetres() * StrictMath.sin(courseRadians);
  }

  private static long hashValues(String trackId, Observation observation) {
    long hash = Hashes.combineHashes(Hashes.hashText(trackId), observation.latitude());
    hash = Hashes.combineHashes(hash, observation.longitude());
    return Hashes.combineHashes(hash, observation.altitude());
  }
}
