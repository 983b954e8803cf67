package org.trackpicture.core.merge;

import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;

/** Turns a request for an alias into one for its primary. */
public final class AliasRequests {
  private AliasRequests() {}

  /**
   * Returns {@code request} as the track {@code targetId} takes it. What a source states keeps its
   * id, and what an operator decides applies to the whole merged track.
   */
  public static Request moveRequest(Request request, String targetId) {
    String aliasId = request.trackId();
    if (aliasId.equals(targetId)) {
      return request;
    }
    if (request instanceof Request.Drop drop) {
      return new Request.Drop(
          targetId,
          drop.operationId(),
          drop.origin(),
          drop.uncertaintyMillis(),
          drop.shownAlerts());
    }
    if (request instanceof Request.Report report) {
      return moveReport(report, targetId, Scope.qualifySource(report.source(), aliasId));
    }
    if (request instanceof Request.ManualEntry entry) {
      return new Request.ManualEntry(
          entry.operationId(),
          entry.origin(),
          entry.uncertaintyMillis(),
          moveReport(entry.report(), targetId, entry.report().source()));
    }
    if (request instanceof Request.Naming naming) {
      Origin origin =
          new Origin(
              Scope.qualifySource(naming.source(), aliasId), naming.origin().decidedAtMillis());
      return new Request.Naming(
          targetId, naming.operationId(), origin, naming.uncertaintyMillis(), naming.label());
    }
    if (request instanceof Request.Withdrawal withdrawal) {
      return new Request.Withdrawal(
          targetId,
          withdrawal.source().isEmpty() ? "" : Scope.qualifySource(withdrawal.source(), aliasId),
          withdrawal.timeMillis(),
          withdrawal.effect(),
          withdrawal.alertKind(),
          withdrawal.receipt(),
          withdrawal.exclusiveSource());
    }
    if (request instanceof Request.Amendment amendment) {
      return new Request.Amendment(
          targetId,
          amendment.operationId(),
          amendment.origin(),
          amendment.uncertaintyMillis(),
          amendment.setsAffiliation(),
          amendment.affiliation(),
          amendment.setsLabel(),
          amendment.label());
    }
    return request instanceof Request.Facts submitted
        ? new Request.Facts(
            targetId,
            MergedFacts.moveFacts(submitted.facts(), aliasId, targetId),
            submitted.canBeEcho())
        : request;
  }

  private static Request.Report moveReport(Request.Report report, String trackId, String source) {
    return new Request.Report(
        trackId,
        report.observation(),
        source,
        report.description(),
        report.quality(),
        report.offsetMillis(),
        report.receipt());
  }
}
