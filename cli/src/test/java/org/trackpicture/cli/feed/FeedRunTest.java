package org.trackpicture.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.client.Report;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Runs {@code feed} against a server that records the reports. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FeedRunTest {
  private static final String HEADER = "track_id,time,lat,lon\n";

  @TempDir Path directory;
  private final List<JsonNode> savedReports = new CopyOnWriteArrayList<>();
  private final AtomicInteger unknownCount = new AtomicInteger();
  private final List<Integer> batchSizes = new CopyOnWriteArrayList<>();
  private volatile int unreachableLatitude = -1;
  private final List<Long> nameTimes = new CopyOnWriteArrayList<>();
  private volatile int unavailableAfterCount = -1;
  private final AtomicInteger unavailableCount = new AtomicInteger();
  private String idPrefix = "";
  private long retryMillis = 30_000;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/reports", this::answerReports);
    server.createContext("/v1/names", this::answerName);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void undatedLineOfADatedLogKeepsItsOrder(int speed) throws Exception {
    submitFiles(
        speed,
        writeFile(
            "air.sbs",
            formatSbs(",", 1)
                + formatSbs("2026/05/01,10:00:00", 2)
                + formatSbs("2026/05/01,10:00:05", 3)));
    assertThat(getLatitudesByTime()).isSorted().endsWith(2, 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0 | MSG,3,1,1,4B1908,1,,,,,,1000,,,1,18,,,,,,0
      1 | MSG,3,1,1,4B1908,1,2026/05/01,10:00:00,,,,1000,,,1,18,,,,,,0
      0 | track_id,time,lat,lon~a,1800000000,1,18
      0 | {"track_id":"a","time":1800000000,"lat":1,"lon":18}
      """)
  void lineOfAnOpenPipeIsSubmitted(int speed, String lines) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    FutureTask<Boolean> run = new FutureTask<>(() -> submitFiles(speed, pipe));
    new Thread(run).start();
    try (OutputStream output = new FileOutputStream(pipe.toFile())) {
      output.write((lines.replace('~', '\n') + "\n").getBytes(StandardCharsets.UTF_8));
      Awaitility.await().atMost(Duration.ofSeconds(20)).until(() -> savedReports.size() == 1);
    }
    assertThat(run.get()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1 2 3, 4 5 6", "4 5 6, 1 2 3", "1 2 4, 3 5 6"})
  void filesWithACommonTrackAreOneRecording(String firstMinutes, String secondMinutes)
      throws Exception {
    submitFiles(300, writeTable("1.csv", firstMinutes), writeTable("2.csv", secondMinutes));
    assertThat(getLatitudesByTime()).containsExactly(1, 2, 3, 4, 5, 6);
  }

  @Test
  void filesWithoutACommonTrackRunSideBySide() throws Exception {
    submitFiles(
        1, writeTable("1.csv", "1"), writeFile("2.csv", HEADER + "b,2026-05-01T10:20:00Z,2,18\n"));
    assertThat(savedReports).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2000 2026 2026 2026",
        "2026 2036 2026 2026",
        "2026 2026 2036 2026",
        "2036 2026 2026 2026"
      })
  void wrongDateDoesNotBlockTheLaterLines(String years) throws Exception {
    StringBuilder log = new StringBuilder();
    for (int index = 0; index < 4; index++) {
      log.append(
          formatSbs(years.split(" ", -1)[index] + "/05/01,10:00:0" + index * index, index + 1));
    }
    submitFiles(2, writeFile("air.sbs", log.toString()));
    assertThat(getLatitudesByTime()).endsWith(4);
  }

  @Test
  void singleEarlyRecordDoesNotDelayTheReplay() throws Exception {
    submitFiles(
        1,
        writeFile("a.csv", HEADER + "a,2026-05-01T10:00:00Z,1,18\nb,2026-05-01T02:00:00Z,2,18\n"));
    assertThat(savedReports).hasSize(2);
  }

  @Test
  void severalEarlyRowsInsideATableDoNotDelayTheReplay() throws Exception {
    submitFiles(
        1,
        writeFile(
            "a.csv",
            HEADER
                + "a,2026-05-01T10:00:00Z,1,18\nb,2026-05-01T02:00:00Z,2,18\nb,2026-05-01T02:00:01Z,3,18\n"));
    assertThat(savedReports).hasSize(3);
  }

  @Test
  void retriesDoNotHoldBackOtherTracksPerRequest() throws Exception {
    StringBuilder table = new StringBuilder(HEADER);
    for (int index = 0; index < 32_000; index++) {
      table.append(index).append(",1800000000,").append(index % 10).append(",18\n");
    }
    unreachableLatitude = 0;
    retryMillis = 10_000;
    submitFiles(0, writeFile("a.csv", table.toString()));
    assertThat(savedReports).hasSize(28_800);
  }

  @Test
  void failingTracksDelayNoOtherTrackAndKeepTheirOrder() throws Exception {
    unreachableLatitude = 0;
    FeedSummary summary = new FeedSummary();
    OrderedSubmitter submitter = new OrderedSubmitter(createClient(), summary, 3_600_000);
    List<Long> countsAtOperation = new CopyOnWriteArrayList<>();
    for (int index = 0; index < 100; index++) {
      String trackId = "failing" + index;
      submitter.submitReport(new Report(trackId, 1, 0, 18));
      submitter.submitOperation(
          trackId,
          client -> {
            countsAtOperation.add(
                savedReports.stream()
                    .filter(report -> report.path("track_id").asText().equals(trackId))
                    .count());
            return null;
          });
      submitter.submitReport(new Report(trackId, 2, 1, 18));
      submitter.submitReport(new Report("reachable" + index, 1, 2, 18));
    }

    Awaitility.await().atMost(Duration.ofSeconds(30)).until(() -> savedReports.size() >= 100);
    assertThat(getLatitudesByTime()).containsOnly(2);
    unreachableLatitude = -1;
    submitter.finishSubmission();

    assertThat(summary.getResultCount()).isEqualTo(300);
    assertThat(summary.hasFailures()).isFalse();
    assertThat(countsAtOperation).hasSize(100).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t-x-d-d", "b-a-o-can"})
  void invalidOperationIsOneRefusal(String type) throws Exception {
    server.createContext(
        "/v1/withdrawals",
        exchange -> {
          exchange.sendResponseHeaders(400, -1);
          exchange.close();
        });
    String event =
        "<event version='2.0' uid='a' type='%s' time='%s' start='%<s' stale='2026-05-02T10:00:00Z'><point lat='1' lon='18'/><detail><link uid='a' relation='none' type='none'/></detail></event>";
    String log =
        event.formatted(type, "0001-01-01T00:00:00Z")
            + event.formatted("a-f-G", "2026-05-01T10:00:00Z");

    assertThat(submitFiles(0, writeFile("log", log))).isFalse();
    assertThat(savedReports).hasSize(1);
  }

  @Test
  void overloadBeforeTheFirstResultIsRetried() throws Exception {
    unavailableAfterCount = 0;
    unavailableCount.set(2);
    assertThat(submitFiles(0, writeTable("a.csv", "1"))).isTrue();
  }

  @Test
  void errorThatOutlastsTheRetryPeriodEndsTheRun() throws Exception {
    unavailableAfterCount = 0;
    unavailableCount.set(Integer.MAX_VALUE);
    retryMillis = 0;
    Path file = writeTable("a.csv", "1");
    assertThatThrownBy(() -> submitFiles(0, file)).hasMessageContaining("503");
  }

  @Test
  void rowWithAFutureYearIsRefusedInsteadOfEndingTheReplay() throws Exception {
    StringBuilder table = new StringBuilder(HEADER);
    for (int second = 10; second < 30; second++) {
      table.append(
          "a,%d-05-01T10:00:%dZ,%d,18\n".formatted(second == 11 ? 2036 : 2026, second, second));
    }
    assertThat(submitFiles(20, writeFile("a.csv", table.toString()))).isFalse();
    assertThat(getLatitudesByTime()).isSorted().endsWith(29);
  }

  @Test
  void trackOfTheNextDayIsReplayedWithItsPlausibilityCheck() throws Exception {
    StringBuilder table = new StringBuilder(HEADER + "a,2026-05-02T10:00:00Z,1,18\n");
    for (int index = 0; index < 8; index++) {
      table.append(index).append(",2026-05-01T10:00:00Z,2,18\n");
    }
    assertThat(submitFiles(20, writeFile("a.csv", table.toString()))).isTrue();
    assertThat(savedReports)
        .hasSize(9)
        .allMatch(report -> report.path("replay_speed").asInt() == 20);
  }

  @Test
  void retryPeriodStartsAfterTheFirstAttempt() throws Exception {
    // The client's four attempts take over a second.
    unknownCount.set(4);
    retryMillis = 1_000;
    assertThat(submitFiles(0, writeTable("a.csv", "1"))).isTrue();
  }

  @Test
  void tableThatIsSortedByTrackStartsAtItsEarliestRecord() throws Exception {
    long startMillis = System.currentTimeMillis();
    submitFiles(
        3_600,
        writeFile(
            "a.csv",
            HEADER
                + "a,2026-05-01T10:00:00Z,1,18\nb,2026-05-01T08:00:00Z,2,18\nb,2026-05-01T08:10:00Z,3,18\n"));
    assertThat(savedReports)
        .hasSize(3)
        .allMatch(report -> report.path("observed_at").asLong() >= startMillis);
  }

  @Test
  void unknownResultIsRetriedBeyondTheClientsAttempts() throws Exception {
    unknownCount.set(6);
    assertThat(submitFiles(0, writeTable("a.csv", "1"))).isTrue();
    assertThat(savedReports).hasSize(1);
  }

  @Test
  void firstRequestsFitASlowLink() throws Exception {
    StringBuilder table = new StringBuilder(HEADER);
    for (int index = 0; index < 1_600; index++) {
      table.append(index).append(",1800000000,1,18\n");
    }
    unknownCount.set(40);
    submitFiles(0, writeFile("a.csv", table.toString()));
    assertThat(savedReports).hasSize(1_600);
    assertThat(batchSizes).allMatch(size -> size <= 64);
  }

  @Test
  void aisCatcherLineWithoutCoordinatesGivesItsSentencesPosition() throws Exception {
    submitFiles(
        0,
        writeFile(
            "ais.json",
            """
        {"class":"AIS","rxtime":"20260528202640","mmsi":219000001,"nmea":["!AIVDM,1,1,,A,13@ndh@P1TQBIL0NqRP00?w@0000,0*60"]}
        """));
    assertThat(getLatitudesByTime()).containsExactly(54);
  }

  @Test
  void zipEntryWithAWindowsNameIsRead() throws Exception {
    Path file = directory.resolve("export.zip");
    try (ZipOutputStream output =
        new ZipOutputStream(Files.newOutputStream(file), Charset.forName("IBM437"))) {
      output.putNextEntry(new ZipEntry("Übung.csv"));
      Files.copy(writeTable("a.csv", "1"), output);
    }
    submitFiles(0, file);
    assertThat(savedReports).hasSize(1);
  }

  @Test
  void zipThatIsCutBetweenTwoEntriesIsAnError() throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Path file = directory.resolve("export.zip");
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      output.putNextEntry(new ZipEntry("a.csv"));
      Files.copy(writeTable("a.csv", "1"), output);
      output.closeEntry();
      Files.write(file, bytes.toByteArray());
    }
    assertThatThrownBy(() -> submitFiles(0, file)).hasMessageContaining("cut short");
  }

  @Test
  void fileManagersMetadataInAZipIsSkipped() throws Exception {
    Path file = directory.resolve("export.zip");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(file))) {
      for (String name : List.of(".DS_Store", "logs/._a.csv", "logs/Thumbs.db", "desktop.ini")) {
        output.putNextEntry(new ZipEntry(name));
        output.write(new byte[] {0, 0, 0, 1});
      }
      output.putNextEntry(new ZipEntry("./logs/a.csv"));
      Files.copy(writeTable("a.csv", "1"), output);
    }
    submitFiles(0, file);
    assertThat(savedReports).hasSize(1);
  }

  @Test
  void gzipUnderAnotherNameIsNamedAsTheCause() throws Exception {
    Path file = directory.resolve("export.json");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      Files.copy(writeTable("a.csv", "1"), output);
    }
    assertThatThrownBy(() -> submitFiles(0, file)).hasMessageContaining("compressed with gzip");
  }

  @Test
  void gzipThatIsCutInTheHeaderOfALaterMemberIsAnError() throws Exception {
    Path file = directory.resolve("export.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      Files.copy(writeTable("a.csv", "1"), output);
    }
    Files.write(file, new byte[] {0x1f, (byte) 0x8b, 8}, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> submitFiles(0, file))
        .hasMessageContainingAll("export.csv.gz", "cut short or damaged");
  }

  @Test
  void gapInOneFileIsNotSkippedWhileAnotherFileFillsIt() throws Exception {
    ReplayClock clock = new ReplayClock(1, 2);
    List<Long> submittedTimes = new CopyOnWriteArrayList<>();
    ReplayScheduler scheduler =
        new ReplayScheduler(
            clock, (report, millis) -> submittedTimes.add(report.observedAtMillis()), () -> {});
    List<Long> times = List.of(0L, 50_000_000L, 50_000_200L);
    // The other file has read its first record.
    clock.addRecord(0);
    Thread reader =
        new Thread(
            () -> {
              times.forEach(
                  millis ->
                      scheduler.addReport(
                          new SensorReport("a", millis, 54, 18, 0, 0, 0, null, null, null),
                          millis));
              scheduler.flushAll();
            });

    reader.start();
    reader.join(1_000);
    assertThat(submittedTimes).isSubsetOf(0L);

    clock.finishInput();
    reader.join();
    assertThat(submittedTimes).isEqualTo(times);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<event version='2.0' uid='a' type='a-f-G' time='2026-05-01T10:00:00Z' start='2026-05-01T10:00:00Z' stale='2026-05-01T10:01:00Z'><point lat='0' lon='0'/><detail><contact callsign='OLD'/></detail></event>",
        "MSG,3,1,1,4B1908,1,2026/05/01,10:00:00,,,OLD,1000,,,1,18,,,,,,0\n"
      })
  void nameKeepsTheTimeOfItsLog(String log) throws Exception {
    submitFiles(0, writeFile("log", log));

    long recordedMillis = Instant.parse("2026-05-01T10:00:00Z").toEpochMilli();
    assertThat(nameTimes).hasSize(1);
    assertThat(nameTimes.get(0)).isBetween(recordedMillis, recordedMillis + 60_000);
  }

  @Test
  void nameWithAFastClockDoesNotDelayTheReplay() throws Exception {
    String event =
        "<event version='2.0' uid='%s' type='a-f-G' time='%s' start='%<s' stale='2026-05-02T10:00:00Z'><point lat='%d' lon='0'/><detail><contact callsign='A'/></detail></event>";

    submitFiles(
        1,
        writeFile(
            "log",
            event.formatted("a", "2026-05-01T10:00:00Z", 1)
                + event.formatted("b", "2026-05-01T10:20:00Z", 0)));

    assertThat(nameTimes).hasSize(1);
  }

  @Test
  void nameIsNotDatedByAnotherTracksDelayedReport() throws Exception {
    submitFiles(
        0,
        writeFile(
            "air.sbs",
            formatSbs("2026/05/01,09:20:00", 1)
                + "MSG,1,1,1,4B1909,1,2026/05/01,10:00:00,,,NEW,,,,,,,,,,,0\n"));

    assertThat(nameTimes).containsExactly(Instant.parse("2026-05-01T10:00:00Z").toEpochMilli());
  }

  @Test
  void postThatRestartsIsRetried() throws Exception {
    unavailableAfterCount = 1;
    unavailableCount.set(3);

    assertThat(submitFiles(60, writeTable("a.csv", "1 2 3"))).isTrue();

    assertThat(getLatitudesByTime()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "'1,7700, 2,,', 1, 0",
    "'1,7700, 2,1000,', 1, 1",
    "'1,1000,minfuel 2,1000,', 1, 0",
    "'1,1000,minfuel 2,,none', 1, 1",
    "'3,1000, 2,7700, 1,1000,', 0, 0"
  })
  void signalOfATableEndsWithALaterRecordThatDeniesIt(
      String rows, int expectedAlertCount, int expectedCancellationCount) throws Exception {
    AtomicInteger cancellationCount = new AtomicInteger();
    server.createContext(
        "/v1/withdrawals",
        exchange -> {
          cancellationCount.incrementAndGet();
          answerSaved(exchange);
        });
    String table =
        "time,squawk,emergency_state,icao24,lat,lon,velocity,baroaltitude\n"
            + rows.replaceAll("(\\S+) ?", "180000000$1,4b1908,54,18,100,900\n");

    assertThat(submitFiles(0, writeFile("states.csv", table))).isTrue();
    assertThat(savedReports)
        .filteredOn(report -> report.has("cot_detail"))
        .hasSize(expectedAlertCount);
    assertThat(cancellationCount).hasValue(expectedCancellationCount);
  }

  @ParameterizedTest
  @CsvSource({"'', 10, true", "copy:, 0, true", "copy:, 10, false"})
  void replayUnderAPrefixStatesNoAddress(String prefix, int speed, boolean hasAddress)
      throws Exception {
    idPrefix = prefix;
    submitFiles(speed, writeFile("air.sbs", formatSbs("2026/05/01,10:00:00", 2)));

    assertThat(savedReports).map(report -> report.has("icao_address")).containsExactly(hasAddress);
  }

  private void answerName(HttpExchange exchange) throws IOException {
    nameTimes.add(Long.valueOf(exchange.getRequestHeaders().getFirst("Trackpicture-Decided-At")));
    answerSaved(exchange);
  }

  private static void answerSaved(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write("{\"status\":\"saved\"}".getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }

  private void answerReports(HttpExchange exchange) throws IOException {
    if (savedReports.size() == unavailableAfterCount && unavailableCount.getAndDecrement() > 0) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(503, -1);
      exchange.close();
      return;
    }
    StringBuilder results = new StringBuilder();
    for (JsonNode report :
        new ObjectMapper()
            .readerFor(JsonNode.class)
            .<JsonNode>readValues(exchange.getRequestBody())
            .readAll()) {
      if (report.path("lat").asInt() == unreachableLatitude) {
        results.append("{\"status\":\"refused\",\"reason\":\"owner_unreachable\"}\n");
        continue;
      }
      boolean isSaved = unknownCount.getAndDecrement() <= 0 && savedReports.add(report);
      results.append("{\"status\":\"%s\"}\n".formatted(isSaved ? "saved" : "unknown"));
    }
    batchSizes.add((int) results.toString().lines().count());
    exchange.sendResponseHeaders(200, results.length());
    exchange.getResponseBody().write(results.toString().getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }

  private TrackPictureClient createClient() throws IOException {
    return TrackPictureClient.builder()
        .urls(List.of(URI.create("http://localhost:" + server.getAddress().getPort())))
        .token("token")
        .build();
  }

  private boolean submitFiles(double speed, Path... files)
      throws IOException, InterruptedException {
    FeedFileReader reader =
        new FeedFileReader(
            null, StandardCharsets.UTF_8, new TimeParser(ZoneOffset.UTC, null), ColumnMapping.NONE);
    return new FeedRun(createClient(), retryMillis)
        .submitFiles(List.of(files), reader, idPrefix, speed);
  }

  private List<Integer> getLatitudesByTime() {
    return savedReports.stream()
        .sorted(Comparator.comparingLong(report -> report.path("observed_at").asLong()))
        .map(report -> report.path("lat").asInt())
        .toList();
  }

  /** Writes one track whose latitude is the minute of each record. */
  private Path writeTable(String name, String minutes) throws IOException {
    return writeFile(
        name, HEADER + minutes.replaceAll("(\\d) ?", "a,2026-05-01T10:0$1:00Z,$1,18\n"));
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private static String formatSbs(String time, int latitude) {
    return "MSG,3,1,1,4B1908,1,%s,,,,1000,,,%d,18,,,,,,0\n".formatted(time, latitude);
  }
}
