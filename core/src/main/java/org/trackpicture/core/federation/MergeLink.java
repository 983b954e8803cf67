package org.trackpicture.core.federation;

import java.util.function.UnaryOperator;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;

/**
 * Another id that is, or was, one track with an exported one. The importer stores its own decisions
 * under the id that it showed, so they follow these links.
 *
 * @param trackId the other id, or an empty text if the exporter must not name it
 * @param isAlias whether the other id is the alias of the merge
 * @param startMillis the earliest time of an amendment of the other id that concerns both
 * @param endMillis the latest such time
 */
record MergeLink(
    String trackId,
    boolean isAlias,
    ImportedMerges.State state,
    long mergedAtMillis,
    long startMillis,
    long endMillis) {
  boolean isActive() {
    return state == ImportedMerges.State.ACTIVE;
  }

  MergeLink convertId(UnaryOperator<String> converter) {
    return trackId.isEmpty()
        ? this
        : new MergeLink(
            converter.apply(trackId), isAlias, state, mergedAtMillis, startMillis, endMillis);
  }

  /** Returns what the importer's operators have decided in this link's period. */
  Decisions selectLocalDecisions(Decisions decisions) {
    UnaryOperator<Origin> selectOrigin =
        origin -> origin.decidedAtMillis() > endMillis ? Origin.NONE : origin;
    Decisions selected =
        decisions.withOrigins(
            selectOrigin.apply(decisions.affiliationOrigin()),
            selectOrigin.apply(decisions.labelOrigin()));
    return FederatedFacts.selectLocalDecisions(selected).selectSince(Math.max(1, startMillis));
  }
}
