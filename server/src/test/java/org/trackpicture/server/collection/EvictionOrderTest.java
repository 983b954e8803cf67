package org.trackpicture.server.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class EvictionOrderTest {
  private final EvictionOrder order = new EvictionOrder();

  @Test
  void largestSourceLosesItsOldestEntryAndUrgentOnesGoLast() {
    order.putEntry("alert", "radar", 1, 1_000);
    order.putEntry("first", "radar", 0, 30);
    order.putEntry("second", "radar", 0, 30);
    order.putEntry("other", "device", 0, 40);
    order.putEntry("first", "radar", 0, 30);

    List<String> evictedIds = new ArrayList<>();
    while (order.getByteCount() > 0) {
      String id = order.selectEviction();
      evictedIds.add(id);
      order.removeEntry(id);
    }
    assertThat(evictedIds).containsExactly("second", "other", "first", "alert");
  }

  /** A scan of the entries or of the sources for each eviction would take many minutes. */
  @Test
  @Timeout(60)
  void floodOfAlertsNeedsNoScan() {
    for (int index = 0; index < 400_000; index++) {
      order.putEntry("t" + index, index % 2 == 0 ? "radar" : "device" + index, 1, 1);
      if (order.getByteCount() > 200_000) {
        order.removeEntry(order.selectEviction());
      }
    }
    assertThat(order.getByteCount()).isEqualTo(200_000);
  }
}
