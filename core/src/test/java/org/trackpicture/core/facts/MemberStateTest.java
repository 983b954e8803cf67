package org.trackpicture.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.facts.ShardRecord.StoredKey;
import org.trackpicture.core.wire.Hashes;

class MemberStateTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private final MemberState state = new MemberState();

  @Test
  void floorCoversEveryCollectedIdThatAFullTableEvicts() {
    int count = CollectedIds.CAPACITY + 1;
    for (int index = 1; index <= count; index++) {
      state.applyRecord(new CollectedId(Hashes.hashText("id" + index), index), id -> null);
    }

    long floorMillis = state.getFloors().collectedMillis();
    assertThat(floorMillis).isBetween(1L, count / 4L);
    for (int index = 1; index <= count; index++) {
      assertThat(state.getCollectedIds().findTimeMillis("id" + index))
          .isEqualTo(index <= floorMillis ? 0 : index);
    }
  }

  @Test
  void keyWithoutATimeIsRetainedFromTheUpgrade() {
    state.applyRecord(new StoredKey(7, 0, 2, 1, 1, false, false), id -> null);
    state.dateKeys(NOW_MILLIS);

    assertThat(state.evictKeys(NOW_MILLIS + MemberState.KEY_RETENTION_MILLIS)).isOne();
    assertThat(state.evictKeys(NOW_MILLIS + MemberState.KEY_RETENTION_MILLIS + 1)).isZero();
  }
}
