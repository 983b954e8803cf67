package org.trackpicture.core.ownership;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.track.TrackState;

/**
 * Encodes and sends an owner's segments in order, a bounded amount per poll. Encoding a whole shard
 * at once would delay heartbeats, and so cause the next takeover.
 *
 * <p>A queue serves one epoch, so it holds at most two snapshots of a shard and the owner's unsaved
 * updates. {@link OwnerRole} limits those, and refuses further requests as overloaded.
 */
final class SegmentQueue {
  private static final int MAX_STATES_PER_POLL = 500;

  /** Small shards are split too, so that there is one code path for every size. */
  private static final int MIN_CHUNK_COUNT = 2;

  private static final Comparator<TrackState> ID_ORDER =
      Comparator.comparing(TrackState::id, TrackEncoder.ID_ORDER);

  private record Item(int receiverId, int stateCount, Supplier<Message> encoding) {}

  private final BiConsumer<Integer, Message> sender;
  private final ArrayDeque<Item> items = new ArrayDeque<>();

  SegmentQueue(BiConsumer<Integer, Message> sender) {
    this.sender = sender;
  }

  void addSegment(
      int receiverId,
      LogSegment segment,
      TrackEncoder encoder,
      Function<byte[], Message> createMessage) {
    items.add(
        new Item(
            receiverId,
            segment.states().size(),
            () -> createMessage.apply(segment.compressSegment(encoder))));
  }

  void addSnapshot(
      int receiverId,
      LogSegment snapshot,
      TrackEncoder encoder,
      Function<SnapshotChunk, Message> createMessage) {
    List<TrackState> states = snapshot.states().stream().sorted(ID_ORDER).toList();
    int chunkCount =
        Math.max(MIN_CHUNK_COUNT, (states.size() + MAX_STATES_PER_POLL - 1) / MAX_STATES_PER_POLL);
    int chunkSize = (states.size() + chunkCount - 1) / chunkCount;
    IntStream.range(0, chunkCount)
        .forEach(
            index -> {
              List<TrackState> part =
                  states.subList(
                      Math.min(states.size(), index * chunkSize),
                      Math.min(states.size(), (index + 1) * chunkSize));
              LogSegment chunk =
                  new LogSegment(
                      snapshot.index(),
                      snapshot.versionFloor(),
                      part,
                      index == 0 ? snapshot.operations() : List.of(),
                      index == 0 ? snapshot.collectedIds() : List.of());
              addSegment(
                  receiverId,
                  chunk,
                  encoder,
                  bytes -> createMessage.apply(new SnapshotChunk(index, chunkCount, bytes)));
            });
  }

  void sendSegments() {
    for (int stateCount = 0; stateCount < MAX_STATES_PER_POLL && !items.isEmpty(); ) {
      Item item = items.removeFirst();
      stateCount += item.stateCount();
      sender.accept(item.receiverId(), item.encoding().get());
    }
  }
}
