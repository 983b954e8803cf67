package org.trackpicture.server.api;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;

/** Serves the console and the OpenAPI document from the class path. */
final class StaticFiles {
  private static final String OPENAPI_PATH = "/openapi.json";

  /** No segment starts with a dot, so a path cannot leave the console's directory. */
  private static final Pattern FILE_PATH = Pattern.compile("(?:/[\\w-][\\w.-]{0,99}){1,8}");

  private static final Map<String, String> MEDIA_TYPES_BY_EXTENSION =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "mjs",
          "text/javascript; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "json",
          MediaTypes.JSON,
          "svg",
          "image/svg+xml",
          "png",
          "image/png",
          "woff2",
          "font/woff2",
          "txt",
          MediaTypes.TEXT);

  private record StaticFile(
      String mediaType, byte[] content, byte[] gzipContent, String entityTag) {}

  /** Holds only files that exist, so the class path bounds it. */
  private final Map<String, StaticFile> filesByPath = new ConcurrentHashMap<>();

  private final Supplier<Collection<String>> postUrlsSupplier;
  private final Executor workers;

  StaticFiles(Supplier<Collection<String>> postUrlsSupplier, Executor workers) {
    this.postUrlsSupplier = postUrlsSupplier;
    this.workers = workers;
  }

  private String buildContentSecurityPolicy() {
    String origins =
        postUrlsSupplier.get().stream()
            .sorted()
            .map(URI::create)
            .map(url -> url.getScheme() + "://" + url.getRawAuthority())
            .map(origin -> " " + origin + " " + origin.replaceFirst("^http", "ws"))
            .collect(Collectors.joining());
    return "default-src 'none'; script-src 'self'; style-src 'self'; worker-src 'self'; img-src 'self' data: blob:; font-src 'self'; "
        + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self'"
        + origins;
  }

  Route getOpenApiRoute() {
    return new Route(HttpMethod.GET, OPENAPI_PATH, null, this::serveFile);
  }

  void serveFile(Exchange exchange) {
    exchange.runHandlerOn(workers, this::sendFile);
  }

  private void sendFile(Exchange exchange) throws IOException {
    String path = exchange.getPath().equals("/") ? "/index.html" : exchange.getPath();
    StaticFile file = filesByPath.get(path);
    if (file == null) {
      file = loadFile(path);
      filesByPath.put(path, file);
    }
    HttpHeaders requestHeaders = exchange.getRequest().headers();
    boolean compressed =
        requestHeaders.containsValue(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP, true);
    byte[] content = compressed ? file.gzipContent() : file.content();
    exchange.getReservation().growTo(content.length);
    HttpHeaders headers =
        exchange
            .getResponseHeaders()
            .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, buildContentSecurityPolicy())
            .set("referrer-policy", "no-referrer")
            .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
            .set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING)
            .set(HttpHeaderNames.ETAG, file.entityTag());
    if (requestHeaders.containsValue(HttpHeaderNames.IF_NONE_MATCH, file.entityTag(), false)) {
      exchange.sendResponse(
          HttpResponseStatus.NOT_MODIFIED, file.mediaType(), Unpooled.EMPTY_BUFFER);
      return;
    }

    if (compressed) {
      headers.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    exchange.sendResponse(HttpResponseStatus.OK, file.mediaType(), Unpooled.wrappedBuffer(content));
  }

  private static StaticFile loadFile(String path) throws IOException {
    String mediaType = MEDIA_TYPES_BY_EXTENSION.get(path.substring(path.lastIndexOf('.') + 1));
    String resourceName = path.equals(OPENAPI_PATH) ? path : "/console" + path;
    try (InputStream input =
        FILE_PATH.matcher(path).matches()
            ? StaticFiles.class.getResourceAsStream(resourceName)
            : null) {
      if (input == null || mediaType == null) {
        throw new ProblemException(HttpResponseStatus.NOT_FOUND, "the post has no file " + path);
      }
      byte[] content = input.readAllBytes();
      ByteArrayOutputStream gzipContent = new ByteArrayOutputStream();
      try (OutputStream gzip = new GZIPOutputStream(gzipContent)) {
        gzip.write(content);
      }
      CRC32 checksum = new CRC32();
      checksum.update(content);
      return new StaticFile(
          mediaType,
          content,
          gzipContent.toByteArray(),
          "W/\"%x-%x\"".formatted(content.length, checksum.getValue()));
    }
  }
}
