package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.wire.Hashes;

/**
 * What an import keeps of the merges at its origin, from cluster version 8 on. It is part of the
 * federate's retraction, and unlike the scope's other facts it outlasts each statement.
 *
 * @param merges sorted by their keys
 * @param primaryId the import into which the federate had merged this one when it retracted it, or
 *     an empty text
 * @param steppedBackAtMillis the time of the last statement that could replace a later position
 * @param formerDecisions the local amendments that reuses of the id have ended
 */
public record ImportedMerges(
    List<Merge> merges, String primaryId, long steppedBackAtMillis, Decisions formerDecisions) {
  public static final ImportedMerges NONE = new ImportedMerges(List.of(), "", 0, Decisions.NONE);

  private static final Comparator<Merge> KEY_ORDER =
      Comparator.comparing(
          Merge::key,
          Comparator.comparingLong(Key::mergedAtMillis).thenComparingLong(Key::aliasHash));

  /** A state only advances. Ordinals are part of the disk and wire formats. */
  public enum State {
    ACTIVE,
    /** The other id has expired, or the cause of the end is unknown. */
    ENDED,
    /** The two ids name different objects. */
    SEPARATED,
    /** The other id was reused, so the import continues the object of both. */
    REUSED
  }

  /** Both imports of a merge store it under the same key. */
  public record Key(long mergedAtMillis, long aliasHash) {
    public static Key of(long mergedAtMillis, String aliasId) {
      return new Key(mergedAtMillis, Hashes.hashText(aliasId));
    }
  }

  /** {@code decisions} are the local amendments of the other import that concern this one. */
  public record Merge(Key key, State state, Decisions decisions) {
    public Merge joinMerge(Merge other) {
      return new Merge(
          key,
          state.compareTo(other.state) >= 0 ? state : other.state,
          decisions.mergeAmendments(other.decisions));
    }
  }

  /** Returns the record of the federate's {@code scope} in {@code facts}. */
  public static ImportedMerges fromFacts(TrackFacts facts, Scope scope) {
    for (int index = 0; index < facts.drops().size(); index++) {
      Drop drop = facts.drops().get(index);
      if (drop.importedMerges() != null && drop.scope().equals(scope)) {
        return drop.importedMerges();
      }
    }
    return NONE;
  }

  /** Returns the time at which a federate has last returned the track to an earlier position. */
  public static long getSteppedBackAtMillis(TrackFacts facts) {
    long timeMillis = 0;
    for (int index = 0; index < facts.drops().size(); index++) {
      ImportedMerges held = facts.drops().get(index).importedMerges();
      timeMillis = Math.max(timeMillis, held == null ? 0 : held.steppedBackAtMillis);
    }
    return timeMillis;
  }

  /** Returns the import that continues the retracted one with {@code facts}, or an empty text. */
  public static String getPrimaryId(TrackFacts facts) {
    return facts.drops().stream()
        .filter(drop -> drop.scope().trackId().isEmpty() && drop.importedMerges() != null)
        .filter(drop -> FederatedFacts.isRetracted(facts, drop.scope()))
        .map(drop -> Objects.requireNonNull(drop.importedMerges()).primaryId)
        .max(Comparator.naturalOrder())
        .orElse("");
  }

  /** Returns {@code facts} with this record in the retraction of {@code scope}. */
  public TrackFacts addTo(TrackFacts facts, Scope scope) {
    long timeMillis = FederatedFacts.getRetractedAtMillis(facts, scope);
    return equals(NONE)
        ? facts
        : facts.joinDrop(Drop.createRetraction(scope, timeMillis, /* importedMerges= */ this));
  }

  /** Beyond the limit, the oldest merges go first, and those with amendments last. */
  public ImportedMerges joinMerges(ImportedMerges other) {
    Comparator<Merge> evictionOrder =
        Comparator.<Merge, Boolean>comparing(merge -> !merge.decisions.equals(Decisions.NONE))
            .thenComparing(KEY_ORDER);
    return new ImportedMerges(
        TrackFacts.joinLists(merges, other.merges, KEY_ORDER, Merge::joinMerge).stream()
            .sorted(evictionOrder.reversed())
            .limit(FactLimits.MAX_MERGE_COUNT)
            .sorted(KEY_ORDER)
            .toList(),
        primaryId.compareTo(other.primaryId) >= 0 ? primaryId : other.primaryId,
        Math.max(steppedBackAtMillis, other.steppedBackAtMillis),
        formerDecisions.mergeAmendments(other.formerDecisions));
  }

  /** Returns whether a merge that is active here has ended in {@code later}. */
  public boolean hasEndedIn(ImportedMerges later) {
    return later.merges.stream()
        .filter(merge -> merge.state != State.ACTIVE)
        .anyMatch(
            ended ->
                merges.stream()
                    .anyMatch(merge -> merge.state == State.ACTIVE && merge.key.equals(ended.key)));
  }

  public ImportedMerges joinMerge(Merge merge) {
    return joinMerges(new ImportedMerges(List.of(merge), "", 0, Decisions.NONE));
  }

  public ImportedMerges joinFormerDecisions(Decisions decisions) {
    return joinMerges(new ImportedMerges(List.of(), "", 0, decisions));
  }

  public ImportedMerges withPrimaryId(String newPrimaryId) {
    return new ImportedMerges(merges, newPrimaryId, steppedBackAtMillis, formerDecisions);
  }

  public ImportedMerges withSteppedBackAt(long timeMillis) {
    return new ImportedMerges(merges, primaryId, timeMillis, formerDecisions);
  }
}
