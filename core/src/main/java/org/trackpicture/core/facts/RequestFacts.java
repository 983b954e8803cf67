package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.wire.Hashes;

/** The facts that a request states. They depend on nothing but the request. */
public final class RequestFacts {
  /** The validity of an alert that states none. */
  private static final long DEFAULT_ALERT_MILLIS = 86_400_000;

  /** The owner's limit, less a margin for the difference between two posts' cluster times. */
  static final long MAX_LEAD_MILLIS = ClusterSettings.MAX_FUTURE_MILLIS - 500;

  private RequestFacts() {}

  public static TrackFacts createFacts(Request request, ClusterSettings settings) {
    if (request instanceof Request.Report report) {
      return report.isAlert()
          ? createAlertFacts(report, settings)
          : createReportFacts(report, report.getTimeMillis(settings.precision()), 0);
    }
    if (request instanceof Request.ManualEntry entry) {
      long timeMillis = entry.origin().decidedAtMillis();
      Request.Report report = entry.report();
      TrackFacts facts = createReportFacts(report, timeMillis, timeMillis);
      return report.isAlert()
          ? facts.withEvents(List.of(createAlert(report, timeMillis, timeMillis, settings)))
          : facts;
    }
    if (request instanceof Request.Naming naming) {
      Claim claim =
          Claim.createClaim(Field.LABEL, naming.label(), naming.origin().decidedAtMillis());
      return TrackFacts.ofSource(naming.source(), 0, List.of(claim));
    }
    if (request instanceof Request.Amendment amendment) {
      return TrackFacts.NONE.withAmendments(
          Amendments.fromDecisions(
              Scope.ofSource(amendment.origin().operator()),
              Decisions.fromAmendment(amendment.withOrigin(removeAlias(amendment.origin()), 0))));
    }
    if (request instanceof Request.Drop drop) {
      long timeMillis = drop.origin().decidedAtMillis();
      Scope scope = Scope.ofSource(drop.origin().operator());
      return createShownAlertFacts(drop.shownAlerts(), scope, timeMillis)
          .joinFacts(
              TrackFacts.NONE.withEvents(createDropEvents(drop.shownKinds(), scope, timeMillis)))
          .joinDrop(new Drop(scope, true, timeMillis, removeAlias(drop.origin())));
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      return createWithdrawalFacts(withdrawal);
    }
    if (request instanceof Request.Restoration restoration) {
      TrackFacts facts = restoration.facts();
      return facts != null ? facts : TrackFacts.deriveFacts(restoration.state(), settings);
    }
    return request instanceof Request.Facts submitted ? submitted.facts() : TrackFacts.NONE;
  }

  private static Origin removeAlias(Origin origin) {
    return new Origin(Scope.getSourceName(origin.operator()), origin.decidedAtMillis());
  }

  /** An alert claims no type, and is no report that keeps its track live. */
  private static TrackFacts createReportFacts(
      Request.Report report, long timeMillis, long enteredAtMillis) {
    boolean isAlert = report.isAlert();
    List<Claim> claims = new ArrayList<>();
    for (Field field : Field.ALL) {
      Object value = report.description().getValue(field);
      if (value != null && !(isAlert && field == Field.COT_TYPE)) {
        boolean isCached = field == Field.LABEL && report.quality().hasCachedLabel();
        claims.add(
            Claim.createClaim(field, value, isCached ? getCachedLabelMillis(report) : timeMillis));
      }
    }
    return TrackFacts.ofSource(
            report.source().intern(), isAlert ? 0 : timeMillis, List.copyOf(claims))
        .withPosition(createPosition(report, enteredAtMillis));
  }

  static Position createPosition(Request.Report report, long enteredAtMillis) {
    boolean isAlert = report.isAlert();
    Quality quality =
        isAlert ? report.quality().withValidity(0).withCotDetail("") : report.quality();
    boolean hasFix = !isAlert || report.hasFix();
    return new Position(report.observation(), quality, report.source(), enteredAtMillis, hasFix);
  }

  /** It precedes the name by 1 ms, because the feed's next name can have the same time. */
  static long getCachedLabelMillis(Request.Report report) {
    return report.quality().cachedLabelMillis() - 1;
  }

  private static TrackFacts createAlertFacts(Request.Report alert, ClusterSettings settings) {
    Request.Report dated = dateAlert(alert, settings);
    long timeMillis = dated.getTimeMillis(settings.precision());
    Event event =
        createAlert(alert, alert.getTimeMillis(settings.precision()), timeMillis, settings);
    return createReportFacts(dated, timeMillis, 0).joinEvent(event);
  }

  private static Event createAlert(
      Request.Report alert, long statedAtMillis, long startMillis, ClusterSettings settings) {
    String cotType = Objects.requireNonNull(alert.description().cotType());

    return new Event(
        createAlertKey(
            Scope.ofSource(alert.source()), cotType, statedAtMillis, alert.observation()),
        List.of(alert.source()),
        createReceipts(alert.receipt(), statedAtMillis),
        startMillis + getAlertLifetimeMillis(alert, settings),
        false,
        new Event.Content(cotType, alert.quality().cotDetail(), alert.quality().validitySeconds()));
  }

  static Event.Key createAlertKey(
      Scope scope, String cotType, long statedAtMillis, Observation observation) {
    long hash = Hashes.combineHashes(Hashes.hashText(cotType), observation.latitude());
    hash = Hashes.combineHashes(hash, observation.longitude()) >>> Integer.SIZE;
    return new Event.Key(
        scope, Event.Type.ALERT, AlertKind.fromCotType(cotType), statedAtMillis, hash);
  }

  static long getAlertLifetimeMillis(Request.Report alert, ClusterSettings settings) {
    return Math.max(
        settings.getLifetimeMillis(alert.quality()),
        alert.quality().validitySeconds() == 0 ? DEFAULT_ALERT_MILLIS : 0);
  }

  /**
   * Returns {@code alert} as the source of a position and claims. Those are undated if a feed has
   * received it at a time at which it would be refused or soon expire. The event keeps its time.
   */
  static Request.Report dateAlert(Request.Report alert, ClusterSettings settings) {
    long statedMillis = alert.getTimeMillis(settings.precision());
    long timeMillis =
        selectTime(statedMillis, alert.receipt(), getAlertLifetimeMillis(alert, settings) / 2);
    return timeMillis == statedMillis
        ? alert
        : alert
            .withTime(timeMillis, settings.precision())
            .withQuality(alert.quality().withUndated());
  }

  /** Returns the time up to which {@code withdrawal} covers the track's reports. */
  static long dateWithdrawal(Request.Withdrawal withdrawal) {
    return selectTime(withdrawal.timeMillis(), withdrawal.receipt(), DEFAULT_ALERT_MILLIS / 2);
  }

  /** A feed's sender gets no result, so a refusal for its clock would lose the event unnoticed. */
  private static long selectTime(long statedMillis, Receipt receipt, long maxAgeMillis) {
    long ageMillis = receipt.timeMillis() - statedMillis;
    return receipt.isFromFeed()
            && receipt.timeMillis() != 0
            && (ageMillis < -MAX_LEAD_MILLIS || ageMillis > maxAgeMillis)
        ? receipt.timeMillis()
        : statedMillis;
  }

  private static Event.Receipts createReceipts(Receipt receipt, long statedAtMillis) {
    long timeMillis = receipt.timeMillis() == 0 ? statedAtMillis : receipt.timeMillis();
    return new Event.Receipts(timeMillis, receipt.isFromFeed() ? timeMillis : 0);
  }

  /** A drop without a source is an administrator's, in cluster time. */
  private static TrackFacts createWithdrawalFacts(Request.Withdrawal withdrawal) {
    long timeMillis = dateWithdrawal(withdrawal);
    List<ShownAlert> shownAlerts = withdrawal.shownAlerts();
    boolean isByOperator = withdrawal.source().isEmpty() || shownAlerts != null;
    Scope scope = Scope.ofSource(withdrawal.source());
    Origin origin = new Origin(Scope.getSourceName(withdrawal.source()), timeMillis);
    TrackFacts facts =
        createShownAlertFacts(
                shownAlerts == null || selectReach(withdrawal) == Event.Reach.NO_ALERTS
                    ? List.of()
                    : shownAlerts,
                scope,
                withdrawal.getDecidedAtMillis())
            .mapEvents(event -> event.withUntil(timeMillis, false))
            .withDrops(
                withdrawal.drops()
                    ? List.of(new Drop(scope, isByOperator, timeMillis, origin))
                    : List.of());
    if (withdrawal.drops() && isByOperator) {
      return facts;
    }
    Event.Type type =
        switch (withdrawal.effect()) {
          case STALE_MARK -> Event.Type.STALE_MARK;
          case CANCELLATION -> Event.Type.CANCELLATION;
          case DROP -> Event.Type.DROP;
        };
    long statedMillis = withdrawal.timeMillis();
    Event.Key key =
        new Event.Key(
            scope, type, withdrawal.alertKind(), statedMillis, selectReach(withdrawal).ordinal());
    Event.Receipts receipts = createReceipts(withdrawal.receipt(), statedMillis);
    return facts.joinEvent(Event.createRemoval(key, withdrawal.source(), receipts, timeMillis));
  }

  /** Only a TAK device cancels with a stale mark. Another feed's is a sensor's end of track. */
  public static Event.Reach selectReach(Request.Withdrawal withdrawal) {
    if (withdrawal.drops() || withdrawal.source().isEmpty()) {
      return Event.Reach.LEGACY;
    }
    return withdrawal.effect() == Request.Withdrawal.Effect.STALE_MARK
            && withdrawal.receipt().channel() == Receipt.Channel.FEED
        ? Event.Reach.NO_ALERTS
        : Event.Reach.NAMED_OR_OWN_ALERTS;
  }

  private static TrackFacts createShownAlertFacts(
      List<ShownAlert> alerts, Scope scope, long timeMillis) {
    TrackFacts facts = TrackFacts.NONE;
    for (ShownAlert alert : alerts) {
      long contentHash = Event.Reach.SHOWN_ALERT.ordinal() + Math.max(0, alert.statedAtMillis());
      Event.Key key =
          new Event.Key(scope, Event.Type.OPERATOR_DROP, alert.kind(), timeMillis, contentHash);
      String source = Scope.qualifySource(alert.source(), scope.trackId());
      facts =
          facts.joinEvent(
              Event.createRemoval(key, source, new Event.Receipts(timeMillis, 0), timeMillis));
    }
    return facts;
  }

  private static List<Event> createDropEvents(
      Collection<AlertKind> shownKinds, Scope scope, long timeMillis) {
    return shownKinds.stream()
        .sorted()
        .map(kind -> new Event.Key(scope, Event.Type.OPERATOR_DROP, kind, timeMillis, 0))
        .map(key -> Event.createRemoval(key, "", new Event.Receipts(timeMillis, 0), timeMillis))
        .toList();
  }

  static TrackFacts createDropFacts(boolean isByOperator, long droppedAtMillis, Origin origin) {
    return TrackFacts.NONE.withDrops(
        List.of(new Drop(Scope.OWN, isByOperator, droppedAtMillis, origin)));
  }
}
