package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.client.PictureSnapshot;
import org.trackpicture.client.Removal;
import org.trackpicture.client.Track;

class WatchPrinterTest {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private final StringWriter output = new StringWriter();
  private final StringWriter notices = new StringWriter();
  private final WatchPrinter printer =
      new WatchPrinter(false, new PrintWriter(output), new PrintWriter(notices));

  @Test
  void emptyAnswerOfACutOffPostHasAnAlarm() {
    printer.printSnapshot(
        new PictureSnapshot(
            List.of(), URI.create("https://merlin:8443"), "cut_off", 33_000, List.of()));
    assertThat(output.toString()).isEmpty();
    assertThat(notices.toString())
        .contains("ALARM https://merlin:8443 is cut off", "33000 ms behind");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      false |                        | left the filter
      true  | ,"dropped_at":9        | dropped
      true  | ,"expired":true        | expired
      true  | ,"merged_into":"0"     | merged into 0
      true  | ,"unshared_by":"north" | no longer shared by north
      true  | ,"missed":true         | dropped during a reconnection
      false | ,"missed":true         | dropped or left the filter during a reconnection
      """)
  void removalStatesItsCause(boolean dropped, String cause, String expectedText)
      throws IOException {
    String members = "\"track_id\":\"a\",\"version\":7" + (cause == null ? "" : cause) + "}";
    Removal removal = MAPPER.readValue("{\"dropped\":" + dropped + "," + members, Removal.class);
    printer.onRemoval(removal);
    new WatchPrinter(true, new PrintWriter(output), new PrintWriter(notices)).onRemoval(removal);
    assertThat(output.toString().lines())
        .containsExactly(
            "a                    v7      " + expectedText,
            "{\"type\":\"" + (dropped ? "drop" : "leave") + "\"," + members);
  }

  @Test
  void lineHasNoPositionWithoutAFixAndNamesAnUnsharedAlert() throws IOException {
    printer.onUpdate(
        MAPPER.readValue(
            "{\"track_id\":\"a\",\"no_fix\":true,\"unshared_by\":\"north\"}", Track.class),
        0);
    assertThat(output.toString())
        .contains("no fix", "[an alert is no longer shared by north]")
        .doesNotContain("0.00000");
  }

  @Test
  void lineShowsAlertConflictValidityAndAmendment() throws IOException {
    String json =
        """
        {"track_id":"a","domain":"land","affiliation":"friend","label":"DUSTOFF","alert":true,
         "cot_type":"b-a-o-tbl","valid_s":180,"amended_by":"watch-officer","amended_at":1799366400250,
         "exercise":true,"marking":"SECRET","alerts":[{"kind":"emergency","cot_type":"b-a-o-tbl"},
         {"kind":"breach","cot_type":"b-a-g","order_uncertain":true}],
         "conflicts":[{"source":"radar-2","affiliation":"hostile"}]}
        """;
    printer.onUpdate(MAPPER.readValue(json, Track.class), 0);
    assertThat(output.toString())
        .endsWith(
            " EXERCISE [marking SECRET] [ALERT b-a-o-tbl] [ALERT b-a-g, may be cancelled]"
                + " [CONFLICT: radar-2 reports hostile] [valid for 180 s]"
                + " [amended by watch-officer at 2027-01-08T00:00:00Z]  DUSTOFF\n");
  }
}
