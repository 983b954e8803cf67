package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Filters by band of latitude, so that a track is compared with only some of several hundred. */
final class FilterIndex {
  private static final int MAX_BAND_COUNT = 32;

  private final int[] southEdges;
  private final List<List<TrackFilter>> filtersByBand;

  FilterIndex(Collection<TrackFilter> filters) {
    int[] edges = filters.stream().mapToInt(TrackFilter::south).distinct().sorted().toArray();
    int bandCount = Math.min(MAX_BAND_COUNT, edges.length);
    southEdges =
        IntStream.range(0, bandCount).map(band -> edges[band * edges.length / bandCount]).toArray();
    filtersByBand =
        IntStream.range(0, bandCount)
            .mapToObj(
                band -> filters.stream().filter(filter -> overlapsBand(filter, band)).toList())
            .toList();
  }

  private boolean overlapsBand(TrackFilter filter, int band) {
    return filter.north() >= southEdges[band]
        && (band + 1 == southEdges.length || filter.south() < southEdges[band + 1]);
  }

  /**
   * Returns whether the area of a filter contains {@code state}. It does not read the attributes.
   */
  private boolean containsPosition(TrackState state) {
    List<TrackFilter> filters = getBandFilters(state);
    for (int index = 0; index < filters.size(); index++) {
      if (filters.get(index).containsPosition(state.observation())) {
        return true;
      }
    }
    return false;
  }

  /** {@code mayBeAlert} is false if {@code state} is known not to be an alert. */
  boolean matchesAny(TrackState state, boolean mayBeAlert) {
    if (southEdges.length == 0 || state.dropped() || !(mayBeAlert || containsPosition(state))) {
      return false;
    }
    return TrackFilter.matchesAny(getBandFilters(state), state) || state.attributes().isAlert();
  }

  private List<TrackFilter> getBandFilters(TrackState state) {
    int index = Arrays.binarySearch(southEdges, state.observation().latitude());
    int band = index >= 0 ? index : -index - 2;
    return band < 0 ? List.of() : filtersByBand.get(band);
  }
}
