package org.trackpicture.core.replication.replica;

import java.util.List;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;

/**
 * An immutable copy of a shard's entries in a few arrays. As objects, the states of a checkpoint
 * would lengthen every collection until they are written.
 */
final class EntryCopies {
  private static final int LONG_COUNT = 4;
  private static final int INT_COUNT = 8;

  private final String[] ids;
  private final Attributes[] attributes;
  private final long[] longs;
  private final int[] ints;

  EntryCopies(List<ReplicaEntry> entries) {
    ids = new String[entries.size()];
    attributes = new Attributes[ids.length];
    longs = new long[ids.length * LONG_COUNT];
    ints = new int[ids.length * INT_COUNT];
    for (int index = 0; index < ids.length; index++) {
      copyEntry(entries.get(index), index);
    }
  }

  private void copyEntry(ReplicaEntry entry, int index) {
    TrackState state = entry.getState();
    Observation observation = state.observation();
    ids[index] = state.id();
    attributes[index] = state.attributes();
    int offset = index * LONG_COUNT;
    longs[offset] = entry.indexBound;
    longs[offset + 1] = state.version();
    longs[offset + 2] = observation.time();
    longs[offset + 3] = entry.serialNumber;
    offset = index * INT_COUNT;
    ints[offset] = state.epoch();
    ints[offset + 1] = state.ownerId();
    ints[offset + 2] = observation.latitude();
    ints[offset + 3] = observation.longitude();
    ints[offset + 4] = observation.altitude();
    ints[offset + 5] = observation.speed();
    ints[offset + 6] = observation.course();
    ints[offset + 7] = state.dropped() ? 1 : 0;
  }

  int getCount() {
    return ids.length;
  }

  long getIndexBound(int index) {
    return longs[index * LONG_COUNT];
  }

  long getSerialNumber(int index) {
    return longs[index * LONG_COUNT + 3];
  }

  TrackState getState(int index) {
    int offset = index * INT_COUNT;
    return new TrackState(
        ids[index],
        longs[index * LONG_COUNT + 1],
        ints[offset],
        ints[offset + 1],
        new Observation(
            longs[index * LONG_COUNT + 2],
            ints[offset + 2],
            ints[offset + 3],
            ints[offset + 4],
            ints[offset + 5],
            ints[offset + 6]),
        attributes[index],
        ints[offset + 7] != 0);
  }
}
