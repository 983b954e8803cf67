package org.trackpicture.core.merge;

import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;

/** Turns a request for an alias into one for its primary. */
public final class AliasRequests {
  private AliasRequests() {}

  /**
   * Returns {@code request} as the track {@code targetId} takes it. Its source or its operator gets
   * the id that it has named.
   */
  public static Request moveRequest(Request request, String targetId) {
    String aliasId = request.trackId();
    if (aliasId.equals(targetId)) {
      return request;
    }
    if (request instanceof Request.Report report) {
      return report.moveTo(targetId, Scope.qualifySource(report.source(), aliasId));
    }
    if (request instanceof Request.Dated dated && !(request instanceof Request.Merge)) {
      return moveDatedRequest(dated, targetId, dated.operationId()).withAliasId(aliasId);
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      return moveWithdrawal(
          withdrawal,
          targetId,
          withdrawal.source().isEmpty() ? "" : Scope.qualifySource(withdrawal.source(), aliasId));
    }
    return request instanceof Request.Facts submitted
        ? new Request.Facts(
            targetId,
            MergedFacts.moveFacts(submitted.facts(), aliasId, targetId),
            submitted.canBeEcho())
        : request;
  }

  /** Returns {@code decision} as if it had named {@code trackId}, at its exact time. */
  static Request copyDecision(Request decision, String trackId) {
    if (decision instanceof Request.Withdrawal withdrawal) {
      // An API client's request can be a repetition, whose receipt would question later alerts.
      Request.Withdrawal received =
          withdrawal.receipt().timeMillis() != 0
              ? withdrawal
              : withdrawal.withReceipt(new Receipt(Receipt.Channel.API, withdrawal.timeMillis()));
      return moveWithdrawal(received, trackId, withdrawal.source());
    }
    Request.Dated dated = (Request.Dated) decision;
    return moveDatedRequest(
        dated.withTime(dated.origin().decidedAtMillis()),
        trackId,
        dated instanceof Request.Amendment
            ? MergedFacts.COPY_OPERATION_ID
            : Request.NO_OPERATION_ID);
  }

  private static Request moveWithdrawal(
      Request.Withdrawal withdrawal, String targetId, String source) {
    return new Request.Withdrawal(
        targetId,
        source,
        withdrawal.timeMillis(),
        withdrawal.effect(),
        withdrawal.alertKind(),
        withdrawal.receipt(),
        withdrawal.exclusiveSource(),
        withdrawal.shownAlerts());
  }

  private static Request.Dated moveDatedRequest(
      Request.Dated request, String targetId, long operationId) {
    Origin origin = request.origin();
    long uncertaintyMillis = request.uncertaintyMillis();
    if (request instanceof Request.Drop drop) {
      return new Request.Drop(
          targetId, operationId, origin, uncertaintyMillis, drop.shownKinds(), drop.shownAlerts());
    }
    if (request instanceof Request.ManualEntry entry) {
      Request.Report report = entry.report();
      return new Request.ManualEntry(
          operationId, origin, uncertaintyMillis, report.moveTo(targetId, report.source()));
    }
    if (request instanceof Request.Naming naming) {
      return new Request.Naming(targetId, operationId, origin, uncertaintyMillis, naming.label());
    }
    Request.Amendment amendment = (Request.Amendment) request;
    return new Request.Amendment(
        targetId,
        operationId,
        origin,
        uncertaintyMillis,
        amendment.setsAffiliation(),
        amendment.affiliation(),
        amendment.setsLabel(),
        amendment.label());
  }
}
