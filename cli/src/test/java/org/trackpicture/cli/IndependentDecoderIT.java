package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.trackpicture.client.Filter;
import org.trackpicture.client.Track;

/** Compares the feeds with the programs dump1090-mutability and gpsdecode. */
class IndependentDecoderIT extends SharedFeedCluster {
  private static final double METRES_PER_SECOND_PER_KNOT = 1852.0 / 3600;
  private static final String AIS_ALPHABET =
      "0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVW`abcdefghijklmnopqrstuvw";

  /** The payload length, in characters, of each message type that has a position. */
  private static final Map<Integer, Integer> LENGTHS_BY_TYPE =
      new TreeMap<>(Map.of(1, 28, 2, 28, 3, 28, 9, 28, 18, 28, 19, 52, 27, 16));

  @Test
  void aircraftThatDump1090DecodesAppearsWithItsTrueAge() throws IOException {
    InstalledArchive.assumeProgram("dump1090-mutability", "dump1090-mutability");
    int rawPort = cluster.archive.allocatePort();
    String command =
        "env TZ=%s dump1090-mutability --quiet --net-only --net-bind-address 127.0.0.1 --net-ri-port %d --net-sbs-port %d --net-ro-port 0 --net-bi-port 0 --net-bo-port 0";
    cluster.archive.startProcess(
        List.of(
            command
                .formatted(
                    FeedCluster.DECODER_TIME_ZONE, rawPort, cluster.getPort("sbs-connect_tcp"))
                .split(" ")));
    // An odd and an even position frame of aircraft 40621D at 38,000 ft.
    byte[] frames =
        "*8D40621D58C386435CC412692AD6;\n*8D40621D58C382D690C8AC2863A7;\n"
            .getBytes(StandardCharsets.US_ASCII);
    waitUntil(
        () -> {
          try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), rawPort)) {
            socket.getOutputStream().write(frames);
          }
          assertThat(cluster.reader.findTrack("icao:40621d")).isPresent();
        });
    Track track = cluster.waitForTrack("icao:40621d");
    assertThat(List.of(track.lat(), track.lon()))
        .isIn(List.of(52.2572, 3.9194), List.of(52.2658, 3.9389));
    assertThat(track.altM()).isCloseTo(38_000 * 0.3048, within(0.01));
    assertThat(track.ageMs()).isLessThan(Duration.ofMinutes(5).toMillis());
    assertThat(cluster.getFeedStatus("sbs-connect_tcp").path("refused").has("invalid")).isFalse();
  }

  @Test
  void randomAisMessagesGiveTheValuesOfGpsdecode() throws Exception {
    InstalledArchive.assumeProgram("gpsdecode", "gpsd-clients");
    String sentences = createRandomSentences(new Random(1));
    Files.writeString(directory.resolve("random.nmea"), sentences);
    String decoded =
        cluster
            .archive
            .awaitOutcome(
                cluster.archive.startProcess(
                    List.of("sh", "-c", "gpsdecode --unscaled --split24 <random.nmea 2>/dev/null")))
            .output();
    Map<String, JsonNode> positionsByTrack = new HashMap<>();
    Map<String, String> namesByTrack = new HashMap<>();
    for (String line : decoded.lines().toList()) {
      JsonNode message = new ObjectMapper().readTree(line);
      String trackId = "mmsi:%09d".formatted(message.path("mmsi").asLong());
      if (message.has("lat")
          && message.path("mmsi").asLong() < 1e9
          && message.path("second").asInt() != 63
          && Math.abs(readDegrees(message, "lat")) <= 90
          && Math.abs(readDegrees(message, "lon")) <= 180) {
        positionsByTrack.put(trackId, message);
      }
      if (message.path("shipname").asText().matches(".*[A-Z1-9].*")) {
        namesByTrack.put(trackId, message.path("shipname").asText().strip());
      }
    }
    assertThat(positionsByTrack).hasSizeGreaterThan(500);

    cluster.sendMessages("ais-listen_tcp", sentences);

    waitUntil(
        () -> {
          List<Track> tracks = cluster.reader.getTracks(Filter.ALL.withIdPrefix("mmsi:"));
          assertThat(tracks)
              .extracting(Track::trackId)
              .containsExactlyInAnyOrderElementsOf(positionsByTrack.keySet());
          for (Track track : tracks) {
            assertSameValues(track, positionsByTrack.get(track.trackId()));
            assertThat(track.label()).isEqualTo(namesByTrack.get(track.trackId()));
          }
        });
  }

  /**
   * Each vessel sends a position and then a name. Their seventh character selects part A of type
   * 24.
   */
  private static String createRandomSentences(Random random) {
    StringBuilder sentences = new StringBuilder();
    long timeMillis = SensorMessages.getTimeBefore(10);
    for (int round = 0; round < 200; round++) {
      for (Map.Entry<Integer, Integer> type : LENGTHS_BY_TYPE.entrySet()) {
        String mmsi = createRandomText(random, 5) + "0";
        sentences.append(
            SensorMessages.formatAisSentence(
                AIS_ALPHABET.charAt(type.getKey())
                    + mmsi
                    + createRandomText(random, type.getValue() - 7),
                timeMillis));
        if (round % 3 == 0) {
          SensorMessages.formatAisFragments("5" + mmsi + createRandomText(random, 64), timeMillis)
              .forEach(sentences::append);
        } else if (round % 3 == 1) {
          sentences.append(
              SensorMessages.formatAisSentence(
                  "1,1,", "H" + mmsi + createRandomText(random, 20), 2, timeMillis));
        }
      }
    }
    return sentences.toString();
  }

  private static String createRandomText(Random random, int length) {
    return random
        .ints(length, 0, AIS_ALPHABET.length())
        .mapToObj(index -> AIS_ALPHABET.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private static double readDegrees(JsonNode message, String name) {
    return message.path(name).asDouble() / (message.path("type").asInt() == 27 ? 600 : 600_000);
  }

  private static void assertSameValues(Track track, JsonNode message) {
    int type = message.path("type").asInt();
    int speed = message.path("speed").asInt();
    double course = message.path("course").asDouble() / (type == 27 ? 1 : 10);
    int altitude = message.path("alt").asInt(4095);
    assertRounded(message, track.lat(), readDegrees(message, "lat"), 1e-4);
    assertRounded(message, track.lon(), readDegrees(message, "lon"), 1e-4);
    assertRounded(
        message,
        track.speedMps(),
        speed >= (type == 27 ? 63 : 1022)
            ? Double.NaN
            : speed * METRES_PER_SECOND_PER_KNOT / (type == 9 || type == 27 ? 1 : 10),
        1);
    assertRounded(
        message, track.courseDeg(), course >= 360 ? Double.NaN : course >= 359.5 ? 0 : course, 1);
    assertRounded(message, track.altM(), altitude >= 4094 ? Double.NaN : altitude, 7.62);
  }

  private static void assertRounded(JsonNode message, Double actual, double expected, double unit) {
    assertThat(actual == null ? Double.NaN : actual)
        .as("%s", message)
        .isCloseTo(expected, within(unit * 0.501));
  }
}
