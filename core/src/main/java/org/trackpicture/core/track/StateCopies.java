package org.trackpicture.core.track;

import java.util.AbstractList;
import java.util.Collection;
import java.util.RandomAccess;

/**
 * An immutable list of states in a few arrays. As objects, states that are kept for seconds would
 * lengthen every collection.
 */
public final class StateCopies extends AbstractList<TrackState> implements RandomAccess {
  private static final int INT_COUNT = 8;

  private final String[] ids;
  private final Attributes[] attributes;
  private final long[] versions;
  private final long[] times;
  private final int[] ints;

  public StateCopies(Collection<TrackState> states) {
    ids = new String[states.size()];
    attributes = new Attributes[ids.length];
    versions = new long[ids.length];
    times = new long[ids.length];
    ints = new int[ids.length * INT_COUNT];
    int index = 0;
    for (TrackState state : states) {
      copyState(state, index++);
    }
  }

  private void copyState(TrackState state, int index) {
    Observation observation = state.observation();
    ids[index] = state.id();
    attributes[index] = state.attributes();
    versions[index] = state.version();
    times[index] = observation.time();
    int offset = index * INT_COUNT;
    ints[offset] = state.epoch();
    ints[offset + 1] = state.ownerId();
    ints[offset + 2] = observation.latitude();
    ints[offset + 3] = observation.longitude();
    ints[offset + 4] = observation.altitude();
    ints[offset + 5] = observation.speed();
    ints[offset + 6] = observation.course();
    ints[offset + 7] = state.dropped() ? 1 : 0;
  }

  @Override
  public int size() {
    return ids.length;
  }

  @Override
  public TrackState get(int index) {
    int offset = index * INT_COUNT;
    return new TrackState(
        ids[index],
        versions[index],
        ints[offset],
        ints[offset + 1],
        new Observation(
            times[index],
            ints[offset + 2],
            ints[offset + 3],
            ints[offset + 4],
            ints[offset + 5],
            ints[offset + 6]),
        attributes[index],
        ints[offset + 7] != 0);
  }
}
