package org.trackpicture.client;

import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.client.SubmitResult.Status;

/**
 * Sends requests again while their result is unknown. A request that was in doubt once stays
 * unknown until a post answers saved or superseded: a later refusal says nothing about the first
 * copy.
 */
final class RetryingSubmitter {
  static final long RETRY_DELAY_MILLIS = 200;

  private final PostConnector connector;
  private final int maxAttemptCount;

  RetryingSubmitter(PostConnector connector, int maxAttemptCount) {
    this.connector = connector;
    this.maxAttemptCount = maxAttemptCount;
  }

  /** Builds the call that submits the requests with the given indexes. */
  interface CallFactory {
    Call createCall(List<Integer> indexes) throws IOException;
  }

  /** Returns one result per track id. An exception means that no request had any effect. */
  List<SubmitResult> submitRequests(List<String> trackIds, CallFactory factory) throws IOException {
    SubmitResult[] results = new SubmitResult[trackIds.size()];
    List<Integer> pending = IntStream.range(0, results.length).boxed().toList();
    URI previousUrl = null;
    for (int attempt = 0; attempt < maxAttemptCount && !pending.isEmpty(); attempt++) {
      Call call = factory.createCall(pending);
      try {
        if (connector.getCurrentUrl().equals(previousUrl)) {
          PostConnector.sleepMillis(RETRY_DELAY_MILLIS * attempt);
        }
        previousUrl = connector.getCurrentUrl();
        Response<byte[]> response = connector.sendWithFailover(call);
        List<SubmitResult> answers = parseResults(response.body(), pending.size());
        if (answers.stream().anyMatch(answer -> "recovering".equals(answer.reason()))) {
          connector.leavePost(response.head().post());
        }
        for (int position = 0; position < answers.size(); position++) {
          SubmitResult answer = answers.get(position);
          int index = pending.get(position);
          results[index] =
              attempt > 0 && answer.status() == Status.REFUSED
                  ? SubmitResult.createUnknown(
                      trackIds.get(index), "a retry was refused: " + answer.detail())
                  : answer;
        }
      } catch (IOException failure) {
        if (attempt == 0 && PostConnector.hadNoEffect(failure)) {
          throw failure;
        }
        pending.forEach(
            index ->
                results[index] =
                    SubmitResult.createUnknown(trackIds.get(index), failure.getMessage()));
        if (PostConnector.isPermanent(failure)) {
          break;
        }
      }
      pending =
          pending.stream().filter(index -> results[index].status() == Status.UNKNOWN).toList();
    }
    return List.of(results);
  }

  private static List<SubmitResult> parseResults(byte[] body, int expectedCount)
      throws IOException {
    try (MappingIterator<SubmitResult> lines =
        Json.MAPPER.readerFor(SubmitResult.class).readValues(body)) {
      List<SubmitResult> results = lines.readAll();
      if (results.size() != expectedCount) {
        throw new IOException(
            "the post answered " + results.size() + " results for " + expectedCount + " requests");
      }
      return results;
    }
  }
}
