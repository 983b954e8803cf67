package org.trackpicture.core.facts;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Conflict;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.ShownAlert;

/**
 * What a track's facts show, apart from its position. Expiry is not part of it.
 *
 * @param isWithdrawn whether a source has declared the position stale
 * @param values the sensors' values, with null for an unknown one. An amendment hides such a value.
 * @param conflicts each contradicting source, the most severe first
 * @param alerts at most one per kind, the most severe first
 */
public record TrackView(
    boolean isLive,
    boolean isWithdrawn,
    Description values,
    List<Conflict> conflicts,
    Decisions decisions,
    List<Alert> alerts) {

  /** A pure function of {@code facts}. */
  public static TrackView computeView(TrackFacts facts, ClusterSettings settings) {
    AlertOrder alertOrder = facts.events().isEmpty() ? null : new AlertOrder(facts);
    List<Alert> alerts = alertOrder == null ? List.of() : alertOrder.computeAlerts();
    boolean isReported = false;

    for (SourceFacts source : facts.sources()) {
      long droppedAtMillis = facts.getDroppedAtMillis(source.scope());
      isReported |= source.lastReportAtMillis() > droppedAtMillis;
    }
    boolean isAlias = MergedFacts.findPrimaryId(facts) != null;
    boolean isLive = (isReported || !alerts.isEmpty()) && !isAlias;

    ClaimSelector selector =
        new ClaimSelector(facts, settings.getSupportTimeoutMillis(), facts.showsDroppedClaims());
    Decisions decisions = selectAmendments(facts);
    return new TrackView(
        isLive,
        isLive && alerts.isEmpty() && alertOrder != null && hasStaleMark(facts, alertOrder),
        selector.getValues(),
        selector.getConflicts(),
        isLive || isAlias ? decisions : decisions.withDropOrigin(findDropOrigin(facts)),
        alerts);
  }

  private static boolean hasStaleMark(TrackFacts facts, AlertOrder alertOrder) {
    long minMillis =
        facts.events().stream()
            .filter(Event::isAlert)
            .mapToLong(alert -> Math.min(alert.getStatedAtMillis(), alert.receipts().firstMillis()))
            .reduce(facts.getLastReportMillis(), Math::max);
    return facts.events().stream()
        .anyMatch(
            event ->
                event.key().type() == Event.Type.STALE_MARK
                    && event.untilMillis() >= minMillis
                    && !alertOrder.isCancellation(event)
                    && marksWholeTrack(facts, event));
  }

  /**
   * A sensor that ends its own id leaves the track to the other sensors, and a radar to its other
   * numbers too.
   */
  private static boolean marksWholeTrack(TrackFacts facts, Event mark) {
    String markedId = mark.key().scope().trackId();
    return mark.getReach() == Event.Reach.LEGACY
        || mark.sources().stream().anyMatch(source -> facts.getLastReportMillis(source) == 0)
        || facts.sources().stream()
            .filter(source -> !source.scope().trackId().equals(markedId))
            .filter(
                source -> source.lastReportAtMillis() > facts.getDroppedAtMillis(source.scope()))
            .filter(
                source ->
                    mark.getReach() == Event.Reach.NO_ALERTS
                        || !mark.getSourceNames().contains(Scope.getSourceName(source.source())))
            .allMatch(source -> findStaleMarks(facts, source).findAny().isPresent());
  }

  /** Returns the stale marks of the id of {@code source} that cover its last report. */
  static Stream<Event> findStaleMarks(TrackFacts facts, SourceFacts source) {
    return facts.events().stream()
        .filter(event -> event.key().type() == Event.Type.STALE_MARK)
        .filter(mark -> mark.key().scope().equals(source.scope()))
        .filter(mark -> mark.untilMillis() >= source.lastReportAtMillis());
  }

  /** Returns the alerts of every source that have not ended. The view shows one of each kind. */
  public static List<ShownAlert> findLiveAlerts(TrackFacts facts) {
    return new AlertOrder(facts)
        .getLiveAlerts().stream()
            .flatMap(
                alert ->
                    alert.getSourceNames().stream()
                        .map(
                            source ->
                                new ShownAlert(
                                    Objects.requireNonNull(alert.key().kind()),
                                    source,
                                    alert.getStatedAtMillis())))
            .toList();
  }

  static Decisions selectAmendments(TrackFacts facts) {
    Decisions local = Decisions.NONE;
    List<Amendments> federated = List.of();
    for (Amendments amendments : facts.amendments()) {
      if (!facts.merges().isEmpty() && !MergedFacts.isMerged(facts, amendments.scope().trackId())) {
        continue;
      }
      if (amendments.scope().equals(Scope.OWN)) {
        local = amendments.decisions();
      } else if (!amendments.scope().isFederated()) {
        // The end of an earlier object with one id clears nothing of another id.
        local =
            local
                .removeOwnersClearing()
                .mergeAmendments(amendments.decisions().removeOwnersClearing());
      } else if (!FederatedFacts.isRetracted(facts, amendments.scope())
          || FederatedFacts.isInherited(facts, amendments.scope())) {
        federated = Stream.concat(federated.stream(), Stream.of(amendments)).toList();
      }
    }
    return FederatedFacts.combineAmendments(local, federated, facts);
  }

  private static Origin findDropOrigin(TrackFacts facts) {
    return facts.drops().stream()
        .filter(facts::isInForce)
        .max(Comparator.comparingLong(Drop::droppedAtMillis))
        .map(Drop::origin)
        .orElse(Origin.NONE);
  }
}
