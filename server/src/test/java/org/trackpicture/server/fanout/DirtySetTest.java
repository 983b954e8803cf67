package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirtySetTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 64, 200, 5_000})
  void keepsTheFirstVersionAndSelectsSlotsCyclically(int slotCount) {
    Random random = new Random(slotCount);
    DirtySet set = new DirtySet();
    TreeMap<Integer, Long> expected = new TreeMap<>();
    int lastSelected = -1;
    for (int step = 0; step < 40_000; step++) {
      int slot = random.nextInt(slotCount);
      assertThat(set.contains(slot)).isEqualTo(expected.containsKey(slot));
      // Phases of growth and of draining reach both full and empty words.
      if (expected.isEmpty() || random.nextInt(10) < (step / 5_000 % 2 == 0 ? 9 : 1)) {
        long version = random.nextLong();
        set.add(slot, version);
        expected.putIfAbsent(slot, version);
      } else {
        lastSelected =
            Objects.requireNonNullElse(expected.higherKey(lastSelected), expected.firstKey());
        assertThat(set.selectNextSlot()).isEqualTo(lastSelected);
        assertThat(set.remove(lastSelected)).isEqualTo(expected.remove(lastSelected));
      }
      assertThat(set.getSize()).isEqualTo(expected.size());
    }
  }
}
