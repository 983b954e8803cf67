package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.post.PostHandle;

/** Drops the tracks of one source, a part per request. */
final class DropSourceEndpoint {
  /** About a second of a satellite link's share for requests. */
  private static final int MAX_TRACK_COUNT = 10_000;

  private final PostHandle post;
  private final FanOut fanOut;
  private final AuditLog auditLog;

  DropSourceEndpoint(PostHandle post, FanOut fanOut, AuditLog auditLog) {
    this.post = post;
    this.fanOut = fanOut;
    this.auditLog = auditLog;
  }

  Route getRoute() {
    return new Route(
        HttpMethod.POST,
        "/v1/admin/drop-source",
        Permission.ADMINISTER,
        exchange -> {
          String source =
              JsonBodies.getText(
                  JsonBodies.parseObject(exchange.getBody(), List.of("source")), "source");
          if (source.isEmpty()) {
            throw ProblemException.createBadRequest("source is empty");
          }
          exchange.continueWhenDone(
              fanOut.findTrackIds(source), trackIds -> dropTracks(exchange, source, trackIds));
        });
  }

  private void dropTracks(Exchange exchange, String source, List<String> trackIds) {
    long nowMillis = post.getClusterTimeMillis();
    List<Request> requests =
        trackIds.stream()
            .limit(MAX_TRACK_COUNT)
            .<Request>map(id -> new Request.Withdrawal(id, nowMillis, true))
            .toList();
    String remoteAddress = exchange.getRemoteAddress();
    exchange.continueWhenDone(
        new RequestTimer(post)
            .submitAuditedRequests(exchange, auditLog, "drop-source", source, requests),
        results -> {
          long droppedCount = results.stream().filter(Result.Saved.class::isInstance).count();
          auditLog.appendEntry(
              exchange.getCredential(),
              remoteAddress,
              "drop-source",
              source,
              "dropped " + droppedCount + " of " + trackIds.size() + " tracks");
          exchange.sendJson(
              JsonNodeFactory.instance
                  .objectNode()
                  .put("dropped_count", droppedCount)
                  .put("remaining_count", trackIds.size() - droppedCount));
        });
  }
}
