package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.buffer.ByteBufInputStream;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.ShownAmendment;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.CsvReportReader;
import org.trackpicture.server.report.JsonReportReader;
import org.trackpicture.server.report.NdjsonReportReader;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.ReportReader;
import org.trackpicture.server.report.TimeParser;

/**
 * Sensors' reports, names and withdrawals. The whole body is read first, so an error response
 * submits nothing.
 */
final class ReportEndpoint {
  static final int MAX_BODY_BYTES = 32 * 1024 * 1024;

  /** A larger body is parsed on a worker thread, so that it does not delay consoles. */
  private static final int MAX_INLINE_BODY_BYTES = 256 * 1024;

  /** Under pressure, a later event loop parses nothing, so that it catches up. */
  private static final long MAX_LOOP_DELAY_MILLIS = 750;

  private static final String NAME_PATH_PREFIX = "/v1/names/";
  private static final String WITHDRAWAL_PATH_PREFIX = "/v1/withdrawals/";

  private static final long MAX_TIME_MILLIS = 1L << 53;

  /** Proxies commonly limit all headers of a response to 4 KiB. */
  private static final int MAX_HEADER_LENGTH = 2048;

  private final Precision precision;
  private final PostHandle post;
  private final RetryQueue retries;
  private final FanOut fanOut;
  private final PostMetrics metrics;
  private final AuditLog auditLog;
  private final ServerLimits limits;
  private final Executor workers;
  private final DatedRequestSubmitter nameSubmitter;

  ReportEndpoint(
      Precision precision,
      PostHandle post,
      RetryQueue retries,
      FanOut fanOut,
      PostMetrics metrics,
      AuditLog auditLog,
      ServerLimits limits,
      Executor workers) {
    this.precision = precision;
    this.post = post;
    this.retries = retries;
    this.fanOut = fanOut;
    this.metrics = metrics;
    this.auditLog = auditLog;
    this.limits = limits;
    this.workers = workers;
    nameSubmitter = new DatedRequestSubmitter(post, new DecisionClock(post::getClusterTimeMillis));
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.PUT, NAME_PATH_PREFIX + "{id}", Permission.SUBMIT_REPORTS, this::submitName),
        new Route(
            HttpMethod.PUT,
            WITHDRAWAL_PATH_PREFIX + "{id}",
            Permission.SUBMIT_REPORTS,
            this::submitWithdrawal),
        new Route(
            HttpMethod.POST,
            "/v1/reports",
            Permission.SUBMIT_REPORTS,
            MAX_BODY_BYTES,
            exchange -> {
              limits.checkProcessorTime(
                  post.isUnderPressure()
                      && ArrivalWatermark.getDelayMillis() > MAX_LOOP_DELAY_MILLIS);
              RequestTimer timer = RequestTimer.createForReports(post);
              if (exchange.getBody().readableBytes() <= MAX_INLINE_BODY_BYTES) {
                submitReports(exchange, timer);
              } else {
                exchange.runHandlerOn(workers, unused -> submitReports(exchange, timer));
              }
            }));
  }

  private void submitName(Exchange exchange) {
    String trackId =
        ReportFields.checkTrackId(exchange.getPath().substring(NAME_PATH_PREFIX.length()));
    String label =
        ReportFields.checkLabel(
            JsonBodies.getText(
                JsonBodies.parseObject(exchange.getBody(), List.of("label")), "label"));
    RequestTimer timer = new RequestTimer(post);

    Credential caller = exchange.getCredential();
    boolean isAudited = isAuditedStatement(caller);
    String target = trackId + " " + JsonNodeFactory.instance.objectNode().put("label", label);
    DatedRequestSubmitter.Operation operation =
        new DatedRequestSubmitter.Operation(
            trackId,
            DatedRequestSubmitter.createOperationId(exchange, exchange.getPath() + "\n" + label),
            (id, operationId, origin, uncertaintyMillis) ->
                new Request.Naming(id, operationId, origin, uncertaintyMillis, label),
            requests ->
                isAudited
                    ? timer.submitAuditedRequests(exchange, auditLog, "name", target, requests)
                    : timer.submitRequests(exchange, requests),
            result -> {
              metrics.countResult(result);
              if (isAudited) {
                auditLog.appendResult(caller, exchange.getRemoteAddress(), "name", target, result);
              }
            });
    DecisionClock.Timing timing = DecisionClock.Timing.readFrom(exchange);
    nameSubmitter.submitOperation(exchange, operation, timing, ShownAmendment.NONE);
  }

  /**
   * A replayed file can hold more names and stale marks than the budget of audited actions. The log
   * only counts the further ones, since a sensor could send them too.
   */
  private boolean isAuditedStatement(Credential caller) {
    return caller.role().allowsPermission(Permission.AMEND_TRACKS) && auditLog.admitAction(caller);
  }

  private void submitWithdrawal(Exchange exchange) {
    String trackId =
        ReportFields.checkTrackId(exchange.getPath().substring(WITHDRAWAL_PATH_PREFIX.length()));
    JsonNode body =
        JsonBodies.parseObject(exchange.getBody(), List.of("withdrawn_at", "drop", "cancel"));
    JsonNode time =
        JsonBodies.findValue(
            body, "withdrawn_at", JsonNode::isIntegralNumber, "an integer of Unix milliseconds");
    long timeMillis =
        (long)
            ReportFields.checkRange(
                "withdrawn_at", time == null ? Double.NaN : time.asDouble(), 0, MAX_TIME_MILLIS);
    Credential caller = exchange.getCredential();
    boolean drops = JsonBodies.getBoolean(body, "drop", false);
    String cancel = JsonBodies.findText(body, "cancel");
    if (drops && cancel != null) {
      throw ProblemException.createBadRequest("the body has both drop and cancel");
    }
    Request.Withdrawal stated =
        cancel == null
            ? new Request.Withdrawal(trackId, caller.id(), timeMillis, drops)
            : Request.Withdrawal.createCancellation(
                trackId,
                caller.id(),
                timeMillis,
                cancel.equals("any")
                    ? null
                    : ReportFields.parseEnum("cancel", cancel, AlertKind.values()));
    boolean isOperator = caller.role().allowsPermission(Permission.AMEND_TRACKS);
    Request.Withdrawal withdrawal = isOperator ? stated.toOperatorRequest() : stated;
    if ((drops || cancel != null) && isOperator) {
      OperatorEndpoints.checkAuditBudget(auditLog, caller);
      submitAuditedRequest(
          exchange, withdrawal, drops ? "drop" : "cancel", drops ? trackId : trackId + " " + body);
    } else if (isAuditedStatement(caller)) {
      submitAuditedRequest(exchange, withdrawal, "withdraw", trackId);
    } else if (!drops) {
      submitRequest(exchange, withdrawal, result -> {});
    } else {
      auditLog.appendAttempt(caller, exchange.getRemoteAddress(), "drop", trackId, "forbidden");
      throw new ProblemException(
          HttpResponseStatus.FORBIDDEN,
          "drop = true needs the role operator or administrator; the token has "
              + caller.role().getPublicName());
    }
  }

  private void submitAuditedRequest(
      Exchange exchange, Request request, String action, String target) {
    sendResult(
        exchange,
        request,
        new RequestTimer(post)
            .submitAuditedRequests(exchange, auditLog, action, target, List.of(request)),
        result ->
            auditLog.appendResult(
                exchange.getCredential(), exchange.getRemoteAddress(), action, target, result));
  }

  private void submitRequest(Exchange exchange, Request request, Consumer<Result> resultListener) {
    sendResult(
        exchange,
        request,
        post.submitRequests(exchange.getCredential().id(), List.of(request)),
        resultListener);
  }

  private void sendResult(
      Exchange exchange,
      Request request,
      CompletableFuture<List<Result>> pendingResults,
      Consumer<Result> resultListener) {
    exchange.continueWhenDone(
        pendingResults,
        results -> {
          resultListener.accept(results.get(0));
          metrics.countResult(results.get(0));
          OutputBuffer output = new OutputBuffer();
          ResultJson.startObject(
              request.trackId(), results.get(0), post.getStatus().roster(), output);
          ResultJson.sendObject(output, exchange);
        });
  }

  private void submitReports(Exchange exchange, RequestTimer timer) throws IOException {
    long startNanos = System.nanoTime();
    ReportBatch batch = new ReportBatch(createReader(exchange), precision, fanOut, exchange, timer);
    exchange.getBody().capacity(0);
    if (!batch.getIgnoredNames().isEmpty()) {
      exchange
          .getResponseHeaders()
          .set("Trackpicture-Ignored-Fields", encodeNames(batch.getIgnoredNames()));
    }
    String mediaType = exchange.selectMediaType(MediaTypes.NDJSON, MediaTypes.JSON);
    CompletableFuture<List<Result>> pendingResults =
        timer.submitRequests(exchange, batch.getRequests());
    exchange.continueWhenDone(
        batch.hasSignals()
            ? pendingResults.thenComposeAsync(
                results -> submitCancellations(exchange, timer, batch, results))
            : pendingResults,
        results -> {
          metrics.recordSubmitDuration(System.nanoTime() - startNanos);
          exchange.sendResponse(
              HttpResponseStatus.OK,
              mediaType,
              batch.encodeResults(
                  results, mediaType.equals(MediaTypes.JSON), post.getStatus().roster(), metrics));
        });
  }

  /**
   * Returns {@code results} once the cancellations that the records imply are stored. Otherwise
   * those records' results are unknown, so that their sender repeats them.
   */
  private CompletableFuture<List<Result>> submitCancellations(
      Exchange exchange, RequestTimer timer, ReportBatch batch, List<Result> results) {
    Map<Integer, Request> cancellationsByIndex = batch.getCancellations(results);
    if (cancellationsByIndex.isEmpty()) {
      return CompletableFuture.completedFuture(results);
    }
    Receipt receipt = new Receipt(Receipt.Channel.API, post.getClusterTimeMillis());
    return retries
        .submitCancellations(
            exchange.getCredential().id(),
            cancellationsByIndex.values().stream().map(receipt::stampRequest).toList())
        .completeOnTimeout(false, timer.getRemainingMillis(), TimeUnit.MILLISECONDS)
        .thenApply(
            isStored -> {
              if (isStored) {
                return results;
              }
              List<Result> changed = new ArrayList<>(results);
              cancellationsByIndex
                  .keySet()
                  .forEach(index -> changed.set(index, new Result.Unknown()));
              return changed;
            });
  }

  /** Returns as many of {@code names} as fit a header, percent-encoded. */
  private static String encodeNames(List<String> names) {
    String text =
        names.stream()
            .map(name -> URLEncoder.encode(name, StandardCharsets.UTF_8).replace("+", "%20"))
            .collect(Collectors.joining(","));
    return text.length() <= MAX_HEADER_LENGTH
        ? text
        : text.substring(0, text.lastIndexOf(',', MAX_HEADER_LENGTH));
  }

  private static ReportReader createReader(Exchange exchange) {
    Parameters parameters = exchange.getParameters(List.of("time_zone", "date_order", "columns"));
    TimeParser timeParser = createTimeParser(parameters);
    String columns = parameters.findValue("columns");
    ColumnMapping mapping = columns == null ? ColumnMapping.NONE : ColumnMapping.parseText(columns);
    String encoding =
        exchange.getRequest().headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    if (!encoding.equalsIgnoreCase("identity")) {
      throw new ProblemException(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "Content-Encoding '" + encoding + "' is not supported; send the body uncompressed");
    }
    InputStream body = new ByteBufInputStream(exchange.getBody());
    CharSequence mediaType =
        Objects.requireNonNullElse(HttpUtil.getMimeType(exchange.getRequest()), "");
    Charset charset = HttpUtil.getCharset(exchange.getRequest(), StandardCharsets.UTF_8);
    // The form type is what curl sends when no type is given.
    return switch (mediaType.toString().strip().toLowerCase(Locale.ROOT)) {
      case MediaTypes.NDJSON,
          "application/ndjson",
          "application/jsonl",
          "application/x-www-form-urlencoded",
          "" ->
          new NdjsonReportReader(body, timeParser, mapping);
      case MediaTypes.JSON -> new JsonReportReader(body, timeParser, mapping);
      case MediaTypes.CSV, "application/csv", "text/tab-separated-values" ->
          new CsvReportReader(body, charset, timeParser, mapping);
      default ->
          throw new ProblemException(
              HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
              "Content-Type '"
                  + mediaType
                  + "' is not one of "
                  + String.join(", ", MediaTypes.NDJSON, MediaTypes.JSON, MediaTypes.CSV));
    };
  }

  private static TimeParser createTimeParser(Parameters parameters) {
    String zone = parameters.findValue("time_zone");
    String order = parameters.findValue("date_order");
    try {
      return new TimeParser(
          zone == null ? null : ZoneId.of(zone),
          order == null
              ? null
              : ReportFields.parseEnum("date_order", order, TimeParser.DateOrder.values()));
    } catch (DateTimeException exception) {
      throw ProblemException.createBadRequest(
          "time_zone '" + zone + "' is not a zone such as UTC or Europe/Warsaw");
    }
  }
}
