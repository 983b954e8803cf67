package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;
import static org.trackpicture.server.fanout.FakePost.SETTINGS;

import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Markings;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.storage.SnapshotFile;
import org.trackpicture.testing.ExpectedFailure;

class FeedSubmitterTest {
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final Request.Report ALERT =
      createReport("sensor", -10, new Description(null, null, null, "b-a-o-tbl"));

  private final FakePost post = new FakePost();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Result> lastResults = new ArrayList<>();
  @TempDir Path directory;
  private RetryQueue retries;
  private FeedSubmitter submitter;

  /** A connected post sends its requests, and their owner refuses them, as in a takeover. */
  private PostStatus.State outageState = PostStatus.State.CUT_OFF;

  @BeforeEach
  void openQueue() {
    retries =
        new RetryQueue(
            directory,
            SETTINGS,
            post,
            post.fanOut.getLocalContacts(),
            "revoked"::equals,
            CAPACITY_BYTES);
    submitter =
        new FeedSubmitter(
            retries,
            SETTINGS.precision(),
            Accuracy.NONE,
            new FeedCounters("feed", "cot"),
            channel.eventLoop());
  }

  /** Up to three sources report, name, alert, cancel and drop, ten seconds apart. */
  @ParameterizedTest
  @EnumSource(names = {"CUT_OFF", "CONNECTED"})
  void outageDoesNotChangeTheTrackThatAnOwnerEndsWith(PostStatus.State state) {
    outageState = state;
    for (int seed = 0; seed < 3_000; seed++) {
      Random random = new Random(seed);
      List<Request> requests = new ArrayList<>(List.of(createPosition("radar", -200, null)));
      for (int second = -190; second < -110; second += 10) {
        requests.add(createRandomRequest(random, second));
      }
      refuseRequests(requests.toArray(Request[]::new));
      TrackState expected = sequenceRequests(requests);
      TrackState actual = sequenceRequests(retryRequests());
      assertThat(actual.dropped()).as("seed %d: %s", seed, requests).isEqualTo(expected.dropped());
      if (!expected.dropped()) {
        assertThat(actual.attributes().view())
            .as("seed %d: %s", seed, requests)
            .isEqualTo(expected.attributes().view());
        // The owner's choice between sources also depends on the reports that a retry omits.
        if (actual.attributes().source().equals(expected.attributes().source())) {
          assertThat(actual.observation()).as("seed %d", seed).isEqualTo(expected.observation());
        }
      }
    }
    assertThat(lastResults).hasSize(3_000 * 9);
  }

  /** Two or three biased sensors report an aircraft, with their own intervals and accuracies. */
  @Test
  void retryEndsAtTheSensorsPositionThatTheContactShows() {
    post.fanOut.startThread(post);
    for (int seed = 0; seed < 60; seed++) {
      String trackId = "u" + seed;
      List<Request> reports = createSensorReports(trackId, new Random(seed));
      int savedCount = reports.size() / 5;
      List<Request> unsaved = reports.subList(savedCount, reports.size());
      List<Request> requests = new ArrayList<>(reports.subList(0, savedCount));
      post.fanOut.onTrack(sequenceRequests(requests));
      post.fanOut.findTrack(trackId, false).join();
      refuseRequests();
      post.unreachableShard = SETTINGS.shardMap().getShard(trackId);
      unsaved.forEach(this::submitRequest);
      post.fanOut.getLocalContacts().addAcceptedRequests(unsaved);
      post.fanOut.findTrack(trackId, false).join();
      TrackState shown = post.fanOut.getLocalContacts().findContact(trackId).state();
      requests.addAll(retryRequests());

      assertThat(sequenceRequests(requests).observation().time())
          .as("seed %d", seed)
          .isEqualTo(shown.observation().time());
    }
  }

  @Test
  @ExpectedFailure(bug = "retry-omits-reports", message = "latitude after the overload")
  void overloadDoesNotLoseAConfirmedRelocation() {
    post.refusalReason = RefusalReason.OVERLOADED;
    for (int second = -50; second < -45; second++) {
      submitRequest(createFix(second, 55, 10));
    }
    List<Request> requests = new ArrayList<>(List.of(createFix(-51, 54, 10)));
    requests.addAll(retryRequests());

    assertThat(SETTINGS.precision().toDegrees(sequenceRequests(requests).observation().latitude()))
        .as("latitude after the overload")
        .isCloseTo(55, within(0.0002));
  }

  @Test
  void singleRequestIsRetriedAsItIsUntilItsResultIsFinal() {
    refuseRequests(ALERT, ALERT);
    assertThat(retryRequests()).containsExactly(ALERT);
    assertThat(lastResults).hasSize(2).last().isInstanceOf(Result.Saved.class);
    assertThat(retryRequests()).isEmpty();
  }

  @Test
  void oldDeleteAndPositionsDoNotReplaceAnAlertThatWaitsForItsRetry() {
    refuseRequests(
        ALERT, createWithdrawal("sensor", -60, true), createPosition("sensor", -1, null));
    assertThat(sequenceRequests(retryRequests()).attributes().isAlert()).isTrue();
    assertThat(lastResults).hasSize(3).noneMatch(Result.Refused.class::isInstance);
  }

  @Test
  void cancellationThatOvertakesItsAlertEndsIt() {
    refuseRequests(ALERT);
    List<Request> requests = new ArrayList<>(List.of(createWithdrawal("sensor", -5, false)));
    requests.addAll(retryRequests());
    assertThat(sequenceRequests(requests).attributes().isAlert()).isFalse();
  }

  @Test
  void requestThatFailsDuringARetryIsRetriedToo() {
    refuseRequests(createPosition("radar", -2, "OLD"));
    CompletableFuture<Boolean> retryGate = new CompletableFuture<>();
    post.resultGate = retryGate;
    assertThat(retryRequests()).hasSize(1);
    assertThat(retryRequests()).as("a second attempt in flight").isEmpty();
    post.resultGate = CompletableFuture.completedFuture(true);
    refuseRequests(createPosition("radar", -1, "NEW"));
    retryGate.complete(true);
    flushBatch();
    assertThat(sequenceRequests(retryRequests()).attributes().label()).isEqualTo("NEW");
  }

  @Test
  void requestFromTheFutureDoesNotCauseTheRefusalOfAValidOne() {
    Request future = createPosition("radar", 3_600, "WRONG");
    refuseRequests(future, createPosition("radar", 0, "RIGHT"), future);
    assertThat(sequenceRequests(retryRequests()).attributes().label()).isEqualTo("RIGHT");
  }

  @Test
  void reportIsRetriedOnlyIfItFollowsTheDropOfItsLocalContact() {
    post.fanOut.startThread(post);
    LocalContacts contacts = post.fanOut.getLocalContacts();
    refuseRequests(ALERT);
    contacts.addAcceptedRequests(List.of(ALERT));
    FakePost.waitUntil(() -> contacts.findContact("u") != null);
    Request.Drop drop = new Request.Drop("u", 1, new Origin("watch", NOW_MILLIS));
    assertThat(
            contacts
                .tryRemoval(drop.addShownAlerts(contacts.findContact("u").unsavedAlerts()))
                .join())
        .isTrue();
    assertThat(retryRequests()).isEmpty();
    assertThat(lastResults).singleElement().isInstanceOf(Result.Refused.class);

    Request later = createPosition("sensor", 1, null);
    refuseRequests(later);
    assertThat(retryRequests()).containsExactly(later);
  }

  @Test
  void reportKeepsTheLabelOfTheUnsavedReportThatItReplaces() {
    refuseRequests(
        createPosition("radar", 0, "BANDIT"),
        createPosition("radar", 1, null),
        createPosition("radar", 2, null));
    assertThat(sequenceRequests(retryRequests()).attributes().label()).isEqualTo("BANDIT");
    submitRequest(createPosition("radar", 3, null));
    assertThat(post.requests).endsWith(createPosition("radar", 3, null));
  }

  @ParameterizedTest
  @EnumSource(names = {"OWNER_UNREACHABLE", "OVERLOADED"})
  void labelKeepsTheMarkingOfItsPeriod(RefusalReason reason) {
    post.refusalReason = reason;
    for (int second = -10; second < 0; second++) {
      Description description =
          second == -5
              ? Description.ofLabel("VIPER")
              : Description.NONE.withValue(Field.MARKING, second == -6 ? "SECRET" : "UNCLASSIFIED");
      submitRequest(createReport("radar", second, description));
    }

    assertThat(
            Markings.fromTrack(sequenceRequests(retryRequests()), SETTINGS.precision()).markings())
        .contains("SECRET");
  }

  @Test
  void conflictIsThatOfTheSourcesLatestClaims() {
    refuseRequests(
        createPosition("radar", 0, "A"),
        createPosition("observer", 1, "B"),
        createPosition("radar", 2, "B"),
        createPosition("radar", 3, null));
    TrackView view = sequenceRequests(retryRequests()).attributes().view();
    assertThat(view.values().label()).isEqualTo("B");
    assertThat(view.conflicts()).isEmpty();
  }

  @Test
  void nameOfATrackThatOnlyAPendingReportCreatesIsRetriedAfterIt() {
    refuseRequests(createPosition("radar", -1, null));
    post.refusalReason = RefusalReason.INVALID;
    submitRequest(new Request.Naming("u", "observer", "NAME", NOW_MILLIS));
    submitRequest(new Request.Naming("other", "observer", "NAME", NOW_MILLIS));
    List<Request> retries = retryRequests();
    assertThat(retries).hasSize(2);
    assertThat(sequenceRequests(retries).attributes().label()).isEqualTo("NAME");
  }

  @ParameterizedTest
  @EnumSource(names = {"OWNER_UNREACHABLE", "OVERLOADED"})
  void nameKeepsItsOrderAmongTheReports(RefusalReason reason) {
    Request firstName = new Request.Naming("u", "observer", "BEFORE", NOW_MILLIS - 9_000);
    Request secondName = new Request.Naming("u", "device", "AFTER", NOW_MILLIS - 7_000);
    post.refusalReason = reason;
    List.of(firstName, createPosition("radar", -8, null), secondName).forEach(this::submitRequest);
    for (int second = -6; second < 0; second++) {
      submitRequest(createPosition("radar", second, null));
    }

    assertThat(sequenceRequests(retryRequests()).attributes().label()).isEqualTo("AFTER");
  }

  @Test
  void reusedIdKeepsNothingOfTheEarlierObject() {
    List<Request> requests =
        new ArrayList<>(
            List.of(
                createPosition("radar", -90, "SAVED"),
                new Request.Amendment(
                    "u",
                    0,
                    new Origin("watch", NOW_MILLIS - 80_000),
                    true,
                    Affiliation.HOSTILE,
                    false,
                    null)));
    refuseRequests(
        createPosition("radar", -60, "UNSAVED"),
        createPosition("radar", -9, null).withQuality(Quality.NONE.withNewTrack()),
        createPosition("radar", -5, null),
        createPosition("radar", -1, null));
    requests.addAll(retryRequests());
    TrackState track = sequenceRequests(requests);
    assertThat(track.attributes().getShownLabel()).isEmpty();
    assertThat(track.attributes().getShownAffiliation()).isEqualTo(Affiliation.UNKNOWN);
    assertThat(track.observation()).isEqualTo(createPosition("radar", -1, null).observation());
    assertThat(lastResults).hasSize(4);
  }

  @Test
  void joinedEchoesAddNoClaim() {
    Description hostile = new Description(null, Affiliation.HOSTILE, null, "a-h-G");
    List<Request> requests =
        new ArrayList<>(
            List.of(createReport("radar", -3, hostile), createReport("radar", -2, hostile)));
    refuseRequests(createReport("gateway", -3, hostile), createReport("gateway", -2, hostile));
    requests.addAll(retryRequests());
    requests.add(
        createReport("radar", -1, new Description(null, Affiliation.FRIEND, null, "a-f-G")));
    TrackView view = sequenceRequests(requests).attributes().view();
    assertThat(view.values().affiliation()).isEqualTo(Affiliation.FRIEND);
    assertThat(view.conflicts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullTableTakesAnAlertEvictsNoneAndRetriesItFirst(boolean isFullBeforeAlert) {
    Request[] requests = {createPosition("sensor", -11, null), ALERT};
    refuseRequests(isFullBeforeAlert ? new Request[0] : requests);
    for (int index = 0; index < 5_000; index++) {
      submitter.submitRequest(
          "alpha", new Request.Naming("t" + index, "radar", "A", NOW_MILLIS), lastResults::add);
    }
    flushBatch();
    if (isFullBeforeAlert) {
      assertThat(lastResults).as("evictions before the alert").isNotEmpty();
      refuseRequests(requests);
    }
    int evictedCount = lastResults.size();
    assertThat(evictedCount).isBetween(1, 4_000);

    assertThat(retryRequests())
        .hasSize(5_002 - evictedCount)
        .startsWith(createPosition("sensor", -11, null), ALERT);
  }

  @Test
  void floodOfDeletesEvictsNoAlertOrCancellationOfItsSource() {
    Request cancellation = Request.Withdrawal.createCancellation("v", "sensor", NOW_MILLIS, null);
    refuseRequests(cancellation, ALERT);
    submitDeletes(5_000);

    assertThat(lastResults).as("evictions").isNotEmpty();
    assertThat(retryRequests()).startsWith(ALERT, cancellation);
  }

  @Test
  void newestAlertIsTheFirstRecordOfTheCopyForAFullDisk() {
    refuseRequests();
    submitDeletes(100);
    refuseRequests(ALERT);
    retries.close();

    assertThat(
            SnapshotFile.readRecords(
                directory.resolve("retries-urgent.copy"), reader -> reader.readUnsigned()))
        .as("sequence numbers")
        .hasSize(101)
        .startsWith(101L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attemptThatFailsIsRepeated(boolean throwsError) {
    Error error = new InternalError("injected");
    post.submissionError = throwsError ? error : null;
    post.resultGate = CompletableFuture.failedFuture(error);
    submitRequest(ALERT);
    post.submissionError = null;
    post.resultGate = CompletableFuture.completedFuture(true);

    assertThat(retryRequests()).containsExactly(ALERT);
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, -600_000})
  void firstAttemptAfterTheRecoveryHasTheCorrectedReceipt(long errorMillis) {
    post.state = PostStatus.State.RECOVERING;
    post.nowMillis = NOW_MILLIS + errorMillis;
    submitter.submitRequest(
        "alpha",
        ALERT.withReceipt(new Receipt(Receipt.Channel.COT, post.nowMillis)),
        lastResults::add);
    post.nowMillis = NOW_MILLIS;
    post.state = PostStatus.State.CONNECTED;
    flushBatch();

    assertThat(post.requests)
        .containsExactly(ALERT.withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS)));
  }

  @Test
  void futureTimestampIsFinalOnlyAfterItsCorrection() {
    post.state = PostStatus.State.RECOVERING;
    post.refusalReason = RefusalReason.FUTURE_TIMESTAMP;
    submitRequest(ALERT);
    assertThat(lastResults).isEmpty();

    post.state = PostStatus.State.CONNECTED;
    retries.retryRequests(Runnable::run);
    flushBatch();

    assertThat(post.requests).hasSize(2);
    assertThat(retryRequests()).isEmpty();
  }

  @Test
  void emergencyIsSavedWhateverTheOwnerMakesOfALaterPosition() {
    Request tooOld = createPosition("sensor", -3_590, null);
    Request alert = createReport("sensor", -3_600, ALERT.description());
    refuseRequests(alert, tooOld);
    assertThat(sequenceRequests(retryRequests()).attributes().isAlert()).isTrue();

    // A position in whole seconds that precedes another source's can be an echo.
    Description unit = new Description(null, null, null, "a-f-G");
    refuseRequests(ALERT, createReport("sensor", -9, unit));
    List<Request> requests = new ArrayList<>(List.of(createReport("radar", -1, unit)));
    requests.addAll(retryRequests());
    assertThat(sequenceRequests(requests).attributes().isAlert()).isTrue();
  }

  /** Each report is its latitude and, after a slash, its accuracy in metres. */
  @ParameterizedTest
  @CsvSource({
    "54.001 54.002 54.003 54.004 54.005 58, 54.005",
    "55 55.001 55.002 55.003 55.004 55.005, 55.005",
    "54.001 54.003 54.03/3000 54.031/3000 54.032/3000 54.033/3000, 54.003"
  })
  void ownerJudgesEachPositionWithThoseBeforeIt(String reports, double expectedLatitude) {
    int second = -50;
    for (String report : reports.split(" ", -1)) {
      String[] values = (report + "/10").split("/", -1);
      refuseRequests(
          createFix(second++, Double.parseDouble(values[0]), Double.parseDouble(values[1])));
    }
    List<Request> requests = new ArrayList<>(List.of(createFix(-51, 54, 10)));
    requests.addAll(retryRequests());

    assertThat(requests).hasSizeLessThan(7);
    assertThat(SETTINGS.precision().toDegrees(sequenceRequests(requests).observation().latitude()))
        .isCloseTo(expectedLatitude, within(0.0002));
  }

  @Test
  void newRequestFollowsThePendingOnesOfItsTrack() {
    refuseRequests(ALERT);
    post.refusalReason = null;
    post.unreachableShard = -1;
    post.requests.clear();
    submitRequest(createPosition("sensor", 0, null));

    assertThat(post.requests).containsExactly(ALERT, createPosition("sensor", 0, null));
  }

  @Test
  void crashLosesNoAlertOrCancellationEvenIfTheDiskIsFull() throws Exception {
    Path crashed = Files.createDirectory(directory.resolve("crashed"));
    Files.createDirectories(directory.resolve("retries-urgent.tmp/obstacle"));
    Request cancellation = createWithdrawal("other", -5, false);
    post.resultGate = new CompletableFuture<>();
    submitRequest(ALERT);
    submitRequest(cancellation);
    Path copy = directory.resolve("retries-urgent.copy");
    FakePost.waitUntil(() -> SnapshotFile.readRecords(copy, reader -> 1).size() == 2);
    Files.copy(copy, crashed.resolve(copy.getFileName()));

    retries.close();
    post.resultGate = CompletableFuture.completedFuture(true);
    directory = crashed;
    openQueue();
    assertThat(retryRequests()).containsExactly(ALERT, cancellation);

    retries.close();
    openQueue();
    assertThat(retryRequests()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, CONNECTED", "true, CUT_OFF", "true, CONNECTED"})
  void restartLosesNoReportThatAwaitsItsFirstResult(boolean isCrash, PostStatus.State state)
      throws Exception {
    Path restarted = Files.createDirectory(directory.resolve("restarted"));
    Path file = directory.resolve("retries");
    Request report = createPosition("radar", -1, null);
    post.resultGate = new CompletableFuture<>();
    submitRequest(report);
    if (isCrash) {
      post.state = state;
      post.unreachableShard = SETTINGS.shardMap().getShard("u");
      FakePost.waitUntil(() -> SnapshotFile.readRecords(file, reader -> 1).size() == 1);
    }
    retries.close();
    Files.copy(file, restarted.resolve("retries"));
    post.resultGate = CompletableFuture.completedFuture(true);
    directory = restarted;
    openQueue();

    assertThat(retryRequests()).containsExactly(report);
  }

  @Test
  void receiptByAWrongClockIsCorrected() {
    post.state = PostStatus.State.RECOVERING;
    post.refusalReason = RefusalReason.RECOVERING;
    post.nowMillis = NOW_MILLIS + 600_000;
    submitRequest(ALERT.withReceipt(new Receipt(Receipt.Channel.COT, post.nowMillis)));
    post.nowMillis = NOW_MILLIS;
    post.state = PostStatus.State.CONNECTED;

    assertThat(retryRequests())
        .containsExactly(ALERT.withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS)));
  }

  @Test
  void operatorsDeleteEndsTheUnsavedAlertThatTheContactShows() {
    post.fanOut.startThread(post);
    LocalContacts contacts = post.fanOut.getLocalContacts();
    contacts.addAcceptedRequests(List.of(ALERT));
    FakePost.waitUntil(() -> contacts.findContact("u") != null);
    refuseRequests(
        ALERT, ((Request.Withdrawal) createWithdrawal("watch", 0, true)).toOperatorRequest());

    assertThat(sequenceRequests(retryRequests()).dropped()).isTrue();
  }

  @Test
  void requestOfARevokedClientIsNotRetried() {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitter.submitRequest("revoked", createWithdrawal("revoked", 0, true), lastResults::add);
    flushBatch();

    assertThat(retryRequests()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alertOfARevokedClientIsRetriedUnlessItHasEndedIt(boolean hasEnded) {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitter.submitRequest("revoked", ALERT, lastResults::add);
    submitter.submitRequest(
        "revoked",
        hasEnded
            ? createWithdrawal("sensor", 0, false)
            : Request.Withdrawal.createCancellation("u", "sensor", NOW_MILLIS, AlertKind.BREACH),
        lastResults::add);
    submitter.submitRequest("revoked", createPosition("sensor", 0, null), lastResults::add);
    flushBatch();

    assertThat(retryRequests()).isEqualTo(hasEnded ? List.of() : List.of(ALERT));
  }

  @Test
  void eachCredentialIsItsOwnClient() {
    submitter.submitRequest("bravo", ALERT, lastResults::add);
    submitRequest(ALERT);
    assertThat(post.clientIds).containsExactly("bravo", "alpha");
  }

  @Test
  void implausibleReportIsNotRetried() {
    post.refusalReason = RefusalReason.IMPLAUSIBLE;
    submitRequest(ALERT);
    assertThat(lastResults).hasSize(1);
    assertThat(retryRequests()).isEmpty();
  }

  @AfterEach
  void closePost() {
    retries.close();
    post.close();
  }

  private static List<Request> createSensorReports(String trackId, Random random) {
    List<Request.Report> reports = new ArrayList<>();
    int durationMillis = 30_000 + random.nextInt(120_000);
    for (int sensor = 2 + random.nextInt(2); sensor > 0; sensor--) {
      int intervalMillis = List.of(1_000, 2_000, 4_000, 5_000).get(random.nextInt(4));
      double latitude = 54 + 0.001 * random.nextGaussian();
      double errorMetres = List.of(30, 50, 100).get(random.nextInt(3));
      for (int millis = random.nextInt(intervalMillis);
          millis < durationMillis;
          millis += intervalMillis) {
        reports.add(
            new SensorReport(
                    trackId,
                    NOW_MILLIS - durationMillis + millis,
                    latitude + 1.8e-6 * millis,
                    18,
                    0,
                    200,
                    0,
                    new Description(Domain.AIR, null, null, null),
                    Quality.NONE.withAccuracy(
                        new Accuracy(errorMetres, Double.NaN, Double.NaN, Double.NaN)))
                .toRequest(Precision.STANDARD, "sensor-" + sensor));
      }
    }
    reports.sort(Comparator.comparingLong(report -> report.getTimeMillis(Precision.STANDARD)));
    return List.copyOf(reports);
  }

  private static Request createRandomRequest(Random random, int second) {
    String source = List.of("radar", "observer", "device").get(random.nextInt(3));
    String label = random.nextBoolean() ? null : "L" + random.nextInt(2);
    return switch (random.nextInt(10)) {
      case 0 ->
          createReport(
              source,
              second,
              new Description(null, null, null, random.nextBoolean() ? "b-a-o-tbl" : "b-a-g"));
      case 1 -> createWithdrawal(source, second, random.nextInt(3) == 0);
      case 2, 3, 4 ->
          createReport(
              source,
              second,
              new Description(null, Affiliation.values()[random.nextInt(3)], label, null));
      default -> createPosition(source, second, label);
    };
  }

  private static Request.Report createPosition(String source, int second, String label) {
    return createReport(source, second, new Description(null, null, label, null));
  }

  private static Request.Report createReport(String source, int second, Description description) {
    long timeMillis = NOW_MILLIS + second * 1_000L;
    return (Request.Report)
        new Receipt(Receipt.Channel.COT, timeMillis)
            .stampRequest(
                new SensorReport("u", timeMillis, 54, 18, 0, 0, 0, description, Quality.NONE)
                    .toRequest(Precision.STANDARD, source));
  }

  private static Request createFix(int second, double latitude, double errorMetres) {
    Quality quality =
        Quality.NONE.withAccuracy(new Accuracy(errorMetres, Double.NaN, Double.NaN, Double.NaN));
    return new SensorReport(
            "u",
            NOW_MILLIS + second * 1_000L,
            latitude,
            18,
            0,
            0,
            0,
            new Description(Domain.LAND, null, null, null),
            quality)
        .toRequest(Precision.STANDARD, "sensor");
  }

  private static Request createWithdrawal(String source, int second, boolean drops) {
    long timeMillis = NOW_MILLIS + second * 1_000L;
    return new Request.Withdrawal("u", source, timeMillis, drops)
        .withReceipt(new Receipt(Receipt.Channel.COT, timeMillis));
  }

  /** Returns the state of the track after a new owner has received {@code requests}. */
  private static TrackState sequenceRequests(List<Request> requests) {
    ShardLog log = new ShardLog();
    Sequencer sequencer = new Sequencer(SETTINGS, log, 1, 0, () -> 1_000, new ObservationHistory());
    requests.forEach(request -> sequencer.sequenceRequest(request, NOW_MILLIS));
    return log.getTrack(requests.get(0).trackId());
  }

  private void refuseRequests(Request... requests) {
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    post.state = outageState;
    post.unreachableShard =
        outageState == PostStatus.State.CUT_OFF ? SETTINGS.shardMap().getShard("u") : -1;
    List.of(requests).forEach(this::submitRequest);
  }

  private void submitDeletes(int count) {
    for (int index = 0; index < count; index++) {
      submitter.submitRequest(
          "alpha",
          new Request.Withdrawal("t" + index, "sensor", NOW_MILLIS, false)
              .withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS)),
          lastResults::add);
    }
    flushBatch();
  }

  private void submitRequest(Request request) {
    submitter.submitRequest("alpha", request, lastResults::add);
    flushBatch();
  }

  private List<Request> retryRequests() {
    post.refusalReason = null;
    post.requests.clear();
    post.unreachableShard = -1;
    retries.retryRequests(channel.eventLoop());
    flushBatch();
    return List.copyOf(post.requests);
  }

  private void flushBatch() {
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
  }
}
