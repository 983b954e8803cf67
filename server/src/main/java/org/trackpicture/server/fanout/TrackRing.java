package org.trackpicture.server.fanout;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * Passes track states from one producer thread to one consumer thread. The producer never waits:
 * while the ring is full, each track's newest state goes to an overflow map, which the number of
 * tracks bounds. States can then arrive out of order, so the consumer must compare versions.
 */
final class TrackRing {
  private final AtomicReferenceArray<@Nullable TrackState> slots;
  private final int[] trackIndexes;
  private final int indexMask;
  private final Map<String, TrackState> overflowById = new ConcurrentHashMap<>();
  private final LongAdder overflowCount = new LongAdder();
  private int writeIndex;
  private int readIndex;

  /** {@code capacity} must be a power of two. */
  TrackRing(int capacity) {
    slots = new AtomicReferenceArray<>(capacity);
    trackIndexes = new int[capacity];
    indexMask = capacity - 1;
  }

  void publishTrack(TrackState track, int trackIndex) {
    if (slots.getAcquire(writeIndex) == null) {
      trackIndexes[writeIndex] = trackIndex;
      slots.setRelease(writeIndex, track);
      writeIndex = (writeIndex + 1) & indexMask;
    } else {
      overflowById.put(track.id(), track);
      overflowCount.increment();
    }
  }

  /** Only the producer may call it. {@code stateCount} must not exceed the capacity. */
  boolean hasAtLeast(int stateCount) {
    return slots.getAcquire((writeIndex - stateCount) & indexMask) != null;
  }

  /** Passes on at least the newest state of every track that was published before this call. */
  void drainTracks(ObjIntConsumer<TrackState> consumer) {
    for (int count = 0; count <= indexMask; count++) {
      TrackState track = slots.getAcquire(readIndex);
      if (track == null) {
        break;
      }
      int trackIndex = trackIndexes[readIndex];
      slots.setRelease(readIndex, null);
      readIndex = (readIndex + 1) & indexMask;
      consumer.accept(track, trackIndex);
    }
    if (!overflowById.isEmpty()) {
      overflowById.forEach(
          (trackId, track) -> {
            overflowById.remove(trackId, track);
            consumer.accept(track, Picture.DEFAULT_TRACK_INDEX);
          });
    }
  }

  long getOverflowCount() {
    return overflowCount.sum();
  }
}
