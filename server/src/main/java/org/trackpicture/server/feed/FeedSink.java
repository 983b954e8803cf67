package org.trackpicture.server.feed;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.server.report.OptionalValues;

/** Receives what a {@link FeedDecoder} finds. Every message leads to at least one call. */
public interface FeedSink extends DistressSignals.Output {

  /** Reports a name without a position. The track need not exist. */
  void onName(String trackId, String label);

  /** Reports a name whose message states {@code timeMillis}. */
  default void onDatedName(String trackId, String label, long timeMillis) {
    onName(trackId, label);
  }

  /** Reports a delete. Unless it {@code drops}, it only marks the track stale, or ends an alert. */
  void onDelete(String trackId, long timeMillis, boolean drops);

  /** Reports the end of the sender's own alerts, which marks a track without any stale. */
  default void onOwnAlertsEnded(String trackId, long timeMillis) {
    onDelete(trackId, timeMillis, false);
  }

  /** Returns the kinds of the sender's alerts in the picture, even behind other senders'. */
  default Set<AlertKind> findOwnAlertKinds(String trackId) {
    return Set.of();
  }

  /** Returns whether the post has restarted, and can still lack the alerts that it had saved. */
  default boolean canLackAlerts() {
    return false;
  }

  /** Returns whether the most severe alert that the picture shows was stated in this period. */
  default boolean showsAlertBetween(String trackId, long afterMillis, long untilMillis) {
    return false;
  }

  /** Returns the sender's name for {@code trackId}, which outlasts its {@code connection}. */
  default String getSenderName(String trackId, String connection) {
    return connection;
  }

  /** {@code detail} names the field and the value. */
  void onInvalid(String detail);

  /**
   * Reports a message that changes no track. {@code event} is a snake-case name from a fixed set.
   */
  void onEvent(String event);

  /** Reports an invalid optional value, without which the message is used. */
  default void onValueOmitted(String detail) {
    onEvent("value_omitted");
  }

  default OptionalValues getOptionalValues() {
    return new OptionalValues(this::onValueOmitted);
  }

  /** Names the sensor of the following calls, if the messages of one sender come from several. */
  default void onSensor(String sensorName) {}

  /**
   * Returns whether {@code trackId} shows only alerts of its aliases, which its reuse leaves to
   * them.
   */
  default boolean isAlertOfAliases(String trackId) {
    return false;
  }

  /** Returns the position of {@code trackId} if the picture shows it with an alert, or null. */
  default @Nullable LastPosition findAlertPosition(String trackId) {
    return null;
  }

  /** Returns the kind of the most severe alert that the picture shows, or null. */
  default @Nullable AlertKind findShownAlertKind(String trackId) {
    return null;
  }

  /** Returns false for a recording, in which the receipt of a message says nothing of its time. */
  default boolean canBeLive() {
    return true;
  }

  default void onPing() {
    onEvent("ping");
  }
}
