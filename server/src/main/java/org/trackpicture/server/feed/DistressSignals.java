package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.LiveSignal;
import org.trackpicture.server.report.SensorReport;

/**
 * Turns the distress signals that transponders repeat in every message into few alerts, and their
 * ends into cancellations. Not thread-safe.
 */
public final class DistressSignals {
  /** The default expiry time, for which an alert outlasts a silent signal. */
  static final long SILENT_SIGNAL_MILLIS = 1_800_000;

  /** An alert is repeated so that it outlasts its validity while the signal continues. */
  private static final long REPEAT_INTERVAL_MILLIS = 60_000;

  /** Bounds the time for which an unreadable picture can lack a continuing signal. */
  private static final long FREQUENT_INTERVAL_MILLIS = 5_000;

  private static final long VALIDITY_MILLIS = Distress.VALIDITY_SECONDS * 1000L;
  private static final int MAX_TRACK_COUNT = 10_000;

  /** An alert that the picture does not show after this time is raised again. */
  private static final long MIN_RETRY_MILLIS = 1_000;

  /** The copies of one message through several receivers arrive within this time. */
  static final long COPY_SPREAD_MILLIS = 5_000;

  /** After this silence, the end of a signal can have reached the picture another way. */
  private static final long MAX_SILENCE_MILLIS = 120_000;

  record StoredSignal(
      String trackId, @Nullable Distress distress, long statedAtMillis, long alertedAtMillis) {}

  /** The kinds of a track's last signal, and the time of its first message. It outlasts the end. */
  private record Onset(Set<Distress> distresses, long timeMillis) {
    /** A transponder also sets its flag during each other signal. */
    boolean canHaveSent(Distress distress, long messageMillis) {
      return (distresses.contains(distress) || distress == Distress.GENERAL)
          && messageMillis >= timeMillis - COPY_SPREAD_MILLIS;
    }
  }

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

    /** Reports that the sender's alert that was stated at {@code timeMillis} may not apply. */
    default void onUncertainAlert(String trackId, long timeMillis) {}

    /** Returns the sender's signal whose alert is live in the picture, or null. */
    default @Nullable LiveSignal findLiveSignal(String trackId) {
      return null;
    }

    /** Returns whether the picture is known to have no live signal of the sender. */
    default boolean lacksLiveSignal(String trackId) {
      return false;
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
  private final Map<String, Onset> onsetsByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /**
   * What an earlier process has heard. It counts only for tracks that {@link #statesByTrack} lacks.
   */
  private final Map<String, State> restoredStatesByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** The first time of each run of messages that all precede the end of their track's signal. */
  private final Map<String, Long> lateSinceMillisByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** The time of each track's last alert that was marked as uncertain. */
  private final Map<String, Long> markedMillisByTrack = new LruMap<>(MAX_TRACK_COUNT);

  /** Marks the track's alert as uncertain, if its signal is silent for {@code minSilenceMillis}. */
  void markSignal(String trackId, long timeMillis, long minSilenceMillis, Output sink) {
    State state = findState(trackId, sink);
    if (state != null
        && state.distress() != null
        && timeMillis - state.statedAtMillis() >= minSilenceMillis
        && !Objects.equals(
            markedMillisByTrack.put(trackId, state.alertedAtMillis()), state.alertedAtMillis())) {
      sink.onUncertainAlert(trackId, state.alertedAtMillis());
    }
  }

  /** Returns the track's signal, unless the picture shows that its alert has ended. */
  @Nullable Distress getLiveSignal(String trackId, long timeMillis, FeedSink sink) {
    State state = findState(trackId, sink);
    return state != null
            && (Math.abs(timeMillis - state.alertedAtMillis()) < Ingress.TIMEOUT_MILLIS
                || !sink.lacksLiveSignal(trackId)
                || sink.canLackAlerts())
        ? state.distress()
        : null;
  }

  /** Returns the track's signal, or null. */
  public @Nullable Distress getSignal(String trackId, Output sink) {
    State state = findState(trackId, sink);
    return state == null ? null : state.distress();
  }

  /** An earlier process can have stored no signal, and a cut-off post can lack the picture. */
  private @Nullable State findState(String trackId, Output sink) {
    State state = statesByTrack.get(trackId);
    if (state != null) {
      return state;
    }
    LiveSignal live = sink.findLiveSignal(trackId);
    State restored = restoredStatesByTrack.get(trackId);
    return live == null || (restored != null && restored.alertedAtMillis() >= live.statedAtMillis())
        ? restored
        : new State(live.distress(), live.statedAtMillis(), live.statedAtMillis(), 0);
  }

  /**
   * Reads a message that states {@code distress}, or if that is null, that there is none. Returns
   * false if the message is obsolete.
   */
  public boolean reportSignal(
      String trackId,
      @Nullable Distress distress,
      Description description,
      long timeMillis,
      boolean isDated,
      Output sink) {
    State state = findState(trackId, sink);
    if (distress != null && state != null && !statesByTrack.containsKey(trackId)) {
      // The end of an earlier process's signal can still be on its way, so this one is raised anew.
      Distress earlier = state.distress();
      distress = distress == Distress.GENERAL && earlier != null ? earlier : distress;
      state = null;
    }
    long elapsedMillis = state == null ? Long.MAX_VALUE : timeMillis - state.statedAtMillis();
    Distress active = state == null ? null : state.distress();
    // A larger step back always comes from a wrong clock.
    if (elapsedMillis < 0 && elapsedMillis > -VALIDITY_MILLIS) {
      if (active != null || !canBeNewSignal(trackId, distress, timeMillis)) {
        return false;
      }
      // Stated before the cancellation and received after it, the alert is marked as uncertain.
      state = null;
    }
    lateSinceMillisByTrack.remove(trackId);
    if (distress == null) {
      if (state != null && active != null) {
        long endMillis = dateEvent(state, timeMillis);
        statesByTrack.put(trackId, new State(null, timeMillis, endMillis, 0));
        // The track's emergency can be another sender's later one, which a named kind would end.
        boolean mayHaveEnded = elapsedMillis > MAX_SILENCE_MILLIS && sink.lacksLiveSignal(trackId);
        sink.onCancellation(trackId, mayHaveEnded ? null : AlertKind.EMERGENCY, endMillis, isDated);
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
    Onset onset = active == null ? null : onsetsByTrack.get(trackId);
    if (onset == null) {
      onsetsByTrack.put(trackId, new Onset(EnumSet.of(raised), timeMillis));
    } else {
      onset.distresses().add(raised);
    }
    long alertMillis = dateEvent(state, timeMillis);
    statesByTrack.put(trackId, new State(raised, timeMillis, alertMillis, retryMillis));
    sink.onReport(raised.createAlert(trackId, alertMillis, description), isDated);
    return true;
  }

  List<StoredSignal> copySignals(long minTimeMillis) {
    Map<String, State> states = new LinkedHashMap<>(restoredStatesByTrack);
    states.putAll(statesByTrack);
    List<StoredSignal> stored = new ArrayList<>();
    states.forEach(
        (trackId, state) -> {
          // A cut-off post's picture shows an ended signal for as long as the outage lasts.
          if (state.distress() == null || state.statedAtMillis() >= minTimeMillis) {
            stored.add(
                new StoredSignal(
                    trackId, state.distress(), state.statedAtMillis(), state.alertedAtMillis()));
          }
        });
    return stored;
  }

  void restoreSignal(StoredSignal stored) {
    restoredStatesByTrack.put(
        stored.trackId(),
        new State(stored.distress(), stored.statedAtMillis(), stored.alertedAtMillis(), 0));
  }

  /**
   * Judges a message that precedes the end of its track's signal: it is delayed, or its clock has
   * stepped back. It counts as delayed only if the ended signal can have sent it, and the track's
   * messages have not been late for longer than copies are.
   */
  private boolean canBeNewSignal(String trackId, @Nullable Distress distress, long timeMillis) {
    long lateSinceMillis = lateSinceMillisByTrack.merge(trackId, timeMillis, Math::min);
    Onset onset = onsetsByTrack.get(trackId);
    return distress != null
        && (timeMillis - lateSinceMillis >= COPY_SPREAD_MILLIS
            || (onset != null && !onset.canHaveSent(distress, timeMillis)));
  }

  /** A backlog's messages can share one time, but each alert or end must follow the last one. */
  private static long dateEvent(@Nullable State state, long timeMillis) {
    return state != null && state.alertedAtMillis() - timeMillis < MIN_RETRY_MILLIS
        ? Math.max(timeMillis, state.alertedAtMillis() + 1)
        : timeMillis;
  }
}
