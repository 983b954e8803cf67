package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;
import static org.trackpicture.cli.SensorMessages.VESSEL_POSITION;
import static org.trackpicture.cli.SensorMessages.formatAisFragments;
import static org.trackpicture.cli.SensorMessages.formatAisSentence;
import static org.trackpicture.cli.SensorMessages.formatCotDelete;
import static org.trackpicture.cli.SensorMessages.formatCotEvent;
import static org.trackpicture.cli.SensorMessages.formatSbsCallsign;
import static org.trackpicture.cli.SensorMessages.formatSbsPosition;
import static org.trackpicture.cli.SensorMessages.getTimeBefore;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.client.Filter;
import org.trackpicture.client.SubmitResult;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackPictureClient;

/** Sends faulty and awkward sensor input to real posts. Each test has its own tracks. */
class SensorFeedIT extends SharedFeedCluster {
  private static final String SBS = "sbs-listen_tcp";
  private static final String AIS = "ais-listen_tcp";
  private static final String COT = "cot-listen_tcp";

  @Test
  void laterNameChangesTheLabelAndNotTheAge() throws IOException {
    long observedAt = getTimeBefore(1_200);
    cluster.sendMessages(SBS, formatSbsPosition("A00001", observedAt, 54));
    cluster.sendMessages(AIS, formatAisSentence(VESSEL_POSITION, observedAt));
    cluster.waitForTrack("icao:a00001");
    cluster.waitForTrack("mmsi:219000001");

    cluster.sendMessages(SBS, formatSbsCallsign("A00001", getTimeBefore(0), "NORTH"));
    // MMSI 219000001 is named NORTH.
    cluster.sendMessages(
        AIS,
        String.join(
            "",
            formatAisFragments(
                "53@ndh@000000000000pu9@P00000000000000000000000000000000000000000000000", 0)));

    for (String trackId : List.of("icao:a00001", "mmsi:219000001")) {
      Track track = cluster.waitForTrack(trackId, named -> "NORTH".equals(named.label()));
      assertThat(track.observedAt()).isEqualTo(observedAt);
      assertThat(track.ageMs()).isGreaterThan(1_199_000);
    }
  }

  @Test
  void repeatedOldReportKeepsAgeingAndStaysDropped() throws IOException {
    record Repeat(String feedName, String trackId, String message, String counterName) {}
    long observedAt = getTimeBefore(100);
    for (Repeat repeat :
        List.of(
            new Repeat(
                COT, "repeat", formatCotEvent("repeat", "a-f-G", observedAt, 54), "superseded"),
            new Repeat(
                SBS, "icao:a00002", formatSbsPosition("A00002", observedAt, 54), "superseded"),
            new Repeat(
                SBS, "icao:a00003", "MSG,3,,,A00003,,,,,,,1000,,,54,18,,,,,,\r\n", "repeated"),
            new Repeat(
                AIS,
                "mmsi:219000002",
                formatAisSentence("13@ndhP01T0kOqPOhN83Q?wp0000", 0),
                "repeated"))) {
      cluster.sendMessages(repeat.feedName(), repeat.message());
      Track first = cluster.waitForTrack(repeat.trackId());
      cluster.waitForTrack(repeat.trackId(), track -> track.ageMs() > first.ageMs() + 200);

      cluster.sendAndCount(repeat.feedName(), repeat.counterName(), 1, repeat.message());
      Track second = cluster.waitForTrack(repeat.trackId());
      assertThat(second.version()).isEqualTo(first.version());
      assertThat(second.ageMs()).isGreaterThan(first.ageMs());

      assertThat(cluster.reader.dropTrack(repeat.trackId()).status())
          .isEqualTo(SubmitResult.Status.SAVED);
      cluster.waitUntilDropped(repeat.trackId());
      cluster.sendAndCount(repeat.feedName(), repeat.counterName(), 1, repeat.message());
      assertThat(cluster.reader.findTrack(repeat.trackId())).isEmpty();
    }
  }

  @Test
  void undatedCopyThroughAnotherFeedNeitherMovesNorRevivesATrack() throws IOException {
    String first = "MSG,3,,,A00006,,,,,,,1000,,,54.0,18,,,,,,\r\n";
    String second = first.replace("54.0", "54.002");
    cluster.sendMessages(SBS, first);
    cluster.waitForTrack("icao:a00006", track -> track.ageMs() > 200);
    cluster.sendMessages(SBS, second);
    Track latest =
        cluster.waitForTrack("icao:a00006", track -> track.lat() == 54.002 && track.ageMs() > 200);

    cluster.sendAndCount("sbs-listen_udp", "superseded", 1, first);
    assertThat(cluster.waitForTrack("icao:a00006").version()).isEqualTo(latest.version());

    cluster.reader.dropTrack("icao:a00006");
    cluster.waitUntilDropped("icao:a00006");
    cluster.sendAndCount("sbs-listen_udp", "superseded", 1, second);
    assertThat(cluster.reader.findTrack("icao:a00006")).isEmpty();
  }

  @Test
  void delayedCotNameDoesNotReplaceALaterLabel() throws IOException {
    cluster.sendMessages(
        "cot-listen_tcp-host", formatCotEvent("renamed", "a-f-G", getTimeBefore(0), 54));
    cluster.waitForTrack("renamed");
    String event =
        formatCotEvent("renamed", "a-f-G", getTimeBefore(60), 0, "<contact callsign='OLD'/>");
    cluster.sendAndCount(
        "cot-listen_tcp-host", "superseded", 1, event.replace("lon='18.5'", "lon='0'"));
  }

  @Test
  void alertAndDeleteWithAWrongClockTakeEffect() throws IOException {
    cluster.sendMessages(COT, formatCotEvent("wrong-clock", "b-a-o-tbl", getTimeBefore(-600), 54));
    cluster.waitForTrack("wrong-clock");
    cluster.sendMessages(COT, formatCotEvent("wrong-clock", "b-a-o-can", getTimeBefore(-601), 54));
    cluster.waitUntilDropped("wrong-clock");

    cluster.sendMessages(COT, formatCotEvent("constant-time", "a-h-G", getTimeBefore(1), 54));
    cluster.waitForTrack("constant-time");
    cluster.sendMessages(COT, formatCotDelete("constant-time", 1_325_376_000_000L, true));
    cluster.waitUntilDropped("constant-time");
  }

  @Test
  void emptyIdsAreRefused() throws IOException {
    List<String> idsBefore = readTrackIds();
    cluster.sendAndCount(COT, "invalid", 1, formatCotEvent("", "a-f-G", getTimeBefore(1), 54));
    cluster.sendAndCount(SBS, "invalid", 1, formatSbsPosition("", getTimeBefore(1), 54));
    // MMSI 0.
    cluster.sendAndCount(AIS, "invalid", 1, formatAisSentence("100000001T0kOqPOhN83Q?wp0000", 0));
    assertThat(readTrackIds()).containsExactlyInAnyOrderElementsOf(idsBefore);
  }

  @Test
  void unavailableValuesAreUnknown() throws IOException {
    // MMSI 219000003 with speed 1023 and course 3600, then with latitude 91.
    cluster.sendMessages(
        "ais-listen_udp", formatAisSentence("13@ndhh0?w0kOqPOhN8>4?wp0000", getTimeBefore(9)));
    cluster.sendMessages(
        "cot-listen_udp", formatCotEvent("unknowns", "a-h-A", getTimeBefore(9), 55.5));
    cluster.sendAndCount(
        "ais-listen_udp",
        "without_position",
        1,
        formatAisSentence("13@ndhh01T0kOqPl4Q@3Q?wp0000", getTimeBefore(1)));
    for (String trackId : List.of("mmsi:219000003", "unknowns")) {
      Track track = cluster.waitForTrack(trackId);
      assertThat(track.lat()).isEqualTo(55.5);
      assertThat(Arrays.asList(track.altM(), track.speedMps(), track.courseDeg()))
          .containsOnlyNulls();
    }
  }

  @Test
  void messageAfterALostFragmentWithTheSameSequenceIdDecodes() throws IOException {
    // The positions of MMSI 219000004 and 219000005, and their names LOST and WHOLE.
    cluster.sendMessages(
        AIS,
        formatAisSentence("13@ndi001T0kOqPOhN83Q?wp0000", 0),
        formatAisSentence("13@ndi@01T0kOqPOhN83Q?wp0000", 0));
    cluster.waitForTrack("mmsi:219000004");
    cluster.waitForTrack("mmsi:219000005");
    cluster.sendAndCount(
        AIS,
        "incomplete",
        1,
        formatAisFragments(
                "53@ndi0000000000000hu=@000000000000000000000000000000000000000000000000", 0)
            .get(0),
        String.join(
            "",
            formatAisFragments(
                "53@ndi@000000000001LPthD00000000000000000000000000000000000000000000000", 0)));
    cluster.waitForTrack("mmsi:219000005", track -> "WHOLE".equals(track.label()));
    assertThat(cluster.waitForTrack("mmsi:219000004").label()).isNull();
  }

  @Test
  void sbsTildeIsANamespaceAndLeadingZerosAreOptional() throws IOException {
    cluster.sendMessages(
        "sbs-listen_udp",
        formatSbsPosition("~4B1908", getTimeBefore(9), 51),
        formatSbsPosition("4B1908", getTimeBefore(9), 52),
        formatSbsPosition("9A53", getTimeBefore(9), 53.99),
        formatSbsPosition("009A53", getTimeBefore(5), 54));
    assertThat(cluster.waitForTrack("adsb:4b1908").lat()).isEqualTo(51);
    assertThat(cluster.waitForTrack("icao:4b1908").lat()).isEqualTo(52);
    cluster.waitForTrack("icao:009a53", track -> track.lat() == 54);
    assertThat(readTrackIds()).filteredOn(trackId -> trackId.endsWith("9a53")).hasSize(1);
  }

  @Test
  void wrongClockOfOneFeedIsCountedAndAffectsNoOtherFeed() throws IOException {
    long threeYearsSeconds = Duration.ofDays(3 * 365).toSeconds();
    cluster.sendAndCount(
        SBS + "-skewed",
        "future_timestamp",
        1,
        formatSbsPosition("A00004", getTimeBefore(-threeYearsSeconds), 10));
    cluster.sendAndCount(
        SBS + "-skewed",
        "too_old",
        1,
        formatSbsPosition("A00004", getTimeBefore(threeYearsSeconds), 10));
    cluster.sendMessages(SBS, formatSbsPosition("A00004", getTimeBefore(1), 54));
    assertThat(cluster.waitForTrack("icao:a00004").lat()).isEqualTo(54);
    assertThat(cluster.getCount(SBS, "future_timestamp") + cluster.getCount(SBS, "too_old"))
        .isZero();
  }

  @Test
  void unterminatedOrOversizedMessageIsDecodedOrCounted() throws IOException {
    cluster.sendAndCount(
        SBS,
        "invalid",
        1,
        "x".repeat(20_000) + "\n",
        formatSbsPosition("A00005", getTimeBefore(1), 54).strip());
    cluster.waitForTrack("icao:a00005");
    cluster.sendAndCount(
        COT, "invalid", 1, formatCotEvent("cut", "a-f-G", getTimeBefore(1), 54).substring(0, 200));
  }

  @Test
  void cotDeletesFollowTheirTimeAndOnlyAForcedOneDrops() throws IOException {
    long deletedAt = getTimeBefore(0);
    cluster.sendMessages(COT, formatCotEvent("deleted", "a-f-G", deletedAt - 2_000, 54));
    cluster.waitForTrack("deleted");
    cluster.sendAndCount(
        COT, "superseded", 1, formatCotDelete("deleted", deletedAt - 60_000, true));
    cluster.sendMessages(COT, formatCotDelete("deleted", deletedAt, false));
    cluster.waitForTrack("deleted", Track::stale);
    cluster.sendMessages(COT, formatCotDelete("deleted", deletedAt, true));
    cluster.waitUntilDropped("deleted");
    cluster.sendAndCount(
        COT, "superseded", 1, formatCotEvent("deleted", "a-f-G", deletedAt - 1_000, 54));
    cluster.sendMessages(COT, formatCotEvent("deleted", "a-f-G", deletedAt + 1_000, 54));
    cluster.waitForTrack("deleted", track -> !track.stale());
    cluster.sendAndCount(COT, "superseded", 1, formatCotDelete("deleted", deletedAt, true));
    cluster.sendMessages(COT, formatCotDelete("deleted", deletedAt + 2_000, true));
    cluster.waitUntilDropped("deleted");
  }

  @Test
  void secondSenderAtOneListenerCannotChangeAnIdentity() throws IOException {
    long startMillis = getTimeBefore(200);
    try (Socket radar = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(COT))) {
      radar
          .getOutputStream()
          .write(
              formatCotEvent("disputed", "a-s-U-S", startMillis, 54)
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(cluster.waitForTrack("disputed").stale()).isFalse();
      for (String type : List.of("a-u-U", "a-f-U")) {
        long observedAt = cluster.waitForTrack("disputed").observedAt() + 1_000;
        cluster.sendMessages(COT, formatCotEvent("disputed", type, observedAt, 54));
        assertThat(cluster.waitForTrack("disputed", track -> track.observedAt() == observedAt))
            .extracting(Track::affiliation, Track::cotType, track -> track.conflict() != null)
            .containsExactly("suspect", "a-s-U-S", type.equals("a-f-U"));
      }
    }
  }

  @Test
  void newConnectionThatContradictsAClosedOneShowsAConflict() throws IOException {
    long startMillis = getTimeBefore(9);
    cluster.sendMessages(COT, formatCotEvent("in-turn", "a-h-A", startMillis, 54));
    cluster.waitForTrack("in-turn");
    cluster.sendMessages(COT, formatCotEvent("in-turn", "a-f-A", startMillis + 1_000, 54));

    assertThat(cluster.waitForTrack("in-turn", track -> track.conflict() != null).affiliation())
        .isEqualTo("hostile");
  }

  @Test
  void senderWithOneConnectionPerEventCanChangeWhatItSaidIfItsSourceIsTheHost() throws IOException {
    long startMillis = getTimeBefore(9);
    for (String affiliation : List.of("hostile", "friend")) {
      startMillis += 1_000;
      for (int index = 0; index < 10; index++) {
        cluster.sendMessages(
            "cot-listen_tcp-host",
            formatCotEvent(
                "changed" + index, "a-" + affiliation.charAt(0) + "-A", startMillis, 54));
      }
      for (int index = 0; index < 10; index++) {
        cluster.waitForTrack("changed" + index, track -> track.affiliation().equals(affiliation));
      }
    }
  }

  @Test
  void multicastFeedJoinsItsGroupAndAddsItsDefaultAccuracy() throws IOException {
    try (DatagramChannel sender = DatagramChannel.open(StandardProtocolFamily.INET)) {
      sender.setOption(StandardSocketOptions.IP_MULTICAST_IF, FeedCluster.getLoopbackInterface());
      for (String event :
          List.of(
              formatCotEvent("unstated", "a-f-G", getTimeBefore(1), 54),
              formatCotEvent("stated", "a-f-G", getTimeBefore(1), 54)
                  .replace("ce='9999999'", "ce='4'"))) {
        sender.send(
            StandardCharsets.UTF_8.encode(event),
            new InetSocketAddress(
                FeedCluster.MULTICAST_GROUP, cluster.getPort(FeedCluster.MULTICAST_FEED)));
      }
    }
    assertThat(cluster.waitForTrack("unstated").accuracyM()).isEqualTo(8);
    assertThat(cluster.waitForTrack("stated").accuracyM()).isEqualTo(4);
  }

  @Test
  void connectingFeedReconnectsAfterItsSourceCloses() throws IOException {
    try (ServerSocket source =
        new ServerSocket(cluster.getPort("ais-connect_tcp"), 1, InetAddress.getLoopbackAddress())) {
      source.setSoTimeout(60_000);
      for (long observedAt : List.of(getTimeBefore(20), getTimeBefore(10))) {
        try (Socket connection = source.accept()) {
          // MMSI 219000006.
          connection
              .getOutputStream()
              .write(
                  formatAisSentence("13@ndiP01T0kOqPOhN83Q?wp0000", observedAt)
                      .getBytes(StandardCharsets.US_ASCII));
          cluster.waitForTrack("mmsi:219000006", track -> track.observedAt() == observedAt);
          assertThat(cluster.getFeedStatus("ais-connect_tcp").path("connected").asBoolean())
              .isTrue();
        }
      }
    }
    waitUntil(
        () ->
            assertThat(cluster.getFeedStatus("ais-connect_tcp").path("connected").asBoolean())
                .isFalse());
  }

  @Test
  void newestRefusedReportIsRetriedUntilItsOwnerIsReachable() throws Exception {
    long newestAt = getTimeBefore(5);
    signalPosts("STOP", "osprey", "merlin");
    try {
      TrackPictureClient ingress = cluster.posts.createClient("kestrel");
      waitUntil(() -> assertThat(ingress.getStatus().path("state").asText()).isEqualTo("cut_off"));
      cluster.sendMessages(
          "cot-listen_udp",
          formatCotEvent("osprey/retry", "a-f-G", newestAt - 2_000, 53.998),
          formatCotEvent("osprey/retry", "a-f-G", newestAt, 54),
          formatCotEvent("osprey/retry", "a-f-G", newestAt - 1_000, 53.999));
      waitUntil(
          () ->
              assertThat(cluster.getCount("cot-listen_udp", "owner_unreachable"))
                  .isGreaterThanOrEqualTo(3));
    } finally {
      signalPosts("CONT", "osprey", "merlin");
    }
    assertThat(cluster.waitForTrack("osprey/retry"))
        .extracting(Track::observedAt, Track::lat)
        .containsExactly(newestAt, 54.0);
  }

  @Test
  void datagramsThatOverflowTheReceiveBufferAreCounted() throws Exception {
    long receivedCountBefore = cluster.getCount("sbs-listen_udp", "received");
    String[] datagrams =
        Collections.nCopies(2_000, "CLK," + "0".repeat(10_000)).toArray(String[]::new);
    signalPosts("STOP", "kestrel");
    try {
      cluster.sendMessages("sbs-listen_udp", datagrams);
    } finally {
      signalPosts("CONT", "kestrel");
    }
    waitUntil(
        () ->
            assertThat(cluster.getCount("sbs-listen_udp", "buffer_overflow"))
                .isPositive()
                .isEqualTo(
                    datagrams.length
                        - (cluster.getCount("sbs-listen_udp", "received") - receivedCountBefore)));
  }

  private void signalPosts(String signalName, String... postNames)
      throws IOException, InterruptedException {
    for (String name : postNames) {
      assertThat(
              new ProcessBuilder(
                      "sh",
                      "-c",
                      "kill -s " + signalName + " " + cluster.posts.postsByName.get(name).pid())
                  .start()
                  .waitFor())
          .isZero();
    }
  }

  private List<String> readTrackIds() throws IOException {
    return cluster.reader.getTracks(Filter.ALL).stream().map(Track::trackId).toList();
  }

  @Test
  void squawkRaisesAnAlertAtTheAircraftsPositionUntilItChanges() throws IOException {
    String squawkLine = "MSG,6,,,A00077,,,,,,,,,,,,,%s,0,0,0,\r\n";
    cluster.sendMessages("sbs-listen_tcp", squawkLine.formatted("7700"));
    cluster.waitForTrack("icao:a00077", Track::alert);
    cluster.sendMessages("sbs-listen_tcp", "MSG,3,,,A00077,,,,,,,1000,,,54.0,18,,,0,0,0,0\r\n");
    assertThat(cluster.waitForTrack("icao:a00077", track -> track.lat() == 54).alert()).isTrue();

    cluster.sendMessages("sbs-listen_tcp", squawkLine.formatted("1200"));
    assertThat(cluster.waitForTrack("icao:a00077", track -> !track.alert()))
        .returns(54.0, Track::lat)
        .returns(false, Track::withdrawn);
  }

  @Test
  void reusedAsterixNumberInheritsNothing() throws IOException {
    String trackId = "asterix:25:12:7";
    long startMillis = getTimeBefore(9);
    sendSystemTrack(startMillis, "00800000", "00");
    cluster.waitForTrack(trackId);
    cluster.reader.amendAffiliation(trackId, "hostile");
    sendSystemTrack(startMillis + 1_000, "00800000", "0140");
    assertThat(cluster.waitForTrack(trackId, Track::withdrawn).affiliation()).isEqualTo("hostile");

    sendSystemTrack(System.currentTimeMillis() + 1_000, "00400000", "00");
    assertThat(cluster.waitForTrack(trackId, track -> track.lat() == 22.5))
        .returns("unknown", Track::affiliation)
        .returns(false, Track::withdrawn);
  }

  /** Sends CAT062 with a source, a time, a position, a track number and a status. */
  private void sendSystemTrack(long timeMillis, String latitudeHex, String statusHex)
      throws IOException {
    String record =
        "990c190c%06x%s004000000007%s"
            .formatted(timeMillis % 86_400_000 * 128 / 1000, latitudeHex, statusHex);
    try (DatagramChannel sender = DatagramChannel.open(StandardProtocolFamily.INET)) {
      sender.setOption(StandardSocketOptions.IP_MULTICAST_IF, FeedCluster.getLoopbackInterface());
      sender.send(
          ByteBuffer.wrap(
              HexFormat.of().parseHex("3e%04x%s".formatted(3 + record.length() / 2, record))),
          new InetSocketAddress(
              FeedCluster.MULTICAST_GROUP, cluster.getPort(FeedCluster.ASTERIX_FEED)));
    }
  }
}
