package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * The part of admission that confines a federate's request to that federate's {@link Scope}.
 *
 * <p>A {@link Request.Facts} with the federate's source is a <em>statement</em>, which replaces all
 * facts of the scope. The scope's retraction orders the statements: each leaves one that ends just
 * before its own time, and so suspends nothing.
 */
final class ImportAdmission {
  private ImportAdmission() {}

  /**
   * Returns the track's next facts, which are {@code joined} unless a federate has a part in them.
   *
   * @param joined {@code held} with all that admission would add for a local source
   * @param endsObject whether the earlier object has expired, or the request starts another
   */
  static TrackFacts confineImport(
      Request request, TrackFacts held, TrackFacts joined, boolean endsObject, long nowMillis) {
    Scope scope = findFederatedScope(request);
    TrackFacts facts =
        scope == null
            ? joined
            : confineToScope(request, scope, held, joined, endsObject, nowMillis);
    if (facts.events().isEmpty() || !FederatedFacts.hasFederate(facts)) {
      return facts;
    }
    // A sensor's latency can keep its alert from moving the track.
    Position ofAlert =
        request instanceof Request.Report report && report.isAlert()
            ? RequestFacts.createPosition(report, 0)
            : null;
    return DisplacedPositions.keepPosition(
        facts,
        Stream.concat(
            Stream.ofNullable(endsObject ? null : held.position()), Stream.ofNullable(ofAlert)));
  }

  private static TrackFacts confineToScope(
      Request request,
      Scope scope,
      TrackFacts held,
      TrackFacts joined,
      boolean endsObject,
      long nowMillis) {
    TrackFacts stated = request instanceof Request.Facts submitted ? submitted.facts() : null;
    if (stated != null
        && getOrderMillis(stated, scope) < FederatedFacts.getRetractedAtMillis(held, scope)) {
      return held;
    }
    Position position =
        stated != null && stepsBack(stated, held, scope) ? stated.position() : joined.position();
    // A clearing would also hide what the federate's operators have decided about the new object.
    TrackFacts base =
        endsObject
            ? joined.withAmendments(
                joined.amendments().stream()
                    .filter(
                        amendments ->
                            !amendments.scope().equals(Scope.OWN)
                                || held.amendments().contains(amendments))
                    .toList())
            : held;
    TrackFacts others =
        MergedFacts.selectScopes(base.withPosition(position), other -> !other.equals(scope));
    TrackFacts imported =
        stated == null || stated.sources().isEmpty()
            ? MergedFacts.selectScopes(joined, scope::equals)
            : createReplacement(stated, held, position, nowMillis);
    return keepCancelledAlerts(
        others, others.joinFacts(imported.withPosition(null).withMerges(List.of())));
  }

  /**
   * Returns whether {@code stated} replaces a later position of its federate, which is done once.
   */
  private static boolean stepsBack(TrackFacts stated, TrackFacts held, Scope scope) {
    Position shown = held.position();
    Position position = stated.position();
    return shown != null
        && position != null
        && position.hasFix()
        && position.source().equals(shown.source())
        && Position.TIME_ORDER.compare(position, shown) <= 0
        && held.merges().stream().noneMatch(MergeState::holdsFacts)
        && ImportedMerges.fromFacts(stated, scope).steppedBackAtMillis()
            > ImportedMerges.fromFacts(held, scope).steppedBackAtMillis();
  }

  /**
   * Returns {@code facts} without those that {@link #confineImport} has replaced in {@code other},
   * so that a recovery can join the two.
   */
  static TrackFacts removeReplaced(TrackFacts facts, TrackFacts other) {
    if (!FederatedFacts.hasFederate(other)) {
      return facts;
    }
    TrackFacts kept =
        MergedFacts.selectScopes(
            facts,
            scope ->
                !scope.isFederated()
                    || FederatedFacts.getRetractedAtMillis(facts, scope)
                        >= FederatedFacts.getRetractedAtMillis(other, scope));
    Predicate<Amendments> isOwn = amendments -> amendments.scope().equals(Scope.OWN);
    if (FederatedFacts.getObjectStartMillis(other, Scope.OWN)
            > FederatedFacts.getObjectStartMillis(facts, Scope.OWN)
        && other.amendments().stream().noneMatch(isOwn)) {
      kept = kept.withAmendments(kept.amendments().stream().filter(isOwn.negate()).toList());
    }
    return kept;
  }

  /**
   * As {@link #removeReplaced}, and without a displaced position unless {@code earlier} is ahead.
   */
  static TrackFacts selectRestorable(TrackFacts earlier, TrackFacts present) {
    TrackFacts kept = removeReplaced(earlier, present);
    return earlier.position() != null
            && present.position() != null
            && Position.TIME_ORDER.compare(earlier.position(), present.position()) > 0
        ? kept
        : kept.selectEvents(event -> !DisplacedPositions.isPosition(event));
  }

  /**
   * Returns the time that follows the drops of a federate's statement, or 0 for another request.
   */
  static long getStatedStartMillis(Request request) {
    return request instanceof Request.Facts submitted && findFederatedScope(request) != null
        ? submitted.facts().drops().stream()
            .mapToLong(drop -> drop.droppedAtMillis() + 1)
            .reduce(0, Math::max)
        : 0;
  }

  private static @Nullable Scope findFederatedScope(Request request) {
    if (request instanceof Request.Report report) {
      return Scope.isFederateSource(report.source()) ? Scope.ofSource(report.source()) : null;
    }
    if (!(request instanceof Request.Facts submitted)) {
      return null;
    }
    TrackFacts facts = submitted.facts();
    Scope scope =
        !facts.sources().isEmpty()
            ? facts.sources().get(0).scope()
            : facts.drops().isEmpty() ? Scope.OWN : facts.drops().get(0).scope();
    return scope.isFederated() ? scope : null;
  }

  /** Returns the time of the retraction that {@code stated} has or leaves. */
  private static long getOrderMillis(TrackFacts stated, Scope scope) {
    long retractedAtMillis = FederatedFacts.getRetractedAtMillis(stated, scope);
    return stated.sources().stream()
        .flatMap(source -> source.claims().stream())
        .mapToLong(claim -> claim.statedAtMillis() - 1)
        .reduce(retractedAtMillis, Math::max);
  }

  private static TrackFacts createReplacement(
      TrackFacts stated, TrackFacts held, @Nullable Position position, long nowMillis) {
    SourceFacts source = stated.sources().get(0);
    List<Claim> claims = new ArrayList<>();
    for (Claim claim : source.claims()) {
      Claim earlier = held.findClaim(source.source(), claim.field());
      long firstKnownAtMillis =
          Math.min(
              claim.firstKnownAtMillis(),
              earlier == null ? Claim.NEVER : earlier.firstKnownAtMillis());
      claims.add(
          new Claim(claim.field(), claim.value(), claim.statedAtMillis(), firstKnownAtMillis));
    }
    boolean movesTrack = position != null && position.source().equals(source.source());
    Origin dropOrigin =
        stated.drops().stream()
            .filter(drop -> source.lastReportAtMillis() == 0)
            .map(Drop::origin)
            .reduce(Origin.NONE, (first, second) -> second.isAfter(first) ? second : first);
    Scope scope = source.scope();
    // A TAK client needs the ending of each alert that it has shown.
    TrackFacts omitted =
        TrackFacts.NONE
            .withEvents(held.events())
            .selectEvents(event -> event.isAlert() && !event.isExpired())
            .selectEvents(
                event -> event.key().scope().equals(scope) && !stated.containsEvent(event.key()))
            .mapEvents(alert -> endReversibly(alert, alert));
    return stated
        .withSources(
            List.of(
                new SourceFacts(
                    scope, source.source(), source.lastReportAtMillis(), List.copyOf(claims))))
        .selectEvents(event -> movesTrack || !FederatedFacts.isPositionMark(event))
        .mapEvents(event -> event.isAlert() ? receiveAlert(event, held, nowMillis) : event)
        .joinFacts(omitted)
        .joinFacts(ImportedMerges.fromFacts(held, scope).addTo(TrackFacts.NONE, scope))
        .joinDrop(new Drop(scope, false, getOrderMillis(stated, scope), dropOrigin));
  }

  /**
   * An alert counts as received when it arrives here, because no earlier local drop can have seen
   * it. Its restatement keeps that time, and an ending from outside the federate.
   */
  private static Event receiveAlert(Event alert, TrackFacts held, long nowMillis) {
    Event earlier =
        held.events().stream()
            .filter(event -> event.key().equals(alert.key()))
            .findAny()
            .orElse(null);
    if (earlier == null) {
      Event.Receipts arrival = new Event.Receipts(alert.receipts().firstMillis(), nowMillis);
      earlier = new Event(alert.key(), alert.sources(), arrival, 0, false, alert.content());
    }
    Event joined = alert.joinEvent(earlier);
    if (alert.isExpired()) {
      return endReversibly(joined, alert);
    }
    boolean isRepeatedByDevice =
        alert.receipts().lastFeedMillis() > earlier.receipts().getLastMillis();
    return isRepeatedByDevice ? joined.withUntil(joined.untilMillis(), false) : joined;
  }

  /** A longer validity outranks an ending, so the federate's next statement can show it again. */
  private static Event endReversibly(Event joined, Event alert) {
    return joined.withUntil(alert.untilMillis() - 1, true);
  }

  /** An alert that the federate has cancelled stays ended when its statement is replaced. */
  private static TrackFacts keepCancelledAlerts(TrackFacts others, TrackFacts all) {
    if (others.events().isEmpty()) {
      return all;
    }
    List<Event> endedEvents = new AlertOrder(all).expireEndedAlerts().events();
    List<Event> otherwise =
        new AlertOrder(all.withEvents(others.events())).expireEndedAlerts().events();
    return otherwise.stream()
        .filter(event -> event.isAlert() && !event.isExpired())
        .map(Event::toExpired)
        .filter(endedEvents::contains)
        .reduce(all, TrackFacts::joinEvent, TrackFacts::joinFacts);
  }

  /**
   * Returns whether {@code source} can declare that the id of {@code held} has another object. A
   * federate cannot while another source has reports or an alert for that id.
   */
  static boolean canEndObject(String source, TrackState held, PendingBatch batch) {
    if (!Scope.isFederateSource(source) || held.isExpired()) {
      return true;
    }
    TrackFacts facts = batch.getFacts(held);
    Scope scope = Scope.ofSource(source);
    TrackFacts others =
        MergedFacts.selectScopes(facts, other -> other.trackId().isEmpty() && !other.equals(scope));
    return new AlertOrder(others).computeAlerts().isEmpty() && !FederatedFacts.isReported(others);
  }

  /**
   * Returns whether {@code report} is a federate's that must not replace a local position: it
   * simulates a real track, or contradicts a position that is not yet stale.
   */
  static boolean mustYield(
      Attributes held, Request.Report report, boolean isReachable, long intervalMillis) {
    return Scope.isFederateSource(report.source())
        && !Scope.isFederateSource(held.source())
        && ((Objects.equals(report.description().exercise(), true) && !held.isExercise())
            || (!isReachable && intervalMillis < held.getStaleAfterMillis()));
  }
}
