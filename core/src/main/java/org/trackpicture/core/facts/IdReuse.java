package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;

/**
 * Ends what one id has stated about an earlier object, and nothing of the ids that are merged with
 * it. The owner records that end as a {@link Drop} without an origin.
 */
final class IdReuse {
  /** The operator in the origin of a merge that a client's new track has ended. */
  private static final String CLIENT = "new_track";

  private IdReuse() {}

  /** Returns the record of the end. That of a {@code client} also ends alerts that arrive late. */
  static TrackFacts createEnding(@Nullable String client, long endedAtMillis) {
    TrackFacts ending = RequestFacts.createDropFacts(false, endedAtMillis, Origin.NONE);
    Event.Key key = new Event.Key(Scope.OWN, Event.Type.DROP, null, endedAtMillis, 0);
    return client == null
        ? ending
        : ending.joinEvent(
            Event.createRemoval(key, client, new Event.Receipts(endedAtMillis, 0), endedAtMillis));
  }

  /** Returns the record of a client's new track that has found nothing to end. */
  static Event createStartMark(String client, long startMillis) {
    Event.Key key =
        new Event.Key(
            Scope.OWN, Event.Type.DROP, null, startMillis - 1, Event.Reach.NO_ALERTS.ordinal());
    return Event.createRemoval(key, client, new Event.Receipts(startMillis - 1, 0), 0);
  }

  /**
   * Returns whether a client has declared a new track at {@code startMillis}. A sensor's drop has
   * the same key as an ending.
   */
  static boolean hasStarted(TrackFacts facts, long startMillis) {
    return facts.events().stream()
        .map(Event::key)
        .filter(key -> key.type() == Event.Type.DROP && key.scope().equals(Scope.OWN))
        .filter(key -> key.statedAtMillis() == startMillis - 1)
        .anyMatch(
            key ->
                key.contentHash() == Event.Reach.NO_ALERTS.ordinal()
                    || facts.drops().stream()
                        .noneMatch(drop -> drop.origin().decidedAtMillis() == startMillis - 1));
  }

  static boolean isClientsStart(Request.Report report) {
    return report.quality().startsTrack()
        && !report.receipt().isFromFeed()
        && Scope.ofSource(report.source()).equals(Scope.OWN);
  }

  /** Returns the time up to which the facts of {@code trackId} are an earlier object's, or 0. */
  static long getEndedAtMillis(TrackFacts facts, String trackId) {
    return facts.drops().stream()
        .filter(drop -> !drop.isByOperator() && drop.origin().equals(Origin.NONE))
        .filter(drop -> drop.scope().equals(new Scope("", trackId)))
        .mapToLong(Drop::droppedAtMillis)
        .reduce(0, Math::max);
  }

  /**
   * Returns whether the track's own id has a report, a claim or an alert before {@code timeMillis}.
   */
  static boolean hasFactsBefore(TrackFacts facts, long timeMillis) {
    TrackFacts own = MergedFacts.selectScopes(facts, scope -> scope.trackId().isEmpty());
    LongStream claimTimes =
        own.sources().stream()
            .flatMap(source -> source.claims().stream())
            .mapToLong(claim -> Math.min(claim.firstKnownAtMillis(), claim.statedAtMillis()));
    LongStream reportTimes = own.sources().stream().mapToLong(SourceFacts::lastReportAtMillis);
    LongStream alertTimes =
        own.events().stream()
            .filter(Event::isAlert)
            .mapToLong(
                alert -> Math.max(alert.getStatedAtMillis(), alert.receipts().firstMillis()));
    long endedAtMillis = getEndedAtMillis(facts, "");
    return LongStream.concat(LongStream.concat(claimTimes, reportTimes), alertTimes)
        .anyMatch(statedMillis -> endedAtMillis < statedMillis && statedMillis < timeMillis);
  }

  /**
   * Returns the facts of a track whose own id names another object from now on.
   *
   * @param client the source that has declared this, or null for a feed or the owner
   * @param maxReceivedMillis the last time of receipt of an alert of the earlier object
   * @param startMillis the stated start of the new object
   */
  static TrackFacts reuseOwnId(
      TrackFacts held,
      @Nullable String client,
      long nowMillis,
      long maxReceivedMillis,
      long startMillis) {
    String declarer = client == null ? "" : CLIENT;
    String heirId =
        held.merges().stream()
            .filter(merge -> merge.isActive() && merge.primaryId().isEmpty())
            .map(MergeState::aliasId)
            .findFirst()
            .orElse(null);
    // The primary has the present alerts and amendments of an alias's tombstone, and passes them
    // on.
    TrackFacts facts =
        MergedFacts.findPrimaryId(held) != null
            ? releaseId(expireAlerts(held, isAlertOf("", Long.MAX_VALUE, startMillis)), "")
                .withAmendments(SharedDecisions.copyToAliases(held).amendments())
            : releaseId(
                removeAlerts(
                    held, "", heirId, new Origin(declarer, maxReceivedMillis), startMillis),
                "");
    // An importer's amendments of this object follow the other ids, unlike those of earlier ones.
    long formerStartMillis = FederatedFacts.getObjectStartMillis(held, Scope.OWN);
    if (formerStartMillis != 0 && held.merges().stream().anyMatch(MergeState::holdsFacts)) {
      facts =
          facts.joinDrop(
              new Drop(Scope.OWN, false, 0, Origin.NONE, false, null, formerStartMillis));
    }
    for (MergeState merge : MergeRules.getOwnMerges(held).toList()) {
      // The origin outranks every decision about the earlier object.
      Origin ending =
          new Origin(declarer, Math.max(nowMillis, merge.origin().decidedAtMillis() + 1));
      facts =
          facts.joinMerge(
              merge.holdsFacts()
                  ? new MergeState(
                      merge.primaryId(), merge.startedAtMillis(), Phase.SEPARATING, ending, false)
                  : new MergeState(
                      merge.primaryId(),
                      merge.startedAtMillis() + 1,
                      Phase.SEPARATED,
                      ending,
                      false));
    }
    return facts;
  }

  /** Returns what tells the primary of an ended {@code merge} when the alias's new object began. */
  static TrackFacts selectEnding(TrackFacts alias, MergeState merge) {
    long endedAtMillis = getEndedAtMillis(alias, "");
    return merge.phase() == Phase.SEPARATING
            && merge.origin().operator().equals(CLIENT)
            && endedAtMillis != 0
        ? createEnding(null, endedAtMillis)
        : TrackFacts.NONE;
  }

  /**
   * Returns the facts of a primary that learns of the reuse with which {@code step} ends a merge.
   */
  static TrackFacts reuseAliasId(TrackFacts held, Request.MergeStep step) {
    MergeState ended = step.merge();
    String aliasId = ended.aliasId();
    long endedAtMillis = getEndedAtMillis(step.facts(), aliasId);
    long startMillis = endedAtMillis == 0 ? Long.MAX_VALUE : endedAtMillis + 1;
    return releaseId(
        removeAlerts(held, aliasId, ended.primaryId(), ended.origin(), startMillis), aliasId);
  }

  /**
   * Ends the merges that a reused alias has fetched with the facts of its earlier object. Its
   * former primary has not done so if it had ended the alias's merge for a reason of its own.
   */
  static TrackFacts endEarlierMerges(TrackFacts fetched, TrackFacts held) {
    long reusedAtMillis =
        MergeRules.getOwnMerges(held)
            .filter(merge -> merge.phase() == Phase.SEPARATING && !merge.isSeparatedByOperator())
            .mapToLong(merge -> merge.origin().decidedAtMillis())
            .reduce(getEndedAtMillis(held, ""), Math::max);
    return MergeEndings.advanceMerges(
        fetched,
        Phase.SEPARATING,
        merge ->
            merge.primaryId().isEmpty()
                && merge.startedAtMillis() <= reusedAtMillis
                && MergedFacts.isSeparating(held));
  }

  /** Only the other ids keep the amendments. */
  private static TrackFacts releaseId(TrackFacts facts, String trackId) {
    TrackFacts released = MergeEndings.releaseId(facts, trackId);
    return released.withAmendments(
        released.amendments().stream()
            .filter(amendments -> !amendments.scope().equals(new Scope("", trackId)))
            .toList());
  }

  /**
   * A client's reuse ends the alerts of its id. After any other, they pass to {@code heirId}, which
   * continues the earlier object. Without an heir they stay.
   */
  private static TrackFacts removeAlerts(
      TrackFacts facts, String trackId, @Nullable String heirId, Origin reuse, long startMillis) {
    Predicate<Event> isEarlier = isAlertOf(trackId, reuse.decidedAtMillis(), startMillis);
    TrackFacts removed = expireAlerts(facts, isEarlier);
    if (reuse.operator().equals(CLIENT)) {
      return removed;
    }
    if (heirId == null) {
      return facts;
    }
    for (Event alert : new AlertOrder(facts).getLiveAlerts()) {
      if (isEarlier.test(alert)) {
        // No earlier removal of the heir's alerts has concerned this one.
        long receivedAtMillis =
            Math.max(
                alert.receipts().firstMillis(),
                MergeTree.getConnectedAtMillis(facts, trackId, heirId));
        removed = removed.joinEvent(alert.withFirstReceipt(receivedAtMillis).moveToId(heirId));
      }
    }
    return removed;
  }

  private static TrackFacts expireAlerts(TrackFacts facts, Predicate<Event> filter) {
    return facts.mapEvents(event -> filter.test(event) ? event.toExpired() : event);
  }

  /** An alert that was both stated and received from {@code startMillis} on is the new object's. */
  private static Predicate<Event> isAlertOf(
      String trackId, long maxReceivedMillis, long startMillis) {
    return event ->
        event.isAlert()
            && event.key().scope().equals(new Scope("", trackId))
            && event.receipts().firstMillis() <= maxReceivedMillis
            && Math.min(event.getStatedAtMillis(), event.receipts().firstMillis()) < startMillis;
  }

  /** Removes the claims about earlier objects, which would give their sources seniority. */
  static TrackFacts removeEarlierClaims(TrackFacts facts) {
    return removeClaims(facts, scope -> findObsoleteMillis(facts, scope));
  }

  /** Removes from {@code stated} the claims about the objects that have ended in {@code held}. */
  static TrackFacts removeLateClaims(TrackFacts stated, TrackFacts held) {
    return held.drops().isEmpty()
        ? stated
        : removeClaims(stated, scope -> getEndedAtMillis(held, scope.trackId()));
  }

  private static TrackFacts removeClaims(TrackFacts facts, ToLongFunction<Scope> getEndMillis) {
    List<SourceFacts> sources = new ArrayList<>();
    for (SourceFacts source : facts.sources()) {
      long endedAtMillis =
          source.scope().isFederated() ? 0 : getEndMillis.applyAsLong(source.scope());
      List<Claim> claims = new ArrayList<>();
      for (Claim claim : source.claims()) {
        if (claim.statedAtMillis() > endedAtMillis) {
          claims.add(
              claim.firstKnownAtMillis() > endedAtMillis
                  ? claim
                  : Claim.createClaim(claim.field(), claim.value(), claim.statedAtMillis()));
        }
      }
      sources.add(
          new SourceFacts(
              source.scope(), source.source(), source.lastReportAtMillis(), List.copyOf(claims)));
    }
    return sources.equals(facts.sources()) ? facts : facts.withSources(List.copyOf(sources));
  }

  /**
   * An object that has returned after its expiry has no owner's clearing, and keeps its history.
   */
  private static long findObsoleteMillis(TrackFacts facts, Scope scope) {
    long endedAtMillis = getEndedAtMillis(facts, scope.trackId());
    Decisions decisions = SharedDecisions.findDecisions(facts, scope.trackId());
    return Stream.of(decisions.affiliationOrigin(), decisions.labelOrigin())
            .anyMatch(
                origin -> origin.operator().isEmpty() && origin.decidedAtMillis() > endedAtMillis)
        ? endedAtMillis
        : 0;
  }
}
