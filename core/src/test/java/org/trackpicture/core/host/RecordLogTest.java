package org.trackpicture.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RecordLogTest {
  /** A disk that syncs only when the test says so. */
  private static final class ManualStorage implements Storage {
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
  }

  @Test
  void fullQueueReportsAStallAndLosesNoAction() {
    ManualStorage storage = new ManualStorage();
    Counters counters = new Counters();
    RecordLog log = new RecordLog(storage, new FixedClock(), counters);
    AtomicInteger runCount = new AtomicInteger();
    log.appendRecord(new byte[0]);
    for (int count = 0; count < RecordLog.ACTION_CAPACITY; count++) {
      assertThat(log.isStalled()).isFalse();
      log.runAfterSync(runCount::incrementAndGet);
    }
    assertThat(log.isStalled()).isTrue();
    log.runAfterSync(runCount::incrementAndGet);
    assertThat(counters.getSnapshot()).containsEntry("storage_backlog_overflows", 1L);
    log.onSynced(storage.sequence);
    assertThat(runCount).hasValue(RecordLog.ACTION_CAPACITY + 1);
    assertThat(log.isStalled()).isFalse();
  }
}
