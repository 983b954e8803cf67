package org.trackpicture.core.facts;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * Builds the contents of a version from facts. A version carries its facts as they were at the last
 * change of its view, so every post can derive a lower bound, and an ordinary update costs no bits.
 */
public final class TrackVersions {
  /** A feed tells its transponder's signal by its short detail, even if another alert hides it. */
  private static final int MAX_HIDDEN_DETAIL_LENGTH = 80;

  private TrackVersions() {}

  /**
   * Returns the state, with version 0, that {@code facts} show, or null if they hold no position.
   */
  public static @Nullable TrackState createState(
      String trackId, TrackFacts facts, ClusterSettings settings) {
    return facts.position() == null ? null : createContents(trackId, null, facts, settings);
  }

  static TrackState createContents(
      String trackId, @Nullable TrackState held, TrackFacts facts, ClusterSettings settings) {
    return createContents(trackId, held, facts, TrackView.computeView(facts, settings), settings);
  }

  /**
   * Returns {@code held} with the position and the {@code view} of {@code facts}. The result equals
   * {@code held} if nothing that is shown has changed.
   */
  static TrackState createContents(
      String trackId,
      @Nullable TrackState held,
      TrackFacts facts,
      TrackView view,
      ClusterSettings settings) {
    Position position = Objects.requireNonNull(facts.position());
    Attributes before = held == null ? Attributes.NONE : held.attributes();
    boolean isMoved = held == null || !position.observation().equals(held.observation());
    Attributes attributes =
        new Attributes(
            view,
            position.quality().toStoredForm(),
            position.source().intern(),
            before.facts(),
            before.lineage().withEnteredAt(position.enteredAtMillis()),
            before.isUnconfirmed() && !isMoved);
    TrackState contents =
        held == null
            ? new TrackState(trackId, 0, 0, 0, position.observation(), attributes, !view.isLive())
            : held.withContents(
                position.observation(),
                attributes.equals(before) ? before : attributes,
                !view.isLive());
    boolean keepsFacts =
        held != null
            && view.equals(before.view())
            && IdPositions.selectCarried(facts).merges().equals(before.getMerges())
            && FormerMarkings.haveEqualPeriods(facts, before.facts().explicitFacts())
            && carriesLiveAlerts(before.facts().explicitFacts(), facts)
            && carriesNewestCancellations(before.facts().explicitFacts(), facts)
            && (position.enteredAtMillis() == 0
                || position.enteredAtMillis() == before.lineage().enteredAtMillis())
            // A drop of all reports takes effect once the track's alerts have ended.
            && ((view.isLive() && FederatedFacts.isReported(facts))
                || facts.getDroppedAtMillis(Scope.OWN) == before.getDroppedAtMillis())
            && (!isMoved || isDerivable(contents, facts, settings))
            // A gateway exports the carried facts, and a federate's can hide a change of the own.
            && (!FederatedFacts.hasFederate(facts)
                || FederatedFacts.haveEqualStatements(
                    before.facts().facts(), selectCarriedFacts(facts, view, settings).facts()));
    return keepsFacts
        ? contents
        : contents.withAttributes(attributes.withFacts(selectCarriedFacts(facts, view, settings)));
  }

  /** Returns {@code contents} with a time of revival that follows each drop and observation. */
  static TrackState markRevival(
      TrackState contents, TrackFacts facts, @Nullable TrackState tombstone, Precision precision) {
    long timeMillis =
        Math.max(facts.getLastReportMillis(), facts.getDroppedAtMillis(Scope.OWN) + 1);
    timeMillis = Math.max(timeMillis, FederatedFacts.getLastDropMillis(facts) + 1);
    if (tombstone != null) {
      // Readers date an alias's drop by its observation, which can be a former alias's.
      timeMillis = Math.max(timeMillis, precision.toMillis(tombstone.observation().time()));
    }
    for (Event event : facts.events()) {
      timeMillis = Math.max(timeMillis, event.isAlert() ? event.receipts().getLastMillis() : 0);
    }
    Attributes attributes = contents.attributes();
    return contents.withAttributes(
        attributes.withLineage(attributes.lineage().withRevivedAt(timeMillis)));
  }

  /**
   * Returns whether the facts that {@code moved} carries still give its view and its last report.
   */
  private static boolean isDerivable(TrackState moved, TrackFacts facts, ClusterSettings settings) {
    String source = moved.attributes().source();
    TrackFacts derived = TrackFacts.deriveFacts(moved, settings);
    return derived.findSource(source) != null
        && derived.getLastReportMillis(source) <= facts.getLastReportMillis(source)
        && TrackView.computeView(derived, settings).equals(moved.attributes().view());
  }

  /** Omits the events that a newer one of the same kind has replaced, if the view permits. */
  private static StoredFacts selectCarriedFacts(
      TrackFacts allFacts, TrackView view, ClusterSettings settings) {
    TrackFacts facts = IdPositions.selectCarried(allFacts);
    List<Event> events = facts.events();
    if (events.isEmpty()) {
      return StoredFacts.fromFacts(facts);
    }
    List<Event> liveAlerts = new AlertOrder(facts).getLiveAlerts();
    TrackFacts newest =
        facts.selectEvents(
            event ->
                FactLimits.isShown(event, view)
                    || FactLimits.isNewestOfSource(
                        event, liveAlerts.contains(event) ? liveAlerts : events));
    TrackFacts brief =
        newest.mapEvents(
            event ->
                FactLimits.needsDetail(event, events, view)
                        || (liveAlerts.contains(event)
                            && event.content().detail().length() <= MAX_HIDDEN_DETAIL_LENGTH)
                    ? event
                    : event.withDetail(""));
    return StoredFacts.fromFacts(
        TrackView.computeView(brief, settings).equals(view)
                && liveAlerts.containsAll(new AlertOrder(newest).getLiveAlerts())
            ? brief
            : facts);
  }

  /**
   * An operator's drop lists the alerts that a version carries, so each source's alert and its end
   * make a version, even if a newer one of its kind hides them.
   */
  private static boolean carriesLiveAlerts(TrackFacts carried, TrackFacts facts) {
    if (facts.events().isEmpty()) {
      return true;
    }
    List<Event> carriedAlerts = new AlertOrder(carried).getLiveAlerts();
    List<Event> alerts = new AlertOrder(facts).getLiveAlerts();
    return alerts.stream()
            .allMatch(alert -> carriedAlerts.stream().anyMatch(other -> standsFor(other, alert)))
        && carriedAlerts.stream()
            .allMatch(other -> alerts.stream().anyMatch(alert -> alert.key().equals(other.key())));
  }

  /** One that ends nothing yet makes a version too, because its alert can still be on its way. */
  private static boolean carriesNewestCancellations(TrackFacts carried, TrackFacts facts) {
    for (Event event : facts.events()) {
      if (event.key().type() == Event.Type.CANCELLATION
          && !carried.containsEvent(event.key())
          && facts.events().stream().noneMatch(other -> followsCancellation(other, event))) {
        return false;
      }
    }
    return true;
  }

  private static boolean followsCancellation(Event event, Event cancellation) {
    AlertKind kind = cancellation.key().kind();
    return Event.KEY_ORDER.compare(event, cancellation) > 0
        && (kind == null || event.key().kind() == null || event.key().kind() == kind);
  }

  private static boolean standsFor(Event carried, Event alert) {
    return carried.key().kind() == alert.key().kind()
        && carried.key().scope().equals(alert.key().scope())
        && carried.getStatedAtMillis() >= alert.getStatedAtMillis()
        && carried.sharesSourceWith(alert);
  }
}
