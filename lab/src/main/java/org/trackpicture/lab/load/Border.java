package org.trackpicture.lab.load;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.wire.Hashes;

/**
 * The aircraft in the zone that two neighbouring clusters export to each other. Each cluster's
 * sensors cover the two thirds on its side, so half of its tracks there are also seen by the other.
 * The aircraft fly circles, on which some are handed over and some leave the zone.
 *
 * @param trackCount those that one cluster's sensors see
 */
public record Border(int westCluster, int eastCluster, int trackCount, int intervalMillis) {
  /** Every id has this part. */
  public static final String ID_PART = "border-";

  private static final double WIDTH_DEGREES = 3;
  private static final double SOUTH_DEGREES = 40;
  private static final double COVERAGE = 2.0 / 3;

  /** As a part of the width. */
  private static final double RADIUS = 0.04;

  private static final double SPEED_METRES_PER_SECOND = 200;
  private static final double METRES_PER_DEGREE = 111_195;
  private static final double LONGITUDE_SCALE = Math.cos(Math.toRadians(SOUTH_DEGREES + 0.5));
  private static final double RADIUS_METRES =
      RADIUS * WIDTH_DEGREES * METRES_PER_DEGREE * LONGITUDE_SCALE;

  public Area getArea() {
    double west = -175 + (WIDTH_DEGREES + 1) * westCluster;
    return new Area(west, SOUTH_DEGREES - 1, west + WIDTH_DEGREES, SOUTH_DEGREES + 2);
  }

  public int getObjectCount() {
    return (int) Math.round(trackCount / COVERAGE);
  }

  public int getNeighbour(int cluster) {
    return cluster == westCluster ? eastCluster : westCluster;
  }

  /** An aircraft that both clusters can see has a global id. */
  public String getTrackId(int object) {
    boolean isGlobal = Math.abs(getCentre(object) - 0.5) < COVERAGE - 0.5 + RADIUS;
    return (isGlobal ? "icao:" : "") + ID_PART + westCluster + "-" + object;
  }

  public boolean staysInArea(int object) {
    return Math.abs(getCentre(object) - 0.5) < 0.5 - RADIUS;
  }

  /** Returns when the sensor of {@code cluster} observes {@code object} in its {@code scan}. */
  public long getScanMillis(int cluster, int object, long scan) {
    long offsetMillis = cluster == westCluster ? 0 : intervalMillis / 3;
    return scan * intervalMillis + offsetMillis + (long) object * intervalMillis / getObjectCount();
  }

  public boolean isCovered(int cluster, int object, long timeMillis) {
    double offset = getCentre(object) + RADIUS * Math.sin(getAngle(object, timeMillis));
    return cluster == westCluster ? offset < COVERAGE : offset > 1 - COVERAGE;
  }

  /**
   * Returns the endless reports of {@code cluster} in order of time, spread over its {@code
   * postIndexes}.
   */
  public Stream<LoadReport> openReports(int cluster, List<Integer> postIndexes) {
    int objectCount = getObjectCount();
    return LongStream.iterate(0, index -> index + 1)
        .mapToObj(
            index -> {
              int object = (int) (index % objectCount);
              long timeMillis = getScanMillis(cluster, object, index / objectCount);
              return isCovered(cluster, object, timeMillis)
                  ? createReport(
                      object, timeMillis, postIndexes.get(object / 7 % postIndexes.size()))
                  : null;
            })
        .filter(Objects::nonNull);
  }

  private LoadReport createReport(int object, long timeMillis, int postIndex) {
    double angle = getAngle(object, timeMillis);
    return new LoadReport(
        timeMillis,
        postIndex,
        getTrackId(object),
        timeMillis,
        Domain.AIR,
        Affiliation.NEUTRAL,
        SOUTH_DEGREES
            + drawFraction(object, 1)
            + RADIUS_METRES * Math.cos(angle) / METRES_PER_DEGREE,
        getArea().west() + WIDTH_DEGREES * (getCentre(object) + RADIUS * Math.sin(angle)),
        1_000 + 10_000 * drawFraction(object, 2),
        SPEED_METRES_PER_SECOND,
        (Math.toDegrees(angle) + 90) % 360,
        "BDR" + object,
        Accuracy.NONE);
  }

  /** Returns the distance from the western edge, as a part of the width. */
  private double getCentre(int object) {
    return drawFraction(object, 0);
  }

  private double getAngle(int object, long timeMillis) {
    return 2 * Math.PI * drawFraction(object, 3)
        + SPEED_METRES_PER_SECOND * timeMillis / 1000 / RADIUS_METRES;
  }

  private double drawFraction(int object, int purpose) {
    return (Hashes.mixBits(Hashes.combineHashes(4L * westCluster + purpose, object)) >>> 11)
        * 0x1p-53;
  }
}
