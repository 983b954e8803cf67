package org.trackpicture.server.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.report.JsonReportReader;
import org.trackpicture.server.report.ParsedReport;
import org.trackpicture.server.report.ReportReader;
import org.trackpicture.server.report.SensorReport;

/** The valid and invalid reports of one request, in input order. */
final class ReportBatch {
  static final int MAX_REPORT_COUNT = 200_000;

  /** An estimate of a parsed report, its result and its line of the response. */
  private static final int BYTES_PER_REPORT = 384;

  private static final int REPORTS_PER_RESERVATION = 64;
  private static final int RESPONSE_CHUNK_BYTES = 32 * 1024;

  private final List<Request> requests = new ArrayList<>();
  private final Map<Integer, ParsedReport.Invalid> invalidByIndex = new HashMap<>();
  private final List<String> ignoredNames;
  private final SignalEndings endings;

  /** Reads all of {@code reader}, within the limits on the request of {@code exchange}. */
  ReportBatch(
      ReportReader reader,
      Precision precision,
      FanOut fanOut,
      Exchange exchange,
      RequestTimer timer)
      throws IOException {
    timer.checkParseTimeout();
    long bodyByteCount = exchange.getBody().writerIndex();
    String source = exchange.getCredential().id();
    endings = new SignalEndings(fanOut, source);

    // A request that cannot fit is refused before the cost of parsing it.
    exchange
        .getReservation()
        .growTo(
            bodyByteCount
                + (long) estimateReportCount(exchange.getBody(), reader instanceof JsonReportReader)
                    * BYTES_PER_REPORT);
    for (ParsedReport report = reader.readReport(); report != null; report = reader.readReport()) {
      int index = getReportCount();
      if (index == MAX_REPORT_COUNT) {
        throw new ProblemException(
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            "the body has more than the limit of "
                + MAX_REPORT_COUNT
                + " reports; nothing was submitted");
      }
      if (index % REPORTS_PER_RESERVATION == 0) {
        timer.checkParseTimeout();
        exchange.getReservation().growTo(bodyByteCount + (long) index * BYTES_PER_REPORT);
      }
      if (report instanceof SensorReport valid) {
        endings.addRecord(requests.size(), valid, reader.hasSignalState());
        requests.add(valid.toRequest(precision, source));
      } else {
        invalidByIndex.put(index, (ParsedReport.Invalid) report);
      }
    }
    ignoredNames = reader.getIgnoredNames();
  }

  List<Request> getRequests() {
    return requests;
  }

  boolean hasSignals() {
    return endings.hasSignals();
  }

  /** Returns the cancellations that the requests imply, by the index of their request. */
  Map<Integer, Request> getCancellations(List<Result> results) {
    return endings.getCancellations(results);
  }

  /** Returns the columns or keys whose values are in no report. */
  List<String> getIgnoredNames() {
    return ignoredNames;
  }

  /** Encodes and counts one result per report. {@code results} are those of the requests. */
  ByteBuf encodeResults(List<Result> results, boolean asArray, Roster roster, PostMetrics metrics) {
    List<ByteBuf> chunks = new ArrayList<>();
    OutputBuffer output = new OutputBuffer();
    if (asArray) {
      output.putByte('[');
    }
    int reportCount = getReportCount();
    int requestIndex = 0;
    for (int index = 0; index < reportCount; index++) {
      ParsedReport.Invalid invalid = invalidByIndex.isEmpty() ? null : invalidByIndex.get(index);
      Result result =
          invalid == null
              ? results.get(requestIndex)
              : new Result.Refused(RefusalReason.INVALID, invalid.detail());
      metrics.countResult(result);
      ResultJson.startObject(
          invalid == null ? requests.get(requestIndex++).trackId() : invalid.trackId(),
          result,
          roster,
          output);
      if (index == 0 && !ignoredNames.isEmpty()) {
        ResultJson.writeIgnoredNames(ignoredNames, output);
      }
      output.putByte('}');
      if (asArray && index < reportCount - 1) {
        output.putByte(',');
      }
      if (output.putByte('\n').getLength() >= RESPONSE_CHUNK_BYTES) {
        chunks.add(output.copyToByteBuf());
        output.clear();
      }
    }
    if (asArray) {
      output.putByte(']').putByte('\n');
    }
    chunks.add(output.copyToByteBuf());
    return Unpooled.wrappedBuffer(chunks.toArray(ByteBuf[]::new));
  }

  private static int estimateReportCount(ByteBuf body, boolean isJsonArray) {
    byte[] bytes = body.array();
    int reportCount = 0;
    for (int index = 0; index < body.writerIndex(); index++) {
      byte value = bytes[index];
      if (isJsonArray) {
        // The colons cancel an object's commas, so that each element counts once.
        reportCount += value == ',' || value == '{' ? 1 : value == ':' ? -1 : 0;
      } else if (value == '\n') {
        reportCount++;
      }
    }
    return Math.min(reportCount, MAX_REPORT_COUNT);
  }

  private int getReportCount() {
    return requests.size() + invalidByIndex.size();
  }
}
