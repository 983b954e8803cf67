package org.trackpicture.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RecordLogTest {
  /** A disk that syncs only when the test says so, at a time that stands still. */
  private static final class ManualHost implements Storage, Clock {
    private long sequence;

    @Override
    public long appendRecord(byte[] record) {
      return ++sequence;
    }

    @Override
    public boolean isCheckpointDue() {
      return false;
    }

    @Override
    public void writeCheckpoint(List<Supplier<byte[]>> records) {}

    @Override
    public long getMonotonicMillis() {
      return 1;
    }

    @Override
    public long getWallMillis() {
      return 1;
    }
  }

  @Test
  void fullQueueReportsAStallAndLosesNoAction() {
    ManualHost host = new ManualHost();
    Counters counters = new Counters();
    RecordLog log = new RecordLog(host, host, counters);
    AtomicInteger runCount = new AtomicInteger();
    log.appendRecord(new byte[0]);
    for (int count = 0; count < RecordLog.ACTION_CAPACITY; count++) {
      assertThat(log.isStalled()).isFalse();
      log.runAfterSync(runCount::incrementAndGet);
    }
    assertThat(log.isStalled()).isTrue();
    log.runAfterSync(runCount::incrementAndGet);
    assertThat(counters.getSnapshot()).containsEntry("storage_backlog_overflows", 1L);
    log.onSynced(host.sequence);
    assertThat(runCount).hasValue(RecordLog.ACTION_CAPACITY + 1);
    assertThat(log.isStalled()).isFalse();
  }
}
