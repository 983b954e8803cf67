package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.createTrack;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

class PictureTest {
  private static final long LATER_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Picture picture = new Picture();

  @Test
  void liveTracksAreFoundAfterOthersWithEqualHashesAreCollected() {
    Random random = new Random(1);
    Map<String, TrackState> expectedTracks = new HashMap<>();
    for (int version = 1; version <= 50_000; version++) {
      // "Aa" and "BB" have the same hash code.
      String id = (random.nextBoolean() ? "Aa" : "BB") + random.nextInt(300);
      assertThat(picture.findLiveTrack(id)).isEqualTo(expectedTracks.get(id));
      TrackState track = createTrack(id, version, 0, random.nextBoolean());
      picture.applyState(track, 0);
      expectedTracks.put(id, track.dropped() ? null : track);
      picture.collectTombstones(LATER_NANOS, slot -> false);
    }
    assertThat(picture.getSlotCount()).isLessThan(600);
  }

  @Test
  void earlierPositionMatchesOnlyItsOwnAreaAndOnlyForALimitedTime() {
    TrackFilter area = new TrackFilter(-1, -1, 1, 1, -1, -1, "");
    picture.applyState(createTrack("a", 1, 0, false), 0);
    Step step = picture.applyState(createTrack("a", 2, 100, false), 0);
    assertThat(picture.mayHaveMatched(step, new TrackFilter(-1, 101, 1, 200, -1, -1, ""), 0))
        .isFalse();
    for (int minute = 1; minute < 40; minute++) {
      long nowNanos = TimeUnit.MINUTES.toNanos(minute);
      step = picture.applyState(createTrack("a", 2 + minute, 100, false), nowNanos);
      assertThat(picture.mayHaveMatched(step, area, nowNanos)).isEqualTo(minute <= 11);
    }
  }

  @Test
  void olderVersionDoesNotReviveATombstone() {
    picture.applyState(createTrack("a", 3, 0, true), 0);
    assertThat(picture.applyState(createTrack("a", 2, 0, false), 0)).isNull();
    assertThat(picture.findLiveTrack("a")).isNull();
  }

  @Test
  void slotIsReusedOnlyAfterEverySubscriberHasTheDrop() {
    picture.applyState(createTrack("a", 3, 0, true), 0);
    picture.collectTombstones(LATER_NANOS, slot -> true);
    assertThat(picture.applyState(createTrack("b", 1, 0, false), 0).slot()).isEqualTo(1);
    picture.collectTombstones(2 * LATER_NANOS, slot -> false);
    assertThat(picture.applyState(createTrack("c", 1, 0, false), 0).slot()).isEqualTo(0);
  }

  @Test
  void recreatedTrackIsNotCollected() {
    picture.applyState(createTrack("a", 3, 0, true), 0);
    picture.applyState(createTrack("a", 9, 0, false), 0);
    picture.collectTombstones(LATER_NANOS, slot -> false);
    assertThat(picture.findLiveTrack("a").version()).isEqualTo(9);
  }

  @Test
  void fullRingStillDeliversEachTracksNewestState() {
    TrackRing ring = new TrackRing(8);
    for (int version = 1; version <= 100; version++) {
      ring.publishTrack(createTrack("a", version, 0, false), 1);
      ring.publishTrack(createTrack("b", version, 0, false), 2);
    }
    List<TrackState> delivered = new ArrayList<>();
    ring.drainTracks((track, trackIndex) -> delivered.add(track));
    delivered.forEach(track -> picture.applyState(track, 0));
    assertThat(delivered).hasSize(10);
    assertThat(picture.findLiveTrack("a").version()).isEqualTo(100);
    assertThat(picture.findLiveTrack("b").version()).isEqualTo(100);
  }
}
