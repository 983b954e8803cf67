package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ReportFields;

/** Status, health, metrics and the demo's controls. */
final class StatusEndpoints {
  private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PostHandle post;
  private final StatusDocument statusDocument;
  private final PostMetrics metrics;
  private final ApiSettings.@Nullable DemoControl demoControl;
  private final Executor workers;

  StatusEndpoints(
      PostHandle post,
      StatusDocument statusDocument,
      PostMetrics metrics,
      ApiSettings.@Nullable DemoControl demoControl,
      Executor workers) {
    this.post = post;
    this.statusDocument = statusDocument;
    this.metrics = metrics;
    this.demoControl = demoControl;
    this.workers = workers;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.GET,
            "/v1/status",
            Permission.READ_STATUS,
            exchange ->
                exchange.sendJson(
                    statusDocument
                        .buildStatus(post.getStatus(), exchange.getCredential())
                        .put("time", post.getClusterTimeMillis()))),
        new Route(HttpMethod.GET, "/healthz", null, this::answerHealth),
        new Route(HttpMethod.GET, "/readyz", null, this::answerReadiness),
        new Route(
            HttpMethod.GET,
            "/metrics",
            null,
            exchange ->
                exchange.runHandlerOn(
                    workers,
                    unused ->
                        exchange.sendText(
                            HttpResponseStatus.OK, PROMETHEUS_TYPE, metrics.scrapeMetrics()))),
        new Route(HttpMethod.GET, "/v1/demo", Permission.READ_STATUS, this::sendDemoState),
        new Route(
            HttpMethod.POST,
            "/v1/demo/silence",
            Permission.ADMINISTER,
            exchange -> setSilenced(exchange, true)),
        new Route(
            HttpMethod.POST,
            "/v1/demo/restore",
            Permission.ADMINISTER,
            exchange -> setSilenced(exchange, false)));
  }

  /** The header lets a client learn of revoked posts before it sends a token to any post. */
  private void answerHealth(Exchange exchange) {
    exchange
        .getResponseHeaders()
        .set(
            "Trackpicture-Revoked-Posts",
            String.join(",", PostDirectory.getRevokedNames(post.getStatus().roster())));
    exchange.sendText(HttpResponseStatus.OK, MediaTypes.TEXT, "ok\n");
  }

  private void answerReadiness(Exchange exchange) {
    PostStatus.State state = post.getStatus().state();
    if (state == PostStatus.State.RECOVERING) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE, "the post has not caught up since it started");
    }
    exchange.sendText(
        HttpResponseStatus.OK, MediaTypes.TEXT, ReportFields.getPublicName(state) + "\n");
  }

  private void setSilenced(Exchange exchange, boolean silenced) {
    exchange.runHandlerOn(
        workers,
        unused -> {
          getDemoControl().setSilenced(silenced);
          sendDemoState(exchange);
        });
  }

  private void sendDemoState(Exchange exchange) {
    ApiSettings.DemoControl control = getDemoControl();
    exchange.sendJson(
        JsonNodeFactory.instance
            .objectNode()
            .put("post", control.getPostName())
            .put("silenced", control.isSilenced()));
  }

  private ApiSettings.DemoControl getDemoControl() {
    if (demoControl == null) {
      throw new ProblemException(HttpResponseStatus.NOT_FOUND, "this post is not part of a demo");
    }
    return demoControl;
  }
}
