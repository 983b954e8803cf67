package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.outbox.Outbox;
import org.trackpicture.server.outbox.OutboxEntry.Status;
import org.trackpicture.server.outbox.PendingRequest;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.transport.PeerDirectory;
import org.trackpicture.testing.ExpectedFailure;

class OutboxApiTest extends ApiFixture {
  private static final String PATH = "/v1/outbox/kestrel/voice";
  private static final String BODY = "{\"lat\":54,\"lon\":18,\"affiliation\":\"hostile\"}";

  @BeforeEach
  void cutOffPost() {
    post.state = PostStatus.State.CUT_OFF;
    post.unreachableShard = FakePost.SETTINGS.shardMap().getShard("kestrel/voice");
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
  }

  @Test
  void entrySurvivesARestartAndIsSavedWithItsOriginalTimes() throws Exception {
    JsonNode entry = addEntry(BODY, -31_000).getJson();
    assertThat(entry)
        .hasToString(
            """
        {"track_id":"kestrel/voice","status":"waiting","entered_by":"administrator-1",\
        "decided_at":1799999969000,"lat":54,"lon":18,"affiliation":"hostile",\
        "observed_at":1799999969000}""");
    restartServer();
    assertThat(sendGet("/v1/outbox").getJson().get("entries")).containsExactly(entry);
    assertThat(sendGet("/v1/status").getJson().get("outbox_count").asInt()).isEqualTo(1);
    assertThat(listContactIds()).containsExactly("kestrel/voice");

    post.advanceTime(60_000);
    reconnectPost(null);
    waitForStatus(Status.SAVED);
    assertThat(sendGet("/v1/tracks/kestrel/voice").getJson().get("observed_at").asLong())
        .isEqualTo(FakePost.NOW_MILLIS - 31_000);
    assertThat(((Request.Dated) post.requests.get(0)).origin().decidedAtMillis())
        .isEqualTo(FakePost.NOW_MILLIS - 31_000);
    assertThat(sendGet("/v1/outbox").getJson().get("entries")).isEmpty();
    assertThat(sendRequest("DELETE", PATH, "").status()).isEqualTo(409);
    assertThat(listContactIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedRequestsAndEntriesReachTheOwnerInTheirOrder(boolean restarts) throws Exception {
    Request first = submitFromFeed(createFeedReport(-5_000));
    addEntry(BODY, -4_000);
    Request second = submitFromFeed(createFeedReport(-3_000));
    if (restarts) {
      restartServer();
    }
    addEntry(BODY, -2_000);
    Request name = submitFromFeed(new Request.Naming("kestrel/voice", "ais", "A", post.nowMillis));
    post.requests.clear();

    reconnectPost(null);
    retries.retryRequests(Runnable::run);
    waitForStatus(Status.SAVED);

    assertThat(post.requests)
        .extracting(request -> request instanceof Request.ManualEntry ? "entry" : (Object) request)
        .containsExactly(first, "entry", second, "entry", name);
  }

  /** An attempt can still reach its owner if the outage ends within 4.5 s. */
  @Test
  void cutOffPostAttemptsNoFeedRequestAheadOfAnEntryButShowsIt() throws Exception {
    addEntry(BODY, -4_000);
    submitFromFeed(new Request.Naming("kestrel/voice", "ais", "ANNA", post.nowMillis));
    post.fanOut.awaitCycle().join();

    assertThat(post.requests).isEmpty();
    assertThat(
            post.fanOut
                .getLocalContacts()
                .findContact("kestrel/voice")
                .state()
                .attributes()
                .facts()
                .facts()
                .findSource("ais"))
        .isNotNull();
  }

  @Test
  void newFeedReportWaitsForAnEntryButNotForAStalledOutbox() throws Exception {
    addEntry(BODY, -4_000);
    outbox.close();
    reconnectPost(null);

    Request report = submitFromFeed(createFeedReport(-3_000));
    Request alert = submitFromFeed(createFeedReport(-2_000, "b-a-o-tbl"));
    retries.retryRequests(Runnable::run);
    assertThat(post.requests).containsExactly(alert);

    post.monotonicMillis = 6_000;
    retries.retryRequests(Runnable::run);
    assertThat(post.requests).containsExactly(alert, report);
  }

  @Test
  void storedDeleteListsTheSavedAlertsThatWereShownAtItsReceipt() throws Exception {
    post.refusalReason = null;
    submitFromFeed(createFeedReport(-3_000, "b-a-o-tbl"));
    post.fanOut.awaitCycle().join();
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    for (long offsetMillis : List.of(-1_000L, 1_000L)) {
      long timeMillis = post.nowMillis + offsetMillis;
      submitFromFeed(
          new Receipt(Receipt.Channel.COT, timeMillis)
              .stampRequest(
                  new Request.Withdrawal("kestrel/voice", "tak", timeMillis, true)
                      .toOperatorRequest()));
    }
    restartServer();
    post.requests.clear();

    reconnectPost(null);
    retries.retryRequests(Runnable::run);

    assertThat(post.requests)
        .extracting(request -> ((Request.Withdrawal) request).shownAlerts())
        .containsExactly(
            List.of(), List.of(new ShownAlert(AlertKind.EMERGENCY, "ais", post.nowMillis - 3_000)));
  }

  @Test
  void cancelledEntryLeavesNoContactAndARepetitionDoesNotRestoreIt() throws Exception {
    sendRequest("PUT", "/v1/tracks/kestrel/voice", BODY, "Idempotency-Key", "a");
    sendRequest("PUT", PATH, BODY, "Idempotency-Key", "a");
    assertThat(getStatusName(sendRequest("DELETE", PATH, ""))).isEqualTo("cancelled");
    assertThat(listContactIds()).isEmpty();
    assertThat(sendGet(PATH).status()).isEqualTo(404);
    assertThat(getStatusName(sendRequest("PUT", PATH, BODY, "Idempotency-Key", "a")))
        .isEqualTo("cancelled");
    restartServer();
    assertThat(outbox.getEntries()).isEmpty();
    assertThat(sendRequest("DELETE", PATH, "").status()).isEqualTo(404);
  }

  @Test
  void cancelledEntryStaysCancelledAcrossRestarts() throws Exception {
    sendRequest("PUT", PATH, BODY, "Idempotency-Key", "a");
    sendRequest("DELETE", PATH, "");
    restartServer();
    sendRequest("PUT", PATH + "-2", BODY, "Idempotency-Key", "b");
    sendRequest("DELETE", PATH + "-2", "");
    restartServer();

    assertThat(getStatusName(sendRequest("PUT", PATH, BODY, "Idempotency-Key", "a")))
        .isEqualTo("cancelled");
    assertThat(outbox.getEntries()).isEmpty();
  }

  @Test
  void cancelledEntryStaysCancelledAfterARestoreOfTheDataDirectory() throws Exception {
    addEntry(BODY, 0);
    Path file = directory.resolve(Outbox.FILE_NAME);
    byte[] backup = Files.readAllBytes(file);
    sendRequest("DELETE", PATH, "");
    outbox.close();
    Files.write(file, backup);
    Files.delete(directory.resolve(Outbox.FILE_NAME + ".cancelled"));
    restartServer();

    assertThat(outbox.getEntries()).isEmpty();
  }

  @Test
  void cancellationEndsTheEntrysAlertButNotASensorsContact() throws Exception {
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}", -9_000);
    assertThat(listContactIds()).hasSize(1);
    sendRequest("DELETE", PATH, "");
    assertThat(listContactIds()).isEmpty();

    submitReports(formatReport("kestrel/voice", 5_000, 18));
    addEntry("{\"lat\":54.3,\"lon\":18.001,\"label\":\"VOICE\"}", 0);
    sendRequest("DELETE", PATH, "");
    submitReports(formatReport("kestrel/voice", 4_000, 18));
    assertThat(listContactIds()).hasSize(1);
    assertThat(sendGet("/v1/local-contacts").text())
        .contains("\"lon\":18,")
        .doesNotContain("VOICE");
  }

  @Test
  void cancelledEntryOfAKnownIdEndsItsContactAtPeers() throws Exception {
    try (FakePost peer = new FakePost()) {
      peer.state = PostStatus.State.CUT_OFF;
      peer.fanOut.startThread(peer);
      TrackState saved = FakePost.createTrack("kestrel/voice", 1, 0, false);
      post.fanOut.onTrack(saved);
      peer.fanOut.onTrack(saved);
      post.advanceTime(5_000);
      peer.advanceTime(5_000);
      addEntry("{\"lat\":0,\"lon\":0.001}", 5_000);
      FakePost.waitUntil(() -> deliverFacts(peer) != null);
      Object sharedEntry = post.sharedFactsById.get("kestrel/voice");
      sendRequest("DELETE", PATH, "");
      FakePost.waitUntil(() -> !sharedEntry.equals(post.sharedFactsById.get("kestrel/voice")));

      assertThat(deliverFacts(peer)).as("contact of the cancelled entry").isNull();
    }
  }

  @Test
  void cancellationWaitsForTheResultOfAnAttempt() throws Exception {
    addEntry(BODY, 0);
    post.resultGate = new CompletableFuture<>();
    reconnectPost(null);
    FakePost.waitUntil(() -> !post.requests.isEmpty());
    FutureTask<Response> cancellation = new FutureTask<>(() -> sendRequest("DELETE", PATH, ""));
    new Thread(cancellation).start();
    FakePost.waitUntil(() -> readAuditLog().contains("outbox-cancel"));
    post.resultGate.complete(true);
    assertThat(cancellation.get().status()).isEqualTo(409);
  }

  @Test
  void entryThatWasRefusedForATransientReasonCanStillBeCancelled() throws Exception {
    addEntry(BODY, 0);
    reconnectPost(RefusalReason.STANDBY_UNREACHABLE);
    FakePost.waitUntil(() -> post.requests.size() > 1);
    assertThat(getStatusName(sendRequest("DELETE", PATH, ""))).isEqualTo("cancelled");
  }

  @Test
  void entryThatWasInFlightAtACrashCannotBeCancelledButADropRemovesIt() throws Exception {
    addEntry(BODY, -1_000);
    post.resultGate = new CompletableFuture<>();
    reconnectPost(RefusalReason.STANDBY_UNREACHABLE);
    FakePost.waitUntil(() -> !post.requests.isEmpty());
    cutOffPost();
    restartServer();
    post.resultGate = CompletableFuture.completedFuture(true);
    assertThat(getStatusName(sendGet(PATH))).isEqualTo("unknown");
    assertThat(getStatusName(addEntry(BODY, -500))).isEqualTo("unknown");
    assertThat(sendRequest("DELETE", PATH, "").status()).isEqualTo(409);
    assertThat(getStatusName(sendRequest("DELETE", "/v1/tracks/kestrel/voice", "")))
        .isEqualTo("local");
    restartServer();
    assertThat(outbox.getEntries()).isEmpty();

    post.requests.clear();
    reconnectPost(null);
    retries.retryRequests(Runnable::run);
    assertThat(post.requests).singleElement().isInstanceOf(Request.Drop.class);
  }

  @Test
  void refusedDropOfASavedTrackLeavesItsEntry() throws Exception {
    post.fanOut.onTrack(FakePost.createTrack("kestrel/voice", 1, 0, false));
    post.advanceTime(2_000);
    addEntry("{\"lat\":0.01,\"lon\":0,\"cot_type\":\"b-a-o-tbl\"}", 1_000);
    post.waitForEventLoops();

    assertThat(getStatusName(sendRequest("DELETE", "/v1/tracks/kestrel/voice", "")))
        .isEqualTo("refused");
    assertThat(sendGet("/v1/local-contacts?known=true").text()).contains("\"unsaved\":true");
    assertThat(submitEntries().attributes().isAlert()).isTrue();
  }

  @Test
  void withdrawalThatDropsAContactEndsItsEntry() throws Exception {
    addEntry(BODY, -1_000);
    String body = "{\"drop\":true,\"withdrawn_at\":" + FakePost.NOW_MILLIS + "}";

    assertThat(getStatusName(sendRequest("PUT", "/v1/withdrawals/kestrel/voice", body)))
        .isEqualTo("local");
    assertThat(outbox.getEntries()).isEmpty();
  }

  @Test
  void dropAtAPeerEndsTheEntry() throws Exception {
    addEntry(BODY, -1_000);
    ByteWriter writer = new ByteWriter();
    Request drop = new Request.Drop("kestrel/voice", 0, new Origin("peer", FakePost.NOW_MILLIS));
    PackedCodec.write(RequestFacts.createFacts(drop, FakePost.SETTINGS), writer);
    post.fanOut
        .getLocalContacts()
        .addSharedFacts(
            1,
            List.of(
                new UnsavedFactsExchange.Entry(drop.trackId(), false, writer.toByteArray(), true)));

    waitForStatus(Status.CANCELLED);
  }

  @Test
  void cancellationRestoresASensorsContactAndLeavesNoValue() throws Exception {
    submitReports(formatReport("kestrel/voice", 5_000, 18, "\"cot_type\":\"b-a-o-tbl\""));
    addEntry("{\"lat\":54.3,\"lon\":18.001,\"label\":\"VOICE\"}", 0);
    sendRequest("DELETE", PATH, "");

    assertThat(listContactIds()).hasSize(1);
    assertThat(sendGet("/v1/local-contacts").text())
        .contains("\"lon\":18,", "\"alert\":true")
        .doesNotContain("VOICE");
  }

  @Test
  void cancelledEntryDoesNotReturnWithASavedTrack() throws Exception {
    addEntry(BODY, -1_000);
    sendRequest("DELETE", PATH, "");
    assertThat(listContactIds()).isEmpty();
    post.fanOut.onTrack(FakePost.createTrack("kestrel/voice", 1, 0, false));

    post.fanOut.awaitCycle().join();
    assertThat(post.fanOut.getLocalContacts().getContacts()).isEmpty();
  }

  @Test
  void ownersRefusalStaysListedUntilItIsDismissed() throws Exception {
    addEntry(BODY, 0);
    reconnectPost(RefusalReason.TOO_OLD);
    waitForStatus(Status.REFUSED);
    restartServer();
    assertThat(sendGet("/v1/outbox").getJson().at("/entries/0/reason").asText())
        .isEqualTo("too_old");
    assertThat(sendGet("/v1/status").getJson().get("outbox_refused_count").asInt()).isEqualTo(1);
    assertThat(listContactIds()).isEmpty();
    assertThat(sendRequest("DELETE", PATH, "").status()).isEqualTo(200);
    assertThat(outbox.getEntries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"saved", "cancelled", "refused"})
  void refusedEmergencyOutlastsAnOrdinaryEntry(String ordinaryStatus) throws Exception {
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}", -2_000);
    reconnectPost(RefusalReason.TOO_OLD);
    waitForStatus(Status.REFUSED);
    cutOffPost();
    assertThat(getStatusName(addEntry(BODY, -1_000))).isEqualTo("waiting");
    restartServer();
    if (ordinaryStatus.equals("cancelled")) {
      assertThat(getStatusName(sendRequest("DELETE", PATH, ""))).isEqualTo("cancelled");
    } else {
      reconnectPost(ordinaryStatus.equals("saved") ? null : RefusalReason.IMPLAUSIBLE);
      FakePost.waitUntil(
          () -> outbox.getEntries().stream().noneMatch(entry -> entry.status().needsAttempt()));
    }

    assertThat(sendGet("/v1/outbox").text()).contains("b-a-o-tbl", "too_old");
    assertThat(getStatusName(sendRequest("DELETE", PATH, ""))).isEqualTo("cancelled");
    assertThat(sendGet("/v1/outbox").getJson().findValuesAsText("reason"))
        .isEqualTo(ordinaryStatus.equals("refused") ? List.of("implausible") : List.of());
  }

  @Test
  void newEmergencyDismissesARefusedOne() throws Exception {
    String emergency = "{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}";
    addEntry(emergency, -2_000);
    reconnectPost(RefusalReason.TOO_OLD);
    waitForStatus(Status.REFUSED);
    cutOffPost();
    addEntry(emergency, -1_000);
    submitEntries();

    assertThat(outbox.getEntries()).isEmpty();
  }

  @Test
  void entryWhoseAttemptHasFailedCannotBeCancelled() throws Exception {
    addEntry(BODY, 0);
    post.resultGate = CompletableFuture.failedFuture(new InternalError("injected"));
    reconnectPost(null);
    FakePost.waitUntil(() -> !post.requests.isEmpty());
    cutOffPost();

    assertThat(sendRequest("DELETE", PATH, "").status()).isEqualTo(409);
  }

  @Test
  void laterDecisionReplacesAnEntryAndAnEarlierOneDoesNot() throws Exception {
    addEntry(BODY, -2_000);
    addEntry(BODY.replace("18", "19"), -1_000);
    assertThat(addEntry(BODY, -3_000).getJson().get("lon").asInt()).isEqualTo(19);
    assertThat(outbox.getEntries()).hasSize(1);
  }

  @Test
  void moveKeepsTheIdentityAndTheAlertOfTheUnsavedEntry() throws Exception {
    addEntry(
        "{\"lat\":54,\"lon\":18,\"label\":\"T-72\",\"cot_type\":\"b-a-o-tbl\",\"speed_mps\":5}",
        -2_000);
    addEntry("{\"lat\":54,\"lon\":19,\"cot_type\":\"a-h-G\"}", -1_000);
    assertThat(addEntry(BODY, -3_000).text())
        .contains("\"lon\":19", "T-72", "b-a-o-tbl", "hostile")
        .doesNotContain("speed_mps");
  }

  @Test
  void correctionThatContradictsAnEntryIsSubmittedAfterIt() throws Exception {
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"a-f-G-U-C\"}", -2_000);
    assertThat(addEntry(BODY, -1_000).text()).contains("waiting", "hostile").doesNotContain("a-f");
    restartServer();

    assertThat(submitEntries().attributes().getShownAffiliation()).isEqualTo(Affiliation.HOSTILE);
    assertThat(post.requests).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "affiliation":"hostile","observed_at":1799999999000,"cot_type":"a-f-G-U-C" | HOSTILE
          "cot_type":"a-f-G-U-C","observed_at":1799999999000,"affiliation":"hostile" | FRIEND
          "cot_type":"a-h-A","observed_at":1799999999000,"domain":"land"             | HOSTILE
          """)
  void contradictoryLineOfTheLastReleaseGivesItsLaterValue(String values, Affiliation expected)
      throws Exception {
    storeLines(List.of(formatOldLine("kestrel/voice", "\"lat\":54,\"lon\":18," + values)));

    assertThat(submitEntries().attributes().getShownAffiliation()).isEqualTo(expected);
  }

  @Test
  void storedEntryThatCannotBeParsedIsRefusedAndBlocksNoOther() throws Exception {
    storeLines(
        List.of(
            formatOldLine("other", "\"observed_at\":1799999999000,\"lat\":91,\"lon\":18"),
            formatOldLine("kestrel/voice", "\"lat\":54,\"lon\":18")));

    submitEntries();
    assertThat(sendGet("/v1/outbox/other").text()).contains("refused", "invalid", "lat");
    assertThat(sendRequest("DELETE", "/v1/outbox/other", "").status()).isEqualTo(200);
  }

  @Test
  void everyEntryReachesTheOwnerWithItsOwnTimes() throws Exception {
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"a-f-G-U-C\"}", -4_000);
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}", -3_000);
    addEntry("{\"lat\":54,\"lon\":19,\"cot_type\":\"b-r-f-h-c\"}", -2_000);
    addEntry("{\"lat\":54,\"lon\":17,\"observed_at\":1799999880000}", -1_000);
    restartServer();

    TrackState track = submitEntries();
    assertThat(track.attributes().getShownAffiliation()).isEqualTo(Affiliation.FRIEND);
    assertThat(track.attributes().alerts())
        .extracting(alert -> alert.statedAtMillis() - FakePost.NOW_MILLIS)
        .containsExactlyInAnyOrder(-3_000L, -2_000L);
    assertThat(FakePost.SETTINGS.precision().toDegrees(track.observation().longitude()))
        .isCloseTo(19, within(0.001));
  }

  @Test
  void entryThatWasDecidedBeforeASavedOneIsSubmitted() throws Exception {
    addEntry(BODY, 0);
    submitEntries();

    assertThat(
            getStatusName(addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}", -2_000)))
        .isEqualTo("waiting");
    assertThat(submitEntries().attributes().isAlert()).isTrue();
  }

  @Test
  void fullDiskDelaysNoEntryAndAllowsNoFalseCancellation() throws Exception {
    addEntry(BODY, 0);
    Path obstacle = Files.createDirectory(directory.resolve(Outbox.FILE_NAME + ".tmp"));
    submitEntries();

    cutOffPost();
    restartServer();
    Files.delete(obstacle);
    assertThat(sendRequest("DELETE", PATH, "").status()).isEqualTo(409);
  }

  /** The stated time is that of the wrong clock, of a right one, or absent. */
  @ParameterizedTest
  @CsvSource({"600000,600000", "600000,0", "600000,", "-600000,-600000", "-600000,0", "-600000,"})
  void entryOfAPostWithAWrongClockIsSavedWithItsTrueTime(long errorMillis, Long statedMillis)
      throws Exception {
    addEntry(BODY.replace("hostile", "friend"), -20_000);
    post.state = PostStatus.State.RECOVERING;
    post.nowMillis = FakePost.NOW_MILLIS + errorMillis;
    post.stateSinceMillis = post.nowMillis - 3_000;
    Response response =
        statedMillis == null ? sendRequest("PUT", PATH, BODY) : addEntry(BODY, statedMillis);
    assertThat(getStatusName(response)).isEqualTo("waiting");

    post.nowMillis = FakePost.NOW_MILLIS;
    TrackState track = submitEntries();
    assertThat(track.attributes().getShownAffiliation()).isEqualTo(Affiliation.HOSTILE);
    assertThat(track.attributes().lineage().enteredAtMillis()).isEqualTo(FakePost.NOW_MILLIS);
    assertThat(FakePost.SETTINGS.precision().toMillis(track.observation().time()))
        .isEqualTo(FakePost.NOW_MILLIS);
  }

  @Test
  void entryKeepsItsTimeAfterARestartWithACorrectedClock() throws Exception {
    post.state = PostStatus.State.RECOVERING;
    post.nowMillis = FakePost.NOW_MILLIS + 600_000;
    sendRequest("PUT", PATH, BODY);
    outbox.close();
    post.nowMillis = FakePost.NOW_MILLIS;
    restartServer();
    outbox.submitEntries();

    outbox.close();
    post.advanceTime(60_000);
    restartServer();
    outbox.submitEntries();
    assertThat(outbox.getEntries().get(0).decidedAtMillis()).isEqualTo(FakePost.NOW_MILLIS);
  }

  @Test
  void emergencyIsSavedAfterAnOutageThatExceedsTheExpiryTime() throws Exception {
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}", 0);
    post.advanceTime(2 * FakePost.SETTINGS.expiryMillis());

    assertThat(submitEntries().attributes().alerts())
        .singleElement()
        .matches(alert -> alert.statedAtMillis() == FakePost.NOW_MILLIS);
  }

  @Test
  void entryOfARevokedCredentialIsNeverSubmitted() throws Exception {
    token = "secret-operator";
    addEntry(BODY, 0);
    accessControl.setRevokedCredentials(List.of("operator-1"));
    reconnectPost(null);
    waitForStatus(Status.REFUSED);
    assertThat(post.requests).isEmpty();
  }

  @Test
  void emergencyOfARevokedCredentialIsSubmitted() throws Exception {
    token = "secret-operator";
    addEntry("{\"lat\":54,\"lon\":18,\"cot_type\":\"b-a-o-tbl\"}", 0);
    accessControl.setRevokedCredentials(List.of("operator-1"));

    assertThat(submitEntries().attributes().isAlert()).isTrue();
  }

  @Test
  void retiredPostAcceptsNoEntry() throws Exception {
    peerEntriesByName =
        Map.of(
            "osprey",
            new PeerDirectory.Entry(
                "127.0.0.1:1",
                "127.0.0.1:1",
                null,
                new PeerDirectory.RetirementNotice(1, List.of(0)),
                null));
    restartServer();

    assertThat(addEntry(BODY, 0).text()).contains("503", "retired");
    assertThat(outbox.getEntries()).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "moved-console-repeats-cancelled-entry", message = "the repetition")
  void repetitionOfACancelledEntryAtAnotherPostIsCancelled() throws Exception {
    sendRequest("PUT", PATH, BODY, "Idempotency-Key", "a");
    sendRequest("DELETE", PATH, "");
    // Another post has no file with the cancellation.
    outbox.close();
    Files.delete(directory.resolve(Outbox.FILE_NAME + ".cancelled"));
    Files.delete(directory.resolve("kestrel.cancelled"));
    restartServer();

    assertThat(getStatusName(sendRequest("PUT", PATH, BODY, "Idempotency-Key", "a")))
        .as("the repetition")
        .isEqualTo("cancelled");
  }

  @Test
  @ExpectedFailure(bug = "outbox-on-one-disk", message = "requests after the loss of the disk")
  void entryIsSavedAfterTheLossOfItsDisk() throws Exception {
    addEntry(BODY, 0);
    outbox.close();
    Files.delete(directory.resolve(Outbox.FILE_NAME));
    restartServer();
    reconnectPost(null);
    outbox.submitEntries();

    assertThat(post.requests).as("requests after the loss of the disk").isNotEmpty();
  }

  @Test
  void invalidEntriesAndViewersAreRefused() throws Exception {
    assertThat(addEntry("{\"lat\":91,\"lon\":18}", 0).text()).contains("400", "lat");
    assertThat(addEntry("{\"lat\":54,\"lon\":18,\"observed_at\":1800000060000}", 0).text())
        .contains("400", "60000 ms after cluster time");
    token = "secret-viewer";
    assertThat(addEntry(BODY, 0).status()).isEqualTo(403);
    assertThat(sendGet("/v1/outbox").getJson().get("entries")).isEmpty();
  }

  @Test
  void fullOutboxRefusesANewIdAndKeepsItsEntries() throws Exception {
    post.state = PostStatus.State.RECOVERING;
    // Adding each entry would take a minute on a busy machine.
    storeLines(
        IntStream.range(0, Outbox.CAPACITY - 1)
            .mapToObj(index -> formatOldLine("kestrel/voice" + index, "\"lat\":54,\"lon\":18"))
            .toList());
    assertThat(sendRequest("PUT", PATH + "-last", BODY).status()).isEqualTo(200);
    assertThat(addEntry(BODY, 0).status()).isEqualTo(507);
    assertThat(sendRequest("PUT", PATH + 0, BODY).status()).isEqualTo(200);
    assertThat(outbox.getEntries()).hasSize(Outbox.CAPACITY);
    restartServer();
    assertThat(outbox.getEntries()).hasSize(Outbox.CAPACITY);
  }

  @Test
  void failedWriteStoresNothing() throws Exception {
    Files.createDirectory(directory.resolve(Outbox.FILE_NAME + ".tmp"));
    assertThat(addEntry(BODY, 0).status()).isEqualTo(507);
    assertThat(outbox.getEntries()).isEmpty();
    assertThat(listContactIds()).isEmpty();
  }

  @Test
  void damagedLineCostsOnlyItsEntry() throws Exception {
    addEntry(BODY, 0);
    sendRequest("PUT", PATH + 2, BODY.replace("54", "55"));
    Path file = directory.resolve(Outbox.FILE_NAME);
    Files.writeString(file, Files.readString(file).replace("\"lat\":55", "\"lat\":15"));
    restartServer();
    assertThat(sendGet("/v1/outbox").getJson().findValuesAsText("lat")).containsExactly("54");
    assertThat(directory.resolve("outbox.corrupt")).content().contains("voice2");
  }

  /** Returns a line as release 0.4.0 writes it, without its checksum. */
  private static String formatOldLine(String trackId, String values) {
    return """
        {"track_id":"%s","operator":{"id":"operator-1","role":"OPERATOR"},"remote_address":"",\
        "operation_id":1,"decided_at_millis":1799999999000,"values":{%s},\
        "outcome":{"status":"WAITING","reason":null,"detail":null,"version":0}}"""
        .formatted(trackId, values);
  }

  /** Restarts with these lines in the outbox's file. */
  private void storeLines(List<String> jsonLines) throws Exception {
    List<String> lines = new ArrayList<>();
    for (String json : jsonLines) {
      CRC32C checksum = new CRC32C();
      checksum.update(json.getBytes(StandardCharsets.UTF_8));
      lines.add(Long.toHexString(checksum.getValue()) + " " + json);
    }
    Files.write(directory.resolve(Outbox.FILE_NAME), lines);
    restartServer();
  }

  /** Reconnects the post, and returns what an owner makes of the requests that it gets. */
  private TrackState submitEntries() {
    reconnectPost(null);
    FakePost.waitUntil(
        () -> !outbox.findEntry("kestrel/voice").orElseThrow().status().needsAttempt());
    ShardLog log = new ShardLog();
    Sequencer sequencer =
        new Sequencer(FakePost.SETTINGS, log, 1, 0, () -> 1_000, new ObservationHistory());
    post.requests.forEach(request -> sequencer.sequenceRequest(request, post.nowMillis));
    return log.getTrack("kestrel/voice");
  }

  private Request submitFromFeed(Request request) {
    retries.submitRequests(
        "feed",
        List.of(retries.acceptRequest("feed", request, PendingRequest.Listener.NONE)),
        Runnable::run);
    return request;
  }

  private static Request createFeedReport(long offsetMillis) {
    return createFeedReport(offsetMillis, null);
  }

  private static Request createFeedReport(long offsetMillis, String cotType) {
    Description description = new Description(null, null, null, cotType);
    long timeMillis = FakePost.NOW_MILLIS + offsetMillis;
    return new SensorReport("kestrel/voice", timeMillis, 54, 18, 0, 0, 0, description, Quality.NONE)
        .toRequest(FakePost.SETTINGS.precision(), "ais");
  }

  private Response addEntry(String body, long offsetMillis) throws Exception {
    return sendRequest(
        "PUT",
        PATH,
        body,
        DecisionClock.DECIDED_AT_HEADER,
        Long.toString(FakePost.NOW_MILLIS + offsetMillis));
  }

  private LocalContact deliverFacts(FakePost peer) {
    peer.fanOut.getLocalContacts().addSharedFacts(1, List.copyOf(post.sharedFactsById.values()));
    peer.fanOut.findTrack("", false).join();
    return peer.fanOut.getLocalContacts().findContact("kestrel/voice");
  }

  private void reconnectPost(RefusalReason refusalReason) {
    post.refusalReason = refusalReason;
    post.unreachableShard = -1;
    post.state = PostStatus.State.CONNECTED;
  }

  private void waitForStatus(Status status) {
    FakePost.waitUntil(() -> outbox.findEntry("kestrel/voice").orElseThrow().status() == status);
  }

  private static String getStatusName(Response response) {
    return response.getJson().get("status").asText();
  }

  private String readAuditLog() {
    return contentOf(directory.resolve("audit.log").toFile());
  }

  private List<String> listContactIds() throws Exception {
    post.fanOut.findTrack("", false).join();
    return sendGet("/v1/local-contacts").getJson().findValuesAsText("track_id");
  }
}
