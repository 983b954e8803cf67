package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.LocalContactRecorder;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.storage.SnapshotFile;
import org.trackpicture.testing.ExpectedFailure;

/** Each test starts at a cut-off post that has saved the track "a" at longitude 1, 9 s ago. */
class LocalLayerApiTest extends ApiFixture {
  private static final String ALERT = "\"cot_type\":\"b-a-o-tbl\"";

  @BeforeEach
  void saveTrackAndCutOffPost() throws Exception {
    submitReports(formatReport("a", 9_000, 1, "\"label\":\"VIPER\""));
    post.state = PostStatus.State.CUT_OFF;
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
  }

  @Test
  void unsavedPositionAndAlertOfAKnownIdLeaveThePictureAsItIs() throws Exception {
    String saved = sendGet("/v1/tracks").text();
    assertThat(
            submitReports(formatReport("a", 2_000, 1.01, ALERT) + formatReport("a", 1_000, 1.02))
                .text())
        .doesNotContain("saved");
    assertThat(getContact().toString())
        .contains("\"lon\":1.02", "\"label\":\"VIPER\"", "\"unsaved\":true", "\"known\":true")
        .doesNotContain("version", "detached");
    assertThat(sendGet("/v1/tracks").text()).isEqualTo(saved);
    assertThat(sendGet("/v1/local-contacts").getJson().get("contacts")).isEmpty();
    assertThat(sendGet("/v1/status").text())
        .contains("\"local_contact_count\":0,\"local_known_count\":1");
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT_OFF", "CONNECTED"})
  void reportIsAContactBeforeItsResultOnceThePostIsCutOff(PostStatus.State stateAtSubmission)
      throws Exception {
    post.state = stateAtSubmission;
    post.unreachableShard = FakePost.SETTINGS.shardMap().getShard("a");
    post.resultGate = new CompletableFuture<>();
    Request report =
        new Request.Report(
            "a",
            FakePost.SETTINGS
                .precision()
                .roundObservation(post.nowMillis, 54.3, 1.01, Double.NaN, Double.NaN, Double.NaN),
            "radar",
            Description.NONE,
            Quality.NONE);
    LocalContacts contacts = post.fanOut.getLocalContacts();

    CompletableFuture<?> answer =
        new LocalContactRecorder(post, contacts).submitRequests("radar", List.of(report));
    post.state = PostStatus.State.CUT_OFF;

    FakePost.waitUntil(() -> contacts.findContact("a") != null);
    assertThat(answer).isNotDone();
  }

  @Test
  void contactEndsOnlyAfterTheSavedUpdateThatCoversIt() throws Exception {
    submitReports(formatReport("a", 1_000, 1.02));
    getContact();
    try (MessageStream stream = openStream("?local=true");
        MessageStream savedStream = openStream("")) {
      assertThat(readMessages(stream, 4))
          .containsExactly("update 1", "synced ", "local 1.02", "local_synced ");
      assertThat(readMessages(savedStream, 2)).containsExactly("update 1", "synced ");
      reconnectPost();
      submitReports(formatReport("a", 5_000, 1.01));
      assertThat(getContact().get("lon").asDouble()).isEqualTo(1.02);
      submitReports(formatReport("a", 1_000, 1.02));
      assertThat(readMessages(stream, 3))
          .containsExactly("update 1.01", "update 1.02", "local_end ");
      assertThat(readMessages(savedStream, 2)).containsExactly("update 1.01", "update 1.02");
    }
  }

  @Test
  void contactThatLeavesTheFilterDoesNotUncoverItsSavedTrack() throws Exception {
    submitReports(formatReport("a", 1_000, 1.02) + formatReport("b", 1_000, 1.02));
    getContact();
    try (MessageStream stream = openStream("?local=true&bbox=0,54,1.01,55")) {
      assertThat(readMessages(stream, 4))
          .containsExactly("update 1", "synced ", "local 1.02", "local_synced ");
    }
  }

  @Test
  void staleContactStaysDuringTheOutageAndEndsAtItsExpiry() throws Exception {
    submitReports(formatReport("a", 1_000, 1.02));
    getContact();
    advanceTime(600_000);
    assertThat(getContact().toString()).contains("\"lon\":1.02", "\"stale\":true");
    reconnectPost();
    advanceTime(10_000);
    assertThat(getContact().get("lon").asDouble()).isEqualTo(1.02);
    // The position is 611 s old.
    advanceTime(FakePost.SETTINGS.expiryMillis() - 612_000);
    assertThat(getContact().get("lon").asDouble()).isEqualTo(1.02);
    advanceTime(2_000);
    assertThat(getContact().isMissingNode()).isTrue();
  }

  @Test
  void identityThatStaysUnsavedEndsOnceThePostHasCaughtUp() throws Exception {
    submitReports(formatReport("a", 2_000, 1.01, "\"affiliation\":\"hostile\""));
    reconnectPost();
    submitReports(formatReport("a", 1_000, 1.02));
    assertThat(getContact().toString()).contains("hostile", "\"lon\":1.02");
    advanceTime(9_000);
    assertThat(getContact().toString()).contains("hostile");
    advanceTime(1_000);
    assertThat(getContact().isMissingNode()).isTrue();
  }

  @Test
  void refusedDecisionsAndCancellationsChangeNothingThatIsSaved() throws Exception {
    reconnectPost();
    submitReports(formatReport("a", 8_000, 1, ALERT));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 5_000, 1.01));
    sendRequest("PATCH", "/v1/tracks/a", "{\"label\":\"OTHER\"}");
    sendRequest("PUT", "/v1/withdrawals/a", "{\"withdrawn_at\":" + NOW_MILLIS + "}");
    sendRequest("DELETE", "/v1/tracks/a", "");
    assertThat(getContact().toString())
        .contains("\"lon\":1.01", "VIPER", "\"alert\":true")
        .doesNotContain("\"unsaved\":");
  }

  @ParameterizedTest
  @CsvSource({"retries-urgent.tmp, local", "retries-urgent.tmp retries-urgent.copy, unknown"})
  void cancellationIsLocalOnlyIfAFileHasIt(String blockedNames, String expectedStatus)
      throws Exception {
    submitReports(formatReport("a", 2_000, 1.01, ALERT));
    FakePost.waitUntil(() -> Files.exists(directory.resolve("retries-urgent")));
    FakePost.waitUntil(() -> Files.exists(directory.resolve("retries-urgent.copy")));
    for (String name : blockedNames.split(" ", -1)) {
      Files.deleteIfExists(directory.resolve(name));
      Files.createDirectories(directory.resolve(name + "/obstacle"));
    }
    String body = "{\"cancel\":\"emergency\",\"withdrawn_at\":" + NOW_MILLIS + "}";

    assertThat(sendRequest("PUT", "/v1/withdrawals/a", body).getJson().get("status").asText())
        .isEqualTo(expectedStatus);
  }

  @Test
  void localStaleMarkIsOnDiskBeforeItsResult() throws Exception {
    submitReports(formatReport("a", 2_000, 1.01, ALERT));
    String body = "{\"withdrawn_at\":" + NOW_MILLIS + "}";

    assertThat(sendRequest("PUT", "/v1/withdrawals/a", body).text()).contains("\"local\"");
    assertThat(SnapshotFile.readRecords(directory.resolve("retries"), reader -> 1)).hasSize(1);
  }

  @Test
  void cancellationOfOnlyAnUnsavedAlertSucceedsAndIsSubmittedLater() throws Exception {
    String body = "{\"cancel\":\"emergency\",\"withdrawn_at\":" + NOW_MILLIS + "}";
    submitReports(formatReport("a", 2_000, 1.01, ALERT));
    assertThat(sendRequest("PUT", "/v1/withdrawals/a", body).text()).contains("\"local\"");
    assertThat(getContact().toString()).contains("\"lon\":1.01").doesNotContain("alert");

    restartServer();
    reconnectPost();
    post.requests.clear();
    retries.retryRequests(Runnable::run);
    assertThat(post.requests).singleElement().isInstanceOf(Request.Withdrawal.class);
  }

  @Test
  void contactsSurviveARestart() throws Exception {
    try (AutoCloseable unused = post.fanOut.getLocalContacts().openFile(directory)) {
      submitReports(formatReport("b", 1_000, 2, ALERT));
      getContact();
    }
    try (FakePost restarted = new FakePost();
        AutoCloseable unused = restarted.fanOut.getLocalContacts().openFile(directory)) {
      restarted.fanOut.startThread(restarted);
      restarted.fanOut.awaitCycle().join();

      assertThat(restarted.fanOut.getLocalContacts().findContact("b"))
          .isNotNull()
          .isEqualTo(post.fanOut.getLocalContacts().findContact("b"));
    }
  }

  @Test
  void ownersRulesAdmitAReport() throws Exception {
    submitReports(
        formatReport("a", 5_000, 40)
            + formatReport("a", -60_000, 1)
            + formatReport("a", 10_000, 1));
    assertThat(getContact().isMissingNode()).as("implausible, early and late reports").isTrue();
    submitReports(formatReport("a", 4_000, 40) + formatReport("a", 3_000, 40));
    assertThat(getContact().get("lon").asInt()).as("a confirmed relocation").isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedReuseOfAnIdEndsNoAlert(boolean isSaved) throws Exception {
    post.refusalReason = isSaved ? null : RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 8_000, 1, ALERT + ",\"marking\":\"SECRET\""));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 1_000, 1.01, "\"new_track\":true"));

    assertThat(getContact().toString())
        .contains("\"lon\":1.01", "\"alert\":true", "SECRET", "VIPER");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusedDistantReuseOfAnIdIsShownAfterItsThirdReport(boolean isSaved) throws Exception {
    post.refusalReason = isSaved ? null : RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 8_000, 1, ALERT + ",\"marking\":\"SECRET\""));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 3_000, 3, "\"new_track\":true"));
    submitReports(formatReport("a", 2_000, 3));
    assertThat(getContact().toString()).doesNotContain("\"lon\":3");

    submitReports(formatReport("a", 1_000, 3));
    assertThat(getContact().toString()).contains("\"lon\":3", "\"alert\":true", "SECRET", "VIPER");
  }

  @Test
  void savedOrdinarySquawkEndsTheRefusedSignalOfItsSourceAlone() throws Exception {
    String record = "{\"icao24\":\"4b1908\",\"time\":%d,\"lat\":54,\"lon\":18,\"squawk\":\"%s\"}\n";
    submitReports(record.formatted(NOW_MILLIS / 1000 - 5, "7700"));
    assertThat(getContact().get("alert").asBoolean()).isTrue();
    reconnectPost();
    submitReports(record.formatted(NOW_MILLIS / 1000, "1200"));

    assertThat(getContact().path("alert").asBoolean()).isFalse();
    assertThat(post.requests).noneMatch(Request.Withdrawal.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contactsLabelKeepsTheMarkingUnderWhichItWasStated(boolean isSaved) throws Exception {
    post.refusalReason = isSaved ? null : RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 8_000, 1, "\"label\":\"COBRA\",\"marking\":\"SECRET\""));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    submitReports(formatReport("a", 1_000, 1.001, "\"marking\":\"UNCLASSIFIED\""));

    assertThat(getContact().get("marking").asText()).isEqualTo("SECRET + UNCLASSIFIED");
  }

  @Test
  @ExpectedFailure(bug = "refused-signal-stays-after-failover", message = "alert of the contact")
  void ordinarySquawkThatAnotherPostHasSavedEndsARefusedSignal() throws Exception {
    String record =
        "{\"icao24\":\"4b1908\",\"time\":%d,\"lat\":54,\"lon\":18,\"squawk\":\"7700\"}\n";
    submitReports(record.formatted(NOW_MILLIS / 1000 - 5));
    Request.Report signal = (Request.Report) post.requests.get(post.requests.size() - 1);
    reconnectPost();
    Request ordinary =
        new Request.Report(
                signal.trackId(),
                signal.observation(),
                signal.source(),
                Description.NONE.withValue(Field.SQUAWK, "1200"),
                Quality.NONE)
            .withTime(NOW_MILLIS, FakePost.SETTINGS.precision());
    post.submitRequests(signal.source(), List.of(ordinary)).join();

    assertThat(getContact().path("alert").asBoolean()).as("alert of the contact").isFalse();
  }

  @Test
  void connectedPostThatShedsLoadKeepsOnlyAlertsOfKnownIds() throws Exception {
    reconnectPost();
    post.refusalReason = RefusalReason.OVERLOADED;
    submitReports(formatReport("a", 2_000, 1.01));
    assertThat(getContact().isMissingNode()).isTrue();
    submitReports(formatReport("a", 1_000, 1.01, ALERT));
    assertThat(getContact().get("alert").asBoolean()).isTrue();
  }

  @Test
  void droppedTrackReturnsAsAContactWithItsAmendment() throws Exception {
    TrackState track = post.fanOut.findTrack("a", false).get().orElseThrow();
    TrackState tombstone =
        FakePost.joinRequests(
            track,
            new Request.Amendment(
                "a",
                0,
                new Origin("watch", NOW_MILLIS - 8_000),
                true,
                Affiliation.HOSTILE,
                false,
                null),
            new Request.Drop("a", 0, new Origin("watch", NOW_MILLIS - 7_000)));
    post.fanOut.onTrack(tombstone.withObservation(3, track.observation()));
    submitReports(formatReport("a", 1_000, 1.01, "\"affiliation\":\"neutral\""));
    assertThat(getContact().toString())
        .contains("\"affiliation\":\"hostile\"")
        .doesNotContain("known");
  }

  @Test
  void peerGetsContactsOnlyFromACutOffPostButTheirDropsAlwaysAndForwardsNone() throws Exception {
    try (FakePost peer = new FakePost()) {
      peer.state = PostStatus.State.CUT_OFF;
      peer.fanOut.startThread(peer);
      submitReports(formatReport("b", 1_000, 2, ALERT));
      FakePost.waitUntil(() -> deliverFacts(peer) != null);
      assertThat(post.sharedFactsById.get("b").isUrgent()).isTrue();
      assertThat(deliverFacts(peer).unsavedAlerts()).hasSize(1);
      sendRequest("DELETE", "/v1/tracks/b", "");
      FakePost.waitUntil(() -> deliverFacts(peer) == null);
      assertThat(peer.sharedFactsById).isEmpty();
      submitReports(formatReport("c", 1_000, 2));
      FakePost.waitUntil(() -> post.sharedFactsById.containsKey("c"));
      reconnectPost();
      FakePost.waitUntil(() -> !post.sharedFactsById.containsKey("c"));
      assertThat(post.sharedFactsById.get("b").replacesEarlier()).isTrue();
    }
  }

  private LocalContact deliverFacts(FakePost peer) {
    peer.fanOut.getLocalContacts().addSharedFacts(1, List.copyOf(post.sharedFactsById.values()));
    peer.fanOut.findTrack("", false).join();
    return peer.fanOut.getLocalContacts().findContact("b");
  }

  private void reconnectPost() {
    post.state = PostStatus.State.CONNECTED;
    post.refusalReason = null;
  }

  /** Returns once the fan-out thread has checked the contacts at the new time. */
  private void advanceTime(long durationMillis) throws Exception {
    post.advanceTime(durationMillis);
    try (MessageStream stream = openStream("")) {
      // The first status follows the first picture, and each further one is a periodic check's.
      assertThat(
              stream.reader().lines().filter(line -> line.contains("\"status\"")).limit(2).count())
          .isEqualTo(2);
    }
  }

  private static List<String> readMessages(MessageStream stream, int count) throws Exception {
    String[] messages = new String[count];
    for (int index = 0; index < count; index++) {
      JsonNode message = stream.readMessage();
      messages[index] = message.get("type").asText() + " " + message.path("lon").asText();
    }
    return List.of(messages);
  }

  private JsonNode getContact() throws Exception {
    // A lookup returns after the fan-out thread has applied everything before it.
    post.fanOut.findTrack("", false).join();
    return sendGet("/v1/local-contacts?known=true").getJson().at("/contacts/0");
  }
}
