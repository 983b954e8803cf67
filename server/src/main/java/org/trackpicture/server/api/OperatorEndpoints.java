package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.api.DatedRequestSubmitter.Operation;
import org.trackpicture.server.api.DatedRequestSubmitter.RequestFactory;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.outbox.ManualEntries;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ReportFields;

/** Operators' decisions: amendments, drops, merges and manually entered tracks. Each is audited. */
final class OperatorEndpoints {
  private static final String MERGE_PATH_PREFIX = "/v1/merges/";

  private final Precision precision;
  private final PostHandle post;
  private final FanOut fanOut;
  private final AuditLog auditLog;
  private final DatedRequestSubmitter submitter;

  OperatorEndpoints(
      Precision precision, PostHandle post, FanOut fanOut, AuditLog auditLog, DecisionClock clock) {
    this.precision = precision;
    this.post = post;
    this.fanOut = fanOut;
    this.auditLog = auditLog;
    submitter = new DatedRequestSubmitter(post, clock);
  }

  List<Route> getRoutes() {
    String path = PictureEndpoints.TRACK_PATH_PREFIX + "{id}";
    return List.of(
        new Route(HttpMethod.PUT, path, Permission.AMEND_TRACKS, this::enterTrack),
        new Route(HttpMethod.PATCH, path, Permission.AMEND_TRACKS, this::amendTrack),
        new Route(
            HttpMethod.DELETE,
            path,
            Permission.AMEND_TRACKS,
            exchange -> submitDecision(exchange, "drop", "", Request.Drop::new)),
        new Route(
            HttpMethod.PUT, MERGE_PATH_PREFIX + "{id}", Permission.AMEND_TRACKS, this::mergeTracks),
        new Route(
            HttpMethod.DELETE,
            MERGE_PATH_PREFIX + "{id}",
            Permission.AMEND_TRACKS,
            exchange -> submitMerge(exchange, getMergedId(exchange), "")));
  }

  static void checkAuditBudget(AuditLog auditLog, Credential caller) {
    if (!auditLog.admitAction(caller)) {
      throw new ProblemException(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "credential " + caller.id() + " exceeds its budget of audited actions");
    }
  }

  private void amendTrack(Exchange exchange) {
    JsonNode body = JsonBodies.parseObject(exchange.getBody(), List.of("affiliation", "label"));
    if (body.isEmpty()) {
      throw ProblemException.createBadRequest("the body sets neither affiliation nor label");
    }
    String affiliationName = JsonBodies.findText(body, "affiliation");
    Affiliation affiliation =
        affiliationName == null ? null : ReportFields.parseAffiliation(affiliationName);
    String labelText = JsonBodies.findText(body, "label");
    String label = labelText == null ? null : ReportFields.checkLabel(labelText);
    submitDecision(
        exchange,
        "amend",
        formatValues(body),
        (trackId, operationId, origin, uncertaintyMillis) ->
            new Request.Amendment(
                trackId,
                operationId,
                origin,
                uncertaintyMillis,
                body.has("affiliation"),
                affiliation,
                body.has("label"),
                label));
  }

  private void enterTrack(Exchange exchange) {
    ObjectNode body = (ObjectNode) JsonBodies.parseObject(exchange.getBody(), ManualEntries.KEYS);
    submitDecision(
        exchange,
        "enter",
        formatValues(body),
        (trackId, operationId, origin, uncertaintyMillis) ->
            ManualEntries.createRequest(
                ManualEntries.parseReport(trackId, body, origin.decidedAtMillis()),
                operationId,
                origin,
                uncertaintyMillis,
                precision));
  }

  private static String getMergedId(Exchange exchange) {
    return ReportFields.checkTrackId(exchange.getPath().substring(MERGE_PATH_PREFIX.length()));
  }

  private void mergeTracks(Exchange exchange) {
    String trackId = getMergedId(exchange);
    String otherId =
        JsonBodies.findText(JsonBodies.parseObject(exchange.getBody(), List.of("with")), "with");
    if (otherId == null || ReportFields.checkTrackId(otherId).equals(trackId)) {
      throw ProblemException.createBadRequest(
          "with must be the id of another track than " + trackId);
    }
    boolean isAlias = trackId.compareTo(otherId) > 0;
    submitMerge(exchange, isAlias ? trackId : otherId, isAlias ? otherId : trackId);
  }

  /** An empty {@code primaryId} separates the alias. */
  private void submitMerge(Exchange exchange, String aliasId, String primaryId) {
    submitDecision(
        exchange,
        aliasId,
        primaryId.isEmpty() ? "separate" : "merge",
        formatValues(
            JsonNodeFactory.instance
                .objectNode()
                .put("with", primaryId.isEmpty() ? null : primaryId)),
        (trackId, operationId, origin, uncertaintyMillis) ->
            new Request.Merge(trackId, operationId, origin, uncertaintyMillis, primaryId));
  }

  private void submitDecision(
      Exchange exchange, String action, String values, RequestFactory factory) {
    submitDecision(exchange, PictureEndpoints.getTrackId(exchange), action, values, factory);
  }

  private void submitDecision(
      Exchange exchange, String trackId, String action, String values, RequestFactory factory) {
    DecisionClock.Timing timing = DecisionClock.Timing.readFrom(exchange);
    Credential operator = exchange.getCredential();
    checkAuditBudget(auditLog, operator);
    RequestTimer timer = new RequestTimer(post);
    Operation operation =
        new Operation(
            trackId,
            DatedRequestSubmitter.createOperationId(exchange, trackId + values),
            factory,
            requests ->
                timer.submitAuditedRequests(exchange, auditLog, action, trackId + values, requests),
            result ->
                auditLog.appendResult(
                    operator, exchange.getRemoteAddress(), action, trackId + values, result));
    exchange.continueWhenDone(
        fanOut.findLastAmendment(trackId),
        shown -> submitter.submitOperation(exchange, operation, timing, shown));
  }

  /** The fixed order makes the operation id independent of the order of the body's keys. */
  static String formatValues(JsonNode body) {
    Map<String, JsonNode> valuesByKey = new TreeMap<>();
    body.forEachEntry(valuesByKey::put);
    return " " + JsonNodeFactory.instance.objectNode().setAll(valuesByKey);
  }
}
