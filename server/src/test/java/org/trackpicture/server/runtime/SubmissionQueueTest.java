package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.TestClock;

class SubmissionQueueTest {
  private static final Result SAVED = new Result.Saved(1, 1, 0, 0);

  private static final Request REQUEST = new Request.Naming("kestrel/1", "radar", "name", 1);

  private long nowMillis = 1;
  private final Clock clock = new TestClock(() -> nowMillis);
  private final SubmissionQueue queue = new SubmissionQueue(clock, 3);
  private final List<Request> deliveredRequests = new ArrayList<>();

  @Test
  void fullQueueRefusesAtOnceAndAcceptsAgainAfterADrain() {
    CompletableFuture<List<Result>> oversized = addRequests(5);
    assertOverloaded(addRequests(2), 2);
    drainRequests();
    assertThat(oversized).isCompletedWithValue(Collections.nCopies(5, SAVED));
    CompletableFuture<List<Result>> later = addRequests(1);
    drainRequests();
    assertThat(later).isCompletedWithValue(List.of(SAVED));
    assertThat(deliveredRequests).hasSize(6);
  }

  @Test
  void requestThatWaitedTooLongIsRefusedAndNeverDelivered() {
    CompletableFuture<List<Result>> results = addRequests(1);
    nowMillis += 2_001;
    drainRequests();
    assertOverloaded(results, 1);
    assertThat(deliveredRequests).isEmpty();
  }

  @Test
  void stalledProtocolThreadDelaysNoRefusalAndCausesNoUnknownResult() {
    CompletableFuture<List<Result>> expired = addRequests(3);
    nowMillis += 2_001;
    CompletableFuture<List<Result>> last = queue.addRequests("radar", 3_400, List.of(REQUEST));
    assertOverloaded(expired, 3);
    assertThat(last).isNotDone();
    nowMillis += 1_401;
    queue.applyTimeout(SubmissionQueue.RESULT_TIMEOUT_MILLIS);
    assertOverloaded(last, 1);
    drainRequests();
    assertThat(deliveredRequests).isEmpty();
  }

  @Test
  void requestThatTheProtocolThreadHasTakenTimesOutAsUnknown() {
    CompletableFuture<List<Result>> results = queue.addRequests("radar", 3_400, List.of(REQUEST));
    queue.drainRequests(
        1,
        SubmissionQueue.MAX_TOTAL_DELAY_MILLIS,
        (clientId, elapsedMillis, requests, onResults) -> {});
    nowMillis += 1_400;
    queue.applyTimeout(SubmissionQueue.RESULT_TIMEOUT_MILLIS);
    assertThat(results).isNotDone();
    nowMillis++;
    queue.applyTimeout(SubmissionQueue.RESULT_TIMEOUT_MILLIS);
    assertThat(results).isCompletedWithValue(List.of(new Result.Unknown()));
  }

  @Test
  void starvedPostAnswersEarlyAndNeverDeliversWhatItHasRefused() {
    CompletableFuture<List<Result>> taken = addRequests(1);
    queue.drainRequests(
        1,
        SubmissionQueue.MAX_TOTAL_DELAY_MILLIS,
        (clientId, elapsedMillis, requests, onResults) -> {});
    CompletableFuture<List<Result>> queued = addRequests(1);
    nowMillis += 501;
    CompletableFuture<List<Result>> recent = addRequests(1);

    queue.applyTimeout(500);
    drainRequests();

    assertThat(taken).isCompletedWithValue(List.of(new Result.Unknown()));
    assertOverloaded(queued, 1);
    assertThat(recent).isCompletedWithValue(List.of(SAVED));
    assertThat(deliveredRequests).hasSize(1);
  }

  @Test
  void postThatAdmitsNothingStillRefusesRequestsThatWaitedTooLong() {
    CompletableFuture<List<Result>> expired = addRequests(1);
    nowMillis += 2_001;
    CompletableFuture<List<Result>> recent = addRequests(1);

    queue.drainRequests(
        0,
        SubmissionQueue.MAX_TOTAL_DELAY_MILLIS,
        (clientId, elapsedMillis, requests, onResults) -> deliveredRequests.addAll(requests));

    assertOverloaded(expired, 1);
    assertThat(recent).isNotDone();
    assertThat(deliveredRequests).isEmpty();
  }

  @Test
  void largeSubmissionIsSplitAndDelaysNeitherDecisionsNorOtherClients() {
    SubmissionQueue largeQueue = new SubmissionQueue(clock, 100_000);
    Request other = new Request.Naming("other", "ais", "name", 1);
    Request decision = new Request.Drop("kestrel/1", 1, Origin.NONE);
    CompletableFuture<List<Result>> large =
        largeQueue.addRequests("radar", Collections.nCopies(200_000, REQUEST));
    assertThat(largeQueue.addRequests("ais", List.of(other))).isNotDone();
    assertThat(largeQueue.addRequests("radar", List.of(decision))).isNotDone();
    SubmissionQueue.Receiver receiver =
        (clientId, elapsedMillis, requests, onResults) -> {
          deliveredRequests.addAll(requests);
          onResults.accept(Collections.nCopies(requests.size(), SAVED));
        };

    largeQueue.drainRequests(0, SubmissionQueue.MAX_TOTAL_DELAY_MILLIS, receiver);
    assertThat(deliveredRequests).containsExactly(decision);
    largeQueue.drainRequests(2_000, SubmissionQueue.MAX_TOTAL_DELAY_MILLIS, receiver);
    assertThat(deliveredRequests).contains(other).hasSizeLessThan(3_000);
    for (int step = 0; step < 100; step++) {
      nowMillis += 20;
      largeQueue.drainRequests(2_000, SubmissionQueue.MAX_TOTAL_DELAY_MILLIS, receiver);
    }
    assertThat(large).isCompletedWithValue(Collections.nCopies(200_000, SAVED));
  }

  private CompletableFuture<List<Result>> addRequests(int count) {
    return queue.addRequests("radar", Collections.nCopies(count, REQUEST));
  }

  private void drainRequests() {
    queue.drainRequests(
        100,
        SubmissionQueue.MAX_TOTAL_DELAY_MILLIS,
        (clientId, elapsedMillis, requests, onResults) -> {
          deliveredRequests.addAll(requests);
          onResults.accept(Collections.nCopies(requests.size(), SAVED));
        });
  }

  private static void assertOverloaded(CompletableFuture<List<Result>> results, int expectedCount) {
    assertThat(results.getNow(List.of()))
        .hasSize(expectedCount)
        .allMatch(
            result ->
                result instanceof Result.Refused refused
                    && refused.reason() == RefusalReason.OVERLOADED);
  }

  @Test
  void timeBeforeSubmissionCountsTowardItsDeadline() {
    assertOverloaded(queue.addRequests("radar", 3_600, List.of(REQUEST)), 1);
    var unused = queue.addRequests("radar", 2_000, List.of(REQUEST));
    List<Long> elapsedTimes = new ArrayList<>();
    queue.drainRequests(
        1,
        SubmissionQueue.MAX_TOTAL_DELAY_MILLIS,
        (clientId, elapsedMillis, requests, onResults) -> elapsedTimes.add(elapsedMillis));
    assertThat(elapsedTimes).containsExactly(2_000L);
  }
}
