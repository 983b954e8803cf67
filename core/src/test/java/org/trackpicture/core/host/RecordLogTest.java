package org.trackpicture.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RecordLogTest {

  @Test
  void fullQueueReportsAStallAndLosesNoAction() {

    Counters counters = new Counters();
    RecordLog log =
        new RecordLog(new DiscardingStorage(), Background.INLINE, new ManualClock(), counters);
    AtomicInteger runCount = new AtomicInteger();
    log.appendRecord(new byte[0]);
    for (int count = 0; count < RecordLog.ACTION_CAPACITY; count++) {
      assertThat(log.isStalled()).isFalse();
      log.runAfterSync(runCount::incrementAndGet);
    }
    assertThat(log.isStalled()).isTrue();
    log.runAfterSync(runCount::incrementAndGet);
    assertThat(counters.getSnapshot()).containsEntry("storage_backlog_overflows", 1L);
    log.onSynced(1);
    assertThat(runCount).hasValue(RecordLog.ACTION_CAPACITY + 1);
    assertThat(log.isStalled()).isFalse();
  }
}
