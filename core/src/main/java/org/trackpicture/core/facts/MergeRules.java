package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalDetail.Template;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** The part of admission that starts, advances and ends merges. */
final class MergeRules {
  /** Half of the limit of {@link FactLimits} remains for the merges that have ended. */
  private static final int MAX_ALIAS_COUNT = FactLimits.MAX_MERGE_COUNT / 2;

  /** A sensor that reports two ids within this time sees two objects. */
  private static final long CONCURRENT_REPORT_MILLIS = 30_000;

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

  private static String getSource(Request request) {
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
        : request instanceof Request.Naming naming ? naming.source() : "";
  }

  private static Result createRedirection(String trackId) {
    return new Result.Refused(
        RefusalReason.INVALID, new RefusalDetail(Template.REDIRECTION, List.of(), trackId));
  }

  /** Returns the refusal of {@code request} at the alias {@code held}, or null. */
  static @Nullable Result checkDecision(Request.Merge request, TrackState held, TrackFacts facts) {
    if (request.separates()) {
      return getOwnMerges(facts).findAny().isPresent()
          ? null
          : createRefusal("track_id " + held.id() + " is not an alias");
    }
    if (awaitsAliases(facts)) {
      return new Result.Refused(
          RefusalReason.RECOVERING, "track_id " + held.id() + " is still being separated");
    }
    MergeState active = MergedFacts.findActiveMerge(facts);
    if (active == null) {
      return held.dropped() ? RequestLimits.refuseUnknownTrack(held.id()) : null;
    }
    return active.primaryId().equals(request.otherId()) || request.isAutomatic()
        ? null
        : createRedirection(active.primaryId());
  }

  /** Returns the merge that {@code request} decides, or null if another decision outranks it. */
  static @Nullable MergeState decideMerge(Request.Merge request, TrackFacts facts, long nowMillis) {
    MergeState active = MergedFacts.findActiveMerge(facts);
    MergeState latest =
        getOwnMerges(facts).max(Comparator.comparingLong(MergeState::startedAtMillis)).orElse(null);
    if (request.isAutomatic()
        ? active != null || getOwnMerges(facts).anyMatch(MergeState::isSeparatedByOperator)
        : getOwnMerges(facts).anyMatch(merge -> merge.origin().compareTo(request.origin()) >= 0)) {
      return null;
    }
    Origin origin = request.isAutomatic() ? Origin.NONE : request.origin();
    if (request.separates()) {
      MergeState ended = Objects.requireNonNull(latest);
      return new MergeState(
          ended.primaryId(), ended.startedAtMillis(), Phase.SEPARATING, origin, true);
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
    return facts.merges().stream().filter(merge -> merge.aliasId().isEmpty());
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
    if (redirection != null || step.merge().phase() != Phase.MERGING) {
      return redirection;
    }
    if (held.dropped()) {
      return RequestLimits.refuseUnknownTrack(held.id());
    }
    if (facts.joinFacts(step.getAllFacts()).merges().stream().filter(MergeState::isActive).count()
        > MAX_ALIAS_COUNT) {
      return createRefusal(
          "track_id " + held.id() + " has its limit of " + MAX_ALIAS_COUNT + " aliases");
    }
    return step.merge().isAutomatic() && areDistinctObjects(facts, step.facts(), settings)
        ? createRefusal("track_id " + held.id() + " contradicts " + step.merge().aliasId())
        : null;
  }

  private static boolean areDistinctObjects(
      TrackFacts primary, TrackFacts alias, ClusterSettings settings) {
    String address = TrackView.computeView(primary, settings).values().icaoAddress();
    if (alias.sources().stream()
        .map(source -> source.findClaim(Field.ICAO_ADDRESS))
        .anyMatch(claim -> claim != null && claim.value().equals(address))) {
      return false;
    }
    long minMillis =
        Math.max(primary.getLastReportMillis(), alias.getLastReportMillis())
            - CONCURRENT_REPORT_MILLIS;
    return getReporters(primary, minMillis)
        .anyMatch(name -> getReporters(alias, minMillis).anyMatch(name::equals));
  }

  private static Stream<String> getReporters(TrackFacts facts, long minMillis) {
    return facts.sources().stream()
        .filter(source -> source.lastReportAtMillis() >= minMillis)
        .map(source -> Scope.getSourceName(source.source()));
  }

  private static Result createRefusal(String detail) {
    return new Result.Refused(RefusalReason.INVALID, detail);
  }

  /**
   * Returns what ends the merges of an id that now belongs to another object. Its aliases are the
   * earlier object, so they take its amendments.
   */
  static TrackFacts endAllMerges(TrackFacts facts) {
    TrackFacts ending = TrackFacts.NONE;
    for (MergeState merge : facts.merges()) {
      if (merge.aliasId().isEmpty()) {
        long timeMillis = merge.startedAtMillis() + 1;
        ending =
            ending.joinMerge(
                new MergeState(merge.primaryId(), timeMillis, Phase.SEPARATED, Origin.NONE, false));
      } else if (merge.primaryId().isEmpty() && merge.isActive()) {
        Amendments inherited =
            new Amendments(new Scope("", merge.aliasId()), TrackView.selectAmendments(facts));
        ending = ending.joinFacts(TrackFacts.NONE.withAmendments(List.of(inherited)));
        ending = ending.joinMerge(merge.withPhase(Phase.SEPARATING));
      }
    }
    return ending;
  }

  /** Returns what ends the automatic merge of two sources whose positions contradict each other. */
  static TrackFacts endContradictedMerge(TrackFacts facts, String source, String otherSource) {
    List<String> ids = List.of(Scope.getAliasId(source), Scope.getAliasId(otherSource));
    return advanceMerges(
        facts,
        Phase.SEPARATING,
        merge ->
            merge.isAutomatic() && ids.contains(merge.aliasId()) && !ids.get(0).equals(ids.get(1)));
  }

  /**
   * Returns what ends the merge of each alias that would have expired, because its id can return as
   * that of another object.
   */
  static TrackFacts expireMerges(TrackFacts facts, long minActiveMillis) {
    return advanceMerges(
        facts,
        Phase.SEPARATED,
        merge ->
            merge.startedAtMillis() < minActiveMillis
                && isIdle(facts, merge.aliasId(), minActiveMillis));
  }

  private static boolean isIdle(TrackFacts facts, String aliasId, long minActiveMillis) {
    return facts.merges().stream()
            .noneMatch(child -> child.primaryId().equals(aliasId) && child.isActive())
        && facts.sources().stream()
            .filter(source -> source.scope().trackId().equals(aliasId))
            .allMatch(source -> source.getLastActiveMillis() < minActiveMillis)
        && facts.events().stream()
            .filter(event -> event.key().scope().trackId().equals(aliasId))
            .allMatch(event -> event.untilMillis() < minActiveMillis || event.isExpired());
  }

  private static TrackFacts advanceMerges(
      TrackFacts facts, Phase phase, Predicate<MergeState> filter) {
    return TrackFacts.NONE.withMerges(
        facts.merges().stream()
            .filter(merge -> !merge.aliasId().isEmpty() && merge.phase().compareTo(phase) < 0)
            .filter(filter)
            .map(merge -> merge.withPhase(phase))
            .toList());
  }
}
