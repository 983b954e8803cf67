package org.trackpicture.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The rule that keeps a shown track from going back, in version and in observation time. */
final class TrackOrder {
  private static final List<String> OBSERVATION_FIELDS =
      List.of(
          "observed_at",
          "lat",
          "lon",
          "alt_m",
          "speed_mps",
          "course_deg",
          "accuracy_m",
          "alt_accuracy_m",
          "speed_accuracy_mps",
          "course_accuracy_deg",
          "valid_s",
          "alt_reference",
          "undated",
          "no_fix",
          "source");

  /** The ages above which a post calls a track without {@code valid_s} stale. */
  private static final long AIR_STALE_AFTER_MILLIS = 15_000;

  private static final long SEA_STALE_AFTER_MILLIS = 400_000;
  private static final long DEFAULT_STALE_AFTER_MILLIS = 60_000;

  /** A merged track can keep the position of one source while another's is this much later. */
  private static final long MAX_CLOCK_DIFFERENCE_MILLIS = 5_000;

  private TrackOrder() {}

  /**
   * Returns what replaces {@code shown} when a post sends {@code received}, or nothing. After a
   * forced recovery a higher version can have an older position. Such a version keeps the shown
   * one. A post marks one and the same version as unconfirmed until it has caught up.
   */
  static Optional<Track> findSuccessor(Track shown, Track received) {
    boolean isSuccessor =
        received.version() == shown.version()
            ? received.unconfirmed() != shown.unconfirmed()
            : received.version() > shown.version();
    return isSuccessor ? Optional.of(holdPosition(shown, received)) : Optional.empty();
  }

  /** Returns whether {@code alias} is later than a {@code primary} that lists it, so separated. */
  static boolean followsMerge(Track alias, Track primary) {
    return alias.observedAt() > primary.observedAt() + MAX_CLOCK_DIFFERENCE_MILLIS;
  }

  /**
   * Returns {@code received}, with the position of {@code shown} if that is later. After a
   * separation, that position can be the former alias's.
   */
  static Track holdPosition(Track shown, Track received) {
    if (received.observedAt() >= shown.observedAt()
        || Objects.requireNonNullElse(received.steppedBackAt(), 0L)
            > Objects.requireNonNullElse(shown.steppedBackAt(), 0L)
        || !received.mergedIds().containsAll(shown.mergedIds())) {
      return received;
    }
    ObjectNode merged =
        Json.convertToTree(received).remove(OBSERVATION_FIELDS).put("position_held", true);
    merged.setAll(Json.convertToTree(shown).retain(OBSERVATION_FIELDS));
    return updateAge(Json.MAPPER.convertValue(merged, Track.class), received);
  }

  /** Returns {@code track} with its age at the time when a post sent {@code received}. */
  static Track updateAge(Track track, Track received) {
    long ageMillis = received.observedAt() + received.ageMs() - track.observedAt();
    return Json.MAPPER.convertValue(
        Json.convertToTree(track)
            .put("age_ms", Math.max(0, ageMillis))
            .put("stale", track.withdrawn() || ageMillis > getStaleAfterMillis(track)),
        Track.class);
  }

  private static long getStaleAfterMillis(Track track) {
    if (track.validS() != null) {
      return track.validS() * 1_000L;
    }
    if ("air".equals(track.domain())) {
      return AIR_STALE_AFTER_MILLIS;
    }
    return "sea".equals(track.domain()) ? SEA_STALE_AFTER_MILLIS : DEFAULT_STALE_AFTER_MILLIS;
  }
}
