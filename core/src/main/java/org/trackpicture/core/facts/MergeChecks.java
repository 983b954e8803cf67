package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Decides whether the ids of a track can be one object. An exercise is never a real object. The
 * other contradictions concern only automatic merges, because an operator can know better.
 */
public final class MergeChecks {
  /** Half of the limit of {@link FactLimits} remains for the merges that have ended. */
  public static final int MAX_ALIAS_COUNT = FactLimits.MAX_MERGE_COUNT / 2;

  /** A sensor that reports two ids within this time sees two objects. */
  private static final long CONCURRENT_REPORT_MILLIS = 30_000;

  /** What one id would show by itself. */
  private record Identity(String trackId, Description values, @Nullable Affiliation affiliation) {
    boolean contradictsExercise(Identity other) {
      return Objects.equals(values.exercise(), true)
          != Objects.equals(other.values.exercise(), true);
    }

    boolean contradictsAffiliation(Identity other) {
      return areDifferent(affiliation, other.affiliation);
    }

    boolean contradictsValue(Identity other, Field field) {
      return areDifferent(values.getValue(field), other.values.getValue(field));
    }

    private static boolean areDifferent(@Nullable Object first, @Nullable Object second) {
      return first != null
          && second != null
          && Field.isKnown(first)
          && Field.isKnown(second)
          && !first.equals(second);
    }
  }

  private MergeChecks() {}

  /**
   * Returns why the track with the facts {@code primary} cannot accept {@code transfer}, or null.
   */
  public static @Nullable String findObstacle(
      TrackFacts primary, Request.MergeStep transfer, ClusterSettings settings) {
    TrackFacts joined = primary.joinFacts(transfer.getAllFacts());
    String aliasId = transfer.merge().aliasId();
    if (joined.merges().stream().filter(MergeState::isActive).count() > MAX_ALIAS_COUNT) {
      return "track_id " + transfer.trackId() + " has its limit of " + MAX_ALIAS_COUNT + " aliases";
    }
    boolean isAutomatic = transfer.merge().isAutomatic();
    boolean isByMotion = isAutomatic && !haveSameAddress(primary, transfer.facts(), settings);
    boolean isContradicted =
        (isAutomatic && !areAtSamePosition(primary, transfer.facts(), settings))
            || (isByMotion && haveCommonReporter(primary, transfer.facts()));
    Predicate<Identity> isOfAlias = id -> MergeTree.isInSubtree(joined, id.trackId(), aliasId);
    List<Identity> identities = computeIdentities(joined, settings);
    for (Identity added : identities.stream().filter(isOfAlias).toList()) {
      for (Identity held : identities.stream().filter(isOfAlias.negate()).toList()) {
        if (added.contradictsExercise(held)) {
          return "only one of " + aliasId + " and " + transfer.trackId() + " is an exercise";
        }
        isContradicted |=
            (isAutomatic && added.contradictsAffiliation(held))
                || (isByMotion
                    && Stream.of(Field.LABEL, Field.SQUAWK, Field.ICAO_ADDRESS)
                        .anyMatch(field -> added.contradictsValue(held, field)));
      }
    }
    return isContradicted ? "track_id " + transfer.trackId() + " contradicts " + aliasId : null;
  }

  private static boolean areAtSamePosition(
      TrackFacts primary, TrackFacts alias, ClusterSettings settings) {
    Position first = primary.position();
    Position second = alias.position();
    return first == null
        || second == null
        || IdPositions.areConsistent(first, second, Domain.AIR, settings);
  }

  private static boolean haveSameAddress(
      TrackFacts primary, TrackFacts alias, ClusterSettings settings) {
    String address = TrackView.computeView(primary, settings).values().icaoAddress();
    return getClaims(alias, Field.ICAO_ADDRESS).anyMatch(value -> value.equals(address));
  }

  /**
   * Returns whether only their motion has merged two ids of the track. Two close objects that no
   * sensor sees both send the same reports, until they part.
   */
  public static boolean hasUncertainMerge(TrackFacts facts) {
    return MergeTree.hasAliases(facts.merges())
        && facts.merges().stream()
            .filter(merge -> merge.isActive() && merge.isAutomatic() && !merge.aliasId().isEmpty())
            .anyMatch(merge -> !hasCommonAddress(facts, merge));
  }

  private static boolean hasCommonAddress(TrackFacts facts, MergeState merge) {
    Predicate<String> isOfAlias = id -> MergeTree.isInSubtree(facts, id, merge.aliasId());
    List<Object> addresses =
        getClaims(MergedFacts.selectFacts(facts, isOfAlias), Field.ICAO_ADDRESS).toList();
    return getClaims(MergedFacts.selectFacts(facts, isOfAlias.negate()), Field.ICAO_ADDRESS)
        .anyMatch(addresses::contains);
  }

  /**
   * Returns whether the id of {@code source} and that of the track's position claim one address.
   */
  static boolean haveOneAddress(TrackState held, String source) {
    TrackFacts facts = held.attributes().facts().explicitFacts();
    Function<String, Stream<Object>> getAddresses =
        name ->
            getClaims(
                MergedFacts.selectFacts(facts, Scope.getAliasId(name)::equals), Field.ICAO_ADDRESS);
    return getAddresses
        .apply(source)
        .anyMatch(
            address -> getAddresses.apply(held.attributes().source()).anyMatch(address::equals));
  }

  private static Stream<Object> getClaims(TrackFacts facts, Field field) {
    return facts.sources().stream()
        .flatMap(source -> Stream.ofNullable(source.findValue(field)))
        .filter(Field::isKnown);
  }

  private static boolean haveCommonReporter(TrackFacts primary, TrackFacts alias) {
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

  /** Returns a merge that the ids' exercise marks or affiliations now contradict, or null. */
  static @Nullable MergeState findContradictedMerge(TrackFacts facts, ClusterSettings settings) {
    if (!MergeTree.hasAliases(facts.merges()) || !canContradict(facts)) {
      return null;
    }
    List<Identity> identities = computeIdentities(facts, settings);
    for (Identity first : identities) {
      for (Identity second : identities) {
        MergeState merge =
            first.contradictsExercise(second)
                ? findExerciseBoundary(facts, identities, first, second)
                : first.contradictsAffiliation(second)
                        && !hasLapsed(facts, first, settings)
                        && !hasLapsed(facts, second, settings)
                    ? findAutomaticMerge(facts, first.trackId(), second.trackId())
                    : null;
        if (merge != null) {
          return merge;
        }
      }
    }
    return null;
  }

  /** Spares most requests the view of each id. */
  private static boolean canContradict(TrackFacts facts) {
    Stream<Affiliation> amended =
        facts.amendments().stream()
            .flatMap(amendments -> Stream.ofNullable(amendments.decisions().affiliation()));
    return getClaims(facts, Field.EXERCISE).anyMatch(Boolean.TRUE::equals)
        || Stream.concat(getClaims(facts, Field.AFFILIATION), amended).distinct().count() > 1;
  }

  /** Prefers a merge whose two ids differ, so that the ids on each side of it stay merged. */
  private static MergeState findExerciseBoundary(
      TrackFacts facts, List<Identity> identities, Identity first, Identity second) {
    Predicate<String> isLikeFirst =
        id ->
            identities.stream()
                .noneMatch(other -> other.trackId().equals(id) && other.contradictsExercise(first));
    List<MergeState> path = MergeTree.findPath(facts, first.trackId(), second.trackId());
    return path.stream()
        .filter(merge -> isLikeFirst.test(merge.aliasId()) != isLikeFirst.test(merge.primaryId()))
        .findFirst()
        .orElse(path.get(0));
  }

  private static boolean hasLapsed(TrackFacts facts, Identity identity, ClusterSettings settings) {
    return MergedFacts.selectFacts(facts, identity.trackId()::equals).getLastActiveMillis()
        < facts.getLastActiveMillis() - settings.getSupportTimeoutMillis();
  }

  /** Returns the newest automatic merge between two ids, or null. */
  static @Nullable MergeState findAutomaticMerge(
      TrackFacts facts, String firstId, String secondId) {
    return MergedFacts.isMerged(facts, firstId) && MergedFacts.isMerged(facts, secondId)
        ? MergeTree.findPath(facts, firstId, secondId).stream()
            .filter(MergeState::isAutomatic)
            .max(Comparator.comparingLong(MergeState::startedAtMillis))
            .orElse(null)
        : null;
  }

  /** Omits the ids for which nothing was stated since a drop. */
  private static List<Identity> computeIdentities(TrackFacts merged, ClusterSettings settings) {
    TrackFacts facts = SharedDecisions.copyToAliases(merged.withEvents(List.of()));
    List<Identity> identities = new ArrayList<>();
    for (String trackId : MergeTree.getIds(facts)) {
      TrackFacts own =
          MergedFacts.moveFacts(
              MergedFacts.selectFacts(facts, trackId::equals).withMerges(List.of()), "", trackId);
      if (own.sources().stream()
          .anyMatch(
              source -> source.getLastActiveMillis() > own.getDroppedAtMillis(source.scope()))) {
        TrackView view = TrackView.computeView(own, settings);
        Affiliation amended = view.decisions().affiliation();
        identities.add(
            new Identity(
                trackId, view.values(), amended != null ? amended : view.values().affiliation()));
      }
    }
    return identities;
  }
}
