package org.trackpicture.server.fanout;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What waits for the fan-out thread to enter the local layer. Inputs keep their order, except that
 * urgent ones overtake a backlog, and take its memory. Thread-safe.
 */
final class ContactInputs {
  /** The fan-out thread applies this many in about a cycle. */
  private static final int BACKLOG_COUNT = 5_000;

  enum Priority {
    ORDINARY,
    /** An alert, or what can end one. */
    URGENT,
    /** Urgent and never discarded. Its caller bounds the number. */
    REQUIRED
  }

  private record Input(long sequenceNumber, int byteCount, Consumer<EncodingContext> action) {}

  private final long capacityBytes;
  private final Deque<Input> ordinaryInputs = new ArrayDeque<>();
  private final Deque<Input> urgentInputs = new ArrayDeque<>();
  private long nextSequenceNumber;
  private long totalByteCount;
  private long discardedCount;

  ContactInputs(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized void addInput(Priority priority, int byteCount, Consumer<EncodingContext> action) {
    while (priority != Priority.ORDINARY
        && totalByteCount + byteCount > capacityBytes
        && !ordinaryInputs.isEmpty()) {
      totalByteCount -= ordinaryInputs.removeFirst().byteCount();
      discardedCount++;
    }
    if (priority != Priority.REQUIRED && totalByteCount + byteCount > capacityBytes) {
      discardedCount++;
      return;
    }
    totalByteCount += byteCount;
    (priority == Priority.ORDINARY ? ordinaryInputs : urgentInputs)
        .add(new Input(nextSequenceNumber++, byteCount, action));
  }

  synchronized @Nullable Consumer<EncodingContext> pollInput() {
    boolean takesUrgent =
        !urgentInputs.isEmpty()
            && (ordinaryInputs.isEmpty()
                || ordinaryInputs.size() > BACKLOG_COUNT
                || urgentInputs.getFirst().sequenceNumber()
                    < ordinaryInputs.getFirst().sequenceNumber());
    Input input = (takesUrgent ? urgentInputs : ordinaryInputs).poll();
    if (input == null) {
      return null;
    }
    totalByteCount -= input.byteCount();
    return input.action();
  }

  synchronized int getSize() {
    return ordinaryInputs.size() + urgentInputs.size();
  }

  synchronized long getDiscardedCount() {
    return discardedCount;
  }
}
