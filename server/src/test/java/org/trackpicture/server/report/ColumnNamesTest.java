package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trackpicture.server.report.ReadResult.readCsv;
import static org.trackpicture.server.report.ReadResult.readNdjson;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;

/** Names, units and spellings, which must mean the same in a CSV header and in JSON keys. */
class ColumnNamesTest {
  private static final String JSON_START =
      "{\"track_id\":7,\"observed_at\":1799832600000,\"lat\":54,\"lon\":18";

  @ParameterizedTest
  @CsvSource({
    "SOG, 10, speed 5.14",
    "SOG, 102.3, speed NaN",
    "Speed (m/s), 10, speed 10.00",
    "speedKts, 10, speed 5.14",
    "Ground Speed [km/h], 36, speed 10.00",
    "speed_mph, 100, speed 44.70",
    "alt_ft, 10000, alt 3048.0 speed",
    "Altitude (km), 1.5, alt 1500.0",
    "Baro Altitude (feet), 10000, alt 3048.0 pressure",
    "alt_m, 10000 ft, alt 3048.0",
    "SOG, 36km/h, speed 10.00",
    "COG, 90, course 90.0",
    "Course (°), 90°, course 90.0",
    "Heading (mils), 1600, course 90.0",
    "Heading, 511, course NaN",
    "Call Sign, VIPER1, VIPER1",
    "Domain, Ground, LAND"
  })
  void aliasAndUnitAreRead(String name, String value, String expected) throws IOException {
    ReadResult result = readExtraValue(name, value, "");
    assertThat(result.formatRecords())
        .singleElement()
        .asString()
        .startsWith("7 ")
        .contains(expected);
    assertThat(result.ignoredNames()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "HOSTILE, HOSTILE",
    "Assumed Friend, ASSUMED_FRIEND",
    "S, SUSPECT",
    "Unknown, UNKNOWN"
  })
  void hostilityIsTheAffiliation(String value, Affiliation expected) throws IOException {
    assertThat(readExtraValue("hostility", value, "").getOnlyReport().affiliation())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(value = ReportField.class, mode = EnumSource.Mode.EXCLUDE, names = "ICAO_ADDRESS")
  void everyFieldIsFoundByItsOwnName(ReportField field) {
    assertThat(ColumnNames.findColumn(field.publicName))
        .returns(field, Column::field)
        .returns(false, Column::lacksUnit);
  }

  @ParameterizedTest
  @ValueSource(strings = {"speed", "Altitude", "velocity", "Speed (Mach)", "Alt (ft AGL)"})
  void valueWithoutAKnownUnitIsRefusedUntilItIsMapped(String name) throws IOException {
    String expected = "'" + name + "' states no unit";
    assertThatThrownBy(() -> readExtraValue(name, "10", "")).hasMessageContaining(expected);
    assertThat(readNdjson(JSON_START + ",\"" + name + "\":10}", "").getOnlyError())
        .contains(expected, "'" + name + "=FIELD'");

    assertThat(readExtraValue(name, "36", name + "=speed_kmh").formatRecords().get(0))
        .contains("speed 10.00");
    assertThat(readExtraValue(name, "36", name + "=ignore").ignoredNames()).containsExactly(name);
  }

  @Test
  void keysBesideTheApiKeysAreIgnoredAndNamed() throws IOException {
    ReadResult result =
        readNdjson(
            JSON_START
                + ",\"speed\":20,\"speed_mps\":10,\"latitude\":1,\"id\":2,\"time\":3,\"name\":{},\"squawk\":\"7000\",\"seen_pos\":9}",
            "");
    assertThat(result.formatRecords())
        .containsExactly(
            "7 2027-01-13T09:30:00Z 54.000 18.000 alt NaN speed 10.00 course NaN null null");
    assertThat(result.ignoredNames())
        .containsExactlyInAnyOrder("speed", "latitude", "id", "time", "name", "seen_pos");
  }

  @Test
  void columnWithoutANameIsNamedByItsNumber() throws IOException {
    assertThat(readCsv(",id,time,lat,lon,Notes,\n0,a,1799832600,54,18,,").ignoredNames())
        .containsExactly("Notes", "column 1");
  }

  @Test
  void jsonNanIsAnOmittedValue() throws IOException {
    assertThat(
            readNdjson(JSON_START + ",\"alt_m\":NaN,\"sog\":NaN,\"label\":NaN}", "")
                .getOnlyReport())
        .isEqualTo(readNdjson(JSON_START + "}", "").getOnlyReport());
  }

  @Test
  void ignoredNamesAreBounded() throws IOException {
    String text =
        IntStream.range(0, 2_000)
            .mapToObj(index -> JSON_START + ",\"key" + index + "\":1}")
            .collect(Collectors.joining("\n"));
    assertThat(readNdjson(text, "").ignoredNames()).hasSize(65).endsWith("key63", "...");
  }

  @ParameterizedTest
  @CsvSource({
    "observed_at, 1799832600.25",
    "observed_at, 1799832600250",
    "timestamp, 1799832600250000",
    "Time, 1799832600250000000",
    "time_s, 1799832600.25",
    "Time (UTC), 2027-01-13 09:30:00.250",
    "Date, 20270113T103000.25+0100"
  })
  void timeIsReadInAnyUnit(String name, String value) throws IOException {
    SensorReport report = readCsv("id,lat,lon," + name + "\na,54,18," + value).getOnlyReport();
    assertThat(report.observedAtMillis()).isEqualTo(1799832600250L);
    String json = NumberParser.isNumber(value) ? value : '"' + value + '"';
    assertThat(
            readNdjson("{\"id\":\"a\",\"lat\":54,\"lon\":18,\"" + name + "\":" + json + "}", "")
                .reports())
        .containsExactly(report);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Date,Time (UTC) | 13.01.2027,09:30 | 1799832600000",
        "time_utc | 20270113093000 | 1799832600000",
        "Time (s) | 1.5 | 1500",
        "observed_at | 1500 | 1500"
      })
  void splitCompactAndRelativeTimesAreRead(String names, String values, long expectedMillis)
      throws IOException {
    assertThat(
            readCsv("id,lat,lon," + names + "\na,54,18," + values)
                .getOnlyReport()
                .observedAtMillis())
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"54.51S | W 18.5", "54°30'36\"S | 018°30.0'W", "S 54 30 36 | -18,5°"})
  void coordinatesCanHaveAHemisphereAndMinutes(String latitude, String longitude)
      throws IOException {
    assertThat(
            readCsv("id;time;lat;lon\na;1799832600;" + latitude + ";" + longitude)
                .formatRecords()
                .get(0))
        .contains(" -54.510 -18.500 ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          id,time,lat,lon | a,12,54,18 | '12' is no Unix time from 1980 to 2199, so its unit is unknown
          id,observed_at,lat,lon | a,46400.4,54,18 | '46400.4' is no Unix time
          id,time,lat,lon | a,1799832600,18E,54N | lat '18E' is neither a number nor degrees
          id,time,lat,lon | a,1799832600,54 3,18 | lat '54 3' is neither a number nor degrees
          id,time,lat,lon | a,1799832600,5430N,18 | lat '5430N' is not a number
          id,time,lat,lon,COG | a,1799832600,54,18,400 | course_deg 400 is outside 0 to 360 (read from the column 'COG')
          mmsi,time,lat,lon | 2.19E+08,1799832600,54,18 | mmsi '2.19E+08' is not a whole number
          mmsi,time,lat,lon | 219000001,17998 | the row has 2 of the header's 4 cells
          id,time,lat,lon,accuracy_m | a,1799832600,54,18,-1 | accuracy_m -1 is outside 0 to
          id,time,lat,lon,cot_type | a,1799832600,54,18,t-x-d-d | cot_type 't-x-d-d' is not a CoT type
          id,time,lat,lon,cot_type,cot_detail | a,1799832600,54,18,b-a-g,<remarks> | cot_detail '<remarks>' is invalid
          id,time,lat,lon,cot_type,cot_detail | a,1799832600,54,18,b-a-g,</detail></event> | closes an event element
          id,time,lat,lon,cot_type,cot_detail | a,1799832600,54,18,a-f-G,<remarks/> | needs the cot_type of an alert
          id,time,lat,lon,cot_type,affiliation | a,1799832600,54,18,a-h-G,friend | means hostile, but the report says friend
          """)
  void refusalNamesItsCause(String header, String row, String expected) throws IOException {
    assertThat(readCsv(header + "\n" + row).formatRecords())
        .singleElement()
        .asString()
        .startsWith("line 2: ")
        .contains(expected);
  }

  @Test
  void mappingReadsAForeignHeader() throws IOException {
    String text = "Kennung;Zeit;Breite;Länge;Höhe\n219000001;90;54,5;18,5;1000";
    assertThatThrownBy(() -> readCsv(text))
        .hasMessageContaining("to read one of 'Kennung', 'Zeit'");
    assertThat(
            readCsv(text, "kennung=mmsi, Zeit=time_s,Breite=lat,Länge=lon,Höhe=alt_ft")
                .formatRecords())
        .containsExactly(
            "mmsi:219000001 1970-01-01T00:01:30Z 54.500 18.500 alt 304.8 speed NaN course NaN SEA null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "Fahrt | is not COLUMN=FIELD",
        "speed_kt=Fahrt | does not end with a field and its unit",
        "Fahrt=speed | does not end with a field and its unit",
        "Fahrt=sog,fahrt=cog | maps its column a second time",
        "Farht=sog | maps 'Farht', which the CSV header lacks"
      })
  void wrongMappingIsRejected(String mapping, String expected) {
    assertThatThrownBy(() -> readExtraValue("Fahrt", "1", mapping)).hasMessageContaining(expected);
  }

  @Test
  void alertDetailIsWrittenAnew() throws IOException {
    String json =
        JSON_START
            + ",\"cot_type\":\"b-r-f-h-c\",\"cot_detail\":\"<!-- x --><_medevac_ urgent='2'></_medevac_>\"}";
    assertThat(readNdjson(json, "").getOnlyReport().quality().cotDetail())
        .isEqualTo("<_medevac_ urgent=\"2\"/>");
  }

  @Test
  void qualityAndCotTypeAreRead() throws IOException {
    SensorReport report =
        readNdjson(
                JSON_START
                    + ",\"alt_m\":900,\"alt_reference\":\"pressure\",\"accuracy_m\":45,\"alt_accuracy_m\":100,\"speed_accuracy_mps\":2.5,\"course_accuracy_deg\":1.5,\"valid_s\":120,\"undated\":true,\"cot_type\":\"a-s-A-C-F\"}",
                "")
            .getOnlyReport();
    assertThat(report.quality())
        .isEqualTo(new Quality(new Accuracy(45, 100, 2.5, 1.5), 120, true, true, ""));
    assertThat(report.description())
        .isEqualTo(new Description(Domain.AIR, Affiliation.SUSPECT, null, "a-s-A-C-F"));
    assertThat(
            readCsv(
                    """
                    track_id,observed_at,lat,lon,alt_m,alt_reference,accuracy_m,Alt accuracy (km),speed_accuracy_mps,course_accuracy_deg,Valid (min),undated,CoT type
                    7,1799832600000,54,18,900,Pressure,45,0.1,2.5,1.5,2,TRUE,a-s-A-C-F
                    """)
                .reports())
        .containsExactly(report);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "\u00A0", "\u200B\u200D", "\uFEFF", "\u3164", "\uFE0F"})
  void invisibleLabelLeavesTheNameUnchanged(String label) throws IOException {
    assertThat(readExtraValue("label", label, "").getOnlyReport().label()).isNull();
    assertThatThrownBy(() -> ReportFields.checkLabel(label))
        .hasMessageContaining("has no visible character");
  }

  /** Reads a minimal report with one more value, and checks that CSV and NDJSON agree. */
  private static ReadResult readExtraValue(String name, String value, String mapping)
      throws IOException {
    ReadResult result =
        readCsv(
            "track_id,observed_at,lat,lon," + name + "\n7,1799832600000,54,18," + value, mapping);
    String member = JSON_START + ",\"" + name + "\":";
    assertThat(readNdjson(member + '"' + value + "\"}", mapping)).isEqualTo(result);
    if (NumberParser.isNumber(value)) {
      assertThat(readNdjson(member + value + "}", mapping)).isEqualTo(result);
    }
    return result;
  }
}
