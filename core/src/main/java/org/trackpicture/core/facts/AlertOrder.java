package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;

/**
 * Decides which alerts of a track have ended. It compares each with each removal twice: by the
 * times that their devices state, and by their receipts. No device's time is corrected. Where the
 * two orders disagree, the alert stays and is marked as uncertain.
 */
final class AlertOrder {
  /** The copies of one event through several feeds arrive within this time. */
  private static final long COPY_SPREAD_MILLIS = 5_000;

  private static final int ALL_KINDS = -1;

  private enum State {
    ACTIVE,
    UNCERTAIN,
    ENDED
  }

  /** {@code kindMask} has the bit of each {@link AlertKind}'s ordinal that the event can end. */
  private record Removal(Event event, int kindMask) {}

  private final TrackFacts facts;

  /** Whether a {@link Event.Reach#LEGACY} cancellation covers the alerts of other clusters. */
  private final boolean extendsLegacyReach;

  private final List<Event> alerts = new ArrayList<>();

  /** In the order of their stated times. */
  private final List<Removal> removals = new ArrayList<>();

  AlertOrder(TrackFacts facts) {
    this(facts, false);
  }

  AlertOrder(TrackFacts facts, boolean extendsLegacyReach) {
    this.facts = facts;
    this.extendsLegacyReach = extendsLegacyReach;
    facts.events().stream().filter(Event::isAlert).forEach(alerts::add);
    for (Event event : facts.events()) {
      if (!event.isAlert()
          && event.key().type() != Event.Type.OPERATOR_DROP
          && !isDeferred(event)) {
        removals.add(new Removal(event, findCoveredKinds(event)));
      }
    }
  }

  /** Returns whether {@code event} is part of a drop that does not apply yet. */
  private boolean isDeferred(Event event) {
    boolean isByOperator = event.key().type() == Event.Type.OPERATOR_DROP;
    if (!(isByOperator || event.key().type() == Event.Type.DROP)
        || facts.drops().stream().noneMatch(Drop::isDeferred)) {
      return false;
    }
    if (event.getReach() == Event.Reach.SHOWN_ALERT) {
      return facts.drops().stream()
          .anyMatch(
              drop -> !facts.isInForce(drop) && drop.droppedAtMillis() == event.untilMillis());
    }
    // Two drops that also cover a later report end at one time, and differ only in their own times.
    long timeMillis = Math.min(event.getStatedAtMillis(), event.untilMillis());
    List<Drop> possibleDrops =
        facts.drops().stream()
            .filter(drop -> drop.isByOperator() == isByOperator)
            .filter(drop -> drop.origin().decidedAtMillis() >= timeMillis)
            .toList();
    return event.untilMillis() > facts.getDroppedAtMillis(event.key().scope())
        || (!possibleDrops.isEmpty() && possibleDrops.stream().noneMatch(facts::isInForce));
  }

  /** See {@link Event.Reach}. */
  private int findCoveredKinds(Event removal) {
    if (removal.getReach() == Event.Reach.NO_ALERTS) {
      return 0;
    }
    if (removal.key().kind() != null
        || removal.key().type() == Event.Type.DROP
        || removal.getReach() != Event.Reach.LEGACY) {
      return removal.key().kind() == null ? ALL_KINDS : getKindBit(removal);
    }
    int mask = 0;
    for (Event alert : alerts) {
      if (alert.sharesSourceWith(removal) && compareEvents(alert, removal) != State.ACTIVE) {
        mask |= getKindBit(alert);
      }
    }
    return mask == 0 ? ALL_KINDS : mask;
  }

  private static int getKindBit(Event event) {
    return 1 << Objects.requireNonNull(event.key().kind()).ordinal();
  }

  /** Returns the newest alert of each kind that has not ended. A certain one comes first. */
  List<Alert> computeAlerts() {
    List<Alert> shownAlerts = new ArrayList<>();
    for (AlertKind kind : AlertKind.values()) {
      Event newest = null;
      State bestState = State.UNCERTAIN;
      long validUntilMillis = 0;
      for (Event alert : alerts) {
        State state = alert.key().kind() == kind ? computeState(alert) : State.ENDED;
        if (state != State.ENDED) {
          validUntilMillis = Math.max(validUntilMillis, alert.untilMillis());
        }
        if (state.compareTo(bestState) <= 0) {
          newest = alert;
          bestState = state;
        }
      }
      if (newest != null) {
        shownAlerts.add(createAlert(kind, newest, validUntilMillis, bestState == State.UNCERTAIN));
      }
    }
    return List.copyOf(shownAlerts);
  }

  /** Returns each alert that has not ended, even if a newer one of its kind hides it. */
  List<Event> getLiveAlerts() {
    return alerts.stream().filter(alert -> computeState(alert) != State.ENDED).toList();
  }

  private Alert createAlert(
      AlertKind kind, Event event, long validUntilMillis, boolean isUncertain) {
    boolean isLatestReport = facts.getLastReportMillis() < event.getStatedAtMillis();
    return new Alert(
        kind,
        event.content().cotType(),
        event.content().detail(),
        Scope.getSourceName(event.sources().get(0)),
        event.getStatedAtMillis(),
        validUntilMillis,
        isLatestReport ? event.content().validitySeconds() : 0,
        isUncertain);
  }

  /**
   * Returns whether {@code staleMark} is the first removal to end some alert. It is then that
   * alert's cancellation, and says nothing about the position.
   */
  boolean isCancellation(Event staleMark) {
    for (Event alert : alerts) {
      if (alert.untilMillis() >= staleMark.untilMillis()
          && findOperatorDrops(alert)
              .noneMatch(drop -> drop.untilMillis() < staleMark.untilMillis())
          && Stream.concat(
                  findOperatorDrops(alert).filter(drop -> isPartOf(drop, staleMark)),
                  removals.stream()
                      .filter(removal -> compareCovered(alert, removal) == State.ENDED)
                      .map(Removal::event))
              .findFirst()
              .filter(removal -> isPartOf(removal, staleMark))
              .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the request of {@code staleMark} has caused {@code removal}. */
  private static boolean isPartOf(Event removal, Event staleMark) {
    return switch (removal.getReach()) {
      case SHOWN_ALERT -> removal.untilMillis() == staleMark.untilMillis();
      case NAMED_OR_OWN_ALERTS ->
          removal.getStatedAtMillis() == staleMark.getStatedAtMillis()
              && staleMark.sharesSourceWith(removal);
      default -> removal.equals(staleMark);
    };
  }

  private State computeState(Event alert) {
    if (alert.isExpired()
        || FederatedFacts.isRetracted(facts, alert.key().scope())
        || findOperatorDrops(alert).findAny().isPresent()) {
      return State.ENDED;
    }
    State state = State.ACTIVE;
    for (Removal removal : removals) {
      State compared = compareCovered(alert, removal);
      state = compared.compareTo(state) > 0 ? compared : state;
    }
    long minMillis = Math.min(alert.getStatedAtMillis(), alert.receipts().firstMillis());
    return state == State.ACTIVE
            && facts.drops().stream()
                .filter(drop -> drop.isByOperator() && facts.coversScope(drop, alert.key().scope()))
                .filter(facts::isInForce)
                .anyMatch(drop -> minMillis <= drop.origin().decidedAtMillis())
        ? State.UNCERTAIN
        : state;
  }

  /** An operator's drop ends an alert that it lists, if that was last received before it. */
  private Stream<Event> findOperatorDrops(Event alert) {
    return facts.events().stream()
        .filter(drop -> drop.key().type() == Event.Type.OPERATOR_DROP && !isDeferred(drop))
        .filter(drop -> drop.key().kind() == alert.key().kind())
        .filter(drop -> alert.receipts().getLastMillis() <= drop.getStatedAtMillis())
        .filter(drop -> listsAlert(drop, alert));
  }

  private boolean listsAlert(Event drop, Event alert) {
    Scope scope = alert.key().scope();
    Scope dropScope = drop.key().scope();
    if (drop.getReach() == Event.Reach.LEGACY) {
      return dropScope.equals(scope) || (dropScope.equals(Scope.OWN) && coversId(drop, scope));
    }
    return (dropScope.equals(scope) || (!dropScope.isFederated() && coversId(drop, scope)))
        && alert.sharesSourceWith(drop)
        && alert.getStatedAtMillis() <= drop.getShownAlertMillis()
        && !followsShownAlert(alert, drop);
  }

  /** After a device's clock has stepped back, its new alert states an earlier time than its old. */
  private boolean followsShownAlert(Event alert, Event drop) {
    return alert.receipts().lastFeedMillis() != 0
        && alert.getStatedAtMillis() < drop.getShownAlertMillis()
        && alerts.stream()
            .filter(shown -> shown.getStatedAtMillis() == drop.getShownAlertMillis())
            .anyMatch(
                shown ->
                    shown.receipts().firstMillis() + COPY_SPREAD_MILLIS
                        < alert.receipts().firstMillis());
  }

  /** A client removes the alert of an alias under the id that it sees. */
  private boolean coversId(Event removal, Scope scope) {
    String trackId = removal.key().scope().trackId();
    return trackId.equals(scope.trackId())
        || (trackId.isEmpty()
            && removal.getDecidedAtMillis()
                >= MergedFacts.getMergedAtMillis(facts, scope.trackId()));
  }

  private State compareCovered(Event alert, Removal removal) {
    return (removal.kindMask() & getKindBit(alert)) != 0
            && coversScope(removal.event(), alert.key().scope())
            && (removal.event().key().kind() != null
                || removal.event().getReach() == Event.Reach.LEGACY
                || alert.sharesSourceWith(removal.event()))
        ? compareEvents(alert, removal.event())
        : State.ACTIVE;
  }

  /**
   * A cancellation that names its kind covers the alerts of every cluster. For one of version 7,
   * see {@link LegacyRules#markCancelledAlerts}.
   */
  private boolean coversScope(Event removal, Scope scope) {
    Event.Key key = removal.key();
    return key.scope().equals(scope)
        || (key.scope().cluster().equals(scope.cluster())
            ? key.type() != Event.Type.DROP && coversId(removal, scope)
            : key.kind() != null
                && (extendsLegacyReach || removal.getReach() != Event.Reach.LEGACY)
                && MergeTree.getConnectedAtMillis(facts, key.scope().trackId(), scope.trackId())
                    <= removal.getDecidedAtMillis());
  }

  /** Returns the facts, with each alert that has ended marked as expired. */
  TrackFacts expireEndedAlerts() {
    return facts.mapEvents(
        event -> event.isAlert() && computeState(event) == State.ENDED ? event.toExpired() : event);
  }

  private State compareEvents(Event alert, Event removal) {
    boolean isStatedFirst = alert.getStatedAtMillis() <= removal.getStatedAtMillis();
    Event.Receipts receipts = alert.receipts();
    // An API client learns each result and can retry for any time, so its receipts prove nothing.
    if (receipts.lastFeedMillis() == 0
        && removal.receipts().lastFeedMillis() == 0
        && alert.sharesSourceWith(removal)) {
      return isStatedFirst ? State.ENDED : State.ACTIVE;
    }
    boolean isReceivedFirst = receipts.firstMillis() <= removal.receipts().getLastMillis();
    if (isStatedFirst != isReceivedFirst) {
      return State.UNCERTAIN;
    }
    if (!isStatedFirst) {
      return State.ACTIVE;
    }
    boolean canClockBeStopped =
        alert.getStatedAtMillis() == removal.getStatedAtMillis()
            && receipts.getLastMillis() > receipts.firstMillis() + COPY_SPREAD_MILLIS;
    boolean canRemovalBeOld =
        removal.receipts().firstMillis() < receipts.firstMillis() && followsStepBack(alert);
    return canClockBeStopped || canRemovalBeOld ? State.UNCERTAIN : State.ENDED;
  }

  /** Returns whether an alert that was received before {@code alert} states no earlier time. */
  private boolean followsStepBack(Event alert) {
    return alerts.stream()
        .anyMatch(
            earlier ->
                earlier.receipts().firstMillis() < alert.receipts().firstMillis()
                    && earlier.getStatedAtMillis() >= alert.getStatedAtMillis());
  }
}
