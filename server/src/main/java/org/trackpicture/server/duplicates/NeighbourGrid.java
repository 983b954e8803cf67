package org.trackpicture.server.duplicates;

import java.util.function.BiConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the pairs of nearby candidates in linear time, except those across longitude 180. */
final class NeighbourGrid {
  private static final double METRES_PER_DEGREE = 111_195;

  /** Half of the greatest distance at which two sources can see one object. */
  private static final double BIAS_METRES = 450;

  /** A cell's size, about 2.2 km, bounds the distance of two neighbours. */
  private static final double CELL_DEGREES = 0.02;

  /** A candidate is compared with at most this many of a cell, which bounds a crowd's cost. */
  private static final int MAX_CELL_SIZE = 64;

  private record Entry(
      Candidate candidate,
      double latitude,
      double longitude,
      double reachDegrees,
      int cellSize,
      @Nullable Entry next) {}

  private final Long2ObjectHashMap<Entry> entriesByCell = new Long2ObjectHashMap<>();

  /**
   * Passes {@code candidate} and each earlier neighbour to {@code onPair}. Returns false if it is
   * in a crowd, where some can be missing.
   */
  boolean addCandidate(
      Candidate candidate, Trail.Prediction prediction, BiConsumer<Candidate, Candidate> onPair) {
    double latitude = prediction.latitude();
    double longitude = prediction.longitude();
    double reachDegrees =
        Math.min(CELL_DEGREES / 2, (BIAS_METRES + prediction.errorMetres()) / METRES_PER_DEGREE);
    int ownRow = (int) Math.floor(latitude / CELL_DEGREES);
    double scale = getLongitudeScale(ownRow);
    boolean isComplete = true;
    for (int row = ownRow - 1; row <= ownRow + 1; row++) {
      long middleCell = getCell(row, longitude);
      for (long cell = middleCell - 1; cell <= middleCell + 1; cell++) {
        for (Entry entry = entriesByCell.get(cell); entry != null; entry = entry.next()) {
          isComplete &= entry.cellSize() < MAX_CELL_SIZE;
          double north = entry.latitude() - latitude;
          double east = (entry.longitude() - longitude) * scale;
          double radius = reachDegrees + entry.reachDegrees();
          if (north * north + east * east < radius * radius) {
            onPair.accept(candidate, entry.candidate());
          }
        }
      }
    }
    long cell = getCell(ownRow, longitude);
    Entry next = entriesByCell.get(cell);
    int cellSize = next == null ? 1 : next.cellSize() + 1;
    if (cellSize <= MAX_CELL_SIZE) {
      entriesByCell.put(
          cell, new Entry(candidate, latitude, longitude, reachDegrees, cellSize, next));
    }
    return isComplete;
  }

  private static long getCell(int row, double longitude) {
    return 1_000_003L * row + (long) Math.floor(longitude * getLongitudeScale(row) / CELL_DEGREES);
  }

  private static double getLongitudeScale(int row) {
    return Math.cos(Math.toRadians(row * CELL_DEGREES));
  }
}
