package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.Step;

/** What TAK clients get of a track's markings and alerts. */
class CotTrackFieldsTest {
  private static final Request.Report POSITION =
      CotRoundTrip.decodeReport(CotDecoderTest.createEvent("u", "a-f-G", ""), "device");

  private final CotEncoder encoder = new CotEncoder("cluster");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SECRET|access='SECRET'>",
        "SECRET NOFORN|access='SECRET' caveat='NOFORN'>",
        "TOP SECRET SI REL TO USA GBR|access='TOP SECRET' caveat='SI' releasableTo='USA GBR'>",
        "NATO SECRET REL TO SWE|access='NATO SECRET' releasableTo='SWE'>",
        "<&>|access='&lt;&amp;&gt;'>"
      })
  void markingsAreAttributesAndRemarks(String marking, String expectedAttributes) {
    Description description =
        POSITION
            .description()
            .withValue(Field.MARKING, marking)
            .withValue(Field.EXERCISE, true)
            .withValue(Field.TEAM, "Cyan")
            .withValue(Field.ROLE, "Medic");
    TrackState track =
        FakePost.joinRequests(
            null,
            new Request.Report("u", POSITION.observation(), "device", description, Quality.NONE));
    assertThat(encodeStep(null, track))
        .contains(
            "opex='e' " + expectedAttributes,
            "] EXERCISE.</remarks>",
            "<__group name='Cyan' role='Medic'/>");
  }

  @Test
  void eachFurtherAlertHasItsOwnEventUntilItEndsOrIsTheMostSevere() {
    TrackState both =
        FakePost.joinRequests(
            null, POSITION, createAlert("b-a-o-tbl", ""), createAlert("b-a-g", ""));
    assertThat(encodeStep(null, both))
        .containsSubsequence(
            "uid='u' type='b-a-o-tbl'", "uid='u-breach' type='b-a-g'", "<link uid='u'")
        .doesNotContain("b-a-o-can");

    TrackState breach = FakePost.joinRequests(both, createCancellation(AlertKind.EMERGENCY));
    TrackState emergency = FakePost.joinRequests(both, createCancellation(AlertKind.BREACH));
    for (TrackState previous : new TrackState[] {both, null}) {
      for (TrackState next : List.of(breach, emergency)) {
        assertThat(encodeStep(previous, next))
            .containsSubsequence(
                "uid='u-breach' type='b-a-o-can'",
                "<link uid='u-breach'",
                "uid='u' type='" + next.attributes().getShownCotType())
            .doesNotContain("uid='u' type='b-a-o-can'", "uid='u-breach' type='b-a-g'");
      }
    }
    assertThat(CotRoundTrip.encodeDrop(encoder, both, 0))
        .contains("uid='u-breach' type='b-a-o-can'", "uid='u' type='b-a-o-can'");
  }

  @ParameterizedTest
  @CsvSource({
    "'', </remarks>",
    "<remarks/>, </remarks>",
    "<remarks>own</remarks>, ' own</remarks>'"
  })
  void uncertainOrderPrecedesTheSendersRemarks(String detail, String expectedEnd) {
    TrackState track =
        FakePost.joinRequests(
            null,
            createCancellation(AlertKind.EMERGENCY)
                .withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS + 2_000)),
            createAlert("b-a-o-tbl", detail)
                .withReceipt(new Receipt(Receipt.Channel.COT, NOW_MILLIS + 20_000)));
    assertThat(encodeStep(null, track))
        .contains("is uncertain: it may have been cancelled." + expectedEnd)
        .containsOnlyOnce("<remarks");
  }

  private static Request.Report createAlert(String type, String detail) {
    return CotRoundTrip.decodeReport(CotDecoderTest.createEvent("u", type, detail), "device");
  }

  private static Request.Withdrawal createCancellation(AlertKind kind) {
    return Request.Withdrawal.createCancellation("u", "device", NOW_MILLIS + 1_000, kind);
  }

  private String encodeStep(TrackState previous, TrackState track) {
    return CotRoundTrip.captureOutput(
        0,
        (context, output) ->
            encoder.encodeUpdate(new Step(0, track, 1, previous), context, output));
  }

  /** An endpoint would offer a chat, which a post does not carry. */
  @Test
  void contactKeepsItsTeamAndRoleButNotItsEndpoint() {
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    sink.decodeAt(
        0,
        CotDecoderTest.createEvent(
            "u",
            "a-f-G-U-C",
            "<contact callsign='A' endpoint='*:-1:stcp'/><__group name='Red' role='Medic'/>"));
    TrackState track =
        FakePost.joinRequests(null, sink.reports.get(0).toRequest(Precision.STANDARD, "device"));

    assertThat(encodeStep(null, track))
        .contains("<contact callsign='A'/>", "<__group name='Red' role='Medic'/>");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "<remarks-extra priority='1'/>|<remarks>[SECRET]</remarks><remarks-extra priority='1'/>",
        "<a><remarks/></a>|<remarks>[SECRET]</remarks><a><remarks/></a>",
        "<a><link uid='x'/><emergency type='x'/></a>|</a><link uid='u'",
        "<a><track speed='1' course='2'/></a>|<a><track speed='1' course='2'/></a>",
        "<emergency cancel='true' type='x'/>|<emergency type='x'/>"
      })
  void detailOfAnAlertCannotBreakItsEvent(String detail, String expected) {
    TrackState track =
        FakePost.joinRequests(
            null,
            createClaim("device", Field.MARKING, "SECRET", 0),
            createAlert("b-a-o-tbl", "").withQuality(Quality.NONE.withCotDetail(detail)));
    String xml = encodeStep(null, track);

    assertThat(xml).contains(expected);
    assertThat(
            TakProtobuf.convertToXml(Unpooled.wrappedBuffer(TakProtobuf.convertToFrame(xml)))
                .replace('"', '\''))
        .contains(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 1_200_000})
  void markingOfEverySourceIsSentWithTheHighestAsAccess(long delayMillis) {
    TrackState track =
        FakePost.joinRequests(
            null,
            createClaim("first", Field.MARKING, "UNCLASSIFIED REL TO SWE", 0),
            createClaim("second", Field.MARKING, "SECRET", 500),
            createClaim("first", Field.MARKING, "UNCLASSIFIED REL TO SWE", delayMillis));

    assertThat(encodeStep(null, track))
        .contains(
            "access='SECRET' caveat='+ UNCLASSIFIED REL TO SWE'>",
            "[SECRET + UNCLASSIFIED REL TO SWE]");
  }

  @Test
  void simulatedPositionIsAnExerciseUnlessARealSourceHasAnAlert() {
    TrackState track =
        FakePost.joinRequests(
            null,
            createClaim("device", Field.EXERCISE, false, 0),
            createClaim("simulator", Field.EXERCISE, true, 1_000));

    assertThat(encodeStep(null, track)).contains("opex='e'");
    assertThat(encodeStep(null, FakePost.joinRequests(track, createAlert("b-a-o-tbl", ""))))
        .doesNotContain("opex");
  }

  @Test
  void mergeByMotionHasARemark() {
    assertThat(encodeStep(null, FakePost.mergeByMotion(CotRoundTrip.createTrack(POSITION))))
        .contains("<remarks>Merged by motion");
  }

  @Test
  void unconfirmedTrackHasARemark() {
    TrackState track = CotRoundTrip.createTrack(POSITION);

    assertThat(encodeStep(null, track.withAttributes(track.attributes().withUnconfirmed())))
        .contains("<remarks>Unconfirmed");
  }

  private static Request.Report createClaim(
      String source, Field field, Object value, long delayMillis) {
    return new Request.Report(
            "u",
            POSITION.observation(),
            source,
            POSITION.description().withValue(field, value),
            Quality.NONE)
        .withTime(FakePost.NOW_MILLIS + delayMillis, Precision.STANDARD);
  }
}
