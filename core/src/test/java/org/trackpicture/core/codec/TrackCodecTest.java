package org.trackpicture.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

class TrackCodecTest {
  private static final Attributes AIRCRAFT =
      new Attributes(Domain.AIR, Affiliation.FRIEND, "VIPER1", null, null);

  @Property(tries = 150, seed = "1")
  void arbitraryHistoriesRoundTrip(@ForAll long seed, @ForAll Precision precision) {
    RandomHistory history = new RandomHistory(seed, precision);
    CodecPair codec = new CodecPair(precision);
    for (int frame = 0; frame < 25; frame++) {
      codec.encoder.setGroup((int) (seed >>> frame) & 3);
      codec.encoder.setMinimizesBits((seed >>> (frame / 3) & 1) == 0);
      codec.sendFrame(history.createFrame());
    }
  }

  @Property(seed = "1")
  void seededTrackNeedsNoId(@ForAll boolean minimizesBits) {
    CodecPair codec = new CodecPair(Precision.STANDARD);
    codec.encoder.setMinimizesBits(minimizesBits);
    codec.sendFrame(List.of(createState("a", 1, false)));
    String id = "an id that takes more than 16 bytes to send";
    assertThat(codec.encoder.seedTrack(createState(id, 1, false))).isEqualTo(1);
    assertThat(codec.decoder.seedTrack(createState(id, 1, false))).isEqualTo(1);
    assertThat(codec.sendFrame(List.of(createState(id, 2, false)))).hasSizeLessThan(16);
    assertThatThrownBy(() -> codec.encoder.seedTrack(createState(id, 3, false)))
        .hasMessageContaining("already has a slot");
    assertThatThrownBy(() -> codec.decoder.seedTrack(createState("b", 1, true)))
        .hasMessageContaining("tombstone");
  }

  @Example
  void tombstoneThatChangesOnlyItsExpiryTimeRoundTrips() {
    CodecPair codec = new CodecPair(Precision.STANDARD);
    codec.sendFrame(List.of(createState("a", 1, false)));
    TrackState dropped = createState("a", 2, true);
    codec.sendFrame(List.of(dropped.withAttributes(dropped.attributes().withExpiredAt(1_000))));
  }

  @Example
  void idsWithEqualHashesKeepTheirSlots() {
    List<String> ids = List.of("AaAa", "AaBB", "BBAa", "BBBB");
    CodecPair codec = new CodecPair(Precision.STANDARD);
    codec.sendFrame(ids.stream().map(id -> createState(id, 1, false)).toList());
    codec.sendFrame(ids.stream().map(id -> createState(id, 2, id.equals("AaBB"))).toList());
    assertThat(ids).map(codec.encoder::getSlot).containsExactly(0, -1, 2, 3);
  }

  @Property(tries = 200, seed = "1")
  void anyIdsAndLabelsRoundTrip(@ForAll @Size(max = 20) List<String> texts) {
    CodecPair codec = new CodecPair(Precision.STANDARD);
    for (String text : texts) {
      Attributes attributes =
          new Attributes(Domain.SEA, Affiliation.NEUTRAL, text, Affiliation.HOSTILE, text + "07");
      codec.sendFrame(
          List.of(new TrackState(text, 1, 1, 0, createObservation(1, 0, 0), attributes, false)));
    }
  }

  @Example
  void numericSuffixesRoundTrip() {
    List<String> ids =
        List.of(
            "",
            "0",
            "00",
            "007",
            "a/0",
            "a/10",
            "a/010",
            "icao:000000",
            "icao:00a0ff",
            "icao:4CA1D3",
            "icao:123456",
            "abcdef",
            "abcdef0",
            "ICAO-00A0FF",
            "ANDROID-0123456789abcdef",
            "00000000-0000-0000-0000-000000000000",
            "f81d4fae-7dec-11d0-A765-00a0c91e6bf6",
            "0f81d4fae-7dec-11d0-a765-00a0c91e6bf6",
            "9".repeat(40),
            "-5",
            "\u0000\u0001",
            "\ud83d",
            "x\u0663");
    new CodecPair(Precision.STANDARD)
        .sendFrame(ids.stream().map(id -> createState(id, 1, false)).toList());
  }

  @Example
  void morePrefixesThanTheTableHoldsRoundTrip() {
    CodecPair codec = new CodecPair(Precision.STANDARD);
    for (int round = 0; round < 3; round++) {
      String suffix = "/" + round;
      codec.sendFrame(
          IntStream.range(0, 200 + 100 * round)
              .mapToObj(index -> createState("post" + index + suffix, 1, false))
              .toList());
    }
  }

  @Property(seed = "1")
  void tracksCrossThePolesAndTheAntimeridian(@ForAll Precision precision) {
    CodecPair codec = new CodecPair(precision);
    for (int second = 0; second < 200; second++) {
      double overshoot = (second - 100) * 0.002;
      Observation north =
          precision.roundObservation(
              second * 1000L,
              90 - Math.abs(overshoot),
              overshoot < 0 ? 10 : -170,
              9000,
              222,
              overshoot < 0 ? 0 : 180);
      Observation south = precision.roundObservation(second * 1000L, -90, second, 0, 222, 90);
      Observation east =
          precision.roundObservation(
              second * 1000L,
              0,
              overshoot <= 0 ? 180 + overshoot : -180 + overshoot,
              9000,
              222,
              90);
      codec.sendFrame(
          List.of(
              new TrackState("north", second + 1, 1, 0, north, AIRCRAFT, false),
              new TrackState("south", second + 1, 1, 0, south, AIRCRAFT, false),
              new TrackState("east", second + 1, 1, 0, east, AIRCRAFT, false)));
    }
  }

  @Example
  void tombstoneFreesItsSlotForTheNextTrack() {
    CodecPair codec = new CodecPair(Precision.STANDARD);
    codec.sendFrame(List.of(createState("a", 1, false), createState("b", 1, false)));
    int slot = codec.encoder.getSlot("a");
    codec.sendFrame(List.of(createState("a", 2, true), createState("never-sent", 5, true)));
    assertThat(codec.encoder.getSlot("a")).isEqualTo(-1);
    assertThat(codec.encoder.getLastEncoded(slot)).isNull();
    codec.sendFrame(
        List.of(createState("c", 1, false), createState("b", 2, true), createState("b", 9, false)));
    assertThat(codec.encoder.getSlot("c")).isEqualTo(slot);
    assertThat(codec.encoder.getSlotCount()).isEqualTo(2);
  }

  @Example
  void steadyTracksCostUnderOneBitPerUpdate() {
    CodecPair codec = new CodecPair(Precision.STANDARD);
    byte[] frame = {};
    for (int version = 1; version <= 20; version++) {
      int frameVersion = version;
      frame =
          codec.sendFrame(
              IntStream.range(0, 1000)
                  .mapToObj(index -> createState("kestrel/" + index, frameVersion, false))
                  .toList());
    }
    assertThat(8 * frame.length).isLessThan(1000);
  }

  @Example
  void otherPrecisionIsRejected() {
    byte[] frame =
        new TrackEncoder(Precision.FINE).encodeFrame(List.of(createState("a", 1, false)));
    assertThatThrownBy(() -> new TrackDecoder(Precision.STANDARD).decodeFrame(frame))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("precision");
  }

  @Example
  void decoderRejectsAllFramesAfterMalformedOne() {
    byte[] frame =
        new TrackEncoder(Precision.FINE).encodeFrame(List.of(createState("a", 1, false)));
    TrackDecoder decoder = new TrackDecoder(Precision.FINE);
    assertThatThrownBy(() -> decoder.decodeFrame(Arrays.copyOf(frame, frame.length + 1)))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> decoder.decodeFrame(frame))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("earlier frame");
  }

  @Property(seed = "1")
  void damagedFramesThrowOnlyMalformedDataException(@ForAll boolean minimizesBits) {
    int trialCount = 400;
    int rejectedCount = 0;
    for (int seed = 0; seed < trialCount; seed++) {
      RandomHistory history = new RandomHistory(seed, Precision.STANDARD);
      CodecPair codec = new CodecPair(Precision.STANDARD);
      codec.encoder.setMinimizesBits(minimizesBits);
      codec.sendFrame(history.createFrame());
      byte[] frame = codec.encoder.encodeFrame(history.createFrame());
      SplittableRandom random = new SplittableRandom(~seed);
      int index = random.nextInt(frame.length);
      frame[index] ^= (byte) (1 + random.nextInt(255));
      try {
        codec.decoder.decodeFrame(random.nextBoolean() ? frame : Arrays.copyOf(frame, index));
      } catch (MalformedDataException expected) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(trialCount * 95 / 100);
  }

  private static TrackState createState(String id, long version, boolean dropped) {
    return new TrackState(
        id,
        version,
        1,
        0,
        createObservation(10 * version, 543_000 + 18 * (int) version, 186_000),
        AIRCRAFT,
        dropped);
  }

  private static Observation createObservation(long time, int latitude, int longitude) {
    return new Observation(time, latitude, longitude, 400, 200, 0);
  }

  private static Map<String, List<TrackState>> groupById(List<TrackState> states) {
    return states.stream().collect(Collectors.groupingBy(TrackState::id));
  }

  /** Both ends of a stream, which assert the round trip and the dictionary after each frame. */
  private static final class CodecPair {
    final TrackEncoder encoder;
    final TrackDecoder decoder;

    CodecPair(Precision precision) {
      encoder = new TrackEncoder(precision);
      decoder = new TrackDecoder(precision);
    }

    byte[] sendFrame(List<TrackState> states) {
      byte[] frame = encoder.encodeFrame(states);
      Map<String, List<TrackState>> expected = groupById(states);
      List<TrackState> decoded = new ArrayList<>();
      decoder.decodeFrame(
          frame,
          (slot, state) -> {
            decoded.add(state);
            assertThat(encoder.getSlot(state.id())).isIn(slot, -1);
          });
      assertThat(groupById(decoded)).isEqualTo(expected);
      expected.forEach(
          (id, versions) -> {
            TrackState last = versions.get(versions.size() - 1);
            int slot = encoder.getSlot(id);
            assertThat(slot < 0 ? null : encoder.getLastEncoded(slot))
                .isEqualTo(last.dropped() ? null : last);
          });
      return frame;
    }
  }
}
