package org.trackpicture.core.facts;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.PositionRules.Outcome;
import org.trackpicture.core.facts.PositionRules.Verdict;
import org.trackpicture.core.track.Domain;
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
    Request.Report report =
        admission.findReport(new Request.Facts(held.id(), step.facts()), nowMillis);
    Verdict verdict =
        report == null
            ? Verdict.KEEPS
            : admission.positionRules.judgePosition(held, report, 0, () -> Domain.UNKNOWN);
    // The verdict's position would be rounded for a second time.
    Position position = verdict.outcome() == Outcome.MOVES ? step.facts().position() : null;
    TrackFacts added =
        step.getAllFacts()
            .withPosition(
                position == null ? null : position.withMinTime(held.observation().time()));
    TrackFacts facts =
        FactLimits.limitFacts(
            MergedFacts.keepOwnPosition(heldFacts, heldFacts.joinFacts(added)), settings);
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
              : TrackVersions.markRevival(contents, facts);
    }
    return versions.writeFacts(held, contents, facts, nowMillis);
  }

  /** A false automatic merge would hide one of its objects, whose reports are refused. */
  void onImplausibleReport(TrackState held, String source) {
    if (held.attributes().getMerges().isEmpty()) {
      return;
    }
    TrackFacts facts = versions.batch.getFacts(held);
    TrackFacts ending = MergeRules.endContradictedMerge(facts, source, held.attributes().source());
    if (!ending.merges().isEmpty()) {
      versions.showFacts(held, held, facts.joinFacts(ending));
    }
  }
}
