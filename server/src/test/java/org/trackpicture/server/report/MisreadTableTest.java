package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.report.ReadResult.readCsv;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that must give their sensor's values or an error, and never other values. */
class MisreadTableTest {
  private static final String AIS_HEADER = "mmsi,timestamp,lat,lon,sog,cog,name\n";

  @Test
  void lastRowThatIsCutShortIsRefused() throws IOException {
    String table = AIS_HEADER + "219000002,1800000000,54.31,1";
    assertThat(readCsv(table).getOnlyError()).contains("line 2", "4 of the header's 7 cells");
    assertThat(readCsv(table + "\n").getOnlyReport().longitudeDegrees()).isEqualTo(1);
    assertThat(readCsv(table + ",").getOnlyReport().longitudeDegrees()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id;time;lat;lon;alt_ft\na;1800000000;54°18'N;18°30'E;35.000",
        "id,time,lat,lon,alt_ft\na,1800000000,54°18'N,18°30'E,35.000",
        "id;time;lat;lon;alt_ft\na;1800000000;54;18;35.000"
      })
  void pointIsAmbiguousUnlessACoordinateShowsTheDecimalMark(String table) throws IOException {
    assertThat(readCsv(table).getOnlyError()).contains("'35.000' is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id;time;lat;lon;alt_m\na;1800000000;54°18.5'N;18°30'E;35.000",
        "id,time,lat,lon,alt_m\na,1800000000,54,18,35.000"
      })
  void pointIsDecimalIfACoordinateOrTheSeparatorShowsIt(String table) throws IOException {
    assertThat(readCsv(table).getOnlyReport().altitudeMetres()).isEqualTo(35);
  }

  @Test
  void vesselAtZeroZeroHasNoPosition() throws IOException {
    assertThat(readCsv(AIS_HEADER + "219000001,1800000000,0,0,0,0,A").formatRecords())
        .containsExactly("without_position");
  }

  @ParameterizedTest
  @CsvSource({"sog,102.4", "speed_kt,102.3"})
  void unavailableSpeedOfAVesselIsUnknown(String column, String speed) throws IOException {
    String table =
        AIS_HEADER.replace("sog", column) + "219000001,1800000000,54,18," + speed + ",0,A";
    assertThat(readCsv(table).getOnlyReport().speedMetresPerSecond()).isNaN();
  }

  @Test
  void placeholderNameIsNoLabel() throws IOException {
    assertThat(
            readCsv(AIS_HEADER + "219000001,1800000000,54,18,0,0,NO NAME").getOnlyReport().label())
        .isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      lat,N/S,lon,E/W | 33.5,S,70.25,W | -33.5 | -70.25
      lat,lon,lat_dir,lon_dir | 33.5,70.25,north,West | 33.5 | -70.25
      lat,N/S,lon,E/W | -33.5,S,70.25,E | -33.5 | 70.25
      lat,ns,lon,ew | 33.5,500,70.25,jammer | 33.5 | 70.25
      """)
  void hemisphereColumnGivesTheSign(String names, String cells, double latitude, double longitude)
      throws IOException {
    assertThat(readCsv("id,time," + names + "\na,1800000000," + cells).getOnlyReport())
        .returns(latitude, SensorReport::latitudeDegrees)
        .returns(longitude, SensorReport::longitudeDegrees);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      lat,N/S,lon,E/W | -33.5,N,70.25,E | contradicts
      lat,,lon, | 33.5,S,70.25,W | lat_hemisphere and lon_hemisphere
      H1,lat,H2,lon | N,33.5,W,70.25 | lat_hemisphere and lon_hemisphere
      """)
  void hemisphereThatCannotBeAppliedIsRefused(String names, String cells, String expected)
      throws IOException {
    assertThat(readCsv("id,time," + names + "\na,1800000000," + cells).getOnlyError())
        .contains(expected);
  }
}
