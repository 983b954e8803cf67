package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.ExportedEvents;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.facts.ImportedMerges.Merge;
import org.trackpicture.core.facts.ImportedMerges.State;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;

/**
 * Passes this cluster's decisions along the {@link MergeLink}s of an import. They become part of
 * the federate's scope, so no local fact changes and nothing is exported.
 *
 * @param findFacts returns the facts of an import in the picture
 * @param findMerges returns the record of an import, with what is still being submitted
 * @param findHolderIds returns the imports whose record has a merge
 */
record ImportedLinks(
    String source,
    Function<String, TrackFacts> findFacts,
    Function<String, ImportedMerges> findMerges,
    Function<ImportedMerges.Key, Collection<String>> findHolderIds) {

  /** The import's {@code statement} with what it inherits, and its record. */
  record Inheritance(Statement statement, ImportedMerges merges) {}

  /** Adds the amendments of the linked imports, and the end of each alert that has ended there. */
  Inheritance inheritDecisions(String trackId, Statement statement, ImportedMerges held) {
    if (!statement.isSupported() || (statement.links().isEmpty() && held.merges().isEmpty())) {
      return new Inheritance(statement, held);
    }
    ImportedMerges merges = held;
    TrackFacts facts = statement.decisions();
    Decisions inherited = Decisions.NONE;
    List<ImportedMerges.Key> linkedKeys = new ArrayList<>();
    for (MergeLink link : statement.links()) {
      for (ImportedMerges.Key key : findKeys(trackId, link, statement.links(), held)) {
        Decisions decisions = Decisions.NONE;
        for (String otherId : findOtherIds(trackId, link, key)) {
          TrackFacts other = findFacts.apply(otherId);
          decisions = decisions.mergeAmendments(readDecisions(link, otherId, other));
          facts =
              endAlerts(
                  facts,
                  link.state() == State.REUSED || (link.isAlias() && !link.isActive())
                      ? removeEndMarks(other)
                      : other);
        }
        Merge merge =
            held.merges().stream()
                .filter(stored -> stored.key().equals(key))
                .reduce(new Merge(key, link.state(), decisions), Merge::joinMerge);
        merges = merges.joinMerge(merge);
        inherited = inherited.mergeAmendments(selectInherited(merge, link));
        linkedKeys.add(key);
      }
    }
    // Another merge of the same ids, or the import's reuse, has replaced these at the origin.
    for (Merge merge : held.merges()) {
      if (merge.state() == State.ACTIVE && !linkedKeys.contains(merge.key())) {
        merges = merges.joinMerge(new Merge(merge.key(), State.ENDED, Decisions.NONE));
      }
    }
    return new Inheritance(statement.withDecisions(addAmendments(facts, inherited)), merges);
  }

  /** An alias without a name is one that an earlier statement has named with that time. */
  private static List<ImportedMerges.Key> findKeys(
      String trackId, MergeLink link, List<MergeLink> links, ImportedMerges held) {
    if (!link.isAlias() || !link.trackId().isEmpty()) {
      return List.of(createKey(trackId, link));
    }
    return held.merges().stream()
        .map(Merge::key)
        .filter(key -> key.mergedAtMillis() == link.mergedAtMillis())
        .filter(key -> links.stream().noneMatch(other -> createKey(trackId, other).equals(key)))
        .toList();
  }

  private static ImportedMerges.Key createKey(String trackId, MergeLink link) {
    return ImportedMerges.Key.of(link.mergedAtMillis(), link.isAlias() ? link.trackId() : trackId);
  }

  /**
   * The exporter names no id that it has stopped sharing, but the import of that id has the key.
   */
  private List<String> findOtherIds(String trackId, MergeLink link, ImportedMerges.Key key) {
    return link.trackId().isEmpty()
        ? findHolderIds.apply(key).stream().filter(id -> !id.equals(trackId)).toList()
        : List.of(link.trackId());
  }

  private Decisions readDecisions(MergeLink link, String otherId, TrackFacts other) {
    List<Decisions> candidates = new ArrayList<>();
    if (other.findSource(source) != null) {
      candidates.add(Statement.findDecisions(other, Scope.ofSource(source)));
      candidates.add(Statement.findDecisions(other, Scope.OWN));
    }
    if (!link.isActive()) {
      candidates.add(findMerges.apply(otherId).formerDecisions());
    }
    return candidates.stream()
        .map(link::selectLocalDecisions)
        .reduce(Decisions.NONE, Decisions::mergeAmendments);
  }

  /** A clearing before a merge did not concern the other id. */
  private static Decisions selectInherited(Merge merge, MergeLink link) {
    Decisions sinceMerge = merge.decisions().selectSince(link.mergedAtMillis());
    return merge.state() == State.SEPARATED
        ? sinceMerge
        : merge.decisions().removeClearings().mergeAmendments(sinceMerge);
  }

  private TrackFacts addAmendments(TrackFacts facts, Decisions inherited) {
    if (inherited.equals(Decisions.NONE)) {
      return facts;
    }
    // On a tie, the federate only returns the same decision.
    Scope scope = Scope.ofSource(source);
    Decisions stated = Statement.findDecisions(facts, scope);
    Decisions later =
        stated
            .withOrigins(
                selectLater(stated.affiliationOrigin(), inherited.affiliationOrigin()),
                selectLater(stated.labelOrigin(), inherited.labelOrigin()))
            .selectSince(1);
    Decisions combined =
        inherited.removeClearings().inheritFrom(later).inheritFrom(inherited).inheritFrom(stated);
    return facts.withAmendments(List.of(new Amendments(scope, combined)));
  }

  private static Origin selectLater(Origin stated, Origin inherited) {
    return stated.decidedAtMillis() > inherited.decidedAtMillis() ? stated : Origin.NONE;
  }

  /** A feed's reuse passes an alert to the other id, and marks it as ended under the reused one. */
  private static TrackFacts removeEndMarks(TrackFacts facts) {
    return facts.withEvents(
        facts.events().stream().map(event -> event.withUntil(event.untilMillis(), false)).toList());
  }

  /** The owner shortens the validity of an ended alert by 1 ms, to keep that reversible. */
  private static TrackFacts endAlerts(TrackFacts stated, TrackFacts other) {
    return stated.events().stream()
        .filter(alert -> alert.isAlert() && !alert.isExpired() && isEndedLocally(alert, other))
        .map(alert -> alert.withUntil(alert.untilMillis() + 1, true))
        .reduce(stated, TrackFacts::joinEvent, TrackFacts::joinFacts);
  }

  /** The federate's own retraction or omission of {@code stated} is no ending. */
  private static boolean isEndedLocally(Event stated, TrackFacts other) {
    Scope scope = stated.key().scope();
    TrackFacts local =
        other
            .selectEvents(event -> !event.key().scope().equals(scope))
            .withDrops(other.drops().stream().filter(drop -> !drop.scope().equals(scope)).toList());
    return other.events().stream()
        .filter(held -> held.key().equals(stated.key()))
        .map(
            held ->
                held.withUntil(
                    stated.untilMillis(),
                    held.isExpired() && held.untilMillis() >= stated.untilMillis()))
        .anyMatch(
            held ->
                ExportedEvents.markEndedAlerts(local.joinEvent(held))
                    .events()
                    .contains(held.toExpired()));
  }
}
