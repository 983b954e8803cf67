package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.runtime.PostHandle;

/** Amendments and drops. */
final class OperatorEndpoints {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PostHandle post;
  private final AuditLog auditLog;

  OperatorEndpoints(PostHandle post, AuditLog auditLog) {
    this.post = post;
    this.auditLog = auditLog;
  }

  List<Route> getRoutes() {
    String path = PictureEndpoints.TRACK_PATH_PREFIX + "{id}";
    return List.of(
        new Route(HttpMethod.PATCH, path, Permission.AMEND_TRACKS, this::amendTrack),
        new Route(HttpMethod.DELETE, path, Permission.AMEND_TRACKS, this::dropTrack));
  }

  private void amendTrack(Exchange exchange) {
    String trackId = PictureEndpoints.getTrackId(exchange);
    JsonNode body = JsonBodies.parseObject(exchange.getBody(), List.of("affiliation", "label"));
    if (body.isEmpty()) {
      throw ProblemException.createBadRequest("the body sets neither affiliation nor label");
    }
    String affiliation = JsonBodies.findText(body, "affiliation");
    String label = JsonBodies.findText(body, "label");
    // The fixed order makes the operation id independent of the order of the body's keys.
    String target =
        trackId
            + " "
            + JsonNodeFactory.instance
                .objectNode()
                .setAll(
                    new TreeMap<>(
                        body.properties().stream()
                            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
    submitOperation(
        exchange,
        "amend",
        target,
        new Request.Amendment(
            trackId,
            createOperationId(exchange, target),
            createOrigin(exchange),
            body.has("affiliation"),
            affiliation == null ? null : ReportFields.parseAffiliation(affiliation),
            body.has("label"),
            label == null ? null : ReportFields.checkLabel(label)));
  }

  private void dropTrack(Exchange exchange) {
    String trackId = PictureEndpoints.getTrackId(exchange);
    submitOperation(
        exchange,
        "drop",
        trackId,
        new Request.Drop(trackId, createOperationId(exchange, trackId), createOrigin(exchange)));
  }

  private Origin createOrigin(Exchange exchange) {
    return new Origin(exchange.getCredential().id(), post.getClusterTimeMillis());
  }

  private void submitOperation(Exchange exchange, String action, String target, Request request) {
    String remoteAddress = exchange.getRemoteAddress();
    exchange.continueWhenDone(
        post.submitRequests(List.of(request)),
        results -> {
          auditLog.appendEntry(
              exchange.getCredential(),
              remoteAddress,
              action,
              target,
              describeResult(results.get(0)));
          OutputBuffer output = new OutputBuffer();
          ResultJson.writeLine(
              request.trackId(), results.get(0), post.getStatus().roster(), output);
          exchange.sendResponse(HttpResponseStatus.OK, MediaTypes.JSON, output.copyToByteBuf());
        });
  }

  private static String describeResult(Result result) {
    return result instanceof Result.Saved saved
        ? "saved as version " + saved.version()
        : result instanceof Result.Superseded superseded
            ? "superseded by version " + superseded.version()
            : result instanceof Result.Refused refused ? "refused: " + refused.detail() : "unknown";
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
