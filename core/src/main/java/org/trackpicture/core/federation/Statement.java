package org.trackpicture.core.federation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    boolean isSupported, boolean isReported, Description values, TrackFacts decisions) {
  /** Says only that the track is no longer exported. */
  static final Statement RETRACTION =
      new Statement(false, false, Description.NONE, TrackFacts.NONE);

  static Statement fromFacts(TrackFacts ownFacts, TrackView ownView) {
    Decisions amended = ownView.decisions();
    return new Statement(
        ownView.isLive() || amended.affiliation() != null || amended.label() != null,
        ownFacts.sources().stream()
            .anyMatch(
                source ->
                    source.lastReportAtMillis() > ownFacts.getDroppedAtMillis(source.scope())),
        ownView.isLive() ? ownView.values() : Description.NONE,
        new TrackFacts(
            null,
            List.of(),
            Amendments.fromDecisions(amended),
            ownFacts.drops().stream()
                .filter(drop -> drop.scope().equals(Scope.OWN) && ownFacts.isInForce(drop))
                .toList(),
            ownFacts.events()));
  }

  Statement toUnsupported() {
    return new Statement(false, false, Description.NONE, decisions);
  }

  boolean hasAlert() {
    return isSupported && decisions.events().stream().anyMatch(Event::isAlert);
  }

  /**
   * Returns this statement as facts of the federate {@code source}. It can state no others.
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
    TrackFacts facts = TrackFacts.NONE;
    long reportMillis =
        position == null
            ? 0
            : Math.max(
                precision.toMillis(position.observation().time()), position.enteredAtMillis());
    Origin dropOrigin = Origin.NONE;
    for (Drop drop : decisions.drops()) {
      // In a federate's scope, only a drop by an operator is final.
      Origin origin = drop.isByOperator() ? drop.origin() : Origin.NONE;
      facts = joinDrop(facts, new Drop(scope, true, drop.droppedAtMillis(), origin));
      reportMillis = Math.max(reportMillis, drop.droppedAtMillis() + 1);
      dropOrigin = origin.isAfter(dropOrigin) ? origin : dropOrigin;
    }
    for (Amendments amendments : decisions.amendments()) {
      facts =
          facts.withAmendments(
              List.of(new Amendments(scope, amendments.decisions().withDropOrigin(Origin.NONE))));
    }
    for (Event event : decisions.events()) {
      facts = facts.joinFacts(TrackFacts.NONE.withEvents(List.of(moveEvent(event, scope, source))));
    }
    if (!isSupported) {
      return joinDrop(facts, new Drop(scope, false, timeMillis, dropOrigin));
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
    return facts
        .withPosition(position)
        .withSources(
            List.of(
                new SourceFacts(
                    scope,
                    source,
                    isReported && position != null ? reportMillis : 0,
                    List.copyOf(claims))));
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
    return decisions.amendments().stream()
            .allMatch(own -> held.amendments().contains(new Amendments(scope, own.decisions())))
        && (!hasAlert()
            || held.events().stream().anyMatch(event -> event.key().scope().equals(scope)));
  }

  private static Object getUnknownValue(Field field) {
    return switch (field) {
      case DOMAIN -> Domain.UNKNOWN;
      case AFFILIATION -> Affiliation.UNKNOWN;
      default -> field.getChoices().isEmpty() ? "" : field.getChoice(0);
    };
  }

  private static TrackFacts joinDrop(TrackFacts facts, Drop drop) {
    return facts.joinFacts(TrackFacts.NONE.withDrops(List.of(drop)));
  }

  private static Event moveEvent(Event event, Scope scope, String source) {
    Event.Key key = event.key();
    return new Event(
        new Event.Key(scope, key.type(), key.kind(), key.statedAtMillis(), key.contentHash()),
        event.sources().stream().map(name -> source + "/" + name).sorted().distinct().toList(),
        event.receipts(),
        event.untilMillis(),
        event.isExpired(),
        event.content());
  }
}
