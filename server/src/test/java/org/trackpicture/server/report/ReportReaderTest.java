package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trackpicture.server.report.ReadResult.toStream;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Domain;

class ReportReaderTest {
  private static final long TIME_MILLIS = Instant.parse("2027-01-13T09:30:00Z").toEpochMilli();
  private static final SensorReport EXPECTED =
      new SensorReport(
          "k/1", TIME_MILLIS, 54.3, -18.6, 3000.5, Double.NaN, 90, Domain.AIR, null, "Żuraw");
  private static final String JSON =
      "{\"track_id\":\"k/1\",\"observed_at\":1799832600000,\"lat\":54.3,\"lon\":-18.6,\"alt_m\":3000.5,\"speed_mps\":null,\"course_deg\":90,\"domain\":\"air\",\"label\":\"Żuraw\",\"extra\":{\"lat\":[1]}}";
  private static final String HEADER =
      "track_id,observed_at,lat,lon,alt_m,speed_mps,course_deg,domain,label";
  private static final String ROW = "k/1,1799832600000,54.3,-18.6,3000.5,,90,air,Żuraw";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      54.3 | 91 | lat 91 is outside -90 to 90
      54.3 | "north" | lat 'north' is not a number
      54.3 | null | lat is missing
      3000.5 | 1e999 | alt_m Infinity is outside
      "k/1" | " " | track_id ' ' is empty
      "k/1" | true | track_id is true, not a number or a string
      "air" | "space" | domain 'space' is not one of unknown, air, land, sea
      Żuraw | a\\u0000 | disallowed character U+0000
      Żuraw | \\ud800 | disallowed character U+D800
      "extra" | "lat":1,"extra" | lat occurs twice
      1799832600000 | "2027-01-13T09:30:00" | has no time zone
      [1] | [[[[[[[[[[[[[[[[1]]]]]]]]]]]]]]]] | nesting depth
      }} | } | invalid JSON
      }} | }}{} | more than one JSON value
      """)
  void badNdjsonLineIsNamedAndAffectsNoOther(
      String original, String replacement, String expectedDetail) throws IOException {
    List<ParsedReport> reports =
        readAll(
            new NdjsonReportReader(
                toStream(
                    "\uFEFF" + JSON + "\r\n\n" + JSON.replace(original, replacement) + "\n" + JSON),
                TimeParser.DEFAULT));
    assertThat(reports).hasSize(3).startsWith(EXPECTED).endsWith(EXPECTED);
    assertThat(((ParsedReport.Invalid) reports.get(1)).detail())
        .startsWith("line 3: ")
        .contains(expectedDetail);
  }

  @Test
  void otherFormatReadAsNdjsonNamesItsType() throws IOException {
    assertThat(ReadResult.readNdjson(HEADER, "").getOnlyError())
        .contains("CSV needs the type text/csv");
    assertThat(ReadResult.readNdjson("{\"reports\":[" + JSON + "]}", "").getOnlyError())
        .contains("needs the type application/json");
  }

  @Test
  void lineLimitIsExact() throws IOException {
    String longest =
        JSON + " ".repeat(LineReader.MAX_LINE_BYTES - JSON.getBytes(StandardCharsets.UTF_8).length);
    List<ParsedReport> reports =
        readAll(
            new NdjsonReportReader(
                toStream(longest + "\r\n" + longest + " \r\n" + longest), TimeParser.DEFAULT));
    assertThat(reports)
        .containsExactly(
            EXPECTED,
            new ParsedReport.Invalid(
                null, "line 2: the line is longer than the limit of 16384 bytes"),
            EXPECTED);
  }

  @Test
  void jsonArrayContinuesAfterABadElementButNotAfterASyntaxError() throws IOException {
    assertThat(
            readAll(
                new JsonReportReader(
                    toStream("[\n" + JSON + ", [1], 5," + JSON + "]"), TimeParser.DEFAULT)))
        .hasSize(4)
        .startsWith(EXPECTED)
        .endsWith(EXPECTED);
    assertThatThrownBy(
            () -> readAll(new JsonReportReader(toStream("[" + JSON + ","), TimeParser.DEFAULT)))
        .isInstanceOf(MalformedInputException.class)
        .hasMessageStartingWith("report 2: invalid JSON");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "\n" + ROW,
        "\uFEFF" + HEADER + "\r\n" + ROW + "\r\n",
        HEADER + "\r" + ROW + "\r",
        "Radar export, \"site 4\n\n" + HEADER + "\n,,,\n\n" + ROW + ",,\n" + HEADER,
        "sep=;\nTrack ID;Observed At;Latitude;LON;Alt (m);Course Deg;Domain;Label\nk/1;13.01.2027 10:30:00 +01:00;54,3;-18,6;3.000,5;90;AIR;Żuraw",
        "label\tnote\ttrack_id\tobserved_ms\tlat\tlon\talt_m\tcourse_deg\tdomain\nŻuraw\ta,b\tk/1\t1,799,832,600,000\t54.3\t\u221218.6\t3,000.5\t9E1\tair",
        HEADER
            + "\n\"k/1\", \"1/13/2027 9:30 AM UTC\",\"54,3\",\"-18,6\",\"3 000,5\",N/A, 90 ,air,\"Żuraw\""
      })
  void csvSpellingsGiveTheSameReport(String text) throws IOException {
    assertThat(readCsv(text)).containsExactly(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      1799832600000 | 01/02/2027 09:30Z | can mean 2027-02-01 or 2027-01-02
      1799832600000 | 1.79983E+12 | has lost digits
      1799832600000 | 2027-02-30T09:30:00Z | has no valid date
      54.3,-18.6,3000.5 | 54,-18,"3,000" | alt_m '3,000' is ambiguous
      54.3,-18.6,3000.5 | "54,3",-18,3.000 | alt_m '3.000' is ambiguous
      54.3 | 54,3 | the row has 10 cells
      54.3 | 54.3d | lat '54.3d' is not a number
      Żuraw | "Żuraw | unbalanced quote
      """)
  void ambiguousCsvRowIsNamedAndAffectsNoOther(
      String original, String replacement, String expectedDetail) throws IOException {
    List<ParsedReport> reports =
        readCsv(HEADER + "\n" + ROW.replace(original, replacement) + "\n" + ROW);
    assertThat(reports).hasSize(2).endsWith(EXPECTED);
    assertThat(((ParsedReport.Invalid) reports.get(0)).detail())
        .startsWith("line 2: ")
        .contains(expectedDetail);
  }

  @Test
  void quotedCellCanSpanLinesButUnbalancedQuotesJoinNoRows() throws IOException {
    String header = HEADER + ",notes\n";
    assertThat(readCsv(header + ROW + ",\"first\r\n\r\n\"\"third\"\"\nlast\"\n" + ROW))
        .containsExactly(EXPECTED, EXPECTED);
    assertThat(readCsv(header + ROW + ",\"open\n" + ROW + "\n" + ROW + ",\"open\n" + ROW))
        .containsExactly(
            new ParsedReport.Invalid(null, "line 2: the row has an unbalanced quote"), EXPECTED,
            new ParsedReport.Invalid(null, "line 4: the row has an unbalanced quote"), EXPECTED);
  }

  @Test
  void dittoMarksJoinNoRows() throws IOException {
    String header = HEADER + ",notes\n";
    assertThat(readCsv(header + ROW + ",\"\n" + ROW + ",truck\n" + ROW + ",\"\n"))
        .containsExactly(
            new ParsedReport.Invalid(null, "line 2: the row has an unbalanced quote"),
            EXPECTED,
            new ParsedReport.Invalid(null, "line 4: the row has an unbalanced quote"));
    assertThat(readCsv(header + ROW + ",\"first\n" + "word,".repeat(20) + "\"\n"))
        .containsExactly(EXPECTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Lat,Long,Lat Dir,Side | 54.3,18.6,N,W | column 6 holds a hemisphere
          Lat Deg,Lat Min,Lon Deg,Lon Min | 54,18.0,18,36.0 | column 'Lat Min' holds a part
          Lat,Min,Lon,Min | -34,36.0,-58,24.0 | columns 4 and 6 can hold the coordinates' minutes
          Latitude,,Longitude, | -34,36.0,-58,0 | columns 4 and 6 can hold the coordinates' minutes
          lat_deg,lon_deg,lat_m,lon_m | -34,-58,36.0,24.0 | column 'lat_m' holds a part
          lat,N/S,lon,E/W | 34.6,S,58.4,O | is not E or W
          lat,N/S,lon,E/W | 34.6,Sur,58.4,W | is not N or S
          lat,N/S,lon,E/W | 34.6,-,58.4,W | can be a sign or an empty cell; write N or S
          lat,N/S,lon,E/W | 34.6,N,58.4,- | can be a sign or an empty cell; write E or W
          lat,N/S,lon,E/W | 34.6,,58.4,\u2212 | can be a sign or an empty cell
          lat,ns,lon,ew | 34.6,-,58.4,- | can be a sign or an empty cell
          lat,ns,lon,ew | 34.6,,58.4,- | can be a sign or an empty cell
          lat,ns,lon,ew | 34.6,N,58.4,- | can be a sign or an empty cell
          lat,lon,lon_hemisphere | 34.6,58.4,- | can be a sign or an empty cell
          lat,N/S,lon,E/W | 34.6,+,58.4,+ | is not N or S
          lat,lon,hem1,hem2 | 34.6,58.4,S,W | columns 5 and 6 hold the coordinates' hemispheres
          lon,lat,hem1,hem2 | 58.4,34.6,W,N | columns 6 and 5 hold the coordinates' hemispheres
          """)
  void unreadPartOfACoordinateIsRefused(String names, String cells, String expectedDetail)
      throws IOException {
    assertThat(readCsv("id,time," + names + "\na,1799832600," + cells + "\n"))
        .singleElement()
        .isInstanceOf(ParsedReport.Invalid.class)
        .asString()
        .contains(expectedDetail);
  }

  @Test
  void longDirIsAHemisphereAndAMinimumIsNoPartOfACoordinate() throws IOException {
    assertThat(
            readCsv("id,time,Lat,Long,Lat Dir,Long Dir,lat_min\na,1799832600,54.3,18.6,N,W,54\n"))
        .singleElement()
        .returns(-18.6, report -> ((SensorReport) report).longitudeDegrees());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lat,N/S,lon,E/W | 34.6,S.,58.4,W. | -58.4
          lat,lon,ns | 34.6,58.4,sensors | 58.4
          lat,lon,EW | 34.6,58.4,- | 58.4
          lat,ns,lon,ew | 34.6,500,58.4,- | 58.4
          lat,N/S,lon,E/W | -34.6,-,-58.4,- | -58.4
          lat,N/S,lon,E/W | 0,-,58.4,W | -58.4
          lat,lon,ew | 34.6,58.4,Y | 58.4
          lat,N/S,lon,E/W | 34.6,N/A,58.4,N/A | 58.4
          lat,lat_error,lon,lon_error | 34.6,3,58.4,3 | 58.4
          lat,Min,lon,Min | 34,0,58,0.0 | 58
          lat,lon,count,total | 34,58,3,4 | 58
          """)
  void otherCellsBesideTheCoordinatesAreAccepted(String names, String cells, double longitude)
      throws IOException {
    assertThat(readCsv("id,time," + names + "\na,1799832600," + cells + "\n"))
        .singleElement()
        .returns(longitude, report -> ((SensorReport) report).longitudeDegrees());
  }

  @Test
  void minusSignInAHemisphereColumnIsNotReadAsNorth() throws IOException {
    assertThat(readCsv("id,time,lat,N/S,lon,E/W\na,1799832600,54.1,-,18.1,-\n"))
        .as("rows with minus signs")
        .noneMatch(report -> report instanceof SensorReport saved && saved.latitudeDegrees() > 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lat,lon,category,sector | 54.1,18.1,S,E",
        "lat,lat_err,lon,lon_err | 54.0,5,18.0,5"
      })
  void refusalOfColumnsThatResemblePartsOfCoordinatesNamesAWorkingRemedy(String names, String cells)
      throws IOException {
    String table = "id,time," + names + "\na,1799832600," + cells + "\n";
    String remedy =
        ReadResult.readCsv(table).getOnlyError().replaceFirst(".*\\(--columns\\) to '(.*)'", "$1");

    assertThat(ReadResult.readCsv(table, remedy).getOnlyReport().latitudeDegrees())
        .isBetween(54.0, 54.1);
  }

  @Test
  void rowsBelowAHeaderThatContinuesARowAreRefusedIfItMovesACoordinate() throws IOException {
    String table = "id,time,lat,lon\na,1799832600,10,20";
    assertThat(readCsv(table + table + "\n")).last().isInstanceOf(SensorReport.class);
    assertThat(readCsv(table + "id,time,lon,lat\nb,1799832600,20,10\n"))
        .last()
        .asString()
        .contains("line 2 ends with a header");
  }

  @Test
  void rowsBelowAnIncompleteHeaderWithOtherCoordinatesAreRefused() throws IOException {
    String table = HEADER + "\n" + ROW + "\n";
    var reports = readCsv(table + "Kennung,time,lon,lat\nb,1799832600000,18.6,54.3\n" + table);

    assertThat(reports).hasSize(4).startsWith(EXPECTED).endsWith(EXPECTED);
    assertThat(reports.get(2))
        .asString()
        .contains("the header in line 3 lacks the columns track_id");
  }

  @Test
  void unusableCsvHeaderNamesTheColumn() {
    assertThatThrownBy(() -> readCsv("track_id,lat,lon\n1,2,3"))
        .hasMessageEndingWith("with the columns observed_at");
    assertThatThrownBy(() -> readCsv(HEADER + ",Latitude"))
        .hasMessageContaining("two columns for lat");
    assertThatThrownBy(() -> readCsv(HEADER.replace("speed_mps", "Speed")))
        .hasMessageContaining("'Speed' states no unit");
  }

  @Test
  void optionsResolveZoneAndDateOrder() {
    TimeParser parser = new TimeParser(ZoneId.of("Europe/Warsaw"), TimeParser.DateOrder.DMY);
    assertThat(parser.parseMillis("01/02/2027 10:30"))
        .isEqualTo(Instant.parse("2027-02-01T09:30:00Z").toEpochMilli());
    assertThatThrownBy(() -> parser.parseMillis("2027-10-31 02:30"))
        .hasMessageContaining("clock change");
  }

  @Test
  void mutatedInputCausesOnlyDeclaredErrors() throws IOException {
    Random random = new Random(1);
    List<String> samples =
        List.of(
            JSON,
            "[" + JSON + "]",
            HEADER + "\n" + ROW.replace("1799832600000", "2027-01-13T09:30:00.5+01:00"));
    byte[] alphabet = "\0\n\r\",;:.-+e09[]{}\\ ".getBytes(StandardCharsets.US_ASCII);
    int readCount = 0;
    for (int round = 0; round < 15_000; round++) {
      byte[] bytes = samples.get(round % 3).getBytes(StandardCharsets.UTF_8);
      for (int count = 0; count <= round % 4; count++) {
        bytes[random.nextInt(bytes.length)] =
            random.nextBoolean()
                ? (byte) random.nextInt()
                : alphabet[random.nextInt(alphabet.length)];
      }
      InputStream input = new ByteArrayInputStream(bytes);
      try {
        readCount +=
            readAll(
                    switch (round % 3) {
                      case 0 -> new NdjsonReportReader(input, TimeParser.DEFAULT);
                      case 1 -> new JsonReportReader(input, TimeParser.DEFAULT);
                      default ->
                          new CsvReportReader(input, StandardCharsets.UTF_8, TimeParser.DEFAULT);
                    })
                .size();
      } catch (MalformedInputException exception) {
        assertThat(exception.getMessage()).isNotBlank();
      }
    }
    assertThat(readCount).isGreaterThan(5000);
  }

  private static List<ParsedReport> readCsv(String text) throws IOException {
    return ReadResult.readCsv(text).reports();
  }

  private static List<ParsedReport> readAll(ReportReader reader) throws IOException {
    return ReadResult.readAll(reader).reports();
  }
}
