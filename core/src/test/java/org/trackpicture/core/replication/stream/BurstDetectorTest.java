package org.trackpicture.core.replication.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Lineage;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;

class BurstDetectorTest {
  private final BurstDetector detector = new BurstDetector(Precision.STANDARD);

  /** Returns how many of {@code trackCount} new tracks of {@code source} are in a burst. */
  private long createTracks(String source, int trackCount, long nowMillis) {
    Attributes none = Attributes.NONE;
    Attributes attributes =
        new Attributes(none.view(), Quality.NONE, source, none.facts(), Lineage.NONE, false);
    Observation observation = new Observation(nowMillis / 100, 0, 0, 0, 0, 0);
    return IntStream.range(0, trackCount)
        .mapToObj(index -> new TrackState("t" + index, 1, 1, 0, observation, attributes, false))
        .filter(state -> detector.countChange(state, null, nowMillis))
        .count();
  }

  @Test
  void onlySensorHasNoBurstInTheFirstMinute() {
    assertThat(createTracks("fusion", 2_000, 1_000)).isZero();
    assertThat(createTracks("fusion", 2_000, 50_000)).isZero();
    assertThat(createTracks("fusion", 2_000, 61_000)).isEqualTo(1_500);
  }

  @Test
  void secondSensorEndsTheFirstLoad() {
    assertThat(createTracks("faulty", 2_000, 1_000)).isZero();
    assertThat(createTracks("radar", 1, 1_000)).isZero();
    assertThat(createTracks("faulty", 2_000, 1_000)).isEqualTo(2_000);
  }
}
