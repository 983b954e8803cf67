package org.trackpicture.core.facts;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Interned;

/**
 * Where a source has observed a track.
 *
 * @param enteredAtMillis the decision time of a manual entry, or 0
 * @param hasFix false for the placeholder of a track that no source has located
 */
public record Position(
    Observation observation,
    Quality quality,
    @Interned String source,
    long enteredAtMillis,
    boolean hasFix) {
  /** The order in which an owner replaces positions. */
  static final Comparator<Position> TIME_ORDER =
      Comparator.comparing(Position::hasFix)
          .thenComparingLong(position -> position.observation.time())
          .thenComparingLong(Position::enteredAtMillis);

  private static final Comparator<Position> TOTAL_ORDER =
      TIME_ORDER.thenComparing(Position::toString);

  /** Returns the position of {@code version}. It has a fix if {@code isReported}, even at 0, 0. */
  public static Position fromVersion(TrackState version, boolean isReported) {
    Attributes attributes = version.attributes();
    return new Position(
        version.observation(),
        attributes.quality(),
        attributes.source(),
        attributes.lineage().enteredAtMillis(),
        isReported || version.observation().hasFix(attributes.quality()));
  }

  static @Nullable Position joinPositions(@Nullable Position first, @Nullable Position second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return first.equals(second) || TOTAL_ORDER.compare(first, second) >= 0 ? first : second;
  }

  /** Returns a {@code position} of the track {@code fromId} as the track {@code toId} holds it. */
  static @Nullable Position movePosition(@Nullable Position position, String fromId, String toId) {
    return position == null
        ? null
        : position.withSource(MergedFacts.moveSource(position.source, fromId, toId));
  }

  public Position withSource(String newSource) {
    return new Position(observation, quality, newSource, enteredAtMillis, hasFix);
  }

  public Position withObservation(Observation newObservation, Quality newQuality) {
    return new Position(newObservation, newQuality, source, enteredAtMillis, hasFix);
  }

  /** Returns this position, undated at {@code minTime} if it is earlier. */
  public Position toUndatedAt(long minTime) {
    return minTime <= observation.time()
        ? this
        : withObservation(observation.withTime(minTime), quality.withUndated());
  }

  /** Returns this position, dated no earlier than {@code minTime}. */
  public Position withMinTime(long minTime) {
    return minTime <= observation.time()
        ? this
        : withObservation(observation.withTime(minTime), quality);
  }
}
