package org.trackpicture.core.replication.stream;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/**
 * The filters of one subscriber's consoles. They divide the highest priority by max-min fairness:
 * from the narrowest, a filter gets it if the load that it adds fits an equal part of what is left.
 */
final class WatchedFilters {
  /** The fraction of the link that the filters divide. */
  private static final double NARROW_SHARE = 1 / 3.0;

  /** The narrowest filters get this fraction however many others compete for it. */
  private static final double GUARANTEED_SHARE = 0.1;

  /** A track that changes its class costs bits, so a narrow filter's load counts less. */
  private static final double HYSTERESIS_FACTOR = 0.8;

  private static final long REBALANCE_INTERVAL_MILLIS = 5_000;
  private static final int SAMPLE_COUNT = 1_024;
  private static final double BYTES_PER_STATE = 3;

  // A frequent track is compacted, and an idle one still takes its part of a catch-up.
  private static final int MIN_STATE_INTERVAL_MILLIS = 500;
  private static final int MAX_STATE_INTERVAL_MILLIS = 4_000;

  /** A track that stands for others, and the fraction of the link that they take. */
  private record Sample(TrackState state, double load) {}

  private record Candidate(TrackFilter filter, BitSet samples, double load) {}

  private List<TrackFilter> filters = List.of();
  private Set<TrackFilter> narrowFilters = Set.of();
  private FilterIndex narrowIndex = new FilterIndex(List.of());
  private FilterIndex wideIndex = narrowIndex;
  private boolean watchesAll;
  private long nextRebalanceMillis;

  /** A picture that grows to this size is sampled again at once. */
  private int rebalanceEntryCount;

  List<TrackFilter> getFilters() {
    return filters;
  }

  boolean watchesAll() {
    return watchesAll;
  }

  /** The filters apply from the next {@link #rebalanceIfDue}. */
  void setFilters(List<TrackFilter> newFilters) {
    filters = newFilters;
    watchesAll = filters.contains(TrackFilter.ALL);
    nextRebalanceMillis = Long.MIN_VALUE;
  }

  /**
   * A console shows a track that has left its filter until the change arrives, so both states
   * count. {@code mayBeAlert} is false if neither is an alert.
   */
  Priority classifyChange(TrackState state, @Nullable TrackState previous, boolean mayBeAlert) {
    if (narrowIndex.matchesAny(state, mayBeAlert)
        || (previous != null && narrowIndex.matchesAny(previous, mayBeAlert))) {
      return Priority.NARROW;
    }
    return wideIndex.matchesAny(state, mayBeAlert)
            || (previous != null && wideIndex.matchesAny(previous, mayBeAlert))
        ? Priority.WIDE
        : Priority.ROUTINE;
  }

  void rebalanceIfDue(Replica replica, int linkBytesPerSecond, long nowMillis) {
    if (nowMillis < nextRebalanceMillis && replica.getEntryCount() < rebalanceEntryCount) {
      return;
    }
    rebalanceEntryCount = replica.getEntryCount() * 5 / 4 + SAMPLE_COUNT;
    nextRebalanceMillis = nowMillis + REBALANCE_INTERVAL_MILLIS;
    narrowFilters =
        filters.isEmpty()
            ? Set.of()
            : selectNarrowFilters(takeSamples(replica, linkBytesPerSecond));
    narrowIndex = new FilterIndex(narrowFilters);
    wideIndex =
        new FilterIndex(
            filters.stream().filter(filter -> !narrowFilters.contains(filter)).toList());
  }

  private static List<Sample> takeSamples(Replica replica, int linkBytesPerSecond) {
    int stride = 1 + replica.getEntryCount() / SAMPLE_COUNT;
    List<Sample> samples = new ArrayList<>();
    int index = 0;
    for (int shard = 0; shard < replica.getShardCount(); shard++) {
      List<ReplicaEntry> entries = replica.getShard(shard).getEntries();
      for (; index < entries.size(); index += stride) {
        ReplicaEntry entry = entries.get(index);
        if (!entry.isInBurst) {
          int intervalMillis =
              Math.max(
                  MIN_STATE_INTERVAL_MILLIS,
                  Math.min(MAX_STATE_INTERVAL_MILLIS, entry.intervalMillis));
          samples.add(
              new Sample(
                  entry.getState(),
                  stride * BYTES_PER_STATE * 1000 / intervalMillis / linkBytesPerSecond));
        }
      }
      index -= entries.size();
    }
    return samples;
  }

  private Set<TrackFilter> selectNarrowFilters(List<Sample> samples) {
    List<Candidate> candidates = new ArrayList<>();
    for (TrackFilter filter : filters) {
      BitSet matched = new BitSet();
      IntStream.range(0, samples.size())
          .filter(index -> filter.matches(samples.get(index).state()))
          .forEach(matched::set);
      candidates.add(new Candidate(filter, matched, sumLoads(filter, matched, samples)));
    }
    candidates.sort(Comparator.comparingDouble(Candidate::load));
    Set<TrackFilter> selected = new LinkedHashSet<>();
    BitSet covered = new BitSet();
    double usedShare = 0;
    int remainingCount = candidates.size();
    for (Candidate candidate : candidates) {
      candidate.samples().andNot(covered);
      double load = sumLoads(candidate.filter(), candidate.samples(), samples);
      double fairShare = (NARROW_SHARE - usedShare) / remainingCount--;
      if (load <= Math.max(fairShare, GUARANTEED_SHARE - usedShare)
          && !candidate.filter().equals(TrackFilter.ALL)) {
        selected.add(candidate.filter());
        covered.or(candidate.samples());
        usedShare += load;
      }
    }
    return selected;
  }

  private double sumLoads(TrackFilter filter, BitSet indexes, List<Sample> samples) {
    return indexes.stream().mapToDouble(index -> samples.get(index).load()).sum()
        * (narrowFilters.contains(filter) ? HYSTERESIS_FACTOR : 1);
  }
}
