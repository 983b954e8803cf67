package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.ExportedEvents;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;

/**
 * Another import that is, or was, one track with an import at its origin. The importer stores its
 * own decisions under the id that it showed, so they follow these links.
 *
 * @param trackId the other import's id in this cluster
 * @param startMillis the earliest time of an amendment that concerns both ids
 * @param endMillis the latest such time
 */
record MergeLink(String trackId, long startMillis, long endMillis) {
  private static final int MAX_COUNT = 32;

  /** Reads the merges that {@link ExportRules#addMerges} has added to {@code received}. */
  static List<MergeLink> readLinks(Statement received, UnaryOperator<String> convertId) {
    return received.decisions().merges().stream()
        .limit(MAX_COUNT)
        .map(merge -> createLink(merge, convertId))
        .toList();
  }

  private static MergeLink createLink(MergeState merge, UnaryOperator<String> convertId) {
    return merge.isActive()
        ? new MergeLink(convertId.apply(merge.aliasId()), merge.startedAtMillis(), Long.MAX_VALUE)
        : new MergeLink(
            convertId.apply(merge.primaryId()),
            merge.startedAtMillis(),
            merge.origin().decidedAtMillis());
  }

  /**
   * Returns {@code statement} with this cluster's amendments of the linked imports, and with the
   * end of each alert that it has ended there. They become part of the federate's scope, so no
   * local fact changes and nothing is exported.
   *
   * @param held the import's facts, which keep what it has inherited from a collected tombstone
   * @param findFormerDecisions returns the local amendments that the last reuse of an id has ended
   */
  static Statement inheritDecisions(
      Statement statement,
      String source,
      List<MergeLink> links,
      TrackFacts held,
      Function<String, TrackFacts> findFacts,
      Function<String, Decisions> findFormerDecisions) {
    if (links.isEmpty() || !statement.isSupported()) {
      return statement;
    }
    Scope scope = Scope.ofSource(source);
    TrackFacts facts = statement.decisions();
    Decisions inherited = Decisions.NONE;
    for (MergeLink link : links) {
      TrackFacts other = findFacts.apply(link.trackId);
      List<Decisions> candidates = new ArrayList<>(List.of(Statement.findDecisions(held, scope)));
      if (other.findSource(source) != null) {
        candidates.add(Statement.findDecisions(other, scope));
        candidates.add(Statement.findDecisions(other, Scope.OWN));
      }
      if (link.endMillis != Long.MAX_VALUE) {
        candidates.add(findFormerDecisions.apply(link.trackId));
      }
      for (Decisions candidate : candidates) {
        inherited = inherited.mergeAmendments(link.selectLocalDecisions(candidate));
      }
      for (Event alert : statement.decisions().events()) {
        if (alert.isAlert() && !alert.isExpired() && isEndedLocally(alert, other)) {
          // The owner shortens the validity of an ended alert by 1 ms, to keep that reversible.
          facts = facts.joinEvent(alert.withUntil(alert.untilMillis() + 1, true));
        }
      }
    }
    if (inherited.equals(Decisions.NONE)) {
      return statement.withDecisions(facts);
    }
    // On a tie, the federate only returns the same decision.
    Decisions stated = Statement.findDecisions(facts, scope);
    Decisions later =
        stated
            .withOrigins(
                selectLater(stated.affiliationOrigin(), inherited.affiliationOrigin()),
                selectLater(stated.labelOrigin(), inherited.labelOrigin()))
            .selectSince(1);
    Decisions combined =
        inherited.removeClearings().inheritFrom(later).inheritFrom(inherited).inheritFrom(stated);
    return statement.withDecisions(facts.withAmendments(List.of(new Amendments(scope, combined))));
  }

  private static Origin selectLater(Origin stated, Origin inherited) {
    return stated.decidedAtMillis() > inherited.decidedAtMillis() ? stated : Origin.NONE;
  }

  /** A clearing before a merge did not concern the other id. */
  private Decisions selectLocalDecisions(Decisions decisions) {
    UnaryOperator<Origin> selectOrigin =
        origin -> origin.decidedAtMillis() > endMillis ? Origin.NONE : origin;
    Decisions selected =
        decisions.withOrigins(
            selectOrigin.apply(decisions.affiliationOrigin()),
            selectOrigin.apply(decisions.labelOrigin()));
    selected = FederatedFacts.selectLocalDecisions(selected).selectSince(Math.max(1, startMillis));
    return endMillis == Long.MAX_VALUE ? selected.removeClearings() : selected;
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
