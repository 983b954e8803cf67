package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Post 0 is the owner, and posts from 10 on are radios. */
class UnsavedBytesTest {
  private final UnsavedBytes unsavedBytes = new UnsavedBytes(postId -> postId < 10 ? 8_000 : 80);
  private final UnsavedBytes.Account first = unsavedBytes.createAccount();
  private final UnsavedBytes.Account second = unsavedBytes.createAccount();

  @Test
  void shardsShareTheUplinkAndCountOncePerStandby() {
    first.addBatch(1, 100_000, List.of(0, 1, 2));
    second.addBatch(1, 300_000, List.of(0, 3));

    assertThat(first.getBacklogMillis(List.of(0, 1, 2))).isEqualTo(500);
    second.releaseBatches(1);
    assertThat(first.getBacklogMillis(List.of(0, 1, 2))).isEqualTo(200);
  }

  @Test
  void eachRadioCarriesOnlyItsOwnShards() {
    first.addBatch(1, 10_000, List.of(0, 10));
    second.addBatch(1, 5_000, List.of(0, 11));

    assertThat(first.getBacklogMillis(List.of(0, 10))).isEqualTo(1_000);
    assertThat(second.getBacklogMillis(List.of(0, 11))).isEqualTo(500);
  }

  @Test
  void stalledShardDoesNotBlockAQuietOne() {
    first.addBatch(1, 5_000_000, List.of(0, 1));
    second.addBatch(1, 1_000, List.of(0, 2));

    assertThat(second.getBacklogMillis(List.of(0, 2))).isEqualTo(32);
  }

  @Test
  void batchThatIsEncodedAfterTheRoleHasEndedDoesNotCount() {
    first.releaseBatches(Long.MAX_VALUE);
    first.addBatch(7, 1_000_000, List.of(0, 1));
    second.addBatch(1, 100_000, List.of(0, 1));

    assertThat(second.getBacklogMillis(List.of(0, 1))).isEqualTo(100);
  }
}
