package org.trackpicture.server.feed;

import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.feed.AsterixTarget.SignalField;
import org.trackpicture.server.report.Distress;

/**
 * One sensor's distress signals. A record has several fields that can signal distress, and can omit
 * any of them, so a signal lasts until each field that raised it, or the squawk from which that
 * follows, has denied it.
 */
final class AsterixSignals {
  private static final int MAX_TRACK_COUNT = 10_000;

  /** ADS-B repeats an emergency state every second. */
  private static final long STATE_TIMEOUT_MILLIS = 10_000;

  /**
   * The fields that signal distress, and when one of them last did.
   *
   * @param former the signal under the object's previous id, which ends with this one
   */
  private record Signal(
      String trackId,
      Map<SignalField, Distress> distressByField,
      long heardAtMillis,
      @Nullable Signal former) {
    Distress getDistress() {
      return Collections.min(distressByField.values());
    }
  }

  /** {@code formerId} is that of {@link Signal#former}. */
  record StoredFields(
      String trackId,
      Map<SignalField, Distress> distressByField,
      long heardAtMillis,
      @Nullable String formerId) {}

  record StoredState(List<StoredFields> fields, List<DistressSignals.StoredSignal> signals) {}

  private final DistressSignals signals = new DistressSignals();
  private final Map<String, Signal> signalsByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** Returns whether the sensor has raised an emergency of {@code trackId} that can still last. */
  boolean hasSignal(String trackId, long timeMillis) {
    Signal signal = signalsByTrack.get(trackId);
    return signal != null
        && timeMillis - signal.heardAtMillis() < DistressSignals.SILENT_SIGNAL_MILLIS;
  }

  void reportSignal(SensorTarget sensed, String trackId, Description description, FeedSink sink) {
    AsterixTarget target = sensed.target();
    long timeMillis = sensed.timeMillis();
    Signal signal = findSignal(trackId, sink);
    if (signal == null && !target.hasDistress()) {
      return;
    }
    Map<SignalField, Distress> distressByField = new EnumMap<>(SignalField.class);
    if (signal != null) {
      distressByField.putAll(signal.distressByField());
      distressByField
          .keySet()
          .removeIf(
              field ->
                  endsWithSquawk(signal, field, target) || deniesSignal(signal, field, sensed));
    }
    distressByField.putAll(target.getDistressByField());
    if (!target.hasDistress() && signal != null && !distressByField.isEmpty()) {
      if (timeMillis >= signal.heardAtMillis()) {
        signalsByTrack.replace(
            trackId, new Signal(trackId, distressByField, signal.heardAtMillis(), signal.former()));
      }
      return;
    }
    Signal former = signal == null ? null : signal.former();
    Signal next = new Signal(trackId, distressByField, timeMillis, former);
    Distress distress = distressByField.isEmpty() ? null : next.getDistress();
    if (!signals.reportSignal(trackId, distress, description, timeMillis, sensed.isDated(), sink)) {
      return;
    }
    signalsByTrack.compute(trackId, (unused, held) -> distress == null ? null : next);
    if (distress == null && former != null && signalsByTrack.remove(former.trackId(), former)) {
      signals.reportSignal(former.trackId(), null, description, timeMillis, sensed.isDated(), sink);
    }
  }

  /** Raises the signal of {@code previousId} under the object's next id too. */
  void copySignal(
      SensorTarget sensed,
      String previousId,
      String trackId,
      Description description,
      FeedSink sink) {
    Signal held = Objects.requireNonNull(signalsByTrack.get(previousId));
    Signal former = new Signal(previousId, held.distressByField(), held.heardAtMillis(), null);
    signalsByTrack.put(previousId, former);
    signalsByTrack.put(
        trackId, new Signal(trackId, held.distressByField(), held.heardAtMillis(), former));
    signals.reportSignal(
        trackId, held.getDistress(), description, sensed.timeMillis(), sensed.isDated(), sink);
  }

  StoredState copyState(long minTimeMillis) {
    return new StoredState(
        signalsByTrack.values().stream()
            .filter(signal -> signal.heardAtMillis() >= minTimeMillis)
            .map(
                signal ->
                    new StoredFields(
                        signal.trackId(),
                        signal.distressByField(),
                        signal.heardAtMillis(),
                        signal.former() == null ? null : signal.former().trackId()))
            .toList(),
        signals.copySignals(minTimeMillis));
  }

  void restoreState(StoredState state) {
    state.signals().forEach(signals::restoreSignal);
    state.fields().forEach(stored -> restoreFields(stored, null));
    for (StoredFields stored : state.fields()) {
      if (stored.formerId() != null) {
        restoreFields(stored, signalsByTrack.get(stored.formerId()));
      }
    }
  }

  private void restoreFields(StoredFields stored, @Nullable Signal former) {
    signalsByTrack.put(
        stored.trackId(),
        new Signal(stored.trackId(), stored.distressByField(), stored.heardAtMillis(), former));
  }

  /** If no state was stored before a restart, only the kind of the live signal tells its field. */
  private @Nullable Signal findSignal(String trackId, FeedSink sink) {
    Signal signal = signalsByTrack.get(trackId);
    Distress shown = signal == null ? signals.getSignal(trackId, sink) : null;
    if (shown == null) {
      return signal;
    }
    SignalField field =
        shown.isSquawk()
            ? SignalField.SQUAWK
            : shown == Distress.GENERAL ? SignalField.FLAG : SignalField.ADS_B_STATE;
    return new Signal(trackId, Map.of(field, shown), 0, null);
  }

  /** A transponder derives its flag and one emergency state from an emergency squawk. */
  private static boolean endsWithSquawk(Signal signal, SignalField field, AsterixTarget target) {
    Distress squawked = signal.distressByField().get(SignalField.SQUAWK);
    return squawked != null
        && target.statesField(SignalField.SQUAWK)
        && (field == SignalField.SQUAWK
            || field == SignalField.FLAG
            || signal.distressByField().get(field) == squawked.toEmergencyState());
  }

  /**
   * A last record can have default flags. A sender of partial records writes the state 0 for each
   * message that has none, and the message that has one also has a squawk.
   */
  private static boolean deniesSignal(Signal signal, SignalField field, SensorTarget sensed) {
    AsterixTarget target = sensed.target();
    return target.statesField(field)
        && !target.isLastRecord
        && (!target.isPartial
            || (target.statesField(SignalField.SQUAWK)
                && sensed.timeMillis() - signal.heardAtMillis() >= STATE_TIMEOUT_MILLIS));
  }
}
