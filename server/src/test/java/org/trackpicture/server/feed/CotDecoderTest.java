package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.report.ReportFields;
import org.trackpicture.server.report.SensorReport;

class CotDecoderTest {
  private final RecordingSink sink = new RecordingSink(FeedProtocol.COT);

  static String createEvent(String uid, String type, String detail) {
    return "<?xml version='1.0'?>\n<event version='2.0' uid='"
        + uid
        + "' type='"
        + type
        + "' how='m-g' time='2027-01-15T08:00:00.000123Z' start='2027-01-15T08:00:00Z' stale='2027-01-15T08:01:00Z'><detail>"
        + detail
        + "</detail><point lat='54.5' lon='18.5' hae='9999999.0' ce='1' le='1'/></event>";
  }

  @Test
  void sentinelsAreUnknownAndEntitiesAreText() {
    sink.decodeAt(
        0,
        "<auth><cot username='a'/></auth>"
            + createEvent(
                "u1",
                "a-h-A-M-F;x",
                "<contact callsign='&lt;b&gt;'/><track speed='9999999' course='???'/>"));
    assertThat(sink.reports)
        .containsExactly(
            new SensorReport(
                "u1",
                NOW_MILLIS,
                54.5,
                18.5,
                Double.NaN,
                Double.NaN,
                Double.NaN,
                new Description(Domain.AIR, Affiliation.HOSTILE, "<b>", "a-h-A-M-F"),
                new Quality(new Accuracy(1, 1, Double.NaN, Double.NaN), 60, false)));
  }

  @Test
  void controlEventsAreNeverTracks() {
    sink.decodeAt(
        0,
        createEvent("a-ping", "t-x-c-t", ""),
        createEvent("hello", "t-x-d-d", ""),
        createEvent("point", "b-m-p", ""),
        createEvent("other", "t-x-d-d", "<link uid='u1'/>"),
        createEvent("other", "t-x-d-d", "<link uid='u1'/><__forcedelete/>"),
        createEvent("alert", "b-a-o-can", ""),
        createEvent("fence", "b-a-g", "<emergency cancel='true'/>"),
        createEvent(
            "echo",
            "t-x-d-d",
            "<link uid='u1'/><_flow-tags_ " + CotDecoder.getFlowTagName("cluster") + "='t'/>"),
        createEvent("u2", "a-f-G", "").replace("08:01:00", "07:59:00"));
    assertThat(sink.others)
        .containsExactly(
            "ping",
            "ignored",
            "ignored",
            "withdraw u1",
            "delete u1",
            "cancel alert EMERGENCY",
            "withdraw alert",
            "cancel fence BREACH",
            "repeated",
            "delete u2");
    assertThat(sink.reports).isEmpty();
  }

  @Test
  void positionWithoutAFixIsReportedOnlyForAnAlert() {
    for (String event :
        List.of(
            createEvent("unnamed", "a-f-G", ""),
            createEvent("named", "a-f-G", "<contact callsign='A'/>"),
            createEvent("alert", "b-a-o-tbl", ""))) {
      sink.decodeAt(
          0, event.replace("54.5", "0.0").replace("18.5", "0").replace("ce='1'", "ce='9999999.0'"));
    }
    sink.decodeAt(
        0, createEvent("measured", "a-f-S", "").replace("54.5", "0").replace("18.5", "0"));
    assertThat(sink.others).containsExactly("without_position", "name named A");
    assertThat(sink.reports).extracting(SensorReport::trackId).containsExactly("alert", "measured");
    assertThat(sink.reports.get(0).quality().validitySeconds()).isEqualTo(86_400);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          <detail>        | <detail><track course='360.4' speed='1'/>             | 54.5 | A
          <detail>        | <detail><track course='90' speed='99999'/>            | 54.5 | A
          hae='9999999.0' | hae='-32768'                                          | 54.5 | A
          ce='1'          | ce='high'                                             | 54.5 | A
          lat='54.5'      | lat='NaN'                                             | 0    | A
          callsign='A'    | callsign='A&#10;1'                                    | 54.5 |
          <detail>        | <detail><vendor:battery vendor:level='80' xml:lang='en'/> | 54.5 | A
          <detail>        | <detail><remarks><![CDATA[see <event 12>]]></remarks> | 54.5 | A
          """)
  void alertIsReportedWithoutItsUnusableValue(
      String target, String replacement, double expectedLatitude, String expectedLabel) {
    sink.decodeAt(
        0, createEvent("u", "b-a-o-tbl", "<contact callsign='A'/>").replace(target, replacement));

    assertThat(sink.others).isSubsetOf("value_omitted");
    assertThat(sink.reports).hasSize(1);
    Request.Report alert = sink.reports.get(0).toRequest(Precision.STANDARD, "feed");
    assertThat(alert.isAlert()).isTrue();
    assertThat(alert.hasFix()).isEqualTo(expectedLatitude != 0);
    assertThat(alert.label()).isEqualTo(expectedLabel);
    assertThat(sink.reports.get(0).latitudeDegrees()).isEqualTo(expectedLatitude);
  }

  @Test
  void eventThatIsCutOffInItsCdataDoesNotAffectTheNext() {
    sink.decodeAt(0, "<event uid='cut'><![CDATA[" + createEvent("whole", "a-f-G", ""));
    assertThat(sink.reports).extracting(SensorReport::trackId).containsExactly("whole");
  }

  @Test
  void errorOfFourOrFiveNinesIsUnknown() {
    for (String error : List.of("9999", "9999.9", "99999.0")) {
      sink.decodeAt(0, createEvent("u1", "a-f-G", "").replace("e='1'", "e='" + error + "'"));
    }
    assertThat(sink.reports)
        .extracting(report -> report.quality().accuracy())
        .hasSize(3)
        .containsOnly(Accuracy.NONE);
  }

  @Test
  void currentEventWithAStartAfterItsStaleTimeIsAReport() {
    sink.decodeAt(0, createEvent("u1", "a-n-A", "").replace("T08:00:00Z", "T12:00:00Z"));
    assertThat(sink.others).isEmpty();
    assertThat(sink.reports)
        .extracting(report -> report.quality().validitySeconds())
        .containsExactly(60);
  }

  @Test
  void badEventsAreInvalidAndDoNotAffectTheNext() {
    sink.decodeAt(
        0,
        createEvent("", "a-f-G", ""),
        createEvent("deep", "a-f-G", "<a>".repeat(40) + "</a>".repeat(40)),
        "<!DOCTYPE e [<!ENTITY x 'y'>]>" + createEvent("&x;", "a-f-G", ""),
        createEvent("cut", "a-f-G", "").substring(0, 60) + createEvent("whole", "a-f-G", ""));
    assertThat(sink.others).hasSize(4).allMatch(other -> other.startsWith("invalid"));
    assertThat(sink.reports).extracting(SensorReport::trackId).containsExactly("whole");
  }

  @ParameterizedTest
  @CsvSource({
    "a-h-G, callsign='CHARLIE'",
    "b-r-f-h-c, uid='ANDROID-1'",
    "t-x-d-d, mission='recon'"
  })
  void addressedEventNeverEntersThePicture(String type, String destination) {
    sink.decodeAt(
        0, createEvent("u", type, "<link uid='u'/><marti><dest " + destination + "/></marti>"));

    assertThat(sink.others).containsExactly("addressed");
    assertThat(sink.reports).isEmpty();
  }

  @Test
  void eventWithoutARealDestinationIsForEveryone() {
    for (String destination :
        List.of("", "<dest callsign=''/>", "<dest callsign='All Streaming'/>")) {
      sink.decodeAt(0, createEvent("u", "a-h-G", "<marti>" + destination + "</marti>"));
    }

    assertThat(sink.reports).hasSize(3);
  }

  @Test
  void plannedEventIsAReportOnlyWhileItIsValid() {
    String planned =
        createEvent("u", "a-h-G", "")
            .replace("T08:00:00Z", "T09:00:00Z")
            .replace("T08:01", "T09:30");
    sink.decodeAt(0, planned);
    sink.decodeAt(3_600_000, planned);
    sink.decodeAt(7_200_000, planned);

    assertThat(sink.others).containsExactly("not_yet_valid", "not_yet_valid");
    assertThat(sink.reports).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a-h-A     | how='m-g' opex='s-DRILL'                        | true  |
          b-a-o-tbl | how='m-g' opex='e'                              | true  |
          a-h-A     | how='m-s'                                       | true  |
          a-k-A     | how='m-g' access='Undefined'                    | true  |
          a-h-A     | opex='o-ANVIL' access='SECRET' caveat='NOFORN'  | false | SECRET NOFORN
          a-h-A     | access='SECRET' releasableTo='USA,&#10;POL'     |       | SECRET REL TO USA, POL
          b-a-o-tbl | how='m-g'                                       | false |
          """)
  void markingsAreKept(String type, String attributes, Boolean exercise, String marking) {
    sink.decodeAt(0, createEvent("u", type, "").replace("how='m-g'", attributes));

    assertThat(sink.reports.get(0).description())
        .returns(exercise, Description::exercise)
        .returns(marking, Description::marking);
  }

  @Test
  void overlongMarkingIsCutAndAnUnmarkedEventEndsAnExercise() {
    String event = createEvent("u", "a-f-G", "<__group name='Red' role='Medic'/>");
    sink.decodeAt(
        0, event.replace("how=", "opex='e' access='" + "é".repeat(100) + "' how="), event);

    assertThat(sink.reports.get(0).description().marking()).isEqualTo("é".repeat(62) + "...");
    assertThat(sink.reports.get(1).description())
        .returns(false, Description::exercise)
        .returns("Red", Description::team)
        .returns("Medic", Description::role);
  }

  @Test
  void cancellationOfAnEmergencyLeavesItsSendersEvacuationRequest() {
    for (String type : List.of("b-a-o-tbl", "b-r-f-h-c", "b-a-o-can")) {
      sink.decodeAt(0, createEvent("u", type, ""));
    }

    assertThat(sink.others).containsExactly("cancel u EMERGENCY");
  }

  @Test
  void cancellationOfAFurtherAlertsUidEndsThatAlertOfItsTrack() {
    String longestId = "x".repeat(ReportFields.MAX_TRACK_ID_BYTES);
    sink.decodeAt(0, createEvent("u-breach", "b-a-o-can", ""));
    sink.decodeAt(0, createEvent(longestId + "-evacuation", "b-a-o-can", ""));

    assertThat(sink.others)
        .containsExactly(
            "cancel u BREACH", "withdraw u-breach", "cancel " + longestId + " EVACUATION");
  }

  @Test
  void cancellationOfAnAlertThatWasRaisedUnderSuchAUidLeavesTheShorterId() {
    sink.decodeAt(
        0, createEvent("u-breach", "b-a-g", ""), createEvent("u-breach", "b-a-o-can", ""));

    assertThat(sink.others).containsExactly("withdraw u-breach");
  }
}
