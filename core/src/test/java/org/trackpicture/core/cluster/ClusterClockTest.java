package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.ClockReading;
import org.trackpicture.core.link.ClockStatus;

class ClusterClockTest {
  private static final ClockStatus HUB_STATUS = new ClockStatus(9, true, 0, 0);

  @ParameterizedTest
  @CsvSource({"1, 19000", "1, -19000", "2, 19000", "2, -19000"})
  void radioIgnoresOneFalseReadingOfItsTwoHubs(int hubId, long errorMillis) {
    ScriptedPost post = new ScriptedPost(0);
    ClusterClock clock = new ClusterClock(post.clock, post.links, post.localPost, post.settings);
    post.links.clockReadingsByPeer.put(1, new ClockReading(0, HUB_STATUS));
    post.links.clockReadingsByPeer.put(2, new ClockReading(0, HUB_STATUS));
    clock.refreshOffset(true, true);

    post.links.clockReadingsByPeer.put(hubId, new ClockReading(errorMillis, HUB_STATUS));
    for (int step = 0; step < 10; step++) {
      post.clock.advanceMillis(1_000);
      clock.refreshOffset(true, true);
    }

    assertThat(clock.getTimeMillis()).isEqualTo(post.clock.getMonotonicMillis());
  }

  /** Each peer's clock was wrong at its last status, and this post's clock is wrong now. */
  @ParameterizedTest
  @CsvSource({"0, 0", "3600000, 3600000"})
  void followsAllClocksAtOnceOnlyIfAPeersClusterTimeAgrees(
      long peerOffsetMillis, long expectedMillis) {
    ScriptedPost post = new ScriptedPost(0);
    Clock steppedClock =
        new Clock() {
          @Override
          public long getMonotonicMillis() {
            return post.clock.getMonotonicMillis();
          }

          @Override
          public long getWallMillis() {
            return getMonotonicMillis() + post.links.wallOffsetMillis;
          }
        };
    ClusterClock clock = new ClusterClock(steppedClock, post.links, post.localPost, post.settings);
    post.links.clockReadingsByPeer.put(1, new ClockReading(0, HUB_STATUS));
    post.links.clockReadingsByPeer.put(2, new ClockReading(0, HUB_STATUS));
    clock.refreshOffset(false, true);

    post.links.wallOffsetMillis = 3_600_000;
    post.links.clockReadingsByPeer.put(1, new ClockReading(peerOffsetMillis, HUB_STATUS));
    clock.refreshOffset(false, true);

    assertThat(clock.getTimeMillis() - post.clock.getMonotonicMillis()).isEqualTo(expectedMillis);
  }
}
