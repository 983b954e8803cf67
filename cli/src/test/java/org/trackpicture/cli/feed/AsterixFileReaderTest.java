package org.trackpicture.cli.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

class AsterixFileReaderTest {
  /** 2027-01-15T23:59:59Z. */
  private static final int CAPTURE_SECONDS = 1_800_057_599;

  private static final byte[] BEFORE_MIDNIGHT = createBlock(86_399);
  private static final byte[] AFTER_MIDNIGHT = createBlock(1);

  private final List<Long> timesMillis = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();

  @Test
  void fileWithoutDatesContinuesOverMidnight() throws IOException {
    for (byte[] file :
        List.of(
            joinBytes(BEFORE_MIDNIGHT, AFTER_MIDNIGHT),
            joinBytes(createFrame(BEFORE_MIDNIGHT), createFrame(AFTER_MIDNIGHT)))) {
      readFile(file);

      assertThat(timesMillis.get(1) - timesMillis.get(0)).isEqualTo(2_000);
      assertThat(errors).isEmpty();
    }
  }

  @Test
  void fileThatIsCutShortKeepsItsWholeBlocks() throws IOException {
    readFile(joinBytes(BEFORE_MIDNIGHT, Arrays.copyOf(AFTER_MIDNIGHT, 9)));

    assertThat(timesMillis).hasSize(1);
    assertThat(errors).singleElement().asString().startsWith("byte 20: the file is cut short");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void captureDatesItsRecordsAndJoinsFragments(boolean isNextGeneration, boolean isLittleEndian)
      throws IOException {
    byte[] datagram = createDatagram(AFTER_MIDNIGHT);
    List<byte[]> packets =
        List.of(
            createPacket(createDatagram(BEFORE_MIDNIGHT), 0),
            createPacket(createDatagram("another protocol".getBytes(StandardCharsets.UTF_8)), 0),
            createPacket(Arrays.copyOf(datagram, 16), 0x2000),
            createPacket(Arrays.copyOfRange(datagram, 16, datagram.length), 2));
    ByteBuffer file =
        ByteBuffer.allocate(1_000)
            .order(isLittleEndian ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
    if (isNextGeneration) {
      writePcapng(packets, file);
    } else {
      writePcap(packets, file);
    }
    readFile(Arrays.copyOf(file.array(), file.position()));

    assertThat(timesMillis)
        .containsExactly(CAPTURE_SECONDS * 1000L, CAPTURE_SECONDS * 1000L + 2_000);
    assertThat(errors).isEmpty();
    assertThatThrownBy(() -> readFile(Arrays.copyOf(file.array(), file.position() - 1)))
        .hasMessageContaining("cut short");
  }

  @Test
  void firstBlockCanBeUnreadOrLong() throws IOException {
    byte[] unread = HexFormat.of().parseHex("020006800102");
    byte[] longBlock =
        HexFormat.of()
            .parseHex(
                "3e%04x".formatted(3 + 17 * 200)
                    + HexFormat.of().formatHex(BEFORE_MIDNIGHT).substring(6).repeat(200));
    for (byte[] first : List.of(unread, longBlock)) {
      for (byte[] file :
          List.of(
              joinBytes(first, AFTER_MIDNIGHT),
              joinBytes(createFrame(first), createFrame(AFTER_MIDNIGHT)))) {
        readFile(file);

        assertThat(timesMillis).isNotEmpty();
        assertThat(errors).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 21_600, 43_200, 64_800})
  void targetOfAFileWaitsForItsRadarAtAnyTimeOfDay(int secondOfDay) throws IOException {
    readFile(
        joinBytes(
            HexFormat.of().parseHex("300010d1100e02%06x640040000007".formatted(secondOfDay * 128)),
            createBlock(secondOfDay),
            createBlock(secondOfDay + 1),
            HexFormat.of().parseHex("22000f81100e020064200000100000")));

    assertThat(errors).isEmpty();
    assertThat(timesMillis).hasSize(3);
  }

  @Test
  void captureCanHaveSnmpAndAClockThatStartsAt1970() throws IOException {
    ByteBuffer file = ByteBuffer.allocate(1_000);
    writePcap(
        List.of(
            createPacket(createDatagram(BEFORE_MIDNIGHT), 0),
            createPacket(createDatagram(HexFormat.of().parseHex("3003020101")), 0)),
        file);
    readFile(Arrays.copyOf(file.putInt(24, 5).array(), file.position()));

    assertThat(timesMillis).containsExactly(86_399_000L);
    assertThat(errors).isEmpty();
  }

  private static void writePcap(List<byte[]> packets, ByteBuffer file) {
    file.putInt(0xA1B2C3D4)
        .putShort((short) 2)
        .putShort((short) 4)
        .putLong(0)
        .putInt(65_535)
        .putInt(1);
    packets.forEach(
        packet ->
            file.putInt(CAPTURE_SECONDS)
                .putInt(0)
                .putInt(packet.length)
                .putInt(packet.length)
                .put(packet));
  }

  /** The interface states a time resolution of 1 ms. */
  private static void writePcapng(List<byte[]> packets, ByteBuffer file) {
    file.putInt(0x0A0D0D0A)
        .putInt(28)
        .putInt(0x1A2B3C4D)
        .putShort((short) 1)
        .putShort((short) 0)
        .putLong(-1)
        .putInt(28);
    file.putInt(1).putInt(28).putShort((short) 1).putShort((short) 0).putInt(0);
    file.putShort((short) 9).putShort((short) 1).put(new byte[] {3, 0, 0, 0}).putInt(28);
    long timeMillis = CAPTURE_SECONDS * 1000L;
    for (byte[] packet : packets) {
      byte[] padded = Arrays.copyOf(packet, (packet.length + 3) / 4 * 4);
      file.putInt(6)
          .putInt(32 + padded.length)
          .putInt(0)
          .putInt((int) (timeMillis >> 32))
          .putInt((int) timeMillis);
      file.putInt(packet.length).putInt(packet.length).put(padded).putInt(32 + padded.length);
    }
  }

  /** Returns an Ethernet frame with a VLAN tag and an IPv4 header. */
  private static byte[] createPacket(byte[] content, int fragmentField) {
    return joinBytes(
        new byte[12],
        HexFormat.of()
            .parseHex(
                "8100000108004500%04x0001%04x40110000c0000201c0000202"
                    .formatted(20 + content.length, fragmentField)),
        content);
  }

  private static byte[] createDatagram(byte[] payload) {
    return joinBytes(
        HexFormat.of().parseHex("21982198%04x0000".formatted(8 + payload.length)), payload);
  }

  private static byte[] createFrame(byte[] block) {
    return joinBytes(
        HexFormat.of().parseHex("%04x000000000000".formatted(block.length + 12)),
        block,
        HexFormat.of().parseHex("a5a5a5a5"));
  }

  /** Returns CAT062 with a source, a time, a position and a track number. */
  private static byte[] createBlock(int secondOfDay) {
    return HexFormat.of()
        .parseHex("3e00149908190c%06x00800000004000000007".formatted(secondOfDay * 128));
  }

  private static byte[] joinBytes(byte[]... parts) {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(joined::writeBytes);
    return joined.toByteArray();
  }

  private void readFile(byte[] file) throws IOException {
    timesMillis.clear();
    new FeedFileReader(null, StandardCharsets.UTF_8, TimeParser.DEFAULT, ColumnMapping.NONE)
        .readInput(
            new ByteArrayInputStream(file),
            new FeedFileReaderTest.UnusedSink() {
              @Override
              public void onReport(SensorReport report, boolean isDated) {
                timesMillis.add(report.observedAtMillis());
              }

              @Override
              public void onInvalid(String detail) {
                errors.add(detail);
              }

              @Override
              public void onEvent(String event) {}
            });
  }
}
