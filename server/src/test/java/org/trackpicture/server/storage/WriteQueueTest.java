package org.trackpicture.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.server.TestClock;

class WriteQueueTest {
  private long nowMillis = 1;
  private final WriteQueue queue = new WriteQueue(new TestClock(() -> nowMillis), 1 << 20);

  @Test
  void deferredCheckpointIsDueAMinuteLateAndStaysDue() {
    for (; !queue.isCheckpointDue(); nowMillis += 100) {
      queue.deferCheckpoint();
    }
    queue.deferCheckpoint();

    assertThat(nowMillis).isBetween(85_000L, 95_200L);
    assertThat(queue.isCheckpointDue()).isTrue();
  }

  @Test
  void rewriteIsNotDeferred() {
    queue.discardAfterFailure();
    queue.deferCheckpoint();
    nowMillis += 1_000;

    assertThat(queue.isCheckpointDue()).isTrue();
  }
}
