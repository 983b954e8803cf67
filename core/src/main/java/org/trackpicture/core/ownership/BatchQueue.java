package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.trackpicture.core.codec.SnapshotParts;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.messaging.Message;

/**
 * Encodes and sends an owner's batches in order, a bounded amount per poll. Encoding a whole shard
 * at once would delay heartbeats, and so cause the next takeover.
 *
 * <p>A queue serves one epoch, so it holds at most two snapshots of a shard and the owner's unsaved
 * updates. {@link OwnerRole} limits those, and refuses further requests as overloaded.
 */
final class BatchQueue {

  /** Small shards are split too, so that there is one code path for every size. */
  private static final int MIN_CHUNK_COUNT = 2;

  private record Item(int receiverId, int stateCount, Supplier<Message> encoding) {}

  private final BiConsumer<Integer, Message> sender;
  private final ArrayDeque<Item> items = new ArrayDeque<>();

  BatchQueue(BiConsumer<Integer, Message> sender) {
    this.sender = sender;
  }

  void addMessage(int receiverId, Message message) {
    items.add(new Item(receiverId, 0, () -> message));
  }

  void addSnapshot(
      int receiverId,
      LogBatch snapshot,
      TrackEncoder encoder,
      Function<SnapshotChunk, Message> createMessage) {
    SnapshotParts parts = new SnapshotParts(snapshot.states(), MIN_CHUNK_COUNT);
    int chunkCount = parts.getRemainingCount();
    Supplier<Message> encoding =
        () -> {
          int index = chunkCount - parts.getRemainingCount();
          LogBatch chunk =
              new LogBatch(
                  snapshot.index(),
                  snapshot.versionFloor(),
                  parts.takePart(),
                  index == 0 ? snapshot.operations() : List.of(),
                  index == 0 ? snapshot.collectedIds() : List.of());
          return createMessage.apply(
              new SnapshotChunk(index, chunkCount, chunk.compressBatch(encoder)));
        };
    items.addAll(
        Collections.nCopies(
            chunkCount, new Item(receiverId, snapshot.states().size() / chunkCount, encoding)));
  }

  void sendBatches() {
    for (int stateCount = 0; stateCount < SnapshotParts.MAX_STATES_PER_PART && !items.isEmpty(); ) {
      Item item = items.removeFirst();
      stateCount += item.stateCount();
      sender.accept(item.receiverId(), item.encoding().get());
    }
  }
}
