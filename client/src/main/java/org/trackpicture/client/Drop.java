package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A track's drop, and the rule for its return. A post that lost the drop in a forced recovery also
 * sends a higher version, so that alone proves nothing. The console has the same rule, and both run
 * the cases of testdata/track-return.json.
 *
 * @param droppedAt null if the post did not state it
 */
record Drop(long version, @Nullable Long droppedAt, boolean isExpired) {
  static Drop fromMessage(JsonNode message) {
    return new Drop(
        message.path("version").asLong(),
        message.has("dropped_at") ? message.get("dropped_at").asLong() : null,
        message.path("expired").asBoolean());
  }

  /**
   * Returns whether {@code received} follows this drop of a track that was last shown at {@code
   * shownObservedAt}.
   *
   * @param isFromSameSender whether its sender is known to have had the drop
   */
  boolean precedesTrack(Track received, long shownObservedAt, boolean isFromSameSender) {
    long timeMillis = Objects.requireNonNullElse(droppedAt, shownObservedAt);
    return received.version() > version
        && (isFromSameSender
            || isAtOrAfter(received.revivedAt(), timeMillis)
            || isAtOrAfter(received.droppedAt(), timeMillis)
            || isAtOrAfter(received.alertedAt(), timeMillis)
            || received.alerts().stream()
                .anyMatch(alert -> isAtOrAfter(alert.alertedAt(), timeMillis))
            || received.observedAt() > Math.max(shownObservedAt, isExpired ? 0 : timeMillis));
  }

  private static boolean isAtOrAfter(@Nullable Long timeMillis, long minMillis) {
    return timeMillis != null && timeMillis >= minMillis;
  }
}
