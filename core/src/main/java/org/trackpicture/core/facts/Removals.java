package org.trackpicture.core.facts;

import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** The part of admission that decides what a drop or a withdrawal covers. */
record Removals(ClusterSettings settings, ClockLeads clockLeads) {

  /**
   * Refuses an API client's {@code withdrawal} that covers a later report only if its sender's
   * clock is slow, while that clock is unknown. A withdrawal that can end an alert always applies.
   */
  @Nullable Result checkOrder(
      Request.Withdrawal withdrawal, TrackState held, TrackFacts heldFacts) {
    Receipt receipt = withdrawal.receipt();
    if (receipt.isFromFeed()
        || receipt.timeMillis() <= withdrawal.timeMillis()
        || withdrawal.source().isEmpty()
        || withdrawal.effect() == Request.Withdrawal.Effect.CANCELLATION
        || held.dropped()
        || held.attributes().isAlert()
        || clockLeads.knowsClock(withdrawal)) {
      return null;
    }
    TrackFacts stated = RequestFacts.createFacts(withdrawal, settings);
    Request timely =
        withdrawal.withReceipt(new Receipt(receipt.channel(), withdrawal.timeMillis()));
    return Objects.equals(
            admitRemoval(withdrawal, stated, held, heldFacts),
            admitRemoval(timely, stated, held, heldFacts))
        ? null
        : new Result.Refused(
            RefusalReason.AMBIGUOUS_ORDER,
            "the withdrawal arrived "
                + (receipt.timeMillis() - withdrawal.timeMillis())
                + " ms after its time, and track_id "
                + held.id()
                + " was reported in between; send it with the present time if it still applies");
  }

  /** Returns the facts that {@code request} adds, which has {@code stated} them, or null. */
  @Nullable TrackFacts admitRemoval(
      Request request, TrackFacts stated, TrackState held, TrackFacts heldFacts) {
    String source = MergeRules.getSource(request);
    String trackId = Scope.getAliasId(source);
    Drop drop = stated.drops().isEmpty() ? null : stated.drops().get(0);
    Event event =
        stated.events().stream()
            .filter(removal -> removal.key().type() != Event.Type.OPERATOR_DROP)
            .findAny()
            .orElse(null);
    long timeMillis = drop != null ? drop.droppedAtMillis() : stated.getLastRemovalMillis();
    if (drop != null
        && (timeMillis <= IdReuse.getEndedAtMillis(heldFacts, trackId)
            || (event == null && containsDrop(heldFacts, drop)))) {
      return null;
    }
    boolean isRepeated =
        event != null
            ? heldFacts.containsEvent(event.key())
            : heldFacts.drops().stream()
                .anyMatch(
                    later ->
                        later.isByOperator() && later.origin().decidedAtMillis() >= timeMillis);
    // What an operator has seen is fixed with the first attempt.
    TrackFacts removal =
        !isRepeated
            ? extendRemoval(request, stated, timeMillis, heldFacts)
            : event != null ? stated.selectEvents(event::equals) : stated;
    removal = SharedDecisions.shareRequest(removal, trackId, heldFacts);
    boolean reversesAmendment =
        drop != null
            && !held.dropped()
            && timeMillis < held.attributes().decisions().getLastAmendment().decidedAtMillis()
            && !TrackView.computeView(heldFacts.joinFacts(removal), settings).isLive();
    return reversesAmendment ? null : removal;
  }

  private static boolean containsDrop(TrackFacts facts, Drop drop) {
    return facts.drops().stream()
        .anyMatch(
            held ->
                held.isByOperator()
                    && held.origin().equals(drop.origin())
                    && held.scope().equals(drop.scope()));
  }

  /**
   * A drop or a stale mark also covers the reports that another clock dates up to 5 s after it,
   * except those of an id that was merged later, and those that are known to have arrived after it.
   */
  private TrackFacts extendRemoval(
      Request request, TrackFacts stated, long timeMillis, TrackFacts heldFacts) {
    String trackId = Scope.getAliasId(MergeRules.getSource(request));
    String source = request instanceof Request.Withdrawal withdrawal ? withdrawal.source() : "";
    long ownReportMillis =
        Math.max(
            heldFacts.getLastEntryMillis(),
            source.isEmpty() ? 0 : heldFacts.getLastReportMillis(source));
    TrackFacts covered =
        MergedFacts.selectFacts(
            heldFacts, id -> MergeTree.getConnectedAtMillis(heldFacts, trackId, id) <= timeMillis);
    long reportMillis = covered.getLastReportMillis();
    long maxDecidedMillis =
        request instanceof Request.Withdrawal withdrawal
            ? Math.max(timeMillis, clockLeads.getMaxDecidedMillis(withdrawal))
            : timeMillis + ((Request.Drop) request).uncertaintyMillis();
    if (covered.sources().stream()
        .anyMatch(reporter -> clockLeads.isReportedAfter(reporter, maxDecidedMillis))) {
      return stated;
    }
    Precision precision = settings.precision();
    if (ownReportMillis > timeMillis
        || reportMillis <= timeMillis
        || precision.toTime(reportMillis)
            > precision.toTime(timeMillis + ClusterSettings.MAX_FUTURE_MILLIS)) {
      return stated;
    }
    long untilMillis =
        heldFacts.merges().stream()
            .filter(merge -> merge.isActive() && merge.startedAtMillis() > timeMillis)
            .mapToLong(merge -> merge.startedAtMillis() - 1)
            .reduce(reportMillis, Math::min);
    UnaryOperator<Drop> extendDrop =
        drop -> new Drop(drop.scope(), drop.isByOperator(), untilMillis, drop.origin());
    return stated
        .withDrops(stated.drops().stream().map(extendDrop).toList())
        .mapEvents(removal -> removal.withUntil(untilMillis, false));
  }
}
