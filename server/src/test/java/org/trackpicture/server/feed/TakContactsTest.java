package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.CotRoundTrip.captureOutput;
import static org.trackpicture.server.feed.CotRoundTrip.createTrack;
import static org.trackpicture.server.feed.CotRoundTrip.encodeUpdate;

import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
  private final ClientMarkers markers = new ClientMarkers();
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

  @Test
  void slowClientGetsTheEndOfAnAlertThatTheLatestContactLacks() {
    TakSession slow = openSession("slow");
    encodeContact(slow, createReport("b-a-o-tbl", 5), null);
    encodeContact(viewer, createReport("a-f-G", 6), null);

    assertThat(encodeContactEnd(viewer, null))
        .contains("__forcedelete")
        .doesNotContain("b-a-o-can");
    assertThat(encodeContactEnd(slow, null)).containsSubsequence("b-a-o-can", "__forcedelete");
  }

  @Test
  void clientsShareOneCopyOfAContactUntilTheLastHasLeft() {
    TakSession other = openSession("other");
    WeakReference<TrackState> firstState = showContact(other, createReport("a-f-G", 5));
    encodeContact(viewer, createReport("a-f-G", 6), null);
    FakePost.waitUntil(
        () -> {
          System.gc();
          return firstState.get() == null;
        });

    encodeContactEnd(viewer, null);
    assertThat(markers.findContact("marker")).isNotNull();
    other.onDisconnect(new InetSocketAddress(0));
    encodeContact(other, createReport("a-f-G", 7), null);
    assertThat(markers.findContact("marker")).isNull();
  }

  private static WeakReference<TrackState> showContact(TakSession session, Request.Report report) {
    LocalContact contact = createContact(report, false);
    captureOutput(0, (context, output) -> session.encodeContact(contact, null, context, output));
    return new WeakReference<>(contact.state());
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
        new MarkerSweep(new SentMarkers(List.of()), SentMarkers.UNFILTERED),
        markers);
  }
}
