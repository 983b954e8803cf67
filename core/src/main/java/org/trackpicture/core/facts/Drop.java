package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.function.UnaryOperator;
import org.trackpicture.core.track.Origin;

/**
 * The latest drop by an operator, or the latest other one. It ends the reports and claims up to
 * {@code droppedAtMillis}.
 *
 * @param origin who dropped the track and the time that they stated, or {@link Origin#NONE} if the
 *     owner has ended an earlier object with this id
 * @param isDeferred whether it would have removed a track that was amended later. It then applies
 *     only once a report follows it, or an alert keeps the track live.
 */
public record Drop(
    Scope scope, boolean isByOperator, long droppedAtMillis, Origin origin, boolean isDeferred) {
  static final Comparator<Drop> KEY_ORDER =
      Comparator.comparing(Drop::scope)
          .thenComparing(Drop::isByOperator)
          .thenComparing(Drop::isDeferred);

  public Drop(Scope scope, boolean isByOperator, long droppedAtMillis, Origin origin) {
    this(scope, isByOperator, droppedAtMillis, origin, false);
  }

  Drop withDeferred(boolean newIsDeferred) {
    return new Drop(scope, isByOperator, droppedAtMillis, origin, newIsDeferred);
  }

  Drop moveDrop(UnaryOperator<Scope> moveScope) {
    return new Drop(moveScope.apply(scope), isByOperator, droppedAtMillis, origin, isDeferred);
  }

  Drop joinDrop(Drop other) {
    return new Drop(
        scope,
        isByOperator,
        Math.max(droppedAtMillis, other.droppedAtMillis),
        origin.compareTo(other.origin) >= 0 ? origin : other.origin,
        isDeferred);
  }
}
