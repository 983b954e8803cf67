package org.trackpicture.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLHandshakeException;

/** Sends one request to one post, unless that post is revoked. Thread-safe. */
final class HttpTransport {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_PROBLEM_BYTES = 16 * 1024;

  private final PostDirectory directory;
  private final List<X509Certificate> caCertificates;
  private final String authorization;
  private final LivenessMonitor monitor;
  private Set<String> refusedNames;
  private HttpClient httpClient;

  HttpTransport(PostDirectory directory, List<X509Certificate> caCertificates, String token) {
    this.directory = directory;
    this.caCertificates = caCertificates;
    authorization = "Bearer " + token;
    monitor =
        new LivenessMonitor(
            MonotonicClock::getNowMillis, directory::getAlternatives, this::sendProbe);
    refusedNames = directory.getRevokedNames();
    httpClient = createHttpClient(caCertificates, refusedNames);
  }

  /** Returns a 200 or 202 response, and throws {@link ApiException} for any other status. */
  Response<InputStream> openResponse(URI url, Call call) throws IOException {
    String revokedName = directory.findRevokedName(url);
    if (revokedName != null) {
      throw NotSentException.createForRevokedPost(url, revokedName);
    }
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(call.path()))
            .method(call.method(), HttpRequest.BodyPublishers.ofByteArray(call.body()))
            .header("Authorization", authorization);
    call.headers().forEach(request::header);
    ResponseWaiter waiter = new ResponseWaiter(url, call, monitor, directory);
    long sentMillis = MonotonicClock.getNowMillis();
    AtomicLong receivedMillis = new AtomicLong();
    HttpResponse.BodyHandler<ResponseBody> handler =
        unused -> {
          receivedMillis.set(MonotonicClock.getNowMillis());
          return new ResponseBody(waiter);
        };
    HttpResponse<ResponseBody> response =
        awaitHead(getHttpClient().sendAsync(request.build(), handler), waiter);
    if (call.isRead()) {
      monitor.recordRoundTrip(url, sentMillis);
    }
    Response.Head head = new Response.Head(url, response.headers(), receivedMillis.get());
    if (response.statusCode() != 200 && response.statusCode() != 202) {
      try (InputStream body = response.body()) {
        throw new ApiException(
            response.statusCode(),
            head,
            readDetail(body, url + " answered HTTP " + response.statusCode()));
      }
    }
    return new Response<>(head, response.body());
  }

  Response<byte[]> readResponse(URI url, Call call) throws IOException {
    Response<InputStream> response = openResponse(url, call);
    try (InputStream body = response.body()) {
      return new Response<>(response.head(), body.readAllBytes());
    }
  }

  /** See {@link TrackPictureClient#queryRevokedPosts}. */
  Map<URI, List<String>> queryRevokedPosts(Collection<URI> urls) {
    Map<URI, CompletableFuture<Optional<String>>> headersByUrl = new LinkedHashMap<>();
    for (URI url : urls) {
      headersByUrl.put(
          url,
          sendProbe(url)
              .thenApply(response -> response.headers().firstValue("Trackpicture-Revoked-Posts"))
              .exceptionally(failure -> Optional.empty()));
    }
    Map<URI, List<String>> namesByUrl = new LinkedHashMap<>();
    headersByUrl.forEach(
        (url, header) ->
            header
                .join()
                .ifPresent(
                    names ->
                        namesByUrl.put(
                            url, names.isEmpty() ? List.of() : List.of(names.split(",", -1)))));
    return namesByUrl;
  }

  /** See {@link TrackPictureClient#queryConnectedPosts}. */
  List<URI> queryConnectedPosts(Collection<URI> urls) {
    Map<URI, CompletableFuture<String>> statesByUrl = new LinkedHashMap<>();
    for (URI url : urls) {
      statesByUrl.put(
          url,
          sendProbe(url.resolve("/readyz"), HttpResponse.BodyHandlers.ofString())
              .thenApply(response -> response.body().strip())
              .orTimeout(Call.DEFAULT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .exceptionally(failure -> ""));
    }
    statesByUrl.values().removeIf(state -> !state.join().equals("connected"));
    return List.copyOf(statesByUrl.keySet());
  }

  private CompletableFuture<HttpResponse<Void>> sendProbe(URI url) {
    return sendProbe(url.resolve("/healthz"), HttpResponse.BodyHandlers.discarding());
  }

  private <T> CompletableFuture<HttpResponse<T>> sendProbe(
      URI url, HttpResponse.BodyHandler<T> bodyHandler) {
    return getHttpClient()
        .sendAsync(HttpRequest.newBuilder(url).timeout(Call.DEFAULT_TIMEOUT).build(), bodyHandler);
  }

  /**
   * Pooled connections and resumed TLS sessions skip the check of the certificate, so a revocation
   * replaces the HTTP client.
   */
  private synchronized HttpClient getHttpClient() {
    Set<String> revokedNames = directory.getRevokedNames();
    if (!revokedNames.equals(refusedNames)) {
      refusedNames = revokedNames;
      httpClient = createHttpClient(caCertificates, revokedNames);
    }
    return httpClient;
  }

  private static HttpClient createHttpClient(
      List<X509Certificate> caCertificates, Set<String> revokedNames) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(CONNECT_TIMEOUT)
        .sslContext(PostTrustManager.createSslContext(caCertificates, revokedNames))
        .build();
  }

  private static HttpResponse<ResponseBody> awaitHead(
      CompletableFuture<HttpResponse<ResponseBody>> response, ResponseWaiter waiter)
      throws IOException {
    BlockingQueue<Boolean> completion = new ArrayBlockingQueue<>(1);
    var unused = response.whenComplete((head, failure) -> completion.add(true));
    try {
      waiter.awaitValue(completion::poll);
      return response.join();
    } catch (CompletionException exception) {
      throw convertFailure(waiter.url(), Objects.requireNonNull(exception.getCause()));
    } catch (IOException exception) {
      response.cancel(true);
      var unusedClose = response.thenAccept(late -> late.body().close());
      throw exception;
    }
  }

  private static IOException convertFailure(URI url, Throwable failure) {
    if (failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException) {
      return new NotSentException("cannot connect to " + url, failure);
    }
    boolean isHandshakeFailure = false;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof PostTrustManager.RevokedPostException revoked) {
        return NotSentException.createForRevokedPost(url, revoked.postName);
      }
      isHandshakeFailure |= cause instanceof SSLHandshakeException;
    }
    return isHandshakeFailure
        ? new NotSentException(
            "the TLS handshake with "
                + url
                + " failed; check the CA file and the host name: "
                + failure.getMessage(),
            failure)
        : new IOException("no response from " + url + ": " + failure.getMessage(), failure);
  }

  private static String readDetail(InputStream body, String defaultDetail) throws IOException {
    try {
      return Json.MAPPER
          .readTree(body.readNBytes(MAX_PROBLEM_BYTES))
          .path("detail")
          .asText(defaultDetail);
    } catch (JsonProcessingException notProblemDocument) {
      return defaultDetail;
    }
  }
}
