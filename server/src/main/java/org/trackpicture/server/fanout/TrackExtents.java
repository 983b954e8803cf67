package org.trackpicture.server.fanout;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * For each slot of a picture, the bounding box, domains and affiliations of the earlier states that
 * a disconnected client can still show. A slot has two rows: one collects states while the other
 * expires.
 */
final class TrackExtents {
  /** A device keeps a stale marker for some minutes. */
  private static final int STALE_RETENTION_SECONDS = 600;

  private static final int WEST = 0;
  private static final int SOUTH = 1;
  private static final int EAST = 2;
  private static final int NORTH = 3;
  private static final int DOMAIN_MASK = 4;
  private static final int AFFILIATION_MASK = 5;
  private static final int EXPIRY_SECONDS = 6;
  private static final int ROW_LENGTH = 7;

  // After the rows: what the slot's present attributes imply, or 0. Reading them misses the cache.
  private static final int CACHED_MASKS = 2 * ROW_LENGTH;
  private static final int CACHED_STALE_SECONDS = CACHED_MASKS + 1;
  private static final int SLOT_LENGTH = CACHED_STALE_SECONDS + 1;
  private static final int MASK_BITS = 16;

  private int[] rows = new int[0];

  void clearSlot(int slot) {
    int endIndex = (slot + 1) * SLOT_LENGTH;
    if (endIndex > rows.length) {
      rows = Arrays.copyOf(rows, endIndex + endIndex / 8);
    }
    Arrays.fill(rows, slot * SLOT_LENGTH, endIndex, 0);
  }

  /** Reads the cache lines of {@code slot}, and returns a meaningless value. */
  int prefetchSlot(int slot) {
    return rows[slot * SLOT_LENGTH] + rows[slot * SLOT_LENGTH + SLOT_LENGTH - 1];
  }

  /** A compacted step can hide states, so the box includes both of its ends. */
  @SuppressWarnings("ReferenceEquality")
  void addStep(int slot, TrackState previous, TrackState track, long nowNanos) {
    int row = slot * SLOT_LENGTH;
    if (!isActive(row + ROW_LENGTH, nowNanos)) {
      System.arraycopy(rows, row, rows, row + ROW_LENGTH, ROW_LENGTH);
      rows[row + DOMAIN_MASK] = 0;
    }
    if (!isActive(row, nowNanos)) {
      Arrays.fill(rows, row + WEST, row + EAST, Integer.MAX_VALUE);
      Arrays.fill(rows, row + EAST, row + ROW_LENGTH, Integer.MIN_VALUE);
      rows[row + DOMAIN_MASK] = 0;
      rows[row + AFFILIATION_MASK] = 0;
    }

    addPosition(row, previous);
    addPosition(row, track);
    Attributes attributes = previous.attributes();
    if (rows[row + CACHED_MASKS] == 0) {
      rows[row + CACHED_MASKS] =
          (1 << attributes.domain().ordinal())
              | (1 << (MASK_BITS + attributes.getShownAffiliation().ordinal()));
      rows[row + CACHED_STALE_SECONDS] = (int) (attributes.getStaleAfterMillis() / 1000);
    }
    rows[row + DOMAIN_MASK] |= rows[row + CACHED_MASKS] & ((1 << MASK_BITS) - 1);
    rows[row + AFFILIATION_MASK] |= rows[row + CACHED_MASKS] >>> MASK_BITS;
    if (attributes != track.attributes()) {
      rows[row + CACHED_MASKS] = 0;
    }
    long expirySeconds =
        TimeUnit.NANOSECONDS.toSeconds(nowNanos)
            + rows[row + CACHED_STALE_SECONDS]
            + STALE_RETENTION_SECONDS;
    rows[row + EXPIRY_SECONDS] =
        Math.max(rows[row + EXPIRY_SECONDS], (int) Math.min(Integer.MAX_VALUE, expirySeconds));
  }

  /** Returns whether an earlier state can have passed {@code filter}, apart from its id prefix. */
  boolean intersectsFilter(int slot, TrackFilter filter, long nowNanos) {
    return intersectsRow(slot * SLOT_LENGTH, filter, nowNanos)
        || intersectsRow(slot * SLOT_LENGTH + ROW_LENGTH, filter, nowNanos);
  }

  private boolean intersectsRow(int row, TrackFilter filter, long nowNanos) {
    boolean passesWest = rows[row + EAST] >= filter.west();
    boolean passesEast = rows[row + WEST] <= filter.east();
    return isActive(row, nowNanos)
        && (filter.west() <= filter.east() ? passesWest && passesEast : passesWest || passesEast)
        && rows[row + NORTH] >= filter.south()
        && rows[row + SOUTH] <= filter.north()
        && (rows[row + DOMAIN_MASK] & filter.domainMask()) != 0
        && (rows[row + AFFILIATION_MASK] & filter.affiliationMask()) != 0;
  }

  private void addPosition(int row, TrackState state) {
    rows[row + WEST] = Math.min(rows[row + WEST], state.observation().longitude());
    rows[row + SOUTH] = Math.min(rows[row + SOUTH], state.observation().latitude());
    rows[row + EAST] = Math.max(rows[row + EAST], state.observation().longitude());
    rows[row + NORTH] = Math.max(rows[row + NORTH], state.observation().latitude());
  }

  private boolean isActive(int row, long nowNanos) {
    return rows[row + DOMAIN_MASK] != 0
        && rows[row + EXPIRY_SECONDS] >= TimeUnit.NANOSECONDS.toSeconds(nowNanos);
  }
}
