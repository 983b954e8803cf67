package org.trackpicture.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.report.CsvReportReader;
import org.trackpicture.server.report.JsonReportReader;
import org.trackpicture.server.report.NdjsonReportReader;
import org.trackpicture.server.report.ParsedReport;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.ReportReader;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;
import org.trackpicture.server.runtime.PostHandle;

/**
 * Sensors' reports and names. The whole body is read first, so an error response submits nothing.
 */
final class ReportEndpoint {
  static final int MAX_BODY_BYTES = 32 * 1024 * 1024;
  static final int MAX_REPORT_COUNT = 200_000;

  /** A larger body is parsed on a worker thread, so that it does not delay consoles. */
  private static final int MAX_INLINE_BODY_BYTES = 256 * 1024;

  private static final String NAME_PATH_PREFIX = "/v1/names/";
  private static final int RESPONSE_CHUNK_BYTES = 32 * 1024;

  private final Precision precision;
  private final PostHandle post;
  private final PostMetrics metrics;
  private final Executor workers;

  ReportEndpoint(Precision precision, PostHandle post, PostMetrics metrics, Executor workers) {
    this.precision = precision;
    this.post = post;
    this.metrics = metrics;
    this.workers = workers;
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(
            HttpMethod.PUT, NAME_PATH_PREFIX + "{id}", Permission.SUBMIT_REPORTS, this::submitName),
        new Route(
            HttpMethod.POST,
            "/v1/reports",
            Permission.SUBMIT_REPORTS,
            MAX_BODY_BYTES,
            exchange -> {
              if (exchange.getBody().readableBytes() <= MAX_INLINE_BODY_BYTES) {
                submitReports(exchange);
              } else {
                exchange.runHandlerOn(workers, this::submitReports);
              }
            }));
  }

  private void submitName(Exchange exchange) {
    String trackId =
        ReportFields.checkTrackId(exchange.getPath().substring(NAME_PATH_PREFIX.length()));
    String label =
        JsonBodies.getText(JsonBodies.parseObject(exchange.getBody(), List.of("label")), "label");
    List<Request> requests =
        List.of(
            new Request.Naming(
                trackId, exchange.getCredential().id(), ReportFields.checkLabel(label)));
    exchange.continueWhenDone(
        post.submitRequests(requests),
        results ->
            exchange.sendResponse(
                HttpResponseStatus.OK,
                MediaTypes.JSON,
                encodeResults(requests, results, Map.of())));
  }

  private void submitReports(Exchange exchange) throws IOException {
    long startNanos = System.nanoTime();
    ReportReader reader = createReader(exchange);
    List<Request> requests = new ArrayList<>();
    Map<Integer, ParsedReport.Invalid> invalidByIndex = new HashMap<>();
    for (ParsedReport report = reader.readReport(); report != null; report = reader.readReport()) {
      int index = requests.size() + invalidByIndex.size();
      if (index == MAX_REPORT_COUNT) {
        throw new ProblemException(
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            "the body has more than the limit of "
                + MAX_REPORT_COUNT
                + " reports; nothing was submitted");
      }
      if (report instanceof SensorReport valid) {
        requests.add(valid.toRequest(precision, exchange.getCredential().id()));
      } else {
        invalidByIndex.put(index, (ParsedReport.Invalid) report);
      }
    }
    exchange.getBody().capacity(0);
    CompletableFuture<List<Result>> results =
        requests.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : post.submitRequests(requests);
    exchange.continueWhenDone(
        results,
        list -> {
          metrics.recordSubmitDuration(System.nanoTime() - startNanos);
          exchange.sendResponse(
              HttpResponseStatus.OK,
              MediaTypes.NDJSON,
              encodeResults(requests, list, invalidByIndex));
        });
  }

  private ByteBuf encodeResults(
      List<Request> requests,
      List<Result> results,
      Map<Integer, ParsedReport.Invalid> invalidByIndex) {
    Roster roster = post.getStatus().roster();
    List<ByteBuf> chunks = new ArrayList<>();
    OutputBuffer output = new OutputBuffer();
    int reportCount = requests.size() + invalidByIndex.size();
    int requestIndex = 0;
    for (int index = 0; index < reportCount; index++) {
      ParsedReport.Invalid invalid = invalidByIndex.isEmpty() ? null : invalidByIndex.get(index);
      Result result =
          invalid == null
              ? results.get(requestIndex)
              : new Result.Refused(RefusalReason.INVALID, invalid.detail());
      ResultJson.writeLine(
          invalid == null ? requests.get(requestIndex++).trackId() : invalid.trackId(),
          result,
          roster,
          output);
      metrics.countResult(result);
      if (output.getLength() >= RESPONSE_CHUNK_BYTES || index == reportCount - 1) {
        chunks.add(output.copyToByteBuf());
        output.clear();
      }
    }
    return Unpooled.wrappedBuffer(chunks.toArray(ByteBuf[]::new));
  }

  private static ReportReader createReader(Exchange exchange) {
    TimeParser timeParser =
        createTimeParser(exchange.getParameters(List.of("time_zone", "date_order")));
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
          new NdjsonReportReader(body, timeParser);
      case MediaTypes.JSON -> new JsonReportReader(body, timeParser);
      case MediaTypes.CSV, "application/csv", "text/tab-separated-values" ->
          new CsvReportReader(body, charset, timeParser);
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
