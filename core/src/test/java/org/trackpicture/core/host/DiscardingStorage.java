package org.trackpicture.core.host;

import java.util.List;
import java.util.function.Supplier;

/** A disk that numbers its records and keeps none. A test reports the syncs itself. */
public final class DiscardingStorage implements Storage {
  private long sequence;

  public long getSequence() {
    return sequence;
  }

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
