package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalDetail.Template;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** The part of admission that starts, advances and ends merges. */
final class MergeRules {
  private MergeRules() {}

  /** Returns the refusal of a request that another track must take, or null. */
  static @Nullable Result checkRoute(Request request, @Nullable TrackState held) {
    TrackFacts facts = held == null ? TrackFacts.NONE : held.attributes().facts().explicitFacts();
    String primaryId = MergedFacts.findPrimaryId(facts);
    if (primaryId != null) {
      return createRedirection(primaryId);
    }
    String aliasId = Scope.getAliasId(getSource(request));
    return aliasId.isEmpty() || (MergedFacts.isMerged(facts, aliasId) && !awaitsAliases(facts))
        ? null
        : createRedirection("");
  }

  /**
   * Until its own separation is complete, a track cannot know whether its aliases have left it at
   * its former primary. It would delete what it accepted for those.
   */
  private static boolean awaitsAliases(TrackFacts facts) {
    return MergedFacts.isSeparating(facts)
        && facts.merges().stream()
            .anyMatch(merge -> !merge.aliasId().isEmpty() && merge.isActive());
  }

  /** Returns the source or the operator of {@code request}, with the alias that it has named. */
  static String getSource(Request request) {
    if (request instanceof Request.Report report) {
      return report.source();
    }
    if (request instanceof Request.Facts submitted) {
      return Stream.concat(
              submitted.facts().sources().stream().map(SourceFacts::source),
              submitted.facts().events().stream().map(event -> event.sources().get(0)))
          .findFirst()
          .orElse("");
    }
    return request instanceof Request.Withdrawal withdrawal
        ? withdrawal.source()
        : request instanceof Request.Dated dated ? dated.origin().operator() : "";
  }

  static Result createRedirection(String trackId) {
    return new Result.Refused(
        RefusalReason.INVALID, new RefusalDetail(Template.REDIRECTION, List.of(), trackId));
  }

  /** Returns the result of {@code request} if the alias {@code held} does not take it, or null. */
  static @Nullable Result checkDecision(Request.Merge request, TrackState held, TrackFacts facts) {
    if (request.separates()) {
      return getOwnMerges(facts).findAny().isPresent()
          ? null
          : createRefusal("track_id " + held.id() + " is not an alias");
    }
    // A new merge with the same primary would replace the separation, which must fetch the facts.
    if (awaitsAliases(facts)
        || getOwnMerges(facts)
            .anyMatch(
                merge ->
                    merge.phase() == Phase.SEPARATING
                        && merge.primaryId().equals(request.otherId()))) {
      return refuseWhileSeparating(held);
    }
    MergeState active = MergedFacts.findActiveMerge(facts);
    if (active == null) {
      return held.dropped() ? RequestLimits.refuseUnknownTrack(held.id()) : null;
    }
    if (active.primaryId().equals(request.otherId()) || request.isAutomatic()) {
      return null;
    }
    // A decision never reaches a track that was merged with its id later.
    return request.origin().decidedAtMillis() < active.startedAtMillis()
        ? held.toSuperseded()
        : createRedirection(active.primaryId());
  }

  /** Returns the merge that {@code request} decides, or null if another decision outranks it. */
  static @Nullable MergeState decideMerge(Request.Merge request, TrackFacts facts, long nowMillis) {
    MergeState active = MergedFacts.findActiveMerge(facts);
    MergeState latest =
        getOwnMerges(facts).max(Comparator.comparingLong(MergeState::startedAtMillis)).orElse(null);
    if (request.origin().decidedAtMillis() <= IdReuse.getEndedAtMillis(facts, "")) {
      return null;
    }
    if (request.isAutomatic()
        ? active != null || getOwnMerges(facts).anyMatch(MergeState::isSeparatedByOperator)
        : getOwnMerges(facts).anyMatch(merge -> merge.origin().compareTo(request.origin()) >= 0)) {
      return null;
    }
    Origin origin = request.isAutomatic() ? Origin.NONE : request.origin();
    if (request.separates()) {
      MergeState ended = Objects.requireNonNull(latest);
      // The ids were one track from the start to the origin, which a second separation must not
      // extend.
      return ended.holdsFacts()
          ? new MergeState(
              ended.primaryId(), ended.startedAtMillis(), Phase.SEPARATING, origin, true)
          : new MergeState(
              ended.primaryId(),
              Math.max(ended.startedAtMillis() + 1, origin.decidedAtMillis()),
              Phase.SEPARATED,
              origin,
              true);
    }
    long startedAtMillis =
        active != null
            ? active.startedAtMillis()
            : Math.max(nowMillis, latest == null ? 0 : latest.startedAtMillis() + 1);
    return new MergeState(request.otherId(), startedAtMillis, Phase.MERGING, origin, false);
  }

  /** Returns whether {@code facts} show the effect of an earlier copy of {@code request}. */
  static boolean isInForce(Request.Merge request, TrackFacts facts) {
    return getOwnMerges(facts)
        .anyMatch(
            merge ->
                merge.origin().equals(request.origin()) && merge.isActive() != request.separates());
  }

  static Stream<MergeState> getOwnMerges(TrackFacts facts) {
    return facts.merges().stream()
        .filter(merge -> merge.aliasId().isEmpty() && !FormerMerges.isRecord(merge));
  }

  /** Returns the refusal of a {@code step} that advances a merge at its primary, or null. */
  static @Nullable Result checkTransfer(
      Request.MergeStep step, TrackState held, TrackFacts facts, ClusterSettings settings) {
    // A separated track has taken its aliases' merges along.
    String parentId = step.merge().primaryId();
    Result redirection =
        MergedFacts.isMerged(facts, parentId)
            ? checkRoute(step, held)
            : createRedirection(parentId);
    MergeState merge = step.merge();
    MergeState copy = MergedFacts.findCopy(facts, merge);
    if (redirection != null
        || !merge.isActive()
        || (copy != null
            && (copy.isActive() || copy.startedAtMillis() >= merge.startedAtMillis()))) {
      return redirection;
    }
    long decidedAtMillis =
        merge.isAutomatic() ? merge.startedAtMillis() : merge.origin().decidedAtMillis();
    boolean concernsEarlierObject = decidedAtMillis <= IdReuse.getEndedAtMillis(facts, parentId);
    // The former primary can have accepted the alias, and returns that merge with the other facts.
    if ((concernsEarlierObject || merge.phase() == Phase.MERGED)
        && MergedFacts.isSeparating(facts)) {
      return refuseWhileSeparating(held);
    }
    if (concernsEarlierObject
        || (merge.phase() == Phase.MERGED
            && merge.startedAtMillis() < held.attributes().revivedAtMillis())) {
      return createRefusal("track_id " + held.id() + " has named another object since the merge");
    }
    if (merge.phase() != Phase.MERGING) {
      return null;
    }
    if (held.dropped()) {
      return RequestLimits.refuseUnknownTrack(held.id());
    }
    String obstacle = MergeChecks.findObstacle(facts, step, settings);
    return obstacle == null ? null : createRefusal(obstacle);
  }

  private static Result refuseWhileSeparating(TrackState held) {
    return new Result.Refused(
        RefusalReason.RECOVERING, "track_id " + held.id() + " is still being separated");
  }

  private static Result createRefusal(String detail) {
    return new Result.Refused(RefusalReason.INVALID, detail);
  }
}
