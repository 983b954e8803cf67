package org.trackpicture.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.codec.CodeLengths.Part;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/** Upper bounds on the bits of each part of a frame, for both models. */
class CodeLengthTest {
  private static final int TRACK_COUNT = 400;
  private static final int SCAN_COUNT = 30;
  private static final Precision PRECISION = Precision.STANDARD;
  private static final Accuracy COARSE_RADAR = new Accuracy(450, 160, 10, 8);
  private static final Accuracy FINE_RADAR = new Accuracy(34, 40, 3, 5);
  private static final Observation FIRST_OBSERVATION =
      new Observation(0, 540_000, 180_000, 400, 0, 0);

  private final SplittableRandom random = new SplittableRandom(1);
  private final CodeLengths lengths = new CodeLengths();
  private final TrackEncoder encoder = new TrackEncoder(PRECISION, null, lengths);
  private final TrackDecoder decoder = new TrackDecoder(PRECISION);

  /**
   * Gaussian noise has 2.1 bits at a step of one deviation, and a difference of two has 2.6. The
   * step of a coordinate is half as large, which adds exactly one bit.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noiseIsCodedInUnitsOfItsStep(boolean minimizesBits) {
    encoder.setMinimizesBits(minimizesBits);
    sendScans(() -> COARSE_RADAR, 1);
    double maxBits = minimizesBits ? 2.45 : 2.85;
    assertThat(getBitsPerTrack(Part.POSITION) / SCAN_COUNT).isLessThan(2 * (maxBits + 1));
    assertThat(getBitsPerTrack(Part.ALTITUDE) / SCAN_COUNT).isLessThan(maxBits + 1);
    assertThat(getBitsPerTrack(Part.SPEED) / SCAN_COUNT).isLessThan(maxBits);
    assertThat(getBitsPerTrack(Part.COURSE) / SCAN_COUNT).isLessThan(maxBits);
  }

  /** The choice of the sensor has 1 bit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSensorsInTurnCostLittleMoreThanTheirChoice(boolean minimizesBits) {
    encoder.setMinimizesBits(minimizesBits);
    sendScans(() -> random.nextBoolean() ? COARSE_RADAR : FINE_RADAR, 1);
    assertThat(getBitsPerTrack(Part.EXCEPTIONS) / SCAN_COUNT).isLessThan(minimizesBits ? 1.1 : 1.6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactedVersionsWithOtherStepsRoundTrip(boolean minimizesBits) {
    encoder.setMinimizesBits(minimizesBits);
    sendScans(() -> random.nextBoolean() ? COARSE_RADAR : FINE_RADAR, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moreAccuraciesThanTheTableHoldsRoundTrip(boolean minimizesBits) {
    encoder.setMinimizesBits(minimizesBits);
    sendScans(() -> new Accuracy(random.nextInt(1000), 1, random.nextInt(3), 1), 1);
  }

  /** A random UUID has 122 bits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uuidCostsItsRandomBits(boolean isUpperCase) {
    sendTracks(
        index -> {
          long high = (random.nextLong() & ~0xF000L) | 0x4000;
          String id = new UUID(high, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
          return createState(isUpperCase ? id.toUpperCase(Locale.ROOT) : "post/" + id, 1, false);
        });
    assertThat(getBitsPerTrack(Part.NEW_ID)).isLessThan(123);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedSourceQualityAndVersionFloorAndThenDropsCostAFewBits(boolean minimizesBits) {
    encoder.setMinimizesBits(minimizesBits);
    sendTracks(index -> createState("post/" + index, 987_654, false));
    assertThat(getBitsPerTrack(Part.NEW_ATTRIBUTES)).isLessThan(3);
    byte[] frame = sendTracks(index -> createState("post/" + index, 987_655, true));
    assertThat(8.0 * frame.length / TRACK_COUNT).isLessThan(1);
  }

  /** A sweep after a loss has states of three epochs, in no order. The choice has 1.6 bits. */
  @Test
  void epochFollowsFromTheTimeOfTheObservation() {
    encoder.setMinimizesBits(true);
    encoder.enableEpochTimes();
    for (int version = 1; version <= 5; version++) {
      int startTime = 90 * version;
      int newVersion = version;
      sendTracks(
          index -> {
            int time = startTime + random.nextInt(90);
            Observation observation = FIRST_OBSERVATION.withTime(time);
            return new TrackState(
                "post/" + index, newVersion, time / 30, 0, observation, Attributes.NONE, false);
          });
    }
    assertThat(getBitsPerTrack(Part.EXCEPTIONS)).isLessThan(1.5);
  }

  /** Both shards start with one epoch and owner. Without the shard, the choice would take 1 bit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takeoverOfOneShardCostsOnlyItsLearning(boolean minimizesBits) {
    ShardMap shardMap = new ShardMap(List.of(), 1, 2);
    TrackEncoder shardEncoder = new TrackEncoder(PRECISION, shardMap, lengths);
    TrackDecoder shardDecoder = new TrackDecoder(PRECISION, shardMap);
    shardEncoder.setMinimizesBits(minimizesBits);
    for (int version = 1; version <= 2; version++) {
      List<TrackState> states = new ArrayList<>();
      for (int index = 0; index < TRACK_COUNT; index++) {
        String id = "icao:" + index;
        int ownerId = version == 2 ? shardMap.getShard(id) : 0;
        states.add(
            new TrackState(
                id,
                version,
                1 + ownerId,
                ownerId,
                FIRST_OBSERVATION.withTime(version),
                Attributes.NONE,
                false));
      }
      assertThat(shardDecoder.decodeFrame(shardEncoder.encodeFrame(states)))
          .hasSameElementsAs(states);
    }
    assertThat(getBitsPerTrack(Part.EXCEPTIONS)).isLessThan(0.7);
    assertThat(shardDecoder.getTrackIds(1))
        .isNotEmpty()
        .hasSize(shardEncoder.findSlots(shard -> shard == 1).length)
        .allMatch(id -> shardMap.getShard(id) == 1);
  }

  /** Each track reports every 2 s, and is sent 3 s after its first unsent report, so with two. */
  @Test
  void statedHoldPredictsChangesAndVersions() {
    encoder.setMinimizesBits(true);
    long[] sentVersions = new long[TRACK_COUNT];
    int stateCount = 0;
    for (long millis = 5_000; millis < 200_000; millis += 500) {
      List<TrackState> states = new ArrayList<>();
      for (int index = 0; index < TRACK_COUNT; index++) {
        long phaseMillis = 5L * index;
        if (2_000 * (sentVersions[index] + 1) + phaseMillis <= millis - 3_000) {
          long version = (millis - phaseMillis) / 2_000;
          Observation observation =
              FIRST_OBSERVATION.withTime(PRECISION.toTime(2_000 * version + phaseMillis));
          states.add(
              new TrackState("post/" + index, version, 1, 0, observation, Attributes.NONE, false));
          sentVersions[index] = version;
        }
      }
      assertThat(decoder.decodeFrame(encoder.encodeFrame(states, millis, 3_000)))
          .hasSameElementsAs(states);
      stateCount += states.size();
    }
    double bitCount =
        lengths.getBitCount(Part.CHANGE_SET)
            + lengths.getBitCount(Part.VERSION)
            + lengths.getBitCount(Part.TIME);
    assertThat(bitCount / stateCount).isLessThan(1);
  }

  /** Sends every {@code versionStep}-th version of stationary objects. */
  private void sendScans(Supplier<Accuracy> sensors, int versionStep) {
    AccuracyRounding rounding = new AccuracyRounding(PRECISION);
    Map<Integer, Observation> heldByIndex = new HashMap<>();
    sendTracks(index -> createState("post/" + index, 1, false));
    for (int scan = 1; scan <= SCAN_COUNT; scan++) {
      int lastVersion = 1 + scan * versionStep;
      sendTracks(
          index -> {
            Observation held = heldByIndex.getOrDefault(index, FIRST_OBSERVATION);
            Accuracy accuracy = Accuracy.NONE;
            for (int version = lastVersion - versionStep + 1; version <= lastVersion; version++) {
              accuracy = sensors.get();
              held = rounding.roundObservation(drawObservation(version, accuracy), accuracy, held);
            }
            heldByIndex.put(index, held);
            return new TrackState(
                "post/" + index, lastVersion, 1, 0, held, createAttributes(accuracy), false);
          });
    }
  }

  private Observation drawObservation(int second, Accuracy accuracy) {
    double degrees = accuracy.horizontalMetres() / 111_200;
    return PRECISION.roundObservation(
        1000L * second,
        54 + degrees * random.nextGaussian(),
        18 + degrees * random.nextGaussian() / Math.cos(Math.toRadians(54)),
        3048 + accuracy.altitudeMetres() * random.nextGaussian(),
        Math.abs(accuracy.speedMetresPerSecond() * random.nextGaussian()),
        accuracy.courseDegrees() * random.nextGaussian());
  }

  private byte[] sendTracks(IntFunction<TrackState> stateByIndex) {
    List<TrackState> states = IntStream.range(0, TRACK_COUNT).mapToObj(stateByIndex).toList();
    byte[] frame = encoder.encodeFrame(states);
    assertThat(Set.copyOf(decoder.decodeFrame(frame))).isEqualTo(Set.copyOf(states));
    return frame;
  }

  private double getBitsPerTrack(Part part) {
    return lengths.getBitCount(part) / TRACK_COUNT;
  }

  private static TrackState createState(String id, long version, boolean dropped) {
    return new TrackState(
        id, version, 1, 0, FIRST_OBSERVATION, createAttributes(COARSE_RADAR), dropped);
  }

  private static Attributes createAttributes(Accuracy accuracy) {
    Description description = new Description(Domain.AIR, Affiliation.HOSTILE, null, "a-h-A-M-H");
    Request report =
        new Request.Report(
            "", FIRST_OBSERVATION, "north-radar", description, new Quality(accuracy, 60, false));
    ClusterSettings settings =
        new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 60_000, 10);
    return TrackVersions.createState("", RequestFacts.createFacts(report, settings), settings)
        .attributes();
  }
}
