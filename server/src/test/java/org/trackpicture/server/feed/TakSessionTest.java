package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.CotRoundTrip.createTrack;
import static org.trackpicture.server.feed.CotRoundTrip.encodeDrop;
import static org.trackpicture.server.feed.CotRoundTrip.encodeUpdate;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.Step;

class TakSessionTest {
  private static final long EXPIRED_AGE_MILLIS = FakePost.SETTINGS.expiryMillis() + 1_000;

  private final TakAuthors authors = new TakAuthors();
  private final TakSession author = openSession(authors, "alpha");

  @Test
  void authorGetsNoStateOfItsOwnReportsButGetsAnotherSensors() {
    TrackState first = submitReport("a-u-G", 1);
    TrackState second = submitReport("a-h-G", 2);
    assertThat(encodeUpdate(author, first, 0) + encodeUpdate(author, second, 0)).isEmpty();
    assertThat(encodeUpdate(author, createTrack(createReport("a-h-G", 3)), 0))
        .contains("uid='marker'");
  }

  @Test
  void authorGetsNoEchoOfARoundedPosition() {
    Request.Report precise = createReport("a-h-G", 1);
    Observation sent = precise.observation();
    Request.Report coarse =
        new Request.Report(
            precise.trackId(),
            sent,
            precise.source(),
            precise.description(),
            precise.quality().withAccuracy(new Accuracy(45, 1, Double.NaN, Double.NaN)));
    author.onRequest(coarse);
    TrackState track = createTrack(coarse);
    Observation rounded =
        new Observation(
            sent.time(),
            sent.latitude() - 1,
            sent.longitude(),
            sent.altitude(),
            sent.speed(),
            sent.course());
    assertThat(encodeUpdate(author, track.withContents(rounded, track.attributes(), false), 0))
        .isEmpty();
  }

  @Test
  void reconnectionContinuesTheAuthorButASecondDeviceWithItsCertificateDoesNot() {
    TrackState track = submitReport("a-h-G", 1);
    assertThat(encodeUpdate(openSession(authors, "alpha"), track, 0)).contains("uid='marker'");
    author.onDisconnect(new InetSocketAddress(0));
    assertThat(encodeUpdate(openSession(authors, "bravo"), track, 0)).contains("uid='marker'");
    assertThat(encodeUpdate(openSession(authors, "alpha"), track, 0)).isEmpty();
  }

  @Test
  void deviceThatRepeatsNoTrackOfTheLastConnectionGetsTheWithheldOnes() {
    TrackState track = submitReport("b-a-o-tbl", 1);
    author.onDisconnect(new InetSocketAddress(0));
    for (boolean isSameDevice : new boolean[] {true, false}) {
      List<String> resentIds = new ArrayList<>();
      TakSession session = openSession(authors, "alpha");
      session.setResender(resentIds::add);
      assertThat(encodeUpdate(session, track, 0)).isEmpty();
      if (isSameDevice) {
        session.onRequest(createReport("b-a-o-tbl", 1));
      }
      session.resolveAuthor();
      assertThat(resentIds.isEmpty()).isEqualTo(isSameDevice);
      assertThat(encodeUpdate(session, track, 0).isEmpty()).isEqualTo(isSameDevice);
      session.onDisconnect(new InetSocketAddress(0));
    }
  }

  @Test
  void clientThatMovedOrFailedToReportAnothersMarkerGetsAForcedDelete() {
    TakSession editor = openSession(authors, "bravo");
    Request.Report move =
        CotRoundTrip.decodeReport(
            CotDecoderTest.createEvent("marker", "a-h-G", "").replace("m-g", "h-e"), "alpha");
    editor.onRequest(move);
    assertThat(encodeDrop(editor, createTrack(move), 0)).contains("__forcedelete");
    Request.Report superseded = createReport("a-h-G", 5);
    editor.onRequest(superseded);
    editor.onRefusal(superseded);
    assertThat(encodeDrop(editor, createTrack(move), 0)).contains("__forcedelete");
  }

  @Test
  void refusedReportWithholdsNothing() {
    Request.Report refused = createReport("a-h-G", 9);
    author.onRequest(refused);
    author.onRefusal(refused);
    assertThat(encodeUpdate(author, createTrack(createReport("a-h-G", 1)), 0))
        .contains("uid='marker'");
  }

  @Test
  void authorGetsNoDeleteAtExpiryAndNeverAForcedOneAtAnyPost() {
    TrackState track = submitReport("a-h-G", 0);
    for (TakSession session : new TakSession[] {author, openSession(new TakAuthors(), "alpha")}) {
      assertThat(encodeDrop(session, track, EXPIRED_AGE_MILLIS)).isEmpty();
      assertThat(encodeDrop(session, track, 0)).contains("t-x-d-d").doesNotContain("__forcedelete");
    }
    assertThat(encodeDrop(openSession(authors, "bravo"), track, EXPIRED_AGE_MILLIS))
        .contains("__forcedelete");
  }

  @Test
  void authorGetsNoEchoOfItsDelete() {
    TrackState track = submitReport("b-a-o-tbl", 0);
    author.onRequest(new Request.Withdrawal("marker", FakePost.NOW_MILLIS, false));
    TrackState cancelled =
        FakePost.joinRequests(
            track, new Request.Withdrawal("marker", "alpha", FakePost.NOW_MILLIS, false));
    assertThat(encodeUpdate(author, track, 0) + encodeDrop(author, cancelled, 0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"bravo, true", "alpha, false"})
  void pendingReportWithholdsOnlyOwnAlertsCancellationsAndIdentities(
      String source, boolean isSent) {
    TrackState position = submitReport("a-f-G", 1);
    TrackState alerted =
        FakePost.joinRequests(
            position, FakePost.createAlert(position, source, FakePost.NOW_MILLIS + 1_100));
    long removalMillis = FakePost.NOW_MILLIS + 1_200;
    TrackState cancelled =
        FakePost.joinRequests(
            alerted, new Request.Withdrawal(position.id(), source, removalMillis, false));
    TrackState dropped =
        FakePost.joinRequests(
            alerted, new Request.Withdrawal(position.id(), source, removalMillis, true));
    TrackState refined =
        FakePost.joinRequests(
            position,
            new Request.Report(
                position.id(),
                position.observation(),
                source,
                new Description(null, null, null, "a-f-G-U"),
                Quality.NONE,
                1));

    assertThat(admitDuringReport(position, alerted)).isEqualTo(isSent);
    assertThat(admitDuringReport(null, alerted)).isEqualTo(isSent);
    assertThat(admitDuringReport(alerted, cancelled)).isEqualTo(isSent);
    assertThat(admitDuringReport(null, cancelled)).isEqualTo(isSent);
    assertThat(admitDuringReport(alerted, dropped)).isEqualTo(isSent);
    assertThat(admitDuringReport(position, refined)).isEqualTo(isSent);
    assertThat(List.of(alerted, cancelled, refined))
        .noneMatch(state -> admitDuringReport(state, state));
  }

  @Test
  void authorOfAnEmergencyGetsAnotherSourcesFurtherAlertAndItsEnd() {
    TrackState position = submitReport("a-f-G", 1);
    long timeMillis = FakePost.NOW_MILLIS + 1_100;
    TrackState emergency =
        FakePost.joinRequests(position, FakePost.createAlert(position, "alpha", timeMillis));
    TrackState both =
        FakePost.joinRequests(emergency, createReport("b-a-g", 1).moveTo("marker", "fence"));
    TrackState cancelled =
        FakePost.joinRequests(
            both,
            Request.Withdrawal.createCancellation("marker", "fence", timeMillis, AlertKind.BREACH));

    assertThat(admitDuringReport(emergency, both)).isTrue();
    assertThat(admitDuringReport(null, both)).isTrue();
    assertThat(admitDuringReport(both, both)).isFalse();
    assertThat(admitDuringReport(both, cancelled)).isTrue();
    assertThat(admitDuringReport(null, cancelled)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"access='SECRET'", "opex='e'"})
  void authorGetsAnotherSourcesMarking(String attribute) {
    TrackState position = submitReport("a-f-G", 1);
    String event = CotDecoderTest.createEvent("marker", "a-f-G", "");
    TrackState marked =
        FakePost.joinRequests(
            position,
            CotRoundTrip.decodeReport(event.replace("how=", attribute + " how="), "bravo"));

    assertThat(admitDuringReport(position, marked)).isTrue();
    assertThat(admitDuringReport(marked, marked)).isFalse();
  }

  @Test
  void secondDeviceWithTheAuthorsCertificateGetsAForcedDelete() {
    TakSession second = openSession(new TakAuthors(), "alpha");
    TrackState track = submitReport("a-h-G", 0);
    Origin drop = new Origin("alpha", FakePost.NOW_MILLIS);
    encodeUpdate(second, track, 0);

    TrackState deleted = FakePost.joinRequests(track, new Request.Drop(track.id(), 0, drop));
    assertThat(encodeDrop(second, deleted, 0)).contains("__forcedelete");
    assertThat(encodeDrop(author, deleted, 0)).doesNotContain("__forcedelete");
    assertThat(encodeDrop(second, submitReport("a-h-G", 9), 0)).contains("__forcedelete");
  }

  @Test
  void authorGetsTheSavedStateAfterItsDropWasSuperseded() {
    List<String> resentIds = new ArrayList<>();
    author.setResender(resentIds::add);
    TrackState track = submitReport("a-h-G", 9);
    Request drop = new Request.Withdrawal("marker", FakePost.NOW_MILLIS, true);
    author.onRequest(drop);
    author.onRefusal(drop);

    assertThat(resentIds).containsExactly("marker");
    assertThat(encodeUpdate(author, track, 0)).contains("uid='marker'");
  }

  private boolean admitDuringReport(TrackState previous, TrackState next) {
    submitReport("a-f-G", 2);
    AtomicBoolean isAdmitted = new AtomicBoolean();
    CotRoundTrip.captureOutput(
        0,
        (context, output) ->
            isAdmitted.set(author.admitUpdate(new Step(0, next, 1, previous), context)));
    return isAdmitted.get();
  }

  private TrackState submitReport(String type, int second) {
    Request.Report report = createReport(type, second);
    author.onRequest(report);
    return createTrack(report);
  }

  private static Request.Report createReport(String type, int second) {
    return CotRoundTrip.decodeReport(
        CotDecoderTest.createEvent("marker", type, "<contact callsign='A'/>")
            .replace("00.000123Z", "0" + second + "Z"),
        "alpha");
  }

  private static TakSession openSession(TakAuthors authors, String credentialId) {
    return new TakSession(
        authors,
        new TakAuthors.Client(credentialId, InetAddress.getLoopbackAddress()),
        new CotEncoder("cluster"),
        trackId -> null,
        new MarkerSweep(new SentMarkers(List.of()), SentMarkers.UNFILTERED),
        new ClientMarkers());
  }
}
