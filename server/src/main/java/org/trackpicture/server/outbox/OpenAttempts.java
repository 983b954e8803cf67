package org.trackpicture.server.outbox;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The batches that have no results yet. A {@link RetryTable} gets an ordinary report only with its
 * first result, which keeps the table off the usual path. Thread-safe.
 */
final class OpenAttempts {
  private final Set<List<PendingRequest>> batches =
      Collections.newSetFromMap(new IdentityHashMap<>());

  synchronized void addBatch(List<PendingRequest> batch) {
    batches.add(batch);
  }

  /** Call it before the results are applied. */
  synchronized void removeBatch(List<PendingRequest> batch) {
    batches.remove(batch);
  }

  /** No request gets its result while {@code consumer} runs. */
  synchronized void forEachRequest(Consumer<PendingRequest> consumer) {
    batches.forEach(batch -> batch.forEach(consumer));
  }
}
