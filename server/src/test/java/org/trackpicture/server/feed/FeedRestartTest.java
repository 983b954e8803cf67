package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.access.AuditLog;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.report.TimeParser;

/** Each message goes to a new decoder, as after a restart of the feed's post. */
@Timeout(60)
class FeedRestartTest {
  private static final String AIRCRAFT_ID = "icao:0000a1";
  private static final String BEACON_ID = "mmsi:970010001";
  private static final String AIRCRAFT_POSITION = "MSG,3,1,1,A1,1,,,,,,9000,,,54,18,,,0,0,0,0";

  @TempDir Path directory;
  private FakePost post = new FakePost();
  private AuditLog auditLog;
  private int messageCount;

  /** If not null, it reads every message, as without a restart. */
  private FeedDecoder runningDecoder;

  /** Whether each new decoder finds the file of the previous one, as on an intact disk. */
  private boolean keepsStateFile;

  @BeforeEach
  void startPost() throws IOException {
    post.fanOut.startThread(post);
    auditLog = new AuditLog(directory.resolve("audit.log"));
  }

  @AfterEach
  void closeResources() throws IOException {
    auditLog.close();
    post.close();
  }

  @Test
  void ordinarySquawkOfTheSameSenderEndsAnEmergencySquawk() {
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,");
    sendMessage("first", FeedProtocol.SBS, AIRCRAFT_POSITION);
    sendMessage("second", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");
    assertThat(getMarks(AIRCRAFT_ID).alerts()).hasSize(1);

    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");
    assertThat(getMarks(AIRCRAFT_ID).alerts()).isEmpty();
  }

  @Test
  void ordinarySquawkEndsAnEmergencyThatOnlyTheStoredPictureHas() {
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,");
    TrackState stored = post.fanOut.findTrack(AIRCRAFT_ID, false).join().orElseThrow();
    post.close();
    post = new FakePost();
    post.state = PostStatus.State.RECOVERING;
    post.fanOut.onStoredPicture(List.of(stored));
    post.fanOut.startThread(post);
    assertThat(getMarks(AIRCRAFT_ID).alerts()).hasSize(1);

    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");
    assertThat(post.requests).last().isInstanceOf(Request.Withdrawal.class);

    post.fanOut.onTrack(FakePost.createTrack(AIRCRAFT_ID, stored.version() + 1, 0, false));
    assertThat(getMarks(AIRCRAFT_ID).alerts()).isEmpty();
  }

  @Test
  void squawkReachesTheNextPosition() {
    keepsStateFile = true;
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");
    sendMessage("first", FeedProtocol.SBS, AIRCRAFT_POSITION);

    TrackState track = post.fanOut.findTrack(AIRCRAFT_ID, false).join().orElseThrow();
    assertThat(track.attributes().values().squawk()).as("squawk of the track").isEqualTo("1234");
  }

  @Test
  void ordinarySquawkEndsASignalThatAnotherSendersEmergencyHides() {
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,");
    sendMessage("second", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7600,0,-1,0,");
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");

    assertThat(post.requests).as("cancellations").anyMatch(Request.Withdrawal.class::isInstance);
  }

  /** After a long silence, a named kind could end an emergency that has followed the signal. */
  @ParameterizedTest
  @CsvSource({"10, EMERGENCY", "200, "})
  void ordinarySquawkEndsAStoredSignalThatThePictureLacks(int silenceSeconds, AlertKind expected)
      throws IOException {
    keepsStateFile = true;
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,");
    post.close();
    post = new FakePost();
    post.openRetryQueue(Files.createDirectory(directory.resolve("without-retries")));
    post.refusalReason = RefusalReason.OWNER_UNREACHABLE;
    post.fanOut.startThread(post);
    messageCount += silenceSeconds;
    sendMessage("first", FeedProtocol.SBS, AIRCRAFT_POSITION);
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");

    assertThat(post.requests)
        .last()
        .isInstanceOfSatisfying(
            Request.Withdrawal.class,
            cancellation -> assertThat(cancellation.alertKind()).isEqualTo(expected));
  }

  /** The picture still shows the signal, because its cancellation is not saved. */
  @ParameterizedTest
  @CsvSource({"true, 7700, 1", "false, 7700, 1", "true, 1234, 0"})
  void signalWhoseEndWaitsCountsAsEnded(boolean hasFile, String squawk, int expectedAlertCount) {
    keepsStateFile = hasFile;
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,");
    post.isRefused = Request.Withdrawal.class::isInstance;
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");
    post.requests.clear();
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,," + squawk + ",0,0,0,");

    assertThat(post.requests)
        .hasSize(expectedAlertCount)
        .allMatch(Request.Report.class::isInstance);
  }

  /** Without the file only the picture has the own alert, and after a crash only the file can. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationOfAnOwnCotAlertLeavesAnotherSendersEmergency(boolean lacksPicture)
      throws IOException {
    keepsStateFile = lacksPicture;
    String alert = CotDecoderTest.createEvent("u", "b-a-o-tbl", "");
    sendMessage("first", FeedProtocol.COT, alert);
    if (lacksPicture) {
      post.close();
      post = new FakePost();
      post.openRetryQueue(Files.createDirectory(directory.resolve("without-retries")));
      post.state = PostStatus.State.RECOVERING;
      post.fanOut.startThread(post);
    }
    messageCount += 10;
    sendMessage("second", FeedProtocol.COT, alert.replace("08:00:00", "08:00:02"));
    sendMessage(
        "first",
        FeedProtocol.COT,
        CotDecoderTest.createEvent("u", "b-a-o-can", "").replace("08:00:00", "08:00:04"));

    assertThat(post.requests).last().isInstanceOf(Request.Withdrawal.class);
    assertThat(getMarks("u").alerts()).extracting(Alert::source).containsExactly("second@kestrel");
  }

  @Test
  void emergencyFlagDoesNotReplaceAnEmergencySquawk() {
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,");
    sendMessage("first", FeedProtocol.SBS, "MSG,5,1,1,A1,1,,,,,,9000,,,,,,,0,-1,0,0");
    sendMessage("first", FeedProtocol.SBS, AIRCRAFT_POSITION);

    assertThat(post.requests).noneMatch(Request.Withdrawal.class::isInstance);
  }

  @Test
  void unmarkedEventEndsItsSendersExerciseOfASharedTrack() {
    String event = CotDecoderTest.createEvent("shared", "a-f-G", "");
    sendMessage("first", FeedProtocol.COT, event.replace("how=", "opex='e' how="));
    post.saveAmendment("shared", FakePost.NOW_MILLIS + 500);
    sendMessage("second", FeedProtocol.COT, event.replace("08:00:00", "08:00:01"));
    sendMessage("first", FeedProtocol.COT, event.replace("08:00:00", "08:00:02"));

    assertThat(getMarks("shared").isExercise()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b-a-o-tbl", "b-a-g"})
  void cancellationEndsTheWarningOfAnotherSender(String type) {
    sendMessage("first", FeedProtocol.COT, CotDecoderTest.createEvent("u", type, ""));
    sendMessage(
        "second",
        FeedProtocol.COT,
        CotDecoderTest.createEvent("u", "b-a-o-can", "").replace("08:00:00", "08:00:02"));

    assertThat(((Request.Withdrawal) post.requests.get(1)).alertKind())
        .isEqualTo(AlertKind.fromCotType(type));
    assertThat(getMarks("u").alerts()).isEmpty();
  }

  @Test
  void runningFeedRaisesItsSignalAgainOnlyOnceThePictureLacksIt() {
    String signal = "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,";
    runningDecoder = FeedProtocol.SBS.createDecoder(TimeParser.DEFAULT, "");
    sendMessage("first", FeedProtocol.SBS, signal);
    sendMessage("first", FeedProtocol.SBS, signal);
    assertThat(post.requests).hasSize(1);

    post.submitRequests(
            "other",
            List.of(
                Request.Withdrawal.createCancellation(
                    AIRCRAFT_ID, "other", post.nowMillis, AlertKind.EMERGENCY)))
        .join();
    assertThat(getMarks(AIRCRAFT_ID).alerts()).isEmpty();
    sendMessage("first", FeedProtocol.SBS, signal);
    assertThat(getMarks(AIRCRAFT_ID).alerts()).hasSize(1);
  }

  @Test
  void emergencyAfterAClockStepIsShownAsUncertain() {
    runningDecoder = FeedProtocol.SBS.createDecoder(TimeParser.DEFAULT, "");
    String line = "MSG,6,1,1,A1,1,2027/01/15,%s,,,,,,,,,,%s,0,0,0,";
    sendMessage("first", FeedProtocol.SBS, line.formatted("08:00:01", "7700"));
    sendMessage("first", FeedProtocol.SBS, line.formatted("08:00:02", "1200"));
    sendMessage("first", FeedProtocol.SBS, line.formatted("07:55:03", "7700"));

    ShardLog log = new ShardLog();
    Sequencer sequencer =
        new Sequencer(FakePost.SETTINGS, log, 1, 0, () -> 1_000, new ObservationHistory());
    post.requests.forEach(request -> sequencer.sequenceRequest(request, post.nowMillis));

    assertThat(log.getTrack(AIRCRAFT_ID).attributes().alerts())
        .singleElement()
        .matches(Alert::isOrderUncertain);
  }

  @Test
  void ordinaryStatusEndsTheAlertOfABeacon() {
    sendMessage("ais", FeedProtocol.AIS, createStatusSentence(14));
    assertThat(getMarks(BEACON_ID).alerts()).hasSize(1);

    sendMessage("ais", FeedProtocol.AIS, createStatusSentence(0));
    assertThat(getMarks(BEACON_ID).alerts()).isEmpty();
  }

  @Test
  void ordinarySquawkKeepsAnEmergencyThatNoTransponderRaised() {
    sendMessage(
        "first", FeedProtocol.COT, CotDecoderTest.createEvent(AIRCRAFT_ID, "b-a-o-tbl", ""));
    sendMessage("first", FeedProtocol.SBS, "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,");

    assertThat(getMarks(AIRCRAFT_ID).alerts()).hasSize(1);
    assertThat(post.requests).noneMatch(Request.Withdrawal.class::isInstance);
  }

  @Test
  void unmarkedEventOfTheSameSenderEndsAnExercise() {
    String event = CotDecoderTest.createEvent("own", "a-f-G", "");
    sendMessage("cot", FeedProtocol.COT, event.replace("how=", "opex='e' how="));
    assertThat(getMarks("own").values().exercise()).isTrue();

    sendMessage("cot", FeedProtocol.COT, event.replace("08:00:00", "08:00:01"));
    assertThat(
            post.fanOut
                .findTrack("own", false)
                .join()
                .orElseThrow()
                .attributes()
                .values()
                .exercise())
        .isFalse();
    assertThat(getMarks("own")).isEqualTo(Attributes.NONE);
  }

  @Test
  void unmarkedEventStatesNothingAboutAnotherSendersExercise() {
    String event = CotDecoderTest.createEvent("other", "a-f-G", "");
    sendMessage("first", FeedProtocol.COT, event.replace("how=", "opex='e' how="));
    sendMessage("second", FeedProtocol.COT, event.replace("08:00:00", "08:00:01"));

    assertThat(((Request.Report) post.requests.get(1)).description().exercise()).isNull();
  }

  /** Has no fix, because {@link FakePost} ignores an alert with the time of a position. */
  private static String createStatusSentence(int status) {
    String bits = AisSentences.encodePosition(970_010_001, 91, 181, 1023, 3600, 63);
    return AisSentences.createSentences(AisSentences.replaceField(bits, 38, 4, status))[0];
  }

  /** Waits until the picture has every saved update. */
  private Attributes getMarks(String trackId) {
    post.fanOut.findTrack(trackId, false).join();
    return post.fanOut.getMarkedTracks().getAttributes(trackId);
  }

  private void sendMessage(String feedName, FeedProtocol protocol, String message) {
    post.nowMillis = FakePost.NOW_MILLIS + 1_000L * ++messageCount;
    FrameDecoder decoder =
        runningDecoder != null ? runningDecoder : protocol.createDecoder(TimeParser.DEFAULT, "");
    if (!keepsStateFile) {
      decodeMessage(feedName, protocol, decoder, message);
      return;
    }
    try (PersistentDecoder persistent =
        new PersistentDecoder(decoder, directory.resolve(feedName), () -> 1)) {
      decodeMessage(feedName, protocol, persistent, message);
    }
  }

  private void decodeMessage(
      String feedName, FeedProtocol protocol, FrameDecoder decoder, String message) {
    SequencedFeeds.decodeMessage(
        new FeedServices(
            post,
            post.fanOut,
            new AccessControl(token -> null, auditLog),
            new PostMetrics(post, post.fanOut, new AlarmMonitor(Map::of, List::of, List.of())),
            post.openRetryQueue(directory)),
        new Credential(feedName, Role.SENSOR),
        protocol,
        decoder,
        message);
  }
}
