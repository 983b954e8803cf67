package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Origin;

/**
 * The latest drop by an operator, or the latest other one. It ends the reports and claims up to
 * {@code droppedAtMillis}.
 *
 * @param origin who dropped the track and the time that they stated, or {@link Origin#NONE} if the
 *     owner has ended an earlier object with this id
 * @param isDeferred whether it would have removed a track that was amended later. It then applies
 *     only once a report follows it, or an alert keeps the track live.
 * @param importedMerges of a federate's retraction, or null
 * @param formerStartMillis when the last object began that a reuse has ended during a merge, or 0
 */
public record Drop(
    Scope scope,
    boolean isByOperator,
    long droppedAtMillis,
    Origin origin,
    boolean isDeferred,
    @Nullable ImportedMerges importedMerges,
    long formerStartMillis) {
  static final Comparator<Drop> KEY_ORDER =
      Comparator.comparing(Drop::scope)
          .thenComparing(Drop::isByOperator)
          .thenComparing(Drop::isDeferred);

  public Drop(Scope scope, boolean isByOperator, long droppedAtMillis, Origin origin) {
    this(scope, isByOperator, droppedAtMillis, origin, false, null, 0);
  }

  static Drop createRetraction(Scope scope, long timeMillis, ImportedMerges importedMerges) {
    return new Drop(scope, false, timeMillis, Origin.NONE, false, importedMerges, 0);
  }

  Drop withDeferred(boolean newIsDeferred) {
    return new Drop(
        scope,
        isByOperator,
        droppedAtMillis,
        origin,
        newIsDeferred,
        importedMerges,
        formerStartMillis);
  }

  /** Returns this drop without what cluster version 8 adds. */
  Drop toLegacyForm() {
    return new Drop(scope, isByOperator, droppedAtMillis, origin, isDeferred, null, 0);
  }

  Drop moveDrop(UnaryOperator<Scope> moveScope) {
    return new Drop(
        moveScope.apply(scope),
        isByOperator,
        droppedAtMillis,
        origin,
        isDeferred,
        importedMerges,
        formerStartMillis);
  }

  Drop joinDrop(Drop other) {
    long timeMillis = Math.max(droppedAtMillis, other.droppedAtMillis);
    ImportedMerges merges =
        importedMerges == null && other.importedMerges == null
            ? ImportedMerges.NONE
            : getMergesAt(timeMillis).joinMerges(other.getMergesAt(timeMillis));
    return new Drop(
        scope,
        isByOperator,
        timeMillis,
        origin.compareTo(other.origin) >= 0 ? origin : other.origin,
        isDeferred,
        merges.equals(ImportedMerges.NONE) ? null : merges,
        Math.max(formerStartMillis, other.formerStartMillis));
  }

  /** Only the latest retraction names a primary. */
  private ImportedMerges getMergesAt(long timeMillis) {
    ImportedMerges merges = Objects.requireNonNullElse(importedMerges, ImportedMerges.NONE);
    return droppedAtMillis < timeMillis ? merges.withPrimaryId("") : merges;
  }
}
