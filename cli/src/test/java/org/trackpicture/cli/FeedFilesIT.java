package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.SensorMessages.formatCotEvent;
import static org.trackpicture.cli.SensorMessages.formatSbsPosition;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.client.Track;

/** Runs the feed command against real posts. */
class FeedFilesIT {
  private static final long RECORDED_AT = 1_500_000_000_000L;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static FeedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new FeedCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void recordingsOfEveryFormatAreTooOldUnlessTheyAreReplayed() throws Exception {
    Map<String, String> contentsByFile = new TreeMap<>();
    contentsByFile.put(
        "table.txt", "track_id;observed_at;lat;lon\r\ntable;2017-07-14T02:40:00Z;55,5;18\r\n");
    contentsByFile.put(
        "lines.txt",
        "{\"track_id\":\"lines\",\"observed_at\":1500000000000,\"lat\":55.5,\"lon\":18}");
    contentsByFile.put(
        "events.txt",
        "<events>" + formatCotEvent("events", "a-f-G", RECORDED_AT, 55.5) + "</events>");
    contentsByFile.put(
        "air.txt",
        "\"" + formatSbsPosition("B00001", RECORDED_AT, 55.5).strip().replace(",", "\";\"") + "\"");
    for (Map.Entry<String, String> file : contentsByFile.entrySet()) {
      Files.writeString(directory.resolve(file.getKey()), file.getValue());
    }
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("sea.gz")))) {
      output.write(
          ("2017-07-14 02:40:00Z "
                  + SensorMessages.formatAisSentence(SensorMessages.VESSEL_POSITION, 0))
              .getBytes(StandardCharsets.US_ASCII));
    }
    String command = "feed sea.gz " + String.join(" ", contentsByFile.keySet());
    InstalledArchive.Outcome outcome = cluster.archive.runCommand(command);
    assertThat(outcome.exitStatus()).isEqualTo(1);
    assertThat(outcome.output()).contains("5 refused too_old", "add --replay");

    assertThat(cluster.archive.runSuccessfully(command + " --replay")).doesNotContain("refused");
    for (String trackId : List.of("table", "lines", "events", "icao:b00001", "mmsi:219000001")) {
      assertThat(cluster.waitForTrack(trackId).lat()).isEqualTo(55.5);
    }
  }

  @Test
  void zippedExportWithSecondsAndNewestFirstIsReplayedAtItsPace() throws Exception {
    try (ZipOutputStream output =
        new ZipOutputStream(Files.newOutputStream(directory.resolve("export.zip")))) {
      output.putNextEntry(new ZipEntry("export.csv"));
      output.write(
          """
          MMSI,Timestamp,LAT,LON,SOG,VesselName,Draft
          219000012,1500000002,55.5,11,35,LATER,6
          219000011,1500000000,55.5,12,35,EARLIER,6
          """
              .getBytes(StandardCharsets.UTF_8));
    }
    assertThat(cluster.archive.runSuccessfully("feed --replay export.zip"))
        .contains("2 saved", "export.zip: ignored 'Draft'");

    Track later = cluster.waitForTrack("mmsi:219000012");
    assertThat(later).returns("LATER", Track::label).returns(18.0, Track::speedMps);
    assertThat(cluster.waitForTrack("mmsi:219000011").observedAt())
        .isEqualTo(later.observedAt() - 2_000);
  }

  @Test
  void speedWithoutAUnitFailsTheRunUntilItIsMapped() throws Exception {
    Files.writeString(
        directory.resolve("speed.ndjson"),
        "{\"track_id\":4711,\"time\":1500000000,\"lat\":55,\"lon\":18,\"speed\":36,\"hostility\":\"suspect\"}");
    InstalledArchive.Outcome outcome = cluster.archive.runCommand("feed --replay speed.ndjson");
    assertThat(outcome.exitStatus()).isEqualTo(1);
    assertThat(outcome.output()).contains("line 1: the key 'speed' states no unit");

    cluster.archive.runSuccessfully("feed --replay --columns speed=speed_kmh speed.ndjson");
    assertThat(cluster.waitForTrack("4711"))
        .returns(10.0, Track::speedMps)
        .returns("suspect", Track::affiliation);
  }

  @Test
  void fastReplayJudgesPositionsByTheirRecordedTimes() throws Exception {
    StringBuilder table = new StringBuilder("track_id,time_s,lat,lon,domain\n");
    // At least one of these owners is not the post that receives the file.
    for (String owner : List.of("kestrel", "osprey")) {
      table.append("%1$s/ferry,0,54,18,sea\n%1$s/ferry,3600,54.3,18,sea\n".formatted(owner));
    }
    Files.writeString(
        directory.resolve("fast.csv"), table + "jump,0,54,18,sea\njump,1800,60.3,18,sea\n");

    assertThat(cluster.archive.runCommand("feed --speed 3600 fast.csv").output())
        .contains(" 5 saved", " 1 refused implausible; first: jump");
  }

  @Test
  void cotDeletesFollowTheRulesOfALiveFeed() throws Exception {
    long eventMillis = SensorMessages.getTimeBefore(2);
    Files.writeString(
        directory.resolve("deletes.xml"),
        formatCotEvent("unforced", "a-f-G", eventMillis, 55.5)
            + formatDelete("unforced", eventMillis, "")
            + formatCotEvent("outdated", "a-f-G", eventMillis, 55.5)
            + formatDelete("outdated", eventMillis - 60_000, "<__forcedelete/>")
            + formatCotEvent("twice", "a-f-G", eventMillis, 55.5)
            + formatDelete("twice", eventMillis + 1_000, "<__forcedelete/>")
            + formatCotEvent("twice", "a-f-G", eventMillis + 1_500, 55.5)
            + formatDelete("twice", eventMillis + 2_000, "<__forcedelete/>"));

    for (String options : List.of("recorded:", "replayed: --speed 100")) {
      String prefix = options.split(" ", -1)[0];
      assertThat(cluster.archive.runSuccessfully("feed deletes.xml --id-prefix " + options))
          .contains(" 7 saved", " 1 superseded");
      assertThat(cluster.waitForTrack(prefix + "unforced", Track::withdrawn).stale()).isTrue();
      assertThat(cluster.waitForTrack(prefix + "outdated").withdrawn()).isFalse();
      cluster.waitUntilDropped(prefix + "twice");
    }
  }

  private static String formatDelete(String uid, long timeMillis, String detail) {
    return formatCotEvent("delete", "t-x-d-d", timeMillis, 0)
        .replace(
            "<detail>", "<detail><link uid='" + uid + "' relation='none' type='none'/>" + detail);
  }

  @ParameterizedTest
  @CsvSource({"text/csv, csv", "application/geo+json, geojson"})
  void exportIsReadBack(String mediaType, String name) throws Exception {
    Files.writeString(
        directory.resolve("original.csv"),
        "track_id,observed_at,lat,lon,alt_m,speed_mps,course_deg,cot_type,label,accuracy_m,valid_s\n"
            + "%s:1,%d,-54.3,-18.6,762,20,90,a-h-A,\"=A,\"\"B\"\"\",3,120\n"
                .formatted(name, System.currentTimeMillis()));
    cluster.archive.runSuccessfully("feed original.csv");
    Track original = cluster.waitForTrack(name + ":1");
    HttpRequest request =
        HttpRequest.newBuilder(
                cluster.posts.getUrl("osprey").resolve("/v1/tracks?id_prefix=" + name + ":"))
            .header(
                "Authorization",
                "Bearer "
                    + Files.readString(directory.resolve("brigade/clients/viewer.token")).strip())
            .header("Accept", mediaType)
            .build();
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("brigade/ca.pem").toFile())
                .build();
    HttpClient.newBuilder()
        .sslContext(tls.context())
        .build()
        .send(request, HttpResponse.BodyHandlers.ofFile(directory.resolve("export." + name)));

    cluster.archive.runSuccessfully("feed --id-prefix copy- export." + name);
    assertThat(cluster.waitForTrack("copy-" + name + ":1"))
        .returns("=A,\"B\"", Track::label)
        .usingRecursiveComparison()
        .ignoringFields("trackId", "version", "epoch", "owner", "ageMs")
        .isEqualTo(original);
  }

  @Test
  void distressInATableEndsWithItsSignal() throws Exception {
    String row = "{\"hex\":\"%s\",\"now\":%d,\"lat\":55,\"lon\":18,\"squawk\":\"%s\"}\n";
    Files.writeString(
        directory.resolve("distress.ndjson"),
        row.formatted("d1", 1_500_000_000, "7700")
            + row.formatted("d2", 1_500_000_000, "7700")
            + row.formatted("d1", 1_500_000_001, "7700")
            + row.formatted("d2", 1_500_000_001, "1000"));
    cluster.archive.runSuccessfully("feed --replay distress.ndjson");

    assertThat(cluster.waitForTrack("icao:0000d1", Track::alert).lat()).isEqualTo(55);
    assertThat(
            cluster
                .waitForTrack("icao:0000d2", track -> track.version() > 2 && !track.alert())
                .withdrawn())
        .isFalse();
  }
}
