package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.ExportedEvents;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;

/**
 * What a cluster's own sources and operators state about a track, apart from its position. It does
 * not change when they repeat themselves. At the importer, it replaces that cluster's earlier one.
 *
 * @param isSupported false if the cluster retracts the track
 * @param isReported whether a report has followed the drops, unlike in a track of an alert alone
 * @param values the sensors' values in the view of the cluster's own facts
 * @param decisions the amendments, drops and events, with their times
 * @param links empty for a gateway of release 0.4.0, which could not read them
 */
record Statement(
    boolean isSupported,
    boolean isReported,
    boolean isWithdrawn,
    Description values,
    TrackFacts decisions,
    List<MergeLink> links) {
  /** Says only that the track is no longer exported. */
  static final Statement RETRACTION =
      new Statement(false, false, false, Description.NONE, TrackFacts.NONE);

  Statement(
      boolean isSupported,
      boolean isReported,
      boolean isWithdrawn,
      Description values,
      TrackFacts decisions) {
    this(isSupported, isReported, isWithdrawn, values, decisions, List.of());
  }

  /**
   * {@code ownFacts} have their ended alerts marked. An amendment outlives a drop and an expiry.
   */
  static Statement fromFacts(TrackFacts ownFacts, TrackView ownView, boolean isExpired) {
    Decisions amended = ownView.decisions();
    boolean isLive = ownView.isLive() && !isExpired;
    boolean isReported = isLive && FederatedFacts.isReported(ownFacts);
    // An operator's drop questions every earlier alert of one id, unlike those of a later alias.
    boolean needsOrigin = !isLive || ownView.alerts().stream().anyMatch(Alert::isOrderUncertain);
    TrackFacts decisions = TrackFacts.NONE.withAmendments(Amendments.fromDecisions(amended));
    for (Drop drop : ownFacts.drops()) {
      if (drop.scope().equals(Scope.OWN) && ownFacts.isInForce(drop)) {
        Origin origin = needsOrigin ? drop.origin() : Origin.NONE;
        decisions =
            decisions.joinDrop(
                new Drop(Scope.OWN, drop.isByOperator(), drop.droppedAtMillis(), origin));
      }
    }
    // A gateway of release 0.4.0 ends reports only by a drop.
    if (!isReported && ownFacts.getLastReportMillis() > decisions.getDroppedAtMillis(Scope.OWN)) {
      decisions =
          decisions.joinDrop(
              new Drop(Scope.OWN, false, ownFacts.getLastReportMillis(), Origin.NONE));
    }
    return new Statement(
        isLive
            || !amended.removeOwnersClearing().withDropOrigin(Origin.NONE).equals(Decisions.NONE),
        isReported,
        isLive && ownView.isWithdrawn(),
        isLive ? ownView.values() : Description.NONE,
        decisions.withEvents(
            ExportedEvents.flattenEvents(
                isExpired ? ownFacts.expireAlerts(Long.MAX_VALUE) : ownFacts,
                decisions.drops(),
                isLive ? ownView.alerts() : List.of())));
  }

  Statement toSupported() {
    return new Statement(true, isReported, isWithdrawn, values, decisions, links);
  }

  Statement toUnreported() {
    return new Statement(isSupported, false, isWithdrawn, values, decisions, links);
  }

  /** Returns the time of its latest live alert, by a clock that the importer accepts. */
  long getAlertedAtMillis() {
    return getLiveAlerts(decisions).stream()
        .mapToLong(alert -> alert.receipts().firstMillis())
        .reduce(0, Math::max);
  }

  /** Returns only its amendments and cancellations, with its marking. */
  Statement selectDecisions() {
    TrackFacts selected = decisions.selectEvents(Statement::isCancellation).withDrops(List.of());
    return !isSupported || selected.equals(TrackFacts.NONE)
        ? RETRACTION
        : new Statement(
            true,
            false,
            false,
            Description.NONE.withValue(Field.MARKING, values.marking()),
            selected);
  }

  /** Returns whether {@code event} can end another cluster's alert. */
  static boolean isCancellation(Event event) {
    return !event.isAlert()
        && event.key().type() != Event.Type.OPERATOR_DROP
        && event.key().kind() != null;
  }

  Statement withDecisions(TrackFacts newDecisions) {
    return new Statement(isSupported, isReported, isWithdrawn, values, newDecisions, links);
  }

  Statement withValues(Description newValues) {
    return new Statement(isSupported, isReported, isWithdrawn, newValues, decisions, links);
  }

  Statement withLinks(List<MergeLink> newLinks) {
    return new Statement(isSupported, isReported, isWithdrawn, values, decisions, newLinks);
  }

  /**
   * Returns whether the id has had another object since {@code timeMillis}. Only then does an owner
   * both drop a track and clear its amendments.
   */
  boolean endsObjectAt(long timeMillis) {
    return decisions.drops().stream().anyMatch(drop -> drop.droppedAtMillis() >= timeMillis)
        && decisions.amendments().stream()
            .map(Amendments::decisions)
            .flatMap(amended -> Stream.of(amended.affiliationOrigin(), amended.labelOrigin()))
            .anyMatch(
                origin -> origin.operator().isEmpty() && origin.decidedAtMillis() > timeMillis);
  }

  /** Returns whether its origin has had a merge or a reuse, which can return a position in time. */
  boolean canHaveSteppedBack() {
    return !links.isEmpty() || endsObjectAt(0);
  }

  /** Returns whether it has an alert that has not ended. */
  boolean hasAlert() {
    return isSupported && !getLiveAlerts(decisions).isEmpty();
  }

  /** Returns whether it shows a track by itself, unlike amendments and cancellations alone. */
  boolean isLive() {
    return isSupported && (isReported || hasAlert());
  }

  private static List<Event> getLiveAlerts(TrackFacts facts) {
    return facts.selectEvents(event -> event.isAlert() && !event.isExpired()).events();
  }

  /**
   * What the picture can hold from the earlier statements of {@code source}.
   *
   * @param fieldMask the claims that a statement retracts unless it has a value
   * @param reportedAtMillis the last report, which counts for a statement without a position
   */
  record History(String source, int fieldMask, long reportedAtMillis) {}

  /**
   * Returns the facts of this statement, which {@link ImportRules} has converted.
   *
   * @param timeMillis orders this statement after the earlier ones, in the importer's cluster time
   */
  TrackFacts createFacts(
      History earlier, @Nullable Position position, long timeMillis, Precision precision) {
    Scope scope = Scope.ofSource(earlier.source());
    long reportMillis =
        position == null
            ? earlier.reportedAtMillis()
            : Math.max(
                precision.toMillis(position.observation().time()), position.enteredAtMillis());
    Origin dropOrigin = Origin.NONE;
    for (Drop drop : decisions.drops()) {
      // A report has the time of its unit, which can precede a drop that the report follows.
      reportMillis = Math.max(reportMillis, position == null ? 0 : drop.droppedAtMillis() + 1);
      dropOrigin = drop.origin().isAfter(dropOrigin) ? drop.origin() : dropOrigin;
    }
    if (!isSupported) {
      return decisions.joinDrop(new Drop(scope, false, timeMillis, dropOrigin));
    }
    List<Claim> claims = new ArrayList<>();
    for (Field field : Field.ALL) {
      Object value = values.getValue(field);
      // One claim is always needed, because its time ends a retraction.
      if (value != null || field == Field.DOMAIN || (earlier.fieldMask() & field.getBit()) != 0) {
        claims.add(
            Claim.createClaim(field, value != null ? value : getUnknownValue(field), timeMillis));
      }
    }
    SourceFacts stated =
        new SourceFacts(
            scope, earlier.source(), isReported ? reportMillis : 0, List.copyOf(claims));
    TrackFacts facts = decisions.withPosition(position).withSources(List.of(stated));
    return isWithdrawn
        ? facts.joinEvent(
            FederatedFacts.createPositionMark(earlier.source(), Math.max(reportMillis, timeMillis)))
        : facts;
  }

  /** Returns whether {@code held} has the values, amendments and alerts of this statement. */
  boolean isHeldIn(TrackFacts held, String source) {
    Scope scope = Scope.ofSource(source);
    SourceFacts claims = held.findSource(source);
    if (claims == null
        || FederatedFacts.isRetracted(held, scope)
        || (!isReported && claims.lastReportAtMillis() > held.getDroppedAtMillis(scope))) {
      return false;
    }
    for (Field field : Field.ALL) {
      Claim claim = claims.findClaim(field);
      Object unknown = getUnknownValue(field);
      if (!(claim == null ? unknown : claim.value())
          .equals(Objects.requireNonNullElse(values.getValue(field), unknown))) {
        return false;
      }
    }
    TrackFacts imported = held.selectEvents(event -> event.key().scope().equals(scope));
    List<Event.Key> statedKeys = getLiveAlerts(decisions).stream().map(Event::key).toList();
    // A version omits an alert that a later one of its kind has replaced.
    return hasAmendmentsOf(held, scope)
        && (isWithdrawn || imported.events().stream().noneMatch(FederatedFacts::isPositionMark))
        && getLiveAlerts(imported).stream().map(Event::key).allMatch(statedKeys::contains)
        && statedKeys.stream()
            .allMatch(
                key ->
                    imported.events().stream()
                        .filter(event -> event.isAlert() && event.key().kind() == key.kind())
                        .anyMatch(event -> event.getStatedAtMillis() >= key.statedAtMillis()));
  }

  boolean hasAmendmentsOf(TrackFacts held, Scope scope) {
    return findDecisions(held, scope).equals(findDecisions(decisions, scope));
  }

  static Decisions findDecisions(TrackFacts facts, Scope scope) {
    return facts.amendments().stream()
        .filter(amendments -> amendments.scope().equals(scope))
        .map(Amendments::decisions)
        .findFirst()
        .orElse(Decisions.NONE);
  }

  private static Object getUnknownValue(Field field) {
    return switch (field) {
      case DOMAIN -> Domain.UNKNOWN;
      case AFFILIATION -> Affiliation.UNKNOWN;
      default -> field.getChoices().isEmpty() ? "" : field.getChoice(0);
    };
  }
}
