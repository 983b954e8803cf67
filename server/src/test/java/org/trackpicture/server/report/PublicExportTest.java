package org.trackpicture.server.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.report.ReadResult.readCsv;
import static org.trackpicture.server.report.ReadResult.readJson;
import static org.trackpicture.server.report.ReadResult.readNdjson;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The headers and placeholder values are the publishers'; the objects are fictitious. */
class PublicExportTest {
  private static final String VESSEL =
      "mmsi:219000001 2027-02-01T09:30:00Z 55.500 11.250 alt NaN speed 5.14 course 250.5 SEA AURORA";
  private static final String AIRCRAFT =
      "icao:0a1b2c 2027-01-13T09:29:58.500Z 52.250 4.500 alt 3048.0 pressure speed 102.89 course 90.0 AIR TEST12";

  @Test
  void danishMaritimeAuthority() throws IOException {
    ReadResult result =
        readCsv(
            """
            # Timestamp,Type of mobile,MMSI,Latitude,Longitude,Navigational status,ROT,SOG,COG,Heading,IMO,Callsign,Name,Ship type,Cargo type,Width,Length,Type of position fixing device,Draught,Destination,ETA,Data source type,A,B,C,D
            01/02/2027 09:30:00,Class A,219000001,55.5,11.25,Under way using engine,0.0,10.0,250.5,248,Unknown,OXAB2,AURORA,Cargo,,14,93,GPS,6.3,KIEL,,AIS,1,2,3,4
            01/02/2027 09:30:00,Class B,219000002,91.000000,0.000000,Unknown value,,,,,Unknown,Unknown,,Undefined,,,,Undefined,,Unknown,,AIS,,,,
            01/02/2027 09:30:00,Base Station,2190001,55.0,10.0,Unknown value,,,,,Unknown,Unknown,,Undefined,,,,Surveyed,,Unknown,,AIS,,,,
            01/02/2027 09:30:01,SAR Airborne,111219001,56,11,Unknown value,,120.0,,511,Unknown,Unknown,,Undefined,,,,Undefined,,Unknown,,AIS,,,,
            """);
    assertThat(result.formatRecords())
        .containsExactly(
            VESSEL,
            "without_position",
            "ignored",
            "mmsi:111219001 2027-02-01T09:30:01Z 56.000 11.000 alt NaN speed 61.73 course NaN AIR null");
    assertThat(result.ignoredNames()).hasSize(17).contains("Heading", "Callsign", "D");
  }

  @Test
  void danishMaritimeAuthorityWithoutAHeader() throws IOException {
    String row =
        "01/02/2027 09:30:00;Class A;219000001;55,500;11,250;Moored;0,0;10,0;250,5;66;Unknown;;AURORA;Undefined;;;;GPS;4,2;;;AIS\r\n";
    assertThat(readCsv(row + row).formatRecords()).containsExactly(VESSEL, VESSEL);
  }

  @Test
  void marineCadastre() throws IOException {
    String unavailable =
        "mmsi:003669001 2027-02-01T09:30:00Z 40.000 -70.000 alt NaN speed NaN course NaN SEA null";
    assertThat(
            readCsv(
                    """
                    MMSI,BaseDateTime,LAT,LON,SOG,COG,Heading,VesselName,IMO,CallSign,VesselType,Status,Length,Width,Draft,Cargo,TransceiverClass
                    219000001,2027-02-01T09:30:00,55.5,11.25,10.0,-159.1,511.0,AURORA,,OXAB2,70,0,93,14,6.3,70,A
                    3669001,2027-02-01T09:30:00,40,-70,102.3,360.0,12.0,,,WXYZ,,,,,,,B
                    3669001,2027-02-01T09:30:00,40,-70,-0.1,-49.6,511.0,,,,,,,,,,B
                    mmsi,base_date_time,longitude,latitude,sog,cog,heading,vessel_name,imo,call_sign,vessel_type,status,length,width,draft,cargo,transceiver
                    219000001,2027-02-01 09:30:00,11.25,55.5,10.0,250.5,,AURORA,,OXAB2,70,0,93,14,6.3,70,A
                    """)
                .formatRecords())
        .containsExactly(VESSEL, unavailable, unavailable, VESSEL);
  }

  @Test
  void norwegianExports() throws IOException {
    assertThat(
            readCsv(
                    """
                    mmsi;lon;lat;date_time_utc;sog;cog;true_heading;nav_status;rot;message_nr;source
                    219000001;11.25;55.5;2027-02-01 09:30:00;10;250.5;511;0;0;1;g
                    """)
                .formatRecords())
        .containsExactly(VESSEL.replace("AURORA", "null"));
    assertThat(
            readNdjson(
                    """
                    {"courseOverGround":250.5,"altitude":null,"latitude":55.5,"longitude":11.25,"speedOverGround":10,"trueHeading":7,"mmsi":219000001,"name":"AURORA@@@","msgtime":"2027-02-01T09:30:00+00:00"}
                    """,
                    "")
                .formatRecords())
        .containsExactly(VESSEL);
  }

  @Test
  void openSkyStatesAreDatedByTheirPosition() throws IOException {
    ReadResult result =
        readCsv(
            """
            time,icao24,lat,lon,velocity,heading,vertrate,callsign,onground,alert,spi,squawk,baroaltitude,geoaltitude,lastposupdate,lastcontact
            1799832600,0a1b2c,52.25,4.5,102.889,90.0,0.0,TEST12  ,False,False,False,1000,3048.0,3100.0,1799832598.5,1799832599.9
            1799832610,0a1b2c,52.25,4.5,102.889,90.0,0.0,????????,False,False,False,1000,,3100.0,1799832598.5,1799832599.9
            1799832610,0a1b2d,,,,,,,False,False,False,,,,,1799832609.1
            """);
    assertThat(result.formatRecords())
        .containsExactly(
            AIRCRAFT,
            AIRCRAFT.replace("3048.0 pressure", "3100.0").replace("TEST12", "null"),
            "without_position");
    assertThat(result.ignoredNames()).contains("spi", "geoaltitude");
  }

  @Test
  void openSkyApiResponse() throws IOException {
    JsonReportReader reader =
        new JsonReportReader(
            ReadResult.toStream(
                """
                {"time":1799832600,"states":[
                 ["0a1b2c","TEST12  ","Nowhere",1799832598.5,1799832599,4.5,52.25,3048,false,102.889,90,0,[7],3100,"1000",false,0]]}
                """),
            TimeParser.DEFAULT);
    assertThat(ReadResult.readAll(reader).formatRecords()).containsExactly(AIRCRAFT);
    assertThat(reader.getPositionAgeMillis()).isEqualTo(1_500);
  }

  @Test
  void trafficLibrary() throws IOException {
    assertThat(
            readCsv(
                    """
                    timestamp,icao24,latitude,longitude,groundspeed,track,vertical_rate,callsign,altitude,geoaltitude,last_position
                    2027-01-13 09:30:00+00:00,0a1b2c,52.25,4.5,200.0,90.0,0.0,TEST12,10000.0,10100.0,2027-01-13 09:29:58.500000+00:00
                    """)
                .formatRecords())
        .containsExactly(AIRCRAFT);
  }

  @Test
  void aircraftJsonOfReadsbAndDump1090() throws IOException {
    assertThat(
            readJson(
                    """
                    { "now" : 1799832600.0, "messages" : 5, "aircraft" : [
                      {"hex":"0a1b2c","flight":"TEST12  ","alt_baro":10000,"alt_geom":10100,"gs":200,"track":90,"true_heading":85,"lat":52.25,"lon":4.5,"seen_pos":1.5,"mlat":[],"seen":0.1},
                      {"hex":"~00000f","alt_baro":"ground","lat":52,"lon":4,"seen_pos":0,"seen":0},
                      {"hex":"0a1b2d","alt_baro":3000,"seen":2}]}
                    { "now" : 1799832601.0, "aircraft" : [
                      {"hex":"0a1b2c","flight":"TEST12  ","altitude":10000,"speed":200,"track":90,"lat":52.25,"lon":4.5,"seen_pos":2.5,"seen":1}], "total": 1}
                    """)
                .formatRecords())
        .containsExactly(
            AIRCRAFT,
            "adsb:00000f 2027-01-13T09:30:00Z 52.000 4.000 alt NaN speed NaN course NaN AIR null",
            "without_position",
            AIRCRAFT);
  }

  @Test
  void snapshotWhoseTimeFollowsItsAircraft() throws IOException {
    String snapshot =
        """
        {"ac":[{"hex":"0a1b2c","flight":"TEST12","alt_baro":10000,"gs":200,"track":90,"lat":52.25,"lon":4.5,"mlat":[],"seen_pos":1.5}],"now":1799832600000,"total":1}
        """;
    assertThat(readJson(snapshot + snapshot).formatRecords()).containsExactly(AIRCRAFT, AIRCRAFT);
  }

  @Test
  void flightradar24() throws IOException {
    assertThat(
            readCsv(
                    """
                    Timestamp,UTC,Callsign,Position,Altitude,Speed,Direction
                    1799832600,2027-01-13T09:30:00Z,TEST12,"52.25,4.5",10000,200,90
                    1799833600,2027-01-13T09:46:40Z,TEST12,"52.25,5.5",0,0,90
                    """)
                .formatRecords())
        .containsExactly(
            "TEST12 2027-01-13T09:30:00Z 52.250 4.500 alt 3048.0 pressure speed 102.89 course 90.0 AIR TEST12",
            "TEST12 2027-01-13T09:46:40Z 52.250 5.500 alt NaN speed 0.00 course 90.0 AIR TEST12");
  }

  @Test
  void ownTrackIdTurnsEveryDialectOff() throws IOException {
    ReadResult result = readCsv("mmsi,track_id,time,lat,lon\n219000001,k/1,1799832600,54,18");
    assertThat(result.getOnlyReport().trackId()).isEqualTo("k/1");
    assertThat(result.getOnlyReport().domain()).isNull();
    assertThat(result.ignoredNames()).containsExactly("mmsi");
  }
}
