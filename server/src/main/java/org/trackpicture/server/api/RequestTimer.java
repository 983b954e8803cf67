package org.trackpicture.server.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.outbox.LocalRemovals;
import org.trackpicture.server.post.PostHandle;

/**
 * Counts the work before a submission, such as parsing, toward the 5 s within which its result is
 * due.
 */
final class RequestTimer {
  private static final long PARSE_TIMEOUT_MILLIS = 4_500;

  /**
   * The input queue refuses reports of this age, and they can still be parsed for their results.
   */
  private static final long MAX_CHARGED_MILLIS = 3_600;

  /** After a pause of the process, a report must still be able to wait for a takeover. */
  private static final long MAX_RECENT_DELAY_MILLIS = 750;

  private final PostHandle post;
  private final long startMillis;

  RequestTimer(PostHandle post) {
    this(post, 0);
  }

  private RequestTimer(PostHandle post, long chargedMillis) {
    this.post = post;
    startMillis = post.getMonotonicMillis() - chargedMillis;
  }

  /**
   * Returns the timer of reports that the calling event loop has just read. A loop that is late
   * also sends their results late, so its delay counts twice, or else one of its recent delays.
   */
  static RequestTimer createForReports(PostHandle post) {
    long delayMillis = ArrivalWatermark.getDelayMillis();
    long recentMillis =
        Math.min(ArrivalWatermark.getRecentMaxDelayMillis(), MAX_RECENT_DELAY_MILLIS);
    return new RequestTimer(
        post, Math.min(delayMillis + Math.max(delayMillis, recentMillis), MAX_CHARGED_MILLIS));
  }

  /** Throws {@link ProblemException} if no time remains to parse further reports. */
  void checkParseTimeout() {
    if (getElapsedMillis() > PARSE_TIMEOUT_MILLIS) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "the post could not parse the body within "
              + PARSE_TIMEOUT_MILLIS
              + " ms; nothing was submitted, so send fewer reports per request");
    }
  }

  CompletableFuture<List<Result>> submitRequests(Exchange exchange, List<Request> requests) {
    return post.submitRequests(exchange.getCredential().id(), getElapsedMillis(), requests);
  }

  /** Submits {@code requests} once {@code auditLog} has recorded the intent. */
  CompletableFuture<List<Result>> submitAuditedRequests(
      Exchange exchange, AuditLog auditLog, String action, String target, List<Request> requests) {
    return auditLog
        .appendRequest(exchange.getCredential(), exchange.getRemoteAddress(), action, target)
        .thenCompose(unused -> submitRequests(exchange, requests));
  }

  /** Returns the time until the results must be sent. */
  long getRemainingMillis() {
    return Math.max(0, LocalRemovals.RESULT_TIMEOUT_MILLIS - getElapsedMillis());
  }

  private long getElapsedMillis() {
    return post.getMonotonicMillis() - startMillis;
  }
}
