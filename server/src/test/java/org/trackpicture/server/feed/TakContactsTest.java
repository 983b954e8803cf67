package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.CotRoundTrip.captureOutput;
import static org.trackpicture.server.feed.CotRoundTrip.createTrack;
import static org.trackpicture.server.feed.CotRoundTrip.encodeUpdate;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.Step;

class TakContactsTest {
  private final Map<String, LocalContact> contactsById = new HashMap<>();
  private final TakAuthors authors = new TakAuthors();
  private final TakSession viewer = openSession("bravo");
  private final TrackState saved = createTrack(createReport("a-f-G", 1));

  @Test
  void markerShowsTheContactUntilASavedStateCoversIt() {
    assertThat(encodeContact(viewer, createReport("a-f-G", 5), saved))
        .contains(
            "uid='marker'",
            "time='2027-01-15T08:00:05.000Z'",
            "unsaved since",
            "saved position is of 2027-01-15T08:00:01Z")
        .containsOnlyOnce("<event");
    assertThat(encodeUpdate(viewer, createTrack(createReport("a-f-G", 3)), 0)).isEmpty();
    assertThat(encodeContactEnd(viewer, createTrack(createReport("a-f-G", 5))))
        .contains("time='2027-01-15T08:00:05.000Z'", "<remarks>Saved.")
        .containsOnlyOnce("<event");
    assertThat(encodeUpdate(viewer, createTrack(createReport("a-f-G", 6)), 0)).contains("marker");
  }

  @Test
  void echoOfAContactIsNoReportButAPersonsMoveIs() {
    String event = encodeContact(viewer, createReport("a-f-G", 5), saved);
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    CotDecoder decoder = new CotDecoder("cluster");
    decoder.decodeMessage(event, "relay", FakePost.NOW_MILLIS + 5_000, sink);
    assertThat(sink.reports).isEmpty();
    decoder.decodeMessage(event.replace("m-r", "h-e"), "relay", FakePost.NOW_MILLIS + 5_000, sink);
    assertThat(sink.reports).hasSize(1);
  }

  @Test
  void firstPictureOmitsTheOlderPositionOfAContact() {
    contactsById.put("marker", createContact(createReport("a-f-G", 5), true));
    captureOutput(
        0,
        (context, output) ->
            assertThat(viewer.admitUpdate(new Step(0, saved, 0, null), context)).isFalse());
  }

  @Test
  void unsavedEmergencyWarnsOthersAndIsCancelledAtItsEnd() {
    Request.Report alert = createReport("b-a-o-tbl", 5);
    TakSession author = openSession("alpha");
    author.onRequest(alert);
    assertThat(encodeContact(author, alert, null)).isEmpty();
    assertThat(encodeContact(viewer, alert, null))
        .contains("<emergency type='911 Alert'", "unsaved");
    assertThat(encodeContactEnd(viewer, null)).containsSubsequence("b-a-o-can", "__forcedelete");
    assertThat(encodeContactEnd(author, null)).doesNotContain("__forcedelete");
  }

  private static String encodeContact(
      TakSession session, Request.Report report, TrackState savedState) {
    return captureOutput(
        0,
        (context, output) ->
            session.encodeContact(
                createContact(report, savedState != null), savedState, context, output));
  }

  private static String encodeContactEnd(TakSession session, TrackState savedState) {
    return captureOutput(
        0, (context, output) -> session.encodeContactEnd("marker", savedState, context, output));
  }

  private static LocalContact createContact(Request.Report report, boolean isKnown) {
    TrackState state = FakePost.joinRequests(null, report);
    return new LocalContact(state, isKnown, true, FakePost.NOW_MILLIS, state.attributes().alerts());
  }

  private static Request.Report createReport(String type, int second) {
    return CotRoundTrip.decodeReport(
        CotDecoderTest.createEvent("marker", type, "<contact callsign='A'/>")
            .replace("00.000123Z", "0" + second + "Z"),
        "alpha");
  }

  private TakSession openSession(String credentialId) {
    return new TakSession(
        authors,
        new TakAuthors.Client(credentialId, InetAddress.getLoopbackAddress()),
        new CotEncoder("cluster"),
        contactsById::get,
        new MarkerSweep(new SentMarkers(List.of()), SentMarkers.UNFILTERED));
  }
}
