package org.trackpicture.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A loopback server that gives prepared answers in order, then 503, and records those requests. It
 * answers {@code /healthz} and {@code /v1/status} by itself.
 */
final class ScriptedPost implements AutoCloseable {
  /** Makes the server close the connection without an answer. */
  static final int NO_ANSWER = -1;

  private record Answer(int statusCode, String body) {}

  record Received(String target, Map<String, List<String>> headers, String body) {}

  final List<Received> requests = new CopyOnWriteArrayList<>();
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile CountDownLatch resumption = new CountDownLatch(0);

  final AtomicInteger tokenCount = new AtomicInteger();
  volatile int rosterVersion = 1;

  /** The members of the status document, other than the roster's version. */
  volatile String statusMembers = "'time':1000000";

  volatile Map<String, String> responseHeaders = Map.of();

  ScriptedPost() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.setExecutor(threads);
    server.start();
  }

  /** Single quotes in {@code lines} stand for double quotes. */
  void addAnswer(int statusCode, String... lines) {
    answers.add(new Answer(statusCode, String.join("\n", lines).replace('\'', '"') + "\n"));
  }

  void clearAnswers() {
    answers.clear();
  }

  /** Accepts requests, and answers none until the server is closed. */
  void pauseServer() {
    resumption = new CountDownLatch(1);
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (exchange.getRequestHeaders().containsKey("Authorization")) {
        tokenCount.incrementAndGet();
      }
      resumption.await();
      Answer answer =
          switch (exchange.getRequestURI().getPath()) {
            case "/healthz" -> new Answer(200, "ok");
            case "/v1/status" ->
                new Answer(
                    200,
                    "{'roster_version':%d,'post_urls_hash':7,%s}"
                        .formatted(rosterVersion, statusMembers)
                        .replace('\'', '"'));
            default -> takeAnswer(exchange);
          };
      responseHeaders.forEach(exchange.getResponseHeaders()::set);
      exchange.getResponseHeaders().set("Trackpicture-Roster", rosterVersion + ".7");
      if (answer.statusCode() != NO_ANSWER) {
        exchange.sendResponseHeaders(answer.statusCode(), 0);
        exchange.getResponseBody().write(answer.body().getBytes(StandardCharsets.UTF_8));
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private Answer takeAnswer(HttpExchange exchange) throws IOException {
    Map<String, List<String>> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(exchange.getRequestHeaders());
    headers.remove("Host");
    requests.add(
        new Received(
            exchange.getRequestURI().toString(),
            headers,
            new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
    return Objects.requireNonNullElse(answers.poll(), new Answer(503, "{}"));
  }
}
