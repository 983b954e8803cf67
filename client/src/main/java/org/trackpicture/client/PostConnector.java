package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Sends requests to the current post, moves to the next post when that one fails, and reads the
 * status whenever an answer shows that the roster or a post's URL has changed.
 */
final class PostConnector {
  private static final Call STATUS_CALL = Call.createGet("/v1/status", Call.DEFAULT_TIMEOUT);
  private static final String ROSTER_HEADER = "Trackpicture-Roster";

  private final PostDirectory directory;
  private final HttpTransport transport;
  private final DecisionClock decisionClock;

  /** The value of {@link #ROSTER_HEADER} that the directory reflects; empty before any status. */
  private final AtomicReference<String> rosterTag = new AtomicReference<>("");

  PostConnector(PostDirectory directory, HttpTransport transport, DecisionClock decisionClock) {
    this.directory = directory;
    this.transport = transport;
    this.decisionClock = decisionClock;
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Returns whether {@code failure} proves that the request had no effect. */
  static boolean hadNoEffect(IOException failure) {
    return failure instanceof NotSentException
        || (failure instanceof ApiException answer && answer.hadNoEffect());
  }

  static boolean isPermanent(IOException failure) {
    return (failure instanceof ApiException answer && answer.isPermanent())
        || Thread.currentThread().isInterrupted();
  }

  static void sleepMillis(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting to retry");
    }
  }

  URI getCurrentUrl() {
    return directory.getCurrentUrl();
  }

  boolean areAllPostsRevoked() {
    return directory.findRevokedName(directory.getCurrentUrl()) != null;
  }

  void leavePost(URI failedUrl) {
    directory.leavePost(failedUrl);
  }

  /**
   * Returns the whole response of the first post that gives one, trying each at most once. Only a
   * read is sent to another post after it may have reached one.
   */
  Response<byte[]> sendWithFailover(Call call) throws IOException {
    return sendWithFailover(call, url -> {});
  }

  /** Before an exception, {@code onDoubt} gets the post at which the call can take effect. */
  Response<byte[]> sendWithFailover(Call call, Consumer<URI> onDoubt) throws IOException {
    if (!call.isRead()) {
      selectFirstPost();
    }
    return sendPreferringCaughtUpPost(call, onDoubt);
  }

  JsonNode readStatus() throws IOException {
    return applyStatus(sendToAnyPost(STATUS_CALL, url -> {}));
  }

  /** Dates a decision on {@code trackId} at this call, however long a post takes to answer. */
  Map<String, String> createDecisionHeaders(String trackId) throws IOException {
    long calledMillis = MonotonicClock.getNowMillis();
    if (!decisionClock.isSynchronized(calledMillis)) {
      readStatus();
    }
    return decisionClock.createHeaders(trackId, calledMillis);
  }

  Response<InputStream> openStream(URI url, Call call) throws IOException {
    try {
      return transport.openResponse(url, call);
    } catch (ApiException answer) {
      applyRosterHeader(answer.getHead());
      throw answer;
    }
  }

  /** Learns from a stream's status message, and throws if the stream's post is revoked. */
  void applyStreamStatus(URI url, JsonNode status) throws IOException {
    checkNotRevoked(url, status);
    directory.applyStatus(status);
    refreshDirectory(url, getRosterTag(status));
  }

  /** Without TLS, or with a certificate that omits the name, only a status identifies the post. */
  private void checkNotRevoked(URI url, JsonNode status) throws NotSentException {
    String postName = status.path("post").asText();
    if (directory.getRevokedNames().contains(postName)) {
      directory.recordRevokedUrl(postName, url);
      throw NotSentException.createForRevokedPost(url, postName);
    }
  }

  /** Sends {@code call} only to {@code url}. */
  Response<byte[]> readResponse(URI url, Call call) throws IOException {
    Response<byte[]> response = transport.readResponse(url, call);
    if (call.path().equals(STATUS_CALL.path())) {
      checkNotRevoked(url, Json.MAPPER.readTree(response.body()));
    }
    return response;
  }

  /** A read finds a post that answers, so that a paused first post leaves no write in doubt. */
  private void selectFirstPost() throws IOException {
    try {
      if ("".equals(rosterTag.get()) && !directory.getAlternatives(getCurrentUrl()).isEmpty()) {
        readStatus();
      }
    } catch (IOException failure) {
      throw hadNoEffect(failure) ? failure : new NotSentException(failure.getMessage(), failure);
    }
  }

  /**
   * Returns whether to try another post before using the stored picture of a recovering one. Each
   * post is skipped once, which {@code skippedUrls} records.
   */
  boolean skipStoredPicture(Response.Head head, Set<URI> skippedUrls) {
    return head.headers().allValues("Trackpicture-State").contains("recovering")
        && !directory.getAlternatives(head.post()).isEmpty()
        && skippedUrls.add(head.post());
  }

  private Response<byte[]> sendPreferringCaughtUpPost(Call call, Consumer<URI> onDoubt)
      throws IOException {
    Set<URI> skippedUrls = new HashSet<>();
    while (true) {
      try {
        Response<byte[]> response = sendToAnyPost(call, onDoubt);
        applyRosterHeader(response.head());
        if (!skipStoredPicture(response.head(), skippedUrls)) {
          return response;
        }
        leavePost(response.head().post());
      } catch (ApiException answer) {
        if (answer.getStatusCode() != 404 || !skipStoredPicture(answer.getHead(), skippedUrls)) {
          throw answer;
        }
        leavePost(answer.getHead().post());
      }
    }
  }

  private Response<byte[]> sendToAnyPost(Call call, Consumer<URI> onDoubt) throws IOException {
    ApiException lastAnswer = null;
    for (int attempt = 1; ; attempt++) {
      URI url = getCurrentUrl();
      try {
        return readResponse(url, call);
      } catch (IOException failure) {
        if (failure instanceof ApiException answer) {
          applyRosterHeader(answer.getHead());
          lastAnswer = answer;
        }
        boolean isInDoubt = !(call.isRead() || hadNoEffect(failure));
        if (isInDoubt) {
          onDoubt.accept(url);
        }
        if (isPermanent(failure)) {
          throw failure;
        }
        leavePost(url);
        if (isInDoubt) {
          throw failure;
        }
        if (attempt > directory.getAlternatives(url).size()) {
          // A post's answer tells the caller that its settings are right, and a retry can succeed.
          if (lastAnswer != null) {
            throw lastAnswer;
          }
          throw attempt > 1 && failure instanceof NotSentException
              ? new NotSentException(
                  "all " + attempt + " posts failed; the last error: " + failure.getMessage(),
                  failure)
              : failure;
        }
      }
    }
  }

  private void applyRosterHeader(Response.Head head) {
    head.headers().firstValue(ROSTER_HEADER).ifPresent(tag -> refreshDirectory(head.post(), tag));
  }

  private void refreshDirectory(URI url, String tag) {
    String previousTag = rosterTag.getAndSet(tag);
    try {
      if (!tag.equals(previousTag)) {
        applyStatus(readResponse(url, STATUS_CALL));
      }
    } catch (IOException failure) {
      // The caller's own request has its answer. The next answer repeats the refresh.
      rosterTag.compareAndSet(tag, previousTag);
    }
  }

  private JsonNode applyStatus(Response<byte[]> response) throws IOException {
    JsonNode status = Json.MAPPER.readTree(response.body());
    decisionClock.setClusterTime(
        status.path("time").asLong(),
        response.head().receivedMillis(),
        status.path("state").asText().equals("recovering"));
    directory.applyStatus(status);
    rosterTag.set(getRosterTag(status));
    return status;
  }

  private static String getRosterTag(JsonNode status) {
    return status.path("roster_version").asText() + "." + status.path("post_urls_hash").asText();
  }
}
