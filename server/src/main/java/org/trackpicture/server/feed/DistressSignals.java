package org.trackpicture.server.feed;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.SensorReport;

/**
 * Turns the distress signals that transponders repeat in every message into few alerts, and their
 * ends into cancellations. Not thread-safe.
 */
public final class DistressSignals {
  /** An alert is repeated so that it outlasts its validity while the signal continues. */
  private static final long REPEAT_INTERVAL_MILLIS = 60_000;

  /** Bounds the time for which an unreadable picture can lack a continuing signal. */
  private static final long FREQUENT_INTERVAL_MILLIS = 5_000;

  private static final long VALIDITY_MILLIS = Distress.VALIDITY_SECONDS * 1000L;
  private static final int MAX_TRACK_COUNT = 10_000;

  /** An alert that the picture does not show after this time is raised again. */
  private static final long MIN_RETRY_MILLIS = 1_000;

  /**
   * A track's latest signal, which is null once it has ended.
   *
   * @param retryMillis how long its alert may take to be shown, or 0 once it has been. It doubles,
   *     so that a lagging picture causes few alerts.
   */
  private record State(
      @Nullable Distress distress, long statedAtMillis, long alertedAtMillis, long retryMillis) {}

  /** Receives the alerts and their cancellations. */
  public interface Output {
    /** {@code isDated} is false if the message has no time stamp, so that its receipt dates it. */
    void onReport(SensorReport report, boolean isDated);

    /**
     * Reports the end of alerts: those of {@code kind}, or if that is null, those of the sender.
     */
    void onCancellation(String trackId, @Nullable AlertKind kind, long timeMillis, boolean isDated);

    /** Returns the emergency that the sender has raised and the picture still shows, or null. */
    default @Nullable Alert findShownEmergency(String trackId) {
      return null;
    }

    /** Returns whether the picture is known to show no certain emergency of {@code trackId}. */
    default boolean lacksEmergency(String trackId) {
      return false;
    }

    /** Returns whether the signals are live, but the picture cannot be read. */
    default boolean needsFrequentAlerts() {
      return false;
    }
  }

  private final Map<String, State> statesByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** Returns the track's signal, or null. */
  public @Nullable Distress getSignal(String trackId, Output sink) {
    State state = findState(trackId, sink);
    return state == null ? null : state.distress();
  }

  /** Only the picture has a signal that was last heard before this process started. */
  private @Nullable State findState(String trackId, Output sink) {
    State state = statesByTrack.get(trackId);
    Alert alert = state == null ? sink.findShownEmergency(trackId) : null;
    return alert == null
        ? state
        : new State(
            Distress.fromDetail(alert.detail()), alert.statedAtMillis(), alert.statedAtMillis(), 0);
  }

  /**
   * Reads a message that states {@code distress}, or if that is null, that there is none. Returns
   * false if the message is older than the track's last one.
   */
  public boolean reportSignal(
      String trackId,
      @Nullable Distress distress,
      Description description,
      long timeMillis,
      boolean isDated,
      Output sink) {
    State state = distress == null ? findState(trackId, sink) : statesByTrack.get(trackId);
    long elapsedMillis = state == null ? Long.MAX_VALUE : timeMillis - state.statedAtMillis();
    // A delayed message is obsolete. A larger step back comes from a wrong clock.
    if (elapsedMillis < 0 && elapsedMillis > -VALIDITY_MILLIS) {
      return false;
    }
    Distress active = state == null ? null : state.distress();
    if (distress == null) {
      if (state != null && active != null) {
        long endMillis = dateEvent(state, timeMillis);
        statesByTrack.put(trackId, new State(null, timeMillis, endMillis, 0));
        sink.onCancellation(trackId, AlertKind.EMERGENCY, endMillis, isDated);
      }
      return true;
    }
    Distress raised = distress;
    long retryMillis = MIN_RETRY_MILLIS;
    if (state != null && active != null && (active == distress || distress == Distress.GENERAL)) {
      // Another feed or an operator can have ended the alert while the signal continues.
      boolean isMissing = sink.lacksEmergency(trackId);
      long ageMillis = Math.abs(timeMillis - state.alertedAtMillis());
      long pendingMillis = isMissing ? state.retryMillis() : 0;
      long intervalMillis =
          sink.needsFrequentAlerts() ? FREQUENT_INTERVAL_MILLIS : REPEAT_INTERVAL_MILLIS;
      if (ageMillis < (isMissing ? Math.max(1, pendingMillis) : intervalMillis)) {
        statesByTrack.put(
            trackId, new State(active, timeMillis, state.alertedAtMillis(), pendingMillis));
        return true;
      }
      raised = ageMillis < REPEAT_INTERVAL_MILLIS ? active : distress;
      retryMillis = Math.max(MIN_RETRY_MILLIS, Math.min(2 * pendingMillis, REPEAT_INTERVAL_MILLIS));
    }
    long alertMillis = dateEvent(state, timeMillis);
    statesByTrack.put(trackId, new State(raised, timeMillis, alertMillis, retryMillis));
    sink.onReport(raised.createAlert(trackId, alertMillis, description), isDated);
    return true;
  }

  /** A backlog's messages can share one time, but each alert or end must follow the last one. */
  private static long dateEvent(@Nullable State state, long timeMillis) {
    return state != null && state.alertedAtMillis() - timeMillis < MIN_RETRY_MILLIS
        ? Math.max(timeMillis, state.alertedAtMillis() + 1)
        : timeMillis;
  }
}
