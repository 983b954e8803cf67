package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.feed.RecordingSink.NOW_MILLIS;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

class PersistentDecoderTest {
  private static final String CALLSIGN = "MSG,1,1,1,A1,1,,,,,SWR12,,,,,,,,,,,";
  private static final String POSITION = "MSG,3,1,1,A1,1,,,,,,,,,54,18,,,,,,0";
  private static final int MMSI = 219_000_001;

  @TempDir Path directory;

  static Stream<Arguments> listHistories() {
    String event = CotDecoderTest.createEvent("u", "a-f-G", "");
    return Stream.of(
        Arguments.of(
            FeedProtocol.SBS,
            List.of(
                CALLSIGN,
                "MSG,4,1,1,A1,1,,,,,,,400,90,,,0,,,,,",
                "MSG,5,1,1,A1,1,,,,,,9000H,,,,,,,,,,0",
                "MSG,6,1,1,A1,1,,,,,,,,,,,,7700,0,-1,0,",
                POSITION,
                "MSG,6,1,1,A1,1,,,,,,,,,,,,1234,0,0,0,",
                "MSG,2,1,1,A1,1,,,,,,,,,54.001,18,,,,,,-1")),
        Arguments.of(
            FeedProtocol.AIS,
            Stream.of(
                    AisSentences.encodeName(MMSI, "ANNA"),
                    AisSentences.encodeSafetyText(MMSI, "MAYDAY"),
                    AisSentences.encodePosition(MMSI, 54, 18, 10, 0, 2),
                    AisSentences.encodeSafetyText(MMSI, "CANCEL MAYDAY"))
                .map(bits -> String.join("\n", AisSentences.createSentences(bits)))
                .toList()),
        Arguments.of(FeedProtocol.COT, List.of(event.replace("how=", "opex='e' how="), event)));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void restartBeforeEachMessageChangesNoRequest(FeedProtocol protocol, List<String> messages) {
    RecordingSink expected = new RecordingSink(protocol);
    RecordingSink actual = new RecordingSink(protocol);
    FeedDecoder running = protocol.createDecoder(TimeParser.DEFAULT, "");
    for (int second = 0; second < messages.size(); second++) {
      decodeMessage(running, messages.get(second), second, expected);
      try (PersistentDecoder restarted = openDecoder(protocol, 1)) {
        decodeMessage(restarted, messages.get(second), second, actual);
      }
    }

    assertThat(actual.reports).isNotEmpty().isEqualTo(expected.reports);
    assertThat(actual.others).isEqualTo(expected.others);
  }

  @Test
  void runningDecoderWritesItsFile() {
    try (PersistentDecoder running = openDecoder(FeedProtocol.SBS, 1)) {
      decodeMessage(running, CALLSIGN, 0, new RecordingSink(FeedProtocol.SBS));

      FakePost.waitUntil(() -> readFile().contains("SWR12"));
    }
  }

  @Test
  void fileOmitsWhatWasHeardBeforeItsMinimumTime() {
    try (PersistentDecoder decoder = openDecoder(FeedProtocol.SBS, NOW_MILLIS + 1)) {
      decodeMessage(decoder, CALLSIGN, 0, new RecordingSink(FeedProtocol.SBS));
      decodeMessage(decoder, CALLSIGN.replace("A1", "A2"), 1, new RecordingSink(FeedProtocol.SBS));
    }

    assertThat(readFile()).contains("icao:0000a2").doesNotContain("icao:0000a1");
  }

  @Test
  void stateHasOnlyTheMostRecentlyHeardTracks() {
    FeedDecoder decoder = FeedProtocol.SBS.createDecoder(TimeParser.DEFAULT, "");
    RecordingSink sink = new RecordingSink(FeedProtocol.SBS);
    for (long address = PersistentDecoder.MAX_STORED_COUNT + 1; address > 0; address--) {
      decodeMessage(decoder, "MSG,4,1,1,%X,1,,,,,,,400,90,,,0,,,,,".formatted(address), 0, sink);
    }

    List<SensedTracks.StoredTrack> tracks =
        ((SbsDecoder.StoredState) decoder.copyState(1)).tracks();
    assertThat((long) tracks.size()).isEqualTo(PersistentDecoder.MAX_STORED_COUNT);
    assertThat(tracks.get(tracks.size() - 1).trackId()).isEqualTo("icao:000001");
  }

  @Test
  void damagedFileIsIgnored() throws IOException {
    RecordingSink sink = new RecordingSink(FeedProtocol.SBS);
    try (PersistentDecoder decoder = openDecoder(FeedProtocol.SBS, 1)) {
      decodeMessage(decoder, CALLSIGN, 0, sink);
    }
    Files.writeString(
        directory.resolve("state"),
        readFile().replace("SWR12", "SWR13"),
        StandardCharsets.ISO_8859_1);
    try (PersistentDecoder decoder = openDecoder(FeedProtocol.SBS, 1)) {
      decodeMessage(decoder, POSITION, 1, sink);
    }

    assertThat(sink.reports).singleElement().extracting(SensorReport::label).isNull();
  }

  private PersistentDecoder openDecoder(FeedProtocol protocol, long minMillis) {
    return new PersistentDecoder(
        protocol.createDecoder(TimeParser.DEFAULT, ""),
        directory.resolve("state"),
        () -> minMillis);
  }

  private String readFile() {
    try {
      return Files.readString(directory.resolve("state"), StandardCharsets.ISO_8859_1);
    } catch (IOException exception) {
      return "";
    }
  }

  private static void decodeMessage(
      FrameDecoder decoder, String message, int second, RecordingSink sink) {
    decoder.decodeFrame(
        Unpooled.copiedBuffer(message, StandardCharsets.UTF_8),
        "source",
        NOW_MILLIS + second * 1_000L,
        sink);
  }
}
