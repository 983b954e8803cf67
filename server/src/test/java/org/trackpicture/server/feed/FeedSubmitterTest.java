package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.testing.ExpectedFailure;

class FeedSubmitterTest {
  private static final Request REPORT =
      CotRoundTrip.decodeReport(CotDecoderTest.createEvent("u", "b-a-o-tbl", ""), "sensor");

  private final FakePost post = new FakePost();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Result> lastResults = new ArrayList<>();
  private final FeedSubmitter submitter =
      new FeedSubmitter(
          post,
          post.fanOut.getLocalContacts()::isDropped,
          Precision.STANDARD,
          Accuracy.NONE,
          new FeedCounters("feed", "cot"),
          channel.eventLoop());

  @Test
  void oldDeleteDoesNotReplaceAReportThatWaitsForItsRetry() {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(REPORT);
    submitRequest(new Request.Withdrawal("u", NOW_MILLIS - 60_000, true));
    assertThat(retryRequests()).contains(REPORT);
    assertThat(lastResults).hasSize(2).noneMatch(Result.Refused.class::isInstance);
  }

  @Test
  void cancellationThatOvertakesItsAlertIsRetriedAfterIt() {
    Request cancellation = new Request.Withdrawal("u", NOW_MILLIS + 1_000, false);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(REPORT);
    post.refusalReason = RefusalReason.INVALID;
    submitRequest(cancellation);
    assertThat(retryRequests()).containsExactly(REPORT, cancellation);
    assertThat(retryRequests()).isEmpty();
  }

  @Test
  void positionDoesNotReplaceAnAlertThatWaitsForItsRetry() {
    Request position =
        CotRoundTrip.decodeReport(CotDecoderTest.createEvent("u", "a-f-G", ""), "sensor");
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(REPORT);
    submitRequest(position);
    assertThat(retryRequests()).containsExactly(REPORT, position);
  }

  @Test
  void cancellationIsRetriedIfItsAlertIsSavedWhileItsOwnResultIsPending() {
    Request cancellation = new Request.Withdrawal("u", NOW_MILLIS + 1_000, false);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(REPORT);
    post.refusalReason = RefusalReason.INVALID;
    CompletableFuture<Boolean> cancellationGate = new CompletableFuture<>();
    post.resultGate = cancellationGate;
    submitRequest(cancellation);
    post.resultGate = CompletableFuture.completedFuture(true);
    assertThat(retryRequests()).containsExactly(REPORT);
    cancellationGate.complete(true);
    flushBatch();
    assertThat(retryRequests()).containsExactly(cancellation);
  }

  @Test
  void requestFromTheFutureDoesNotDisplaceAValidOneFromItsRetry() {
    Request valid = new Request.Withdrawal("u", NOW_MILLIS, false);
    Request future = new Request.Withdrawal("u", NOW_MILLIS + 3_600_000, false);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    List.of(future, valid, future).forEach(this::submitRequest);
    assertThat(retryRequests()).containsExactly(valid);
  }

  @Test
  void reportIsRetriedOnlyIfItFollowsTheDropOfItsLocalContact() throws Exception {
    post.fanOut.startThread(post);
    LocalContacts contacts = post.fanOut.getLocalContacts();
    Result refusal = new Result.Refused(RefusalReason.OWNER_UNREACHABLE, "");
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(REPORT);
    contacts.addResults(
        List.of(REPORT, new Request.Drop("u", 1, new Origin("watch", NOW_MILLIS))),
        List.of(refusal, refusal));
    FakePost.waitUntil(() -> contacts.isDropped(REPORT));

    assertThat(retryRequests()).isEmpty();
    assertThat(lastResults).singleElement().isInstanceOf(Result.Refused.class);

    Request later = ((Request.Report) REPORT).withTime(NOW_MILLIS + 1_000, Precision.STANDARD);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(later);
    assertThat(retryRequests()).containsExactly(later);
  }

  @Test
  void reportDoesNotReplaceAnotherSourcesReportThatWaitsForItsRetry() {
    Request identification = createPosition("observer", 0, "BANDIT");
    Request position = createPosition("radar", 2, null);
    Request delete = new Request.Withdrawal("u", NOW_MILLIS + 1_000, false);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    List.of(identification, createPosition("radar", 1, null), position)
        .forEach(this::submitRequest);
    post.refusalReason = RefusalReason.INVALID;
    submitRequest(delete);
    assertThat(retryRequests()).containsExactly(identification, position, delete);
  }

  @Test
  @ExpectedFailure(bug = "retry-discards-identification", message = "labels of the retries")
  void reportKeepsTheLabelOfTheUnsavedReportThatItReplaces() {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(createPosition("radar", 0, "BANDIT"));
    submitRequest(createPosition("radar", 1, null));
    submitRequest(createPosition("radar", 2, null));
    assertThat(retryRequests().stream().map(request -> ((Request.Report) request).label()))
        .as("labels of the retries")
        .contains("BANDIT");
    submitRequest(createPosition("radar", 3, null));
    assertThat(post.requests).endsWith(createPosition("radar", 3, null));
  }

  @Test
  void reportKeepsNoLabelThatANameHasReplaced() {
    Request name = new Request.Naming("u", "radar", "NEW", NOW_MILLIS + 500);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    List.of(createPosition("radar", 0, "OLD"), name, createPosition("radar", 1, null))
        .forEach(this::submitRequest);
    assertThat(retryRequests()).containsExactly(name, createPosition("radar", 1, null));
  }

  @Test
  void reportTakesNoLabelFromAReportWhoseResultIsPending() {
    post.resultGate = new CompletableFuture<>();
    List<Request> reports =
        List.of(createPosition("radar", 0, "OLD"), createPosition("radar", 1, null));
    reports.forEach(this::submitRequest);
    assertThat(post.requests).isEqualTo(reports);
  }

  @Test
  void requestsOfOneKindLeaveTheRetryCapacityOfAnother() {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    for (int index = 0; index < 120_000; index++) {
      submitter.submitRequest(
          "alpha", new Request.Naming("t" + index, "radar", "A", NOW_MILLIS), lastResults::add);
      submitter.submitRequest(
          "alpha", new Request.Withdrawal("t" + index, NOW_MILLIS, false), lastResults::add);
    }
    Request position = createPosition("radar", 0, null);
    submitRequest(position);
    submitRequest(REPORT);

    List<Request> retries = retryRequests();
    assertThat(retries.stream().filter(Request.Report.class::isInstance).toList())
        .containsExactly(position, REPORT);
    assertThat(retries.size()).isEqualTo(200_002);

    Request name = new Request.Naming("u", "radar", "A", NOW_MILLIS);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitRequest(name);
    assertThat(retryRequests()).containsExactly(name);
  }

  @Test
  void lastTwoWithdrawalsAreRetriedBecauseOneCanEndAnAlert() {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    for (long ageMillis : new long[] {3_000, 2_000, 1_000, 1_000}) {
      submitRequest(new Request.Withdrawal("u", NOW_MILLIS - ageMillis, false));
    }
    assertThat(retryRequests())
        .containsExactly(
            new Request.Withdrawal("u", NOW_MILLIS - 2_000, false),
            new Request.Withdrawal("u", NOW_MILLIS - 1_000, false));
  }

  @Test
  void firstSourceIsRetriedFirstButNotBeforeAnEarlierDelete() {
    List<Request> reports =
        List.of(
            createPosition("radar", 0, "OLD"),
            createPosition("observer", 1, "OLD"),
            createPosition("radar", 2, "NEW"));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    reports.forEach(this::submitRequest);
    assertThat(retryRequests()).isEqualTo(reports);

    Request drop = new Request.Withdrawal("u", NOW_MILLIS + 4_000, true);
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    List.of(createPosition("radar", 3, null), drop, createPosition("radar", 5, null))
        .forEach(this::submitRequest);
    assertThat(retryRequests()).containsExactly(drop, createPosition("radar", 5, null));
  }

  @Test
  void firstSourceIsRetriedFirstAlsoBesideAnAlert() {
    List<Request> requests =
        List.of(
            createPosition("radar", 0, "OLD"),
            REPORT,
            createPosition("observer", 1, "OLD"),
            createPosition("radar", 2, "NEW"));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    requests.forEach(this::submitRequest);
    assertThat(retryRequests()).isEqualTo(requests);
  }

  @Test
  void alternatingSourcesRetryTheirFirstAndNewestReportsInOrderOfArrival() {
    List<Request> reports = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      reports.add(createPosition(index % 2 == 0 ? "radar" : "observer", index - 7, "A"));
    }
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    reports.forEach(this::submitRequest);
    assertThat(retryRequests())
        .containsExactly(reports.get(0), reports.get(1), reports.get(5), reports.get(6));
    assertThat(lastResults).hasSameSizeAs(reports);
    assertThat(retryRequests()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "retry-discards-identification", message = "retried reports")
  void reportThatResolvesAConflictIsRetried() {
    Request agreement = createPosition("radar", 2, "B");
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    List.of(
            createPosition("radar", 0, "A"),
            createPosition("observer", 1, "B"),
            agreement,
            createPosition("radar", 3, "A"))
        .forEach(this::submitRequest);
    assertThat(retryRequests()).as("retried reports").contains(agreement);
  }

  @Test
  void firstReportIsNotRetriedAfterItsSourcesNewestIsSaved() {
    Request otherReport = createPosition("observer", 1, "OLD");
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    List.of(createPosition("radar", 0, "OLD"), otherReport).forEach(this::submitRequest);
    post.refusalReason = null;
    submitRequest(createPosition("radar", 2, "NEW"));
    assertThat(retryRequests()).containsExactly(otherReport);
    assertThat(lastResults).hasSize(3);
  }

  private static Request createPosition(String source, int seconds, String label) {
    return new SensorReport("u", NOW_MILLIS + seconds * 1_000L, 54, 18, 0, 0, 0, null, null, label)
        .toRequest(Precision.STANDARD, source);
  }

  @Test
  void eachCredentialIsItsOwnClient() {
    submitter.submitRequest("bravo", REPORT, lastResults::add);
    submitRequest(REPORT);
    assertThat(post.clientIds).containsExactly("bravo", "alpha");
  }

  @Test
  void implausibleReportIsNotRetried() {
    post.refusalReason = RefusalReason.IMPLAUSIBLE;
    submitRequest(REPORT);
    assertThat(lastResults).hasSize(1);
    assertThat(retryRequests()).isEmpty();
  }

  @AfterEach
  void closePost() throws Exception {
    post.close();
  }

  private void submitRequest(Request request) {
    submitter.submitRequest("alpha", request, lastResults::add);
    flushBatch();
  }

  private List<Request> retryRequests() {
    post.refusalReason = null;
    post.requests.clear();
    submitter.retryRequests();
    flushBatch();
    return post.requests;
  }

  private void flushBatch() {
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
  }
}
