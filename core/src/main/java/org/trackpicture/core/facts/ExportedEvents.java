package org.trackpicture.core.facts;

import java.util.List;
import java.util.function.Predicate;
import org.trackpicture.core.track.Alert;

/** Selects the events that give a track's own alerts in a cluster without its other facts. */
public final class ExportedEvents {
  private ExportedEvents() {}

  /** Returns {@code facts} with each alert that has ended marked as expired. */
  public static TrackFacts markEndedAlerts(TrackFacts facts) {
    return facts.events().isEmpty() ? facts : new AlertOrder(facts).expireEndedAlerts();
  }

  /**
   * Makes the receipt of each removal of an API client precede that client's later alerts. Its own
   * cluster ignores these receipts, but an importer compares them as those of a feed.
   */
  public static TrackFacts orderReceipts(TrackFacts facts) {
    return facts.mapEvents(
        event ->
            event.isAlert() || event.receipts().lastFeedMillis() != 0
                ? event
                : event.withFirstReceipt(
                    facts.events().stream()
                        .filter(alert -> alert.isAlert() && alert.receipts().lastFeedMillis() == 0)
                        .filter(alert -> alert.sharesSourceWith(event))
                        .filter(alert -> alert.getStatedAtMillis() > event.getStatedAtMillis())
                        .mapToLong(alert -> alert.receipts().firstMillis() - 1)
                        .reduce(event.receipts().firstMillis(), Math::min)));
  }

  /**
   * Removes the kind from each cancellation that did not concern {@code trackId}, which is empty
   * for the primary. It then ends only its own sources' alerts, and none of another cluster.
   */
  public static TrackFacts confineCancellations(TrackFacts facts, String trackId) {
    TrackFacts confined = facts;
    for (Event event : facts.events()) {
      Event.Key key = event.key();
      if (!event.isAlert()
          && key.type() != Event.Type.OPERATOR_DROP
          && key.kind() != null
          && MergeTree.getConnectedAtMillis(facts, key.scope().trackId(), trackId)
              > event.getDecidedAtMillis()) {
        confined =
            confined.selectEvents(other -> !other.equals(event)).joinEvent(event.withoutKind());
      }
    }
    return confined;
  }

  /**
   * Returns the events of {@code ownFacts} as those of one id, without a removal that would then
   * end or question one of the {@code shown} alerts.
   *
   * @param ownFacts with the marks of {@link #markEndedAlerts}
   * @param drops those that accompany the events
   */
  public static List<Event> flattenEvents(
      TrackFacts ownFacts, List<Drop> drops, List<Alert> shown) {
    TrackFacts all = TrackFacts.NONE.withDrops(drops);
    for (Event event : ownFacts.events()) {
      all =
          DisplacedPositions.isPosition(event) ? all : all.joinEvent(flattenEvent(event, ownFacts));
    }
    // The importer can have cluster version 7, in which a removal reaches further.
    Predicate<TrackFacts> keepsAlerts =
        facts -> showsAlerts(facts, shown) && showsAlerts(LegacyRules.convertFacts(facts), shown);
    if (keepsAlerts.test(all)) {
      return all.events();
    }
    TrackFacts kept = all.selectEvents(Event::isAlert);
    for (Event event : all.events()) {
      kept = keepsAlerts.test(kept.joinEvent(event)) ? kept.joinEvent(event) : kept;
    }
    return kept.events();
  }

  private static boolean showsAlerts(TrackFacts facts, List<Alert> shown) {
    List<Alert> alerts = new AlertOrder(facts).computeAlerts();
    return shown.stream()
        .allMatch(
            expected ->
                alerts.stream()
                    .filter(alert -> alert.kind() == expected.kind())
                    .filter(alert -> alert.statedAtMillis() == expected.statedAtMillis())
                    .anyMatch(alert -> expected.isOrderUncertain() || !alert.isOrderUncertain()));
  }

  /**
   * An alias's alert counts as received at the merge, because a gateway of release 0.4.0 keeps the
   * primary's earlier removals.
   */
  private static Event flattenEvent(Event event, TrackFacts facts) {
    String aliasId = event.key().scope().trackId();
    if (aliasId.isEmpty()) {
      return event;
    }
    Event moved =
        event.moveEvent(unused -> Scope.OWN, name -> Scope.getSourceName(name) + " (merged)");
    long firstMillis =
        Math.max(
            event.receipts().firstMillis(),
            event.isAlert() ? MergedFacts.getMergedAtMillis(facts, aliasId) : 0);
    return new Event(
        moved.key(),
        moved.sources(),
        new Event.Receipts(firstMillis, event.receipts().lastFeedMillis()),
        event.untilMillis(),
        event.isExpired(),
        event.content());
  }
}
