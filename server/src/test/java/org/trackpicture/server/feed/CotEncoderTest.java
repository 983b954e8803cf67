package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.CotDecoderTest.createEvent;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.Step;

class CotEncoderTest {
  private static final String ALERT_END =
      "<_flow-tags_ "
          + CotDecoder.getFlowTagName("cluster")
          + "='2027-01-15T08:00:00.000Z'/></detail></event>";

  private final CotEncoder encoder = new CotEncoder("cluster");

  @Test
  void fullTypeIsKeptAndAnAmendmentChangesOnlyItsAffiliationLetter() {
    Attributes amended =
        new Attributes(Domain.AIR, Affiliation.UNKNOWN, "", Affiliation.NEUTRAL, null);
    for (String type : List.of("a-s-A-C-F", "a-a-G-U-C-I", "a-h-U-S", "a-j-A-M-F-Q-r", "a-f-P")) {
      TrackState track = createTrack(createEvent("u", type, ""));
      assertThat(encodeTrack(track, track.attributes())).contains("type='" + type + "'");
      assertThat(
              encodeTrack(
                  track,
                  FakePost.joinRequests(
                          track,
                          new Request.Amendment(
                              "u",
                              0,
                              new Origin("watch", 1),
                              true,
                              amended.operatorAffiliation(),
                              false,
                              null))
                      .attributes()))
          .contains("type='a-n" + type.substring(3) + "'");
    }
  }

  @Test
  void trackThatOutlivesItsEmergencyFollowsACancellation() {
    TrackState track = createTrack(createEvent("u", "a-f-G", ""));
    Attributes attributes = track.attributes();
    assertThat(encodeTrack(track, attributes)).doesNotContain("b-a-o-can");
    assertThat(encodeTrack(track, FakePost.addEndedEmergency(track)))
        .containsSubsequence("type='b-a-o-can'", "type='a-f-G'");
  }

  @Test
  void echoOfTheClustersOwnAlertIsNotANewAlert() {
    String event = encodeEvent(createEvent("u", "b-a-o-tbl", ""));
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    new CotDecoder("cluster").decodeMessage(event, "relay", FakePost.NOW_MILLIS, sink);
    assertThat(sink.reports).isEmpty();
    new CotDecoder("other cluster").decodeMessage(event, "relay", FakePost.NOW_MILLIS, sink);
    assertThat(sink.reports).hasSize(1);
  }

  @Test
  void echoOfACancellationIsRecognizedWithoutItsFlowTag() {
    String events =
        CotRoundTrip.encodeDrop(
                new CotEncoder("cluster"), createTrack(createEvent("u", "b-a-o-tbl", "")), 0)
            .replaceAll("<_flow-tags_[^>]*>", "");
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    new CotDecoder("cluster").decodeMessage(events, "relay", FakePost.NOW_MILLIS, sink);
    assertThat(sink.others).containsExactly("repeated", "repeated");
    sink.others.clear();
    new CotDecoder("other cluster").decodeMessage(events, "relay", FakePost.NOW_MILLIS, sink);
    assertThat(sink.others).containsExactly("cancel u EMERGENCY", "withdraw u", "delete u");
  }

  @Test
  void movedAlertIsNotStaleBeforeItsValidityEnds() {
    TrackState track = createTrack(createEvent("u", "a-f-G", ""));
    Request alert = FakePost.createAlert(track, "", FakePost.NOW_MILLIS);
    assertThat(encodeTrack(track, FakePost.joinRequests(track, alert).attributes()))
        .contains("stale='2027-01-16T08:00:00");
  }

  @Test
  void typeThatAtakDiscardsIsNeverSent() {
    TrackState track = createTrack(createEvent("u", "a-u-X", ""));
    assertThat(encodeTrack(track, track.attributes())).contains("type='a-u-G'");
    assertThat(encodeTrack(track, Attributes.NONE)).contains("type='a-u-G'");
    assertThat(encodeTrack(track, new Attributes(Domain.SEA, Affiliation.SUSPECT, "", null, null)))
        .contains("type='a-s-S'");
  }

  @Test
  void unknownSpeedOrCourseIsOmittedAndErrorsAreKept() {
    assertThat(
            encodeEvent(
                createEvent("u", "a-f-G", "<track speed='9999999' course='90' eCourse='2'/>")))
        .contains("ce='1.0'", "<track course='90.0' eCourse='2.0'/>");
    assertThat(encodeEvent(createEvent("u", "a-f-G", "<track speed='5' eSpeed='0.5'/>")))
        .contains("<track speed='5.0' eSpeed='0.5'/>");
  }

  @Test
  void pressureAltitudeIsARemarkAndNotAHeight() {
    TrackState track = createTrack(createEvent("u", "a-f-A", "").replace("9999999.0", "3048"));
    Quality pressure = new Quality(track.attributes().quality().accuracy(), 0, true);
    assertThat(encodeTrack(track, track.attributes()))
        .contains("hae='3048.0' ce='1.0' le='1.0'")
        .doesNotContain("remarks");
    assertThat(encodeTrack(track, track.attributes().withQuality(pressure)))
        .contains("hae='9999999.0' ce='1.0' le='9999999.0'", "Pressure altitude 10000 ft");
  }

  @Test
  void eventHasTheRemainingValidityUntilItIsWithdrawn() {
    TrackState track = createTrack(createEvent("u", "a-f-G", "").replace("15T08:01", "18T08:01"));
    assertThat(encodeTrack(track, track.attributes()))
        .contains("start='2027-01-15T08:00:10.000Z' stale='2027-01-18T08:01:00.000Z'");
    assertThat(
            encodeTrack(
                track,
                FakePost.joinRequests(
                        track, new Request.Withdrawal("u", FakePost.NOW_MILLIS, false))
                    .attributes()))
        .contains("start='2027-01-15T08:00:09.000Z' stale='2027-01-15T08:00:10.000Z'", "t-x-d-d")
        .doesNotContain("__forcedelete");
  }

  @Test
  void emergencyHasTheElementsThatAtakRequiresAndEndsWithACancellation() {
    String detail =
        "<link uid='device' type='a-f-G' relation='p-p'/><emergency type='Mine &amp; fire'>A</emergency>";
    assertThat(encodeEvent(createEvent("u", "b-a-o-c", detail)))
        .contains("<detail>" + detail + ALERT_END);

    TrackState track = createTrack(createEvent("u", "b-a-o-tbl", ""));
    assertThat(encodeTrack(track, track.attributes()))
        .contains("type='b-a-o-tbl'", "<link uid='u'", "<emergency type='911 Alert'>");
    String removal = CotRoundTrip.encodeDrop(encoder, track, 0);
    assertThat(removal).contains("uid='u' type='b-a-o-can'", "<emergency cancel='true'>");
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    sink.decodeAt(0, removal);
    assertThat(sink.others).containsExactly("repeated", "repeated");
  }

  @Test
  void casualtyEvacuationKeepsItsRequestBeforeOtherDetail() {
    String request =
        "<_medevac_ urgent='2' freq='45.25'><zMistsMap><zMist z='AB1'/></zMistsMap></_medevac_>";
    String event =
        createEvent(
            "u", "b-r-f-h-c", "<archive/><remarks>" + "x".repeat(1_000) + "</remarks>" + request);
    assertThat(encodeEvent(event)).contains("type='b-r-f-h-c'", "<detail>" + request + ALERT_END);
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    sink.decodeAt(0, event);
    assertThat(sink.others).containsExactly("detail_truncated");
  }

  @Test
  void oversizedEvacuationRequestLosesOnlyItsLongestAttribute() {
    String request =
        "<_medevac_ urgent='2' medline_remarks='" + "x".repeat(1_100) + "' freq='45.25'/>";

    assertThat(encodeEvent(createEvent("u", "b-r-f-h-c", request)))
        .contains("<_medevac_ urgent='2' freq='45.25'/>");
  }

  @Test
  void newClientGetsTheCancellationOfAnEmergencyThatAnEvacuationRequestFollowed() {
    TrackState request = createTrack(createEvent("u", "b-r-f-h-c", ""));
    Attributes emergency = FakePost.addEndedEmergency(request);
    for (Attributes attributes : List.of(emergency, request.attributes())) {
      Step step = new Step(0, request.withAttributes(attributes), 0, null);

      assertThat(
              List.of(
                  CotRoundTrip.captureOutput(
                      0, (context, output) -> encoder.encodeUpdate(step, context, output)),
                  CotRoundTrip.captureOutput(
                      0, (context, output) -> encoder.encodeRemoval(step, context, output))))
          .allMatch(events -> events.contains("b-a-o-can") == attributes.equals(emergency));
    }
  }

  @Test
  void alertDetailCannotBreakTheFraming() {
    String detail =
        "<remarks><![CDATA[</event>]]><!-- </event> --><?p </event>?></remarks>"
            + "<n:a xmlns:n='n' n:b='1' b='2'><n:event>text</n:event></n:a>";
    assertThat(encodeEvent(createEvent("u", "b-r-f-h-c", detail)))
        .endsWith("<detail><remarks>&lt;/event&gt;</remarks><a b='1'/>" + ALERT_END);
  }

  private static TrackState createTrack(String event) {
    return CotRoundTrip.createTrack(CotRoundTrip.decodeReport(event, "sensor"));
  }

  private String encodeEvent(String event) {
    return CotRoundTrip.encodeUpdate(encoder, createTrack(event), 0);
  }

  private String encodeTrack(TrackState track, Attributes attributes) {
    return CotRoundTrip.encodeUpdate(
        encoder, track.withContents(track.observation(), attributes, false), 10_000);
  }
}
