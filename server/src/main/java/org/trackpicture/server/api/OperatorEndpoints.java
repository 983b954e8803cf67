package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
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
  /** All operators are one source, so that each can correct a track that another entered. */
  private static final String MANUAL_SOURCE = "manual entry";

  private static final SecureRandom RANDOM = new SecureRandom();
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

  private interface RequestFactory {
    Request createRequest(String trackId, long operationId, Origin origin);
  }

  private final Precision precision;
  private final PostHandle post;
  private final FanOut fanOut;
  private final AuditLog auditLog;
  private final DecisionClock clock;

  OperatorEndpoints(Precision precision, PostHandle post, FanOut fanOut, AuditLog auditLog) {
    this.precision = precision;
    this.post = post;
    this.fanOut = fanOut;
    this.auditLog = auditLog;
    clock = new DecisionClock(post::getClusterTimeMillis);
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
        (trackId, operationId, origin) ->
            new Request.Amendment(
                trackId,
                operationId,
                origin,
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
        (trackId, operationId, origin) -> {
          if (!body.hasNonNull("observed_at")) {
            body.put("observed_at", origin.decidedAtMillis());
          }
          Request.Report report =
              parseReport(body.put("track_id", trackId)).toRequest(precision, MANUAL_SOURCE);
          return new Request.Report(
              trackId,
              report.observation(),
              MANUAL_SOURCE,
              report.description(),
              report.quality().withUnlimitedReach());
        });
  }

  private void submitDecision(
      Exchange exchange, String action, String values, RequestFactory factory) {
    String trackId = PictureEndpoints.getTrackId(exchange);
    DecisionClock.Timing timing = DecisionClock.Timing.readFrom(exchange);
    Credential operator = exchange.getCredential();
    checkAuditBudget(auditLog, operator);
    long operationId = createOperationId(exchange, trackId + values);
    exchange.continueWhenDone(
        fanOut.findLastAmendment(trackId),
        shown -> {
          long decidedAtMillis = clock.assignTime(trackId, operationId, timing, shown);
          Request request =
              factory.createRequest(
                  trackId, operationId, new Origin(operator.id(), decidedAtMillis));
          exchange.continueWhenDone(
              new RequestTimer(post)
                  .submitAuditedRequests(
                      exchange, auditLog, action, trackId + values, List.of(request)),
              results -> {
                Result result = results.get(0);
                auditLog.appendResult(
                    operator, exchange.getRemoteAddress(), action, trackId + values, result);
                if (result instanceof Result.Refused refused
                    && refused.reason() == RefusalReason.INVALID) {
                  clock.forgetOperation(operationId);
                }
                exchange.runHandlerAfter(
                    timing.getCommitWaitNanos(),
                    unused -> sendResult(exchange, trackId, result, decidedAtMillis));
              });
        });
  }

  private void sendResult(Exchange exchange, String trackId, Result result, long decidedAtMillis) {
    OutputBuffer output = new OutputBuffer();
    ResultJson.startObject(trackId, result, post.getStatus().roster(), output);
    ResultJson.writeDecisionTime(decidedAtMillis, output);
    ResultJson.sendObject(output, exchange);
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

  /** The id is equal at every post for the same caller, key and operation. */
  private static long createOperationId(Exchange exchange, String target) {
    String key = exchange.getRequest().headers().get("Idempotency-Key", "");
    return key.isEmpty()
        ? RANDOM.nextLong()
        : Hashes.hashText(
            String.join(
                "\n",
                exchange.getCredential().id(),
                key,
                exchange.getRequest().method().name(),
                target));
  }
}
