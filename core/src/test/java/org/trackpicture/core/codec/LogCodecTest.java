package org.trackpicture.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

class LogCodecTest {
  private static void assertDecodes(LogDecoder decoder, byte[] frame, List<TrackState> expected) {
    List<TrackState> decoded = new ArrayList<>();
    decoder.decodeFrame(frame, (slot, state) -> decoded.add(state));
    assertThat(decoded.stream().collect(Collectors.groupingBy(TrackState::id)))
        .isEqualTo(expected.stream().collect(Collectors.groupingBy(TrackState::id)));
  }

  @Example
  void idsWithEqualHashesGetTheSameSlotsFromAnyOrder() {
    List<TrackState> tracks = new ArrayList<>();
    for (String id : List.of("AaAa", "other", "AaBB", "BBAa", "BBBB")) {
      tracks.add(
          new TrackState(
              id, 1, 1, 0, new Observation(0, tracks.size(), 0, 0, 0, 0), Attributes.NONE, false));
    }
    LogEncoder encoder = new LogEncoder(Precision.STANDARD, tracks);
    Collections.reverse(tracks);
    List<TrackState> states = List.of(tracks.get(0));
    assertDecodes(new LogDecoder(Precision.STANDARD, tracks), encoder.encodeFrame(states), states);
  }

  @Property(tries = 60, seed = "1")
  void decoderContinuesFromTheStateOfAnotherAfterAnyFrame(
      @ForAll long seed, @ForAll Precision precision) {
    RandomHistory history = new RandomHistory(seed, precision);
    LogEncoder encoder = new LogEncoder(precision, List.of());
    LogDecoder decoder = new LogDecoder(precision, List.of());
    for (int frame = 0; frame < 25; frame++) {
      List<TrackState> heldStates = new ArrayList<>(decoder.getStates());
      Collections.reverse(heldStates);
      if (frame == 15) {
        encoder = encoder.createRestarted();
        decoder = new LogDecoder(precision, heldStates);
      }
      decoder = LogDecoder.restoreDecoder(precision, heldStates, decoder.saveState()).createCopy();
      List<TrackState> states = history.createFrame();
      assertDecodes(decoder, encoder.encodeFrame(states), states);
    }
  }
}
