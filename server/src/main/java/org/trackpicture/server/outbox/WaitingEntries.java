package org.trackpicture.server.outbox;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.trackpicture.core.ingress.Ingress;

/**
 * The sequence number of each track's first outbox entry that is in no attempt. The track's later
 * requests wait for that entry, unless the outbox stalls. Thread-safe.
 */
final class WaitingEntries {
  /** A running outbox calls {@link #replaceEntries} within this time, even after a full attempt. */
  private static final long STALL_TIMEOUT_MILLIS = Ingress.TIMEOUT_MILLIS + 1_000;

  private final LongSupplier monotonicMillis;
  private final Map<String, Long> sequenceNumbersById = new ConcurrentHashMap<>();
  private volatile long deadlineMillis;

  WaitingEntries(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  boolean isEmpty() {
    return sequenceNumbersById.isEmpty();
  }

  /** Returns the highest sequence number that an attempt without the track's entries can have. */
  long getMaxSequenceNumber(String trackId) {
    Long sequenceNumber = sequenceNumbersById.get(trackId);
    return sequenceNumber == null || monotonicMillis.getAsLong() >= deadlineMillis
        ? Long.MAX_VALUE
        : sequenceNumber;
  }

  void addEntry(String trackId, long sequenceNumber) {
    sequenceNumbersById.merge(trackId, sequenceNumber, Math::min);
  }

  void removeTrack(String trackId) {
    sequenceNumbersById.remove(trackId);
  }

  void replaceEntries(Map<String, Long> newSequenceNumbersById) {
    deadlineMillis = monotonicMillis.getAsLong() + STALL_TIMEOUT_MILLIS;
    sequenceNumbersById.putAll(newSequenceNumbersById);
    sequenceNumbersById.keySet().retainAll(newSequenceNumbersById.keySet());
  }
}
