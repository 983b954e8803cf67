package org.trackpicture.cli;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.Removal;
import org.trackpicture.client.Track;

/** One line of {@code watch} for a track. */
final class TrackText {
  private TrackText() {}

  /** The label is last, so that its text cannot pass for a flag. */
  static String formatTrack(Track track) {
    return String.format(
            Locale.ROOT,
            "%-20s v%-6d %-7s %-7s %20s %8s %8s %7s  age %5.1f s%s  %s",
            track.trackId(),
            track.version(),
            track.domain(),
            track.affiliation(),
            track.noFix()
                ? "no fix"
                : String.format(Locale.ROOT, "%9.5f %10.5f", track.lat(), track.lon()),
            formatQuantity(track.altM(), " m"),
            formatQuantity(track.speedMps(), " m/s"),
            formatQuantity(track.courseDeg(), " deg"),
            track.ageMs() / 1e3,
            listFlags(track).stream().map(flag -> " " + flag).collect(Collectors.joining()),
            Objects.requireNonNullElse(track.label(), ""))
        .stripTrailing();
  }

  static String formatRemoval(Removal removal) {
    return String.format(
        Locale.ROOT, "%-20s v%-6d %s", removal.trackId(), removal.version(), formatCause(removal));
  }

  private static String formatCause(Removal removal) {
    if (removal.mergedInto() != null) {
      return "merged into " + removal.mergedInto();
    }
    if (removal.unsharedBy() != null) {
      return "no longer shared by " + removal.unsharedBy();
    }
    if (removal.missed()) {
      return (removal.dropped() ? "dropped" : "dropped or left the filter")
          + " during a reconnection";
    }
    return removal.expired() ? "expired" : removal.dropped() ? "dropped" : "left the filter";
  }

  private static List<String> listFlags(Track track) {
    List<String> flags = new ArrayList<>();
    if (track.stale()) {
      flags.add("STALE");
    }
    if (track.withdrawn()) {
      flags.add("WITHDRAWN");
    }
    if (track.exercise()) {
      flags.add("EXERCISE");
    }
    if (track.unconfirmed()) {
      flags.add("UNCONFIRMED");
    }
    if (track.marking() != null) {
      flags.add("[marking " + track.marking() + "]");
    }
    for (Track.Alert alert : track.alerts()) {
      flags.add(
          "[ALERT " + alert.cotType() + (alert.orderUncertain() ? ", may be cancelled]" : "]"));
    }
    if (track.unsharedBy() != null) {
      flags.add("[an alert is no longer shared by " + track.unsharedBy() + "]");
    }
    track.conflicts().forEach(conflict -> flags.add(formatConflict(conflict)));
    if (track.validS() != null) {
      flags.add("[valid for " + track.validS() + " s]");
    }
    if (track.amendedAt() != null) {
      Instant time = Instant.ofEpochMilli(track.amendedAt()).truncatedTo(ChronoUnit.SECONDS);
      flags.add("[amended by " + track.amendedBy() + " at " + time + "]");
    }
    return flags;
  }

  private static String formatConflict(Track.Conflict conflict) {
    return Stream.of(
            conflict.domain(),
            conflict.affiliation(),
            conflict.cotType(),
            conflict.label(),
            conflict.exercise() == null ? null : "exercise " + conflict.exercise(),
            conflict.marking(),
            conflict.squawk(),
            conflict.icaoAddress(),
            conflict.team(),
            conflict.role())
        .filter(Objects::nonNull)
        .collect(Collectors.joining(", ", "[CONFLICT: " + conflict.source() + " reports ", "]"));
  }

  private static String formatQuantity(@Nullable Double value, String unit) {
    return value == null ? "-" : Math.round(value) + unit;
  }
}
