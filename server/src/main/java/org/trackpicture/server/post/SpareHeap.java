package org.trackpicture.server.post;

import java.util.function.IntSupplier;

/**
 * The memory for work that can be refused and repeated, such as a scan or a read of the history. It
 * is a sixteenth of the heap, and what the picture leaves of its own share. Thread-safe.
 */
public final class SpareHeap {
  /** Its part of each free unit of {@code TrackWeight}. The requests get the rest. */
  public static final int BYTES_PER_TRACK = 1_024;

  private static final int HEAP_DIVISOR = 16;

  private final long heapByteCount;
  private final IntSupplier freeTrackCount;
  private long totalByteCount;

  public SpareHeap(long heapByteCount, IntSupplier freeTrackCount) {
    this.heapByteCount = heapByteCount;
    this.freeTrackCount = freeTrackCount;
  }

  /** One task's part. A task that lasts must repeat its request, because the picture can grow. */
  public final class Reservation implements AutoCloseable {
    private long byteCount;

    /** Returns false, and holds nothing, if {@code newByteCount} exceeds what is free. */
    public boolean tryResize(long newByteCount) {
      long freePictureBytes = (long) Math.max(0, freeTrackCount.getAsInt()) * BYTES_PER_TRACK;
      long limitBytes =
          heapByteCount / HEAP_DIVISOR + Math.min(heapByteCount / 2, freePictureBytes);
      synchronized (SpareHeap.this) {
        totalByteCount -= byteCount;
        boolean fits = totalByteCount + newByteCount <= limitBytes;
        byteCount = fits ? newByteCount : 0;
        totalByteCount += byteCount;
        return fits;
      }
    }

    @Override
    public void close() {
      tryResize(0);
    }
  }

  public Reservation createReservation() {
    return new Reservation();
  }
}
