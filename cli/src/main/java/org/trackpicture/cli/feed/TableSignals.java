package org.trackpicture.cli.feed;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.feed.DistressSignals;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.SensorReport;

/**
 * The distress signals of a table, which repeats one in every record and can have any order. A
 * signal ends only with a record that has the cell that raised it. Thread-safe.
 */
final class TableSignals {
  private static final int MAX_ENTRY_COUNT = 100_000;

  private record RecordKey(String trackId, long observedAtMillis) {}

  /** The latest times at which a track's records had an ordinary squawk and an ordinary state. */
  private record Denials(long squawkMillis, long stateMillis) {}

  private final DistressSignals signals = new DistressSignals();
  private final Map<String, Denials> denialsByTrack = new LruMap<>(MAX_ENTRY_COUNT);

  /** A replay submits a record long after it was read. Only tracks with a signal have entries. */
  private final Set<RecordKey> statelessRecords = createBoundedSet();

  private final Set<String> signallingIds = createBoundedSet();
  private @Nullable RecordKey lastStatelessRecord;

  synchronized void onRecordRead(SensorReport report) {
    if (Distress.fromAlert(report) != null) {
      signallingIds.add(report.trackId());
    }
  }

  synchronized void onStateOmitted(SensorReport report) {
    lastStatelessRecord = new RecordKey(report.trackId(), report.observedAtMillis());
    if (signallingIds.contains(report.trackId())) {
      statelessRecords.add(lastStatelessRecord);
    }
  }

  /** Reports the signal of {@code report}, which a replay has moved to {@code timeMillis}. */
  synchronized void reportSignal(
      SensorReport report, long timeMillis, DistressSignals.Output output) {
    String trackId = report.trackId();
    Distress distress = Distress.fromAlert(report);
    Denials denials = denialsByTrack.getOrDefault(trackId, new Denials(0, 0));
    if (distress != null) {
      if (timeMillis >= (distress.isSquawk() ? denials.squawkMillis() : denials.stateMillis())) {
        signals.reportSignal(trackId, distress, report.description(), timeMillis, true, output);
      }
      return;
    }
    RecordKey key = new RecordKey(trackId, report.observedAtMillis());
    boolean hasState = !key.equals(lastStatelessRecord) && !statelessRecords.contains(key);
    boolean hasSquawk = Distress.isStatedBySquawk(report.description().squawk());
    if (hasState || hasSquawk) {
      denialsByTrack.put(
          trackId,
          new Denials(
              Math.max(denials.squawkMillis(), hasSquawk ? timeMillis : 0),
              Math.max(denials.stateMillis(), hasState ? timeMillis : 0)));
    }
    Distress active = signals.getSignal(trackId, output);
    if (active != null && (active.isSquawk() ? hasSquawk : hasState)) {
      signals.reportSignal(trackId, null, report.description(), timeMillis, true, output);
    }
  }

  private static <T> Set<T> createBoundedSet() {
    return Collections.newSetFromMap(new LruMap<>(MAX_ENTRY_COUNT));
  }
}
