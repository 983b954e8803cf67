package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trackpicture.server.report.ReadResult.readCsv;
import static org.trackpicture.server.report.ReadResult.readJson;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;

/**
 * The identities, placeholders and qualifiers in other programs' tables. The objects are
 * fictitious.
 */
class ProducerTableTest {
  private static final String TRACCAR =
      """
      id,deviceId,protocol,fixTime,valid,latitude,longitude,altitude,speed,course,accuracy
      900,7,osmand,2027-01-13T09:30:00Z,true,54.1,18.2,12.0,20.0,0.0,0.0
      901,7,osmand,2027-01-13T09:30:05Z,false,0,0,0,0,0,0
      """;

  @Test
  void traccarRowsBelongToTheirDevice() throws IOException {
    ReadResult result = readCsv(TRACCAR);

    assertThat(result.formatRecords())
        .containsExactly(
            "7 2027-01-13T09:30:00Z 54.100 18.200 alt 12.0 speed 10.29 course 0.0 null null",
            "without_position");
    assertThat(((SensorReport) result.reports().get(0)).quality().accuracy())
        .isEqualTo(Accuracy.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"device_id", "IMEI", "Asset ID", "individual-local-identifier"})
  void idBesideAnObjectsIdNeedsADecision(String name) throws IOException {
    String table = "id,%s,time,lat,lon\n900,7,1799832600,54,18\n".formatted(name);
    String object =
        "{\"id\":900,\"%s\":7,\"time\":1799832600,\"lat\":54,\"lon\":18}".formatted(name);

    assertThatThrownBy(() -> readCsv(table)).hasMessageContaining(name + "=track_id");
    assertThat(readJson(object).getOnlyError()).contains(name + "=track_id");
    assertThat(readCsv(table, name + "=track_id").getOnlyReport().trackId()).isEqualTo("7");
    assertThat(readCsv(table, "id=track_id").getOnlyReport().trackId()).isEqualTo("900");
  }

  @Test
  void fileOmitsANumberOutsideItsRangeWhereasTheApiRefusesIt() throws IOException {
    String table =
        "id,time,lat,lon,speed_mps,course\na,1799832600,54,18,-1,511\nb,1799832600,95,18,-1,0\n";
    List<String> omissions = new ArrayList<>();
    ReadResult result =
        ReadResult.readAll(
            new CsvReportReader(
                ReadResult.toStream(table),
                StandardCharsets.UTF_8,
                TimeParser.DEFAULT,
                ColumnMapping.NONE,
                new OptionalValues(omissions::add)));

    assertThat(result.formatRecords().get(0)).contains("speed NaN course NaN");
    assertThat(omissions)
        .hasSize(2)
        .first()
        .isEqualTo("line 2: speed_mps -1 is outside 0 to 20000");
    assertThat(readCsv(table).reports()).allMatch(ParsedReport.Invalid.class::isInstance);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "type":"mlat","nac_p":9               | 200  | AIR  | 3048
          "mlat":["gs","lat","lon"]             | 200  | AIR  | 3048
          "type":"tisb_trackfile"               | 200  | AIR  | 3048
          "mlat":["gs"],"tisb":[],"nac_p":0     | NaN  | AIR  | 3048
          "type":"adsb_icao","nac_p":8          | 37.8 | AIR  | 3048
          "category":"C2","alt_baro":"ground"   | NaN  | LAND | NaN
          "category":"A3"                       | NaN  | AIR  | 3048
          """)
  void readsbQualifiersApply(String members, double accuracy, Domain domain, double altitude)
      throws IOException {
    SensorReport report =
        readJson(
                "{\"now\":1799832600,\"aircraft\":[{\"hex\":\"a1\",\"lat\":54,\"lon\":18,\"alt_geom\":10000,"
                    + members
                    + "}]}")
            .getOnlyReport();

    assertThat(List.of(report.quality().accuracy().horizontalMetres(), report.altitudeMetres()))
        .containsExactly(accuracy, altitude);
    assertThat(report.domain()).isEqualTo(domain);
  }

  @Test
  void openSkyQualifiersApply() throws IOException {
    SensorReport report =
        readJson(
                """
                {"time":1799832600,"states":[["0a1b2c","","",null,0,4.5,52,150,true,5,90,0,null,160,null,false,2,17]]}
                """)
            .getOnlyReport();

    assertThat(report.quality().accuracy().horizontalMetres()).isEqualTo(200);
    assertThat(report.altitudeMetres()).isNaN();
    assertThat(report.domain()).isEqualTo(Domain.LAND);
  }

  @Test
  void geoJsonPointsAreReports() throws IOException {
    ReadResult result =
        readJson(
            """
            {"type":"FeatureCollection","crs":{"type":"name","properties":{"name":"urn:ogc:def:crs:OGC:1.3:CRS84"}},"features":[
            {"type":"Feature","id":"a","geometry":{"type":"Point","coordinates":[18,54]},
             "properties":{"track_id":"a","observed_at":1799832600000,"lat":1,"lon":2,"domain":"sea","label":"A"}},
            {"type":"Feature","properties":{"time":1799832600},"geometry":{"coordinates":[18,54,30],"type":"Point"},"id":7},
            {"type":"Feature","id":1,"properties":{"id":"c","time":1799832600},"geometry":{"type":"Point","coordinates":[18,54,0]}},
            {"type":"Feature","id":"d","properties":{"time":1799832600},"geometry":{"type":"LineString","coordinates":[[18,54],[19,55]]}}]}
            """);

    assertThat(result.formatRecords())
        .containsExactly(
            "a 2027-01-13T09:30:00Z 54.000 18.000 alt NaN speed NaN course NaN SEA A",
            "7 2027-01-13T09:30:00Z 54.000 18.000 alt 30.0 speed NaN course NaN null null",
            "c 2027-01-13T09:30:00Z 54.000 18.000 alt NaN speed NaN course NaN null null",
            "report 4: geometry 'LineString' is not a Point with a longitude and a latitude");
    assertThat(result.ignoredNames()).isEmpty();
  }

  @Test
  void geoJsonCoordinatesCanBeText() throws IOException {
    ReadResult result =
        readJson(
            """
            {"features":[{"id":"a","properties":{"time":1799832600},
             "geometry":{"type":"Point","coordinates":["18.5",54,"30"]}}]}
            """);

    assertThat(result.formatRecords())
        .containsExactly(
            "a 2027-01-13T09:30:00Z 54.000 18.500 alt 30.0 speed NaN course NaN null null");
  }

  @ParameterizedTest
  @CsvSource({"id, 1001.0, 1001", "id, 1001.5, 1001.5", "track_id, 1001.0, 1001.0"})
  void wholeNumberOfADataFrameIsTheSameId(String column, String cell, String expectedId)
      throws IOException {
    ReadResult result = readCsv(column + ",time,lat,lon\n" + cell + ",1799832600,54,18\n");

    assertThat(result.getOnlyReport().trackId()).isEqualTo(expectedId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"track_id", "device_id"})
  void idThatASpreadsheetHasRoundedIsRefused(String column) throws IOException {
    ReadResult result = readCsv(column + ",time,lat,lon\n3.56938E+14,1799832600,54,18\n");

    assertThat(result.formatRecords()).singleElement().asString().contains("has lost digits");
  }

  @Test
  void projectedGeoJsonIsRefused() {
    assertThatThrownBy(
            () -> readJson("{\"crs\":{\"properties\":{\"name\":\"EPSG:3857\"}},\"features\":[]}"))
        .hasMessageContaining("'EPSG:3857' is not WGS 84");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"'=1+1, =1+1", "''t Hoen, 't Hoen", "'t Hoen, 't Hoen"})
  void formulaGuardIsRemoved(String cell, String expectedLabel) throws IOException {
    assertThat(
            readCsv("id,time,lat,lon,label\na,1799832600,54,18," + cell + "\n")
                .getOnlyReport()
                .label())
        .isEqualTo(expectedLabel);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "hex":"a1","squawk":"7700","lat":54,"lon":18       | SQUAWK_7700
          "hex":"a1","squawk":"1000","emergency":"minfuel"   | MINIMUM_FUEL
          "hex":"a1","emergency":"none","lat":54,"lon":18    |
          "mmsi":970010001,"status":14,"lat":91,"lon":181    | AIS_BEACON
          "id":"a","squawk":"7700","lat":54,"lon":18         |
          """)
  void transpondersDistressSignalIsAnAlert(String members, Distress expected) throws IOException {
    assertThat(Distress.fromAlert(readJson("{\"now\":1799832600," + members + "}").getOnlyReport()))
        .isEqualTo(expected);
  }

  @Test
  void furtherFieldsAreReadFromJsonAndCsv() throws IOException {
    Description expected =
        Description.NONE
            .withValue(Field.EXERCISE, true)
            .withValue(Field.MARKING, "SECRET")
            .withValue(Field.SQUAWK, "0123")
            .withValue(Field.ICAO_ADDRESS, "4b1908");

    assertThat(
            readJson(
                    """
            {"track_id":"a","observed_at":1,"lat":54,"lon":18,"exercise":true,"marking":"SECRET","squawk":"0123","icao_address":"4B1908"}
            """)
                .getOnlyReport()
                .description())
        .isEqualTo(expected);
    assertThat(
            readCsv(
                    "track_id,time,lat,lon,opex,marking,squawk,icao24\na,1799832600,54,18,e-X,SECRET,123,4b1908\n")
                .getOnlyReport()
                .description())
        .isEqualTo(expected);
    assertThat(
            readJson("{\"icao_address\":\"4B1908\",\"observed_at\":1,\"lat\":54,\"lon\":18}")
                .getOnlyReport()
                .trackId())
        .isEqualTo("icao:4b1908");
    assertThat(readCsv("id,time,lat,lon,squawk\na,1799832600,54,18,7800\n").getOnlyError())
        .contains("octal");
  }

  @Test
  void mergedReportsKeepTheStartOfATrackAndNothingFromBeforeIt() throws IOException {
    String header = "id,time,lat,lon,label,new_track\n";
    SensorReport named = readCsv(header + "a,1799832600,54,18,A,\n").getOnlyReport();
    SensorReport first = readCsv(header + "a,1799832600,54,18,,true\n").getOnlyReport();

    assertThat(first.inheritAttributes(named).label()).isNull();
    assertThat(named.inheritAttributes(first).quality().startsTrack()).isTrue();
  }
}
