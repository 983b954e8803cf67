package org.trackpicture.server.api;

import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.api.DecisionClock.DecisionTime;
import org.trackpicture.server.api.DecisionClock.Timing;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.ShownAmendment;
import org.trackpicture.server.post.PostHandle;

/** Dates, submits and answers the HTTP requests that their owner orders by cluster time. */
final class DatedRequestSubmitter {
  private static final String KEY_HEADER = "Idempotency-Key";
  private static final SecureRandom RANDOM = new SecureRandom();

  interface RequestFactory {
    Request createRequest(String trackId, long operationId, Origin origin, long uncertaintyMillis);
  }

  /**
   * A request that has no time yet. {@code sender} submits each attempt, and {@code resultListener}
   * gets its result.
   */
  record Operation(
      String trackId,
      long id,
      RequestFactory factory,
      Function<List<Request>, CompletableFuture<List<Result>>> sender,
      Consumer<Result> resultListener) {}

  private final PostHandle post;
  private final DecisionClock clock;

  DatedRequestSubmitter(PostHandle post, DecisionClock clock) {
    this.post = post;
    this.clock = clock;
  }

  static boolean hasKey(Exchange exchange) {
    return !exchange.getRequest().headers().get(KEY_HEADER, "").isEmpty();
  }

  /** The id is equal at every post for the same caller, key and operation. */
  static long createOperationId(Exchange exchange, String target) {
    return !hasKey(exchange)
        ? RANDOM.nextLong()
        : Hashes.hashText(
            String.join(
                "\n",
                exchange.getCredential().id(),
                exchange.getRequest().headers().get(KEY_HEADER),
                exchange.getRequest().method().name(),
                target));
  }

  void submitOperation(
      Exchange exchange, Operation operation, Timing timing, ShownAmendment shown) {
    submitAt(
        exchange,
        operation,
        timing,
        clock.assignTime(operation.trackId(), operation.id(), timing, shown));
  }

  private void submitAt(Exchange exchange, Operation operation, Timing timing, DecisionTime time) {

    String credentialId = exchange.getCredential().id();
    Request request =
        operation
            .factory()
            .createRequest(
                operation.trackId(),
                hasKey(exchange) ? operation.id() : Request.NO_OPERATION_ID,
                new Origin(credentialId, time.millis()),
                time.getTotalUncertaintyMillis());
    exchange.continueWhenDone(
        operation.sender().apply(List.of(request)),
        results -> {
          Result result = results.get(0);
          operation.resultListener().accept(result);
          if (result instanceof Result.Refused refused) {
            // Without a stall, the other request is the client's previous one or a concurrent one.
            if (refused.reason() == RefusalReason.AMBIGUOUS_ORDER
                && time.uncertaintyMillis() > 0
                && timing.getCommitWaitNanos() > 0) {
              submitAt(exchange, operation, timing, clock.assignLatestTime(operation.id(), time));
              return;
            }
            clock.onRefusal(operation.trackId(), operation.id(), time, refused.reason());
          }

          exchange.runHandlerAfter(
              timing.getCommitWaitNanos(),
              unused ->
                  sendResult(
                      exchange,
                      operation.trackId(),
                      result,
                      result.firstDecidedAtMillis() != 0
                          ? result.firstDecidedAtMillis()
                          : time.millis()));
        });
  }

  private void sendResult(Exchange exchange, String trackId, Result result, long decidedAtMillis) {
    OutputBuffer output = new OutputBuffer();
    ResultJson.startObject(trackId, result, post.getStatus().roster(), output);
    ResultJson.writeDecisionTime(decidedAtMillis, output);
    ResultJson.sendObject(output, exchange);
  }
}
