package org.trackpicture.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/**
 * Fails if a variable of a model outlives a frame and is neither a {@link LearnedState} nor part of
 * a slot.
 */
class CodecSnapshotTest {
  private static TrackDecoder restoreDecoder(CodecSnapshot snapshot) {
    CodecSnapshot.Reader reader =
        new CodecSnapshot.Reader(Precision.STANDARD, null, state -> state);
    TrackDecoder decoder = null;
    while (!snapshot.isComplete()) {
      decoder = reader.addPart(snapshot.takePart());
    }
    return decoder;
  }

  @Test
  void restoredDecoderAndItsEncoderContinueTheStreamBitForBit() {
    for (int seed = 0; seed < 10; seed++) {
      RandomHistory history = new RandomHistory(seed, Precision.STANDARD);
      TrackEncoder original = new TrackEncoder(Precision.STANDARD);
      original.setMinimizesBits(true);
      for (int round = 0; round < 10; round++) {
        if (round == 5) {
          original.enableEpochTimes();
        }
        CodecSnapshot snapshot = original.createSnapshot();
        List<byte[]> frames =
            IntStream.range(0, round)
                .mapToObj(unused -> original.encodeFrame(history.createFrame()))
                .toList();
        TrackDecoder decoder = restoreDecoder(snapshot);
        frames.forEach(decoder::decodeFrame);
        TrackEncoder successor = decoder.convertToEncoder();
        successor.setMinimizesBits(true);
        for (int group = 0; group < 5; group++) {
          original.setGroup(group);
          successor.setGroup(group);
          List<TrackState> states = history.createFrame();

          long clockMillis = 1_000L * round + 70L * group;
          long holdMillis = 500L * (round % 4 - 1);
          assertThat(successor.encodeFrame(states, clockMillis, holdMillis))
              .as("seed %d, round %d", seed, round)
              .isEqualTo(original.encodeFrame(states, clockMillis, holdMillis));
        }
      }
    }
  }

  @Test
  void epochTimesCanStartAtAnyFrame() {
    for (int seed = 0; seed < 20; seed++) {
      RandomHistory history = new RandomHistory(seed, Precision.STANDARD);
      TrackEncoder encoder = new TrackEncoder(Precision.STANDARD);
      TrackDecoder decoder = new TrackDecoder(Precision.STANDARD);
      encoder.setMinimizesBits(true);
      for (int round = 0; round < 40; round++) {
        if (round == seed) {
          encoder.enableEpochTimes();
        }
        List<TrackState> states = history.createFrame();
        assertThat(new HashSet<>(decoder.decodeFrame(encoder.encodeFrame(states))))
            .isEqualTo(new HashSet<>(states));
      }
    }
  }

  @Test
  void snapshotOfAVeryLargeStreamRestartsItsModelsAtEveryEnd() {
    TrackEncoder encoder = new TrackEncoder(Precision.STANDARD);
    TrackDecoder subscriber = new TrackDecoder(Precision.STANDARD);
    encoder.setMinimizesBits(true);
    for (int index = 0; index < 160_000; index++) {
      encoder.seedTrack(createState(index, 1));
      subscriber.seedTrack(createState(index, 1));
    }
    subscriber.decodeFrame(encoder.encodeFrame(List.of(createState(7, 2))));

    TrackDecoder mirror = restoreDecoder(encoder.createSnapshot());
    byte[] frame = encoder.encodeFrame(List.of(createState(7, 3)));

    assertThat(mirror.decodeFrame(frame)).containsExactly(createState(7, 3));
    assertThat(subscriber.decodeFrame(frame)).containsExactly(createState(7, 3));
  }

  private static TrackState createState(int index, int version) {
    return new TrackState(
        "track" + index,
        version,
        1,
        0,
        new Observation(10L * version, index, version, 0, 0, 0),
        Attributes.NONE,
        false);
  }
}
