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
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;

/**
 * What a cluster's own sources and operators state about a track, apart from its position. It does
 * not change when they repeat themselves.
 *
 * @param isSupported false if the cluster retracts the track
 * @param isReported whether a report has followed the drops, unlike in a track of an alert alone
 * @param values the sensors' values in the view of the cluster's own facts
 * @param decisions the amendments, drops and events, with their times
 */
record Statement(
    boolean isSupported,
    boolean isReported,
    boolean isWithdrawn,
    Description values,
    TrackFacts decisions) {
  /** Says only that the track is no longer exported. */
  static final Statement RETRACTION =
      new Statement(false, false, false, Description.NONE, TrackFacts.NONE);

  static Statement fromFacts(TrackFacts ownFacts, TrackView ownView) {
    Decisions amended = ownView.decisions();
    List<Drop> drops =
        ownFacts.drops().stream()
            .filter(drop -> drop.scope().equals(Scope.OWN) && ownFacts.isInForce(drop))
            .toList();
    return new Statement(
        ownView.isLive()
            || !amended.removeOwnersClearing().withDropOrigin(Origin.NONE).equals(Decisions.NONE),
        ownFacts.sources().stream()
            .anyMatch(
                source ->
                    source.lastReportAtMillis() > ownFacts.getDroppedAtMillis(source.scope())),
        ownView.isWithdrawn(),
        ownView.isLive() ? ownView.values() : Description.NONE,
        TrackFacts.NONE
            .withAmendments(Amendments.fromDecisions(amended))
            .withDrops(drops)
            .withEvents(ownFacts.events()));
  }

  Statement toUnsupported() {
    return new Statement(false, false, false, Description.NONE, decisions);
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

  boolean hasAlert() {
    return isSupported && decisions.events().stream().anyMatch(Event::isAlert);
  }

  /**
   * Returns the facts of this statement, which {@link ImportRules} has converted for {@code
   * source}.
   *
   * @param heldFieldMask the fields of its earlier claims, which it retracts unless it has a value
   * @param timeMillis orders this statement after the earlier ones, in the importer's cluster time
   */
  TrackFacts createFacts(
      String source,
      @Nullable Position position,
      int heldFieldMask,
      long timeMillis,
      Precision precision) {
    Scope scope = Scope.ofSource(source);
    TrackFacts facts = TrackFacts.NONE.withAmendments(decisions.amendments());
    long reportMillis =
        position == null
            ? 0
            : Math.max(
                precision.toMillis(position.observation().time()), position.enteredAtMillis());
    Origin dropOrigin = Origin.NONE;
    // The join sorts what the federate has sent.
    for (Drop drop : decisions.drops()) {
      facts = facts.joinDrop(drop);
      reportMillis = Math.max(reportMillis, drop.droppedAtMillis() + 1);
      dropOrigin = drop.origin().isAfter(dropOrigin) ? drop.origin() : dropOrigin;
    }
    for (Event event : decisions.events()) {
      facts = facts.joinEvent(event);
      // A report has the time of its unit, which can precede a stale mark that the report follows.
      if (!isWithdrawn
          && !event.isAlert()
          && precision.toTime(event.untilMillis()) == precision.toTime(reportMillis)) {
        reportMillis = Math.max(reportMillis, event.untilMillis() + 1);
      }
    }
    // A separated alias can have moved the position's time past the mark.
    for (Event event : decisions.events()) {
      if (isWithdrawn
          && event.key().type() == Event.Type.STALE_MARK
          && event.untilMillis() < reportMillis) {
        facts = facts.joinEvent(event.withUntil(reportMillis, false));
      }
    }
    if (!isSupported) {
      return facts.joinDrop(new Drop(scope, false, timeMillis, dropOrigin));
    }
    List<Claim> claims = new ArrayList<>();
    for (Field field : Field.ALL) {
      Object value = values.getValue(field);
      // One claim is always needed, because its time ends a retraction.
      if (value != null || field == Field.DOMAIN || (heldFieldMask & field.getBit()) != 0) {
        claims.add(
            Claim.createClaim(field, value != null ? value : getUnknownValue(field), timeMillis));
      }
    }
    long lastReportMillis = isReported && position != null ? reportMillis : 0;
    SourceFacts stated = new SourceFacts(scope, source, lastReportMillis, List.copyOf(claims));
    return facts.withPosition(position).withSources(List.of(stated));
  }

  /**
   * Returns whether {@code held} has the values and the amendments of this statement, and an event
   * if it has one.
   */
  boolean isHeldIn(TrackFacts held, String source) {
    Scope scope = Scope.ofSource(source);
    SourceFacts claims = held.findSource(source);
    if (claims == null || FederatedFacts.isRetracted(held, scope)) {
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
    return !needsCorrection(held, scope)
        && (!hasAlert()
            || held.events().stream().anyMatch(event -> event.key().scope().equals(scope)));
  }

  /** Returns whether {@code held} has an amendment or an alert that this statement lacks. */
  boolean needsCorrection(TrackFacts held, Scope scope) {
    Decisions amended = findDecisions(held, scope);
    Decisions expected = findDecisions(decisions, scope);
    return amended.affiliation() != expected.affiliation()
        || !Objects.equals(amended.label(), expected.label())
        || !findRemovedAlerts(held, scope).isEmpty();
  }

  /**
   * Returns the facts that undo those of {@code held} which the federate no longer states, as after
   * it has separated an alias. A join alone would keep them.
   */
  TrackFacts createCorrections(TrackFacts held, Scope scope) {
    List<Event> events = new ArrayList<>();
    List<Event> removed = findRemovedAlerts(held, scope);
    for (Event event : held.events()) {
      if (removed.contains(event)) {
        events.add(event.toExpired());
      } else if (event.isExpired()
          && decisions.events().stream()
              .anyMatch(stated -> stated.key().equals(event.key()) && !stated.isExpired())) {
        events.add(event.withUntil(event.untilMillis() + 1, false));
      }
    }
    Decisions amended = findDecisions(held, scope);
    Decisions expected = findDecisions(decisions, scope);
    boolean hasAffiliation = expected.affiliation() == amended.affiliation();
    boolean hasLabel = Objects.equals(expected.label(), amended.label());
    Decisions corrected =
        expected.withOrigins(
            selectOrigin(expected.affiliationOrigin(), amended.affiliationOrigin(), hasAffiliation),
            selectOrigin(expected.labelOrigin(), amended.labelOrigin(), hasLabel));
    return TrackFacts.NONE
        .withEvents(List.copyOf(events))
        .withAmendments(
            corrected.equals(expected) ? List.of() : List.of(new Amendments(scope, corrected)));
  }

  private static Origin selectOrigin(Origin stated, Origin held, boolean haveEqualValues) {
    return haveEqualValues || stated.isAfter(held)
        ? stated
        : new Origin(stated.operator(), held.decidedAtMillis() + 1);
  }

  /** A statement can omit an alert that a later, lasting one of its kind has replaced. */
  private List<Event> findRemovedAlerts(TrackFacts held, Scope scope) {
    return held.events().stream()
        .filter(event -> event.isAlert() && !event.isExpired() && event.key().scope().equals(scope))
        .filter(event -> !hasAlertSince(event))
        .toList();
  }

  private boolean hasAlertSince(Event alert) {
    return decisions.events().stream()
        .filter(stated -> stated.isAlert() && stated.key().kind() == alert.key().kind())
        .anyMatch(
            stated ->
                stated.getStatedAtMillis() == alert.getStatedAtMillis()
                    || (stated.getStatedAtMillis() > alert.getStatedAtMillis()
                        && !stated.isExpired()));
  }

  private static Decisions findDecisions(TrackFacts facts, Scope scope) {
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
