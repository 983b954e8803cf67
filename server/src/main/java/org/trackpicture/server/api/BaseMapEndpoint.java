package org.trackpicture.server.api;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the configured PMTiles file by byte range, which is how map libraries read it. */
final class BaseMapEndpoint {
  static final String PATH = "/basemap.pmtiles";
  private static final int MAX_RANGE_BYTES = 8 * 1024 * 1024;
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})?");

  private final @Nullable Path file;
  private final Executor workers;

  BaseMapEndpoint(@Nullable Path file, Executor workers) {
    this.file = file;
    this.workers = workers;
  }

  Route getRoute() {
    return new Route(
        HttpMethod.GET, PATH, null, exchange -> exchange.runHandlerOn(workers, this::sendRange));
  }

  private void sendRange(Exchange exchange) throws IOException {
    if (file == null) {
      throw new ProblemException(
          HttpResponseStatus.NOT_FOUND, "this post has no base map in its configuration");
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      long length = input.length();
      Matcher range = RANGE.matcher(exchange.getRequest().headers().get(HttpHeaderNames.RANGE, ""));
      boolean partial = range.matches();
      long start = partial ? Long.parseLong(range.group(1)) : 0;
      long end =
          partial && range.group(2) != null
              ? Math.min(length, Long.parseLong(range.group(2)) + 1)
              : length;
      HttpHeaders headers =
          exchange.getResponseHeaders().set(HttpHeaderNames.ACCEPT_RANGES, HttpHeaderValues.BYTES);
      if (start >= end || end - start > MAX_RANGE_BYTES) {
        headers.set(HttpHeaderNames.CONTENT_RANGE, "bytes */" + length);
        throw new ProblemException(
            HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
            "Range must select 1 to " + MAX_RANGE_BYTES + " of the file's " + length + " bytes");
      }
      exchange.getReservation().growTo(end - start);
      byte[] content = new byte[(int) (end - start)];
      input.seek(start);
      input.readFully(content);
      if (partial) {
        headers.set(
            HttpHeaderNames.CONTENT_RANGE, "bytes " + start + "-" + (end - 1) + "/" + length);
      }
      headers.set(HttpHeaderNames.CACHE_CONTROL, "max-age=3600");
      exchange.sendResponse(
          partial ? HttpResponseStatus.PARTIAL_CONTENT : HttpResponseStatus.OK,
          "application/vnd.pmtiles",
          Unpooled.wrappedBuffer(content));
    }
  }
}
