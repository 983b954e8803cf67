package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.StateCopies;
import org.trackpicture.core.track.TrackState;

/**
 * The last seconds of one log's updates, in memory. A request that is sent again after its result
 * was lost finds its first copy here, and gets that copy's result instead of {@code superseded}.
 */
final class RecentUpdates {

  private static final class Entry {
    private final LogBatch batch;

    /** The indexes of the states that keep the observation of their predecessor. */
    private final BitSet unmovedIndexes = new BitSet();

    private final List<Integer> tags;
    private final long addedAtMillis;
    private long savedAtMillis;

    private Entry(
        LogBatch batch, List<TrackState> replacedStates, List<Integer> tags, long addedAtMillis) {
      this.tags = tags;
      this.batch =
          new LogBatch(
              batch.index(), 0, new StateCopies(batch.states()), batch.records(), List.of());
      this.addedAtMillis = addedAtMillis;
      StateChanges.forEachChange(
          batch.states(),
          replacedStates,
          (index, state, previous) -> {
            if (previous != null && previous.observation().equals(state.observation())) {
              unmovedIndexes.set(index);
            }
          });
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final long startMillis;

  RecentUpdates(long nowMillis) {
    startMillis = nowMillis;
  }

  /** Returns for how long every update is here. An ingress waits for less than the maximum. */
  long getHistoryMillis(long nowMillis) {
    return Math.min(nowMillis - startMillis, TimeBase.RESULT_BOUND_MILLIS);
  }

  void addBatch(
      LogBatch batch, List<TrackState> replacedStates, List<Integer> tags, long nowMillis) {
    while (!entries.isEmpty()
        && nowMillis - entries.getFirst().addedAtMillis > TimeBase.RESULT_BOUND_MILLIS) {
      entries.removeFirst();
    }
    entries.add(new Entry(batch, replacedStates, tags, nowMillis));
  }

  /** Records the standby's time of commit for the updates up to {@code index} that have none. */
  void markSaved(long index, long savedAtMillis) {
    for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.savedAtMillis != 0) {
        return;
      }
      if (entry.batch.index() <= index) {
        entry.savedAtMillis = savedAtMillis;
      }
    }
  }

  /**
   * Returns the result of each request that an earlier copy of {@code retry} made one of these
   * updates. Its {@code savedAtMillis} is 0 if the update is not yet saved.
   */
  Map<Request, Result.Saved> findResults(ShardRequests retry, Precision precision) {
    Map<String, List<Request>> requestsByTrack =
        retry.requests().stream().collect(Collectors.groupingBy(Request::trackId));
    Map<Request, Result.Saved> results = new HashMap<>();
    for (Entry entry : entries) {
      if (!entry.tags.contains(retry.tag())) {
        continue;
      }
      Set<ShardRecord> records = new HashSet<>(entry.batch.records());
      boolean hasEffects = records.stream().anyMatch(ShardRecord.Effect.class::isInstance);
      for (int index = 0; index < entry.batch.states().size(); index++) {
        TrackState state = entry.batch.states().get(index);
        for (Request request : requestsByTrack.getOrDefault(state.id(), List.of())) {
          if ((!entry.unmovedIndexes.get(index)
                  && request instanceof Request.Report report
                  && !report.isAlert()
                  && state.hasPositionOf(report, precision))
              || (hasEffects
                  && records.contains(
                      new ShardRecord.Effect(request.computeHash(), state.version())))) {
            Request.Report located =
                request instanceof Request.ManualEntry manual
                    ? manual.report()
                    : request instanceof Request.Report report ? report : null;
            boolean omitsPosition = Sequencer.omitsPosition(request, located, state, precision);
            Result.Saved saved = state.toSaved().withTime(entry.savedAtMillis);
            results.putIfAbsent(request, omitsPosition ? saved.withoutPosition() : saved);
            // A later report that rounds to the same state has the same time, and was superseded.
            break;
          }
        }
      }
    }
    return results;
  }
}
