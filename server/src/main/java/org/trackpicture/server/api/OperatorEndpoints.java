package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Sources;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.api.DatedRequestSubmitter.Operation;
import org.trackpicture.server.api.DatedRequestSubmitter.RequestFactory;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.NdjsonReportReader;
import org.trackpicture.server.report.ParsedReport;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Operators' decisions: amendments, drops and manually entered tracks. Each is audited. */
final class OperatorEndpoints {
  private static final List<String> MANUAL_TRACK_KEYS =
      List.of(
          "observed_at",
          "lat",
          "lon",
          "alt_m",
          "speed_mps",
          "course_deg",
          "domain",
          "affiliation",
          "label",
          "cot_type",
          "valid_s",
          "alt_reference",
          "accuracy_m",
          "alt_accuracy_m",
          "speed_accuracy_mps",
          "course_accuracy_deg");

  private final Precision precision;
  private final PostHandle post;
  private final FanOut fanOut;
  private final AuditLog auditLog;
  private final DatedRequestSubmitter submitter;

  OperatorEndpoints(Precision precision, PostHandle post, FanOut fanOut, AuditLog auditLog) {
    this.precision = precision;
    this.post = post;
    this.fanOut = fanOut;
    this.auditLog = auditLog;
    submitter = new DatedRequestSubmitter(post);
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
            exchange -> submitDecision(exchange, "drop", "", Request.Drop::new)));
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
    ObjectNode body = (ObjectNode) JsonBodies.parseObject(exchange.getBody(), MANUAL_TRACK_KEYS);
    submitDecision(
        exchange,
        "enter",
        formatValues(body),
        (trackId, operationId, origin, uncertaintyMillis) -> {
          ObjectNode fields = body.deepCopy().put("track_id", trackId);
          if (!body.hasNonNull("observed_at")) {
            fields.put("observed_at", origin.decidedAtMillis());
          }
          Request.Report report = parseReport(fields).toRequest(precision, Sources.MANUAL_ENTRY);
          return new Request.ManualEntry(
              operationId,
              origin,
              uncertaintyMillis,
              new Request.Report(
                  trackId,
                  report.observation(),
                  Sources.MANUAL_ENTRY,
                  report.description(),
                  report.quality().withUnlimitedReach()));
        });
  }

  private void submitDecision(
      Exchange exchange, String action, String values, RequestFactory factory) {
    String trackId = PictureEndpoints.getTrackId(exchange);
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

  private static SensorReport parseReport(JsonNode body) {
    ParsedReport report;
    try {
      report =
          new NdjsonReportReader(
                  new ByteArrayInputStream(OutputBuffer.encodeText(body.toString())),
                  new TimeParser(null, null))
              .readReport();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (report instanceof ParsedReport.Invalid invalid) {
      throw ProblemException.createBadRequest(invalid.detail().replaceFirst("^line 1: ", ""));
    }
    return (SensorReport) Objects.requireNonNull(report);
  }

  /** The fixed order makes the operation id independent of the order of the body's keys. */
  private static String formatValues(JsonNode body) {
    Map<String, JsonNode> valuesByKey = new TreeMap<>();
    body.forEachEntry(valuesByKey::put);
    return " " + JsonNodeFactory.instance.objectNode().setAll(valuesByKey);
  }
}
