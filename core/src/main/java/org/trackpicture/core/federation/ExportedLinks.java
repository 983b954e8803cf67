package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.FormerMerges;
import org.trackpicture.core.facts.ImportedMerges.State;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.TrackState;

/**
 * States the merges of an exported track's object. A link names only one of this cluster's own
 * aliases, or another id that is exported too.
 *
 * @param findTrack returns the state of an id, or null
 * @param findPrimary returns the track that takes the requests for an id, or null
 */
record ExportedLinks(
    ExportRules rules,
    Function<String, @Nullable TrackState> findTrack,
    Function<String, @Nullable TrackState> findPrimary) {

  /** Returns {@code track}, which was selected for {@code state}, with its links. */
  ExportedTrack addLinks(ExportedTrack track, TrackState state) {
    TrackFacts facts = getFacts(state);
    if (facts.merges().isEmpty() || !track.statement().isSupported()) {
      return track;
    }
    long reusedAtMillis = getReusedAtMillis(facts);
    List<MergeLink> links = new ArrayList<>();
    for (MergeState merge : facts.merges()) {
      String aliasId = merge.aliasId();
      if (!merge.isActive()) {
        if (merge.startedAtMillis() > reusedAtMillis) {
          links.add(aliasId.isEmpty() ? linkFormerPrimary(merge) : linkFormerAlias(merge));
        }
      } else if (!aliasId.isEmpty()
          && MergedFacts.isMerged(facts, aliasId)
          && rules.canNameAlias(aliasId, state)) {
        long startMillis = FederatedFacts.getObjectStartMillis(facts, new Scope("", aliasId));
        links.add(
            new MergeLink(
                aliasId, true, State.ACTIVE, merge.startedAtMillis(), startMillis, Long.MAX_VALUE));
      }
    }
    return new ExportedTrack(
        track.id(), track.statement().withLinks(List.copyOf(links)), track.position());
  }

  /** The alias continues the object of a reused primary, with its amendments from before. */
  private MergeLink linkFormerPrimary(MergeState merge) {
    // The record of a former merge qualifies that id.
    String primaryId = Scope.getSourceName(merge.primaryId());
    TrackFacts primary = getFacts(findTrack.apply(primaryId));
    long reusedAtMillis = FederatedFacts.getObjectStartMillis(primary, Scope.OWN);
    long endMillis = merge.origin().decidedAtMillis();
    boolean isReused =
        !merge.isSeparatedByOperator()
            && !FormerMerges.isRecord(merge)
            && merge.startedAtMillis() <= reusedAtMillis
            // The new object's sensor can have a leading clock.
            && reusedAtMillis <= endMillis + ClusterSettings.MAX_FUTURE_MILLIS;
    return new MergeLink(
        getExportedId(findPrimary.apply(primaryId)),
        false,
        isReused ? State.REUSED : State.SEPARATED,
        merge.startedAtMillis(),
        isReused ? getFormerStartMillis(primary) : merge.startedAtMillis(),
        endMillis);
  }

  /** The importer needs the id of a former alias only if the track continues its object. */
  private MergeLink linkFormerAlias(MergeState merge) {
    TrackState alias = findTrack.apply(merge.aliasId());
    TrackFacts facts = getFacts(alias);
    long mergedAtMillis = merge.startedAtMillis();
    // A reuse after the end of a merge gives the alias's copy a later start.
    MergeState copy =
        facts.merges().stream()
            .filter(own -> own.aliasId().isEmpty() && own.startedAtMillis() == mergedAtMillis)
            .findAny()
            .orElse(null);
    if (!merge.isSeparatedByOperator()
        && copy != null
        && getReusedAtMillis(facts) >= mergedAtMillis) {
      return new MergeLink(
          getExportedId(alias),
          true,
          State.REUSED,
          mergedAtMillis,
          getFormerStartMillis(facts),
          copy.origin().decidedAtMillis());
    }
    // The cause is unknown until the separation is complete.
    boolean hasEnded =
        !merge.isSeparatedByOperator()
            && (merge.phase() == Phase.SEPARATING
                || alias == null
                || alias.isExpired()
                || FederatedFacts.getObjectStartMillis(facts, Scope.OWN) >= mergedAtMillis);
    return new MergeLink("", true, hasEnded ? State.ENDED : State.SEPARATED, mergedAtMillis, 0, 0);
  }

  /** Returns an empty text unless the filter and the markings let it cross, even if dropped. */
  private String getExportedId(@Nullable TrackState state) {
    return state == null || rules.selectExport(state).statement().equals(Statement.RETRACTION)
        ? ""
        : state.id();
  }

  /** A reuse clears both amended values, unlike a return after an expiry. */
  private static long getReusedAtMillis(TrackFacts facts) {
    Decisions amended = Statement.findDecisions(facts, Scope.OWN);
    return Math.min(
        FederatedFacts.getObjectStartMillis(facts, Scope.OWN),
        Math.min(
            amended.affiliationOrigin().decidedAtMillis(),
            amended.labelOrigin().decidedAtMillis()));
  }

  private static long getFormerStartMillis(TrackFacts facts) {
    return facts.drops().stream()
        .filter(drop -> drop.scope().equals(Scope.OWN))
        .mapToLong(Drop::formerStartMillis)
        .reduce(0, Math::max);
  }

  private static TrackFacts getFacts(@Nullable TrackState state) {
    return state == null ? TrackFacts.NONE : state.attributes().facts().explicitFacts();
  }
}
