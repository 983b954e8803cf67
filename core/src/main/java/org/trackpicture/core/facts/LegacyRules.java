package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Gives requests and facts the form of cluster version 7, which release 0.4.0 reads and for which
 * it computes the same view. Facts of that form keep their meaning in later versions.
 */
public final class LegacyRules {
  private LegacyRules() {}

  /** A decision names no alias, a drop lists only kinds, and a withdrawal lists no alerts. */
  public static Request convertRequest(Request request) {
    Request converted =
        request instanceof Request.Decision decision ? decision.withAliasId("") : request;
    if (converted instanceof Request.Drop drop) {
      Set<AlertKind> kinds = new HashSet<>(drop.shownKinds());
      drop.shownAlerts().forEach(alert -> kinds.add(alert.kind()));
      return new Request.Drop(
          drop.trackId(), drop.operationId(), drop.origin(), drop.uncertaintyMillis(), kinds);
    }
    return converted instanceof Request.Withdrawal withdrawal
        ? withdrawal.withShownAlerts(null)
        : converted;
  }

  /** Each removal has {@link Event.Reach#LEGACY}, and no merge has the position of its alias. */
  static TrackFacts convertFacts(TrackFacts facts) {
    TrackFacts converted =
        facts
            .withEvents(List.of())
            .withDrops(facts.drops().stream().map(Drop::toLegacyForm).toList())
            .withMerges(
                facts.merges().stream()
                    .map(merge -> merge.withPositions(merge.primaryPosition(), null))
                    .toList());
    for (Event event : facts.events()) {
      converted = converted.joinEvent(event.isAlert() ? event : event.withContentHash(0));
    }
    return converted;
  }

  /**
   * Marks each alert that another cluster's {@link Event.Reach#LEGACY} cancellation ends. In the
   * view, such a cancellation covers only its own cluster, and release 0.4.0 reads the mark.
   */
  static TrackFacts markCancelledAlerts(TrackFacts facts) {
    if (facts.events().isEmpty()
        || facts.events().stream().noneMatch(event -> event.key().scope().isFederated())) {
      return facts;
    }
    List<Event> cancelledAlerts = new ArrayList<>(new AlertOrder(facts).getLiveAlerts());
    cancelledAlerts.removeAll(new AlertOrder(facts, true).getLiveAlerts());
    return facts.mapEvents(event -> cancelledAlerts.contains(event) ? event.toExpired() : event);
  }

  /** An observation time never falls, so an earlier position becomes undated. */
  static TrackFacts keepTime(TrackFacts facts, TrackState held) {
    Position position = Objects.requireNonNull(facts.position());
    return facts.withPosition(position.toUndatedAt(held.observation().time()));
  }
}
