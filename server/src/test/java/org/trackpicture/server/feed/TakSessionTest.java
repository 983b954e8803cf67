package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.CotRoundTrip.createTrack;
import static org.trackpicture.server.feed.CotRoundTrip.encodeDrop;
import static org.trackpicture.server.feed.CotRoundTrip.encodeUpdate;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;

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
    assertThat(encodeUpdate(author, track, 0) + encodeDrop(author, track, 0)).isEmpty();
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
        new CotEncoder("cluster"));
  }
}
