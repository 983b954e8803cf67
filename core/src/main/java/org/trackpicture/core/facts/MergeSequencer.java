package org.trackpicture.core.facts;

import java.util.List;
import java.util.Objects;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.PositionRules.Outcome;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Gives each change of a merge a version, which carries all facts of its track. */
record MergeSequencer(ClusterSettings settings, Admission admission, VersionWriter versions) {

  /** {@code request} is a {@link Request.Merge} or a {@link Request.MergeStep}. */
  Result sequenceRequest(Request request, TrackState held, long nowMillis) {
    TrackFacts facts = versions.batch.getFacts(held);
    Result result =
        request instanceof Request.Merge decision
            ? sequenceDecision(decision, held, facts, nowMillis)
            : sequenceStep((Request.MergeStep) request, held, facts, nowMillis);
    if (result instanceof Result.Saved saved && saved.version() > held.version()) {
      versions.batch.addEffect(request, saved.version());
    }
    return result;
  }

  private Result sequenceDecision(
      Request.Merge request, TrackState held, TrackFacts facts, long nowMillis) {
    if (MergeRules.isInForce(request, facts)) {
      return held.toSaved();
    }
    Result refusal = MergeRules.checkDecision(request, held, facts);
    if (refusal != null) {
      return refusal;
    }
    MergeState merge = MergeRules.decideMerge(request, facts, nowMillis);
    if (merge == null) {
      return held.toSuperseded();
    }
    TrackFacts added =
        held.attributes().findPrimaryId() == null ? TrackFacts.NONE : request.aliasFacts();
    return joinStep(new Request.MergeStep(held.id(), merge, added), held, facts, nowMillis);
  }

  private Result sequenceStep(
      Request.MergeStep step, TrackState held, TrackFacts facts, long nowMillis) {
    MergeState copy = MergedFacts.findCopy(facts, step.merge());
    boolean isAtAlias = step.merge().aliasId().isEmpty();
    boolean isRenewal =
        isAtAlias
            && held.attributes().findPrimaryId() != null
            && settings.getLastExpiryMillis(held) < nowMillis;
    boolean addsAlert =
        !isAtAlias
            && copy != null
            && copy.phase() == MergeState.Phase.MERGING
            && copy.startedAtMillis() == step.merge().startedAtMillis()
            && step.facts().events().stream()
                .anyMatch(event -> event.isAlert() && !facts.containsEvent(event.key()));
    boolean hidesAlert =
        isAtAlias
            && step.merge().phase() == MergeState.Phase.MERGED
            && !MergedFacts.coversAlerts(step.facts(), held);
    if (hidesAlert
        || (copy == null
            ? isAtAlias
            : copy.includesMerge(step.merge()) && !isRenewal && !addsAlert)) {
      return held.toSuperseded();
    }
    Result refusal = isAtAlias ? null : MergeRules.checkTransfer(step, held, facts, settings);
    return refusal != null ? refusal : joinStep(step, held, facts, nowMillis);
  }

  private Result joinStep(
      Request.MergeStep step, TrackState held, TrackFacts heldFacts, long nowMillis) {
    TrackFacts stored = versions.storePositions(held, heldFacts);
    TrackFacts joined =
        step.merge().aliasId().isEmpty()
            ? joinAtAlias(step, held, stored, nowMillis)
            : joinAtPrimary(step, held, stored, nowMillis);
    TrackFacts facts = versions.completeFacts(held, stored, joined);
    TrackState contents = TrackVersions.createContents(held.id(), held, facts, settings);
    if (contents.attributes().findPrimaryId() != null) {
      // The tombstone of an alias lasts for as long as its owner renews it.
      contents =
          contents.withAttributes(
              contents.attributes().withEarlierExpiry(nowMillis + settings.expiryMillis()));
    } else if (held.dropped() && !contents.dropped()) {
      contents =
          settings.isExpired(contents, nowMillis)
              ? contents.withDropped(true)
              : TrackVersions.markRevival(contents, facts, held, settings.precision());
    }
    return versions.writeFacts(held, contents, facts, nowMillis);
  }

  private TrackFacts joinAtAlias(
      Request.MergeStep step, TrackState held, TrackFacts heldFacts, long nowMillis) {
    TrackFacts facts = heldFacts;
    if (step.merge().primaryId().equals(MergedFacts.findPrimaryId(heldFacts))
        && !step.merge().holdsFacts()
        && step.merge().getEndMillis(Objects.requireNonNull(MergedFacts.findActiveMerge(heldFacts)))
            == 0) {
      // The origin outranks each merge that was decided about the former merged track.
      MergeState merge = step.merge();
      facts =
          facts.joinMerge(
              new MergeState(
                  merge.primaryId(),
                  merge.startedAtMillis(),
                  merge.phase(),
                  new Origin("", nowMillis),
                  false));
    }
    Position returned = step.facts().position();
    // It can be the last position of an object that the id has named before.
    boolean isOfObject =
        returned != null
            && (held.dropped()
                || IdPositions.areConsistent(
                    Objects.requireNonNull(facts.position()),
                    returned,
                    held.attributes().domain(),
                    settings));
    TrackFacts joined =
        facts.joinFacts(step.getAllFacts().withPosition(isOfObject ? returned : null));
    joined = IdReuse.endEarlierMerges(joined, heldFacts);
    if (!step.merge().isActive()) {
      joined = RestoredMerges.repeatTransfer(heldFacts, joined);
    }

    // The id of the position from before the merge can have left the primary meanwhile.
    String positionId = Scope.getAliasId(Objects.requireNonNull(joined.position()).source());
    if (MergedFacts.isMerged(joined, positionId) || !MergedFacts.isMerged(heldFacts, positionId)) {
      return joined;
    }
    List<String> keptIds = MergeTree.getIds(joined);
    Position own = isOfObject ? returned : IdPositions.findLatest(heldFacts, keptIds::contains);
    return own == null ? joined : joined.withPosition(own);
  }

  /**
   * The new object's second report can reach the primary before the step that tells of the reuse.
   */
  private static boolean wasContradictedByReuse(
      MergeState copy, MergeState ended, TrackState held, TrackFacts facts) {
    return copy.phase() == MergeState.Phase.SEPARATING
        && ended.phase() == MergeState.Phase.SEPARATING
        && copy.startedAtMillis() == ended.startedAtMillis()
        && copy.origin().operator().isEmpty()
        && !ended.isSeparatedByOperator()
        && !held.dropped()
        && IdReuse.getEndedAtMillis(facts, copy.primaryId()) < copy.startedAtMillis();
  }

  private TrackFacts joinAtPrimary(
      Request.MergeStep transfer, TrackState held, TrackFacts heldFacts, long nowMillis) {
    Request.MergeStep step = MergedFacts.removeSeparated(transfer, heldFacts);
    MergeState merge = step.merge();
    MergeState copy = MergedFacts.findCopy(heldFacts, merge);
    TrackFacts facts = heldFacts;
    if (copy != null && copy.hidesReuse(merge)) {
      copy = copy.withOrigin(Origin.NONE);
      facts = MergedFacts.replaceMerge(facts, copy);
    }
    if (copy != null && copy.isActive() && !merge.isActive()) {
      facts =
          merge.isSeparatedByOperator()
                  || (!merge.holdsFacts() && merge.startedAtMillis() == copy.startedAtMillis())
              ? MergeEndings.separateObjects(facts, copy)
              : IdReuse.reuseAliasId(facts, step);
    } else if (copy != null && wasContradictedByReuse(copy, merge, held, heldFacts)) {
      facts =
          IdReuse.reuseAliasId(
              MergedFacts.replaceMerge(facts, copy.withPhase(MergeState.Phase.MERGED)), step);
    } else if (copy != null && copy.startedAtMillis() != merge.startedAtMillis()) {
      // The decisions since the earlier merge still concern the alias.
      facts = SharedDecisions.copyToAliases(facts);
    }
    if (merge.isActive()) {
      facts = SharedDecisions.confineDrops(facts, merge.startedAtMillis());
    }
    Position position = step.facts().position();
    Request.Report report =
        admission.findReport(new Request.Facts(held.id(), step.facts()), nowMillis);
    if (report != null && position != null && position.enteredAtMillis() != 0) {
      report = report.withQuality(report.quality().withUnlimitedReach());
    }
    // The verdict's position would be rounded for a second time.
    boolean movesTrack =
        report != null
            && admission
                    .positionRules
                    .judgePosition(held, report, 0, () -> Domain.UNKNOWN)
                    .outcome()
                == Outcome.MOVES;
    TrackFacts added =
        step.getAllFacts()
            .withPosition(
                movesTrack && position != null
                    ? position.withMinTime(held.observation().time())
                    : null);
    // The track can have kept a position of this id's earlier object as its own.
    Position own = IdPositions.findLatest(facts, String::isEmpty);
    if (merge.isActive()
        && merge.primaryId().isEmpty()
        && own != null
        && !Scope.getAliasId(own.source()).isEmpty()) {
      added = added.joinMerge(merge.withPositions(own, null));
    }
    TrackFacts joined = IdPositions.storePosition(facts.joinFacts(added), position);
    // An operator's merge is answered while the alias still takes its own requests.
    return merge.isActive() && !merge.isAutomatic()
        ? joined.joinFacts(
            SharedDecisions.shareRequest(step.facts().withPosition(null), merge.aliasId(), joined))
        : joined;
  }

  /**
   * A false automatic merge would hide one of its objects. Ends the one between the ids of two
   * sources whose positions contradict each other.
   */
  void separateContradictingIds(TrackState held, String source, String otherSource) {
    TrackFacts facts = versions.batch.getFacts(held);
    MergeState merge =
        MergeChecks.findAutomaticMerge(
            facts, Scope.getAliasId(source), Scope.getAliasId(otherSource));
    if (merge != null) {
      versions.showEnding(
          held, facts, MergeEndings.separateObjects(versions.storePositions(held, facts), merge));
    }
  }

  /** The alias's owner starts the new track, once it has the facts of the earlier one. */
  void releaseAlias(TrackState held, String aliasId) {
    TrackFacts facts = versions.storePositions(held, versions.batch.getFacts(held));
    versions.showEnding(held, facts, MergeEndings.releaseId(facts, aliasId));
  }
}
