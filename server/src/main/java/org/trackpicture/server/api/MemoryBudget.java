package org.trackpicture.server.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import org.trackpicture.core.track.TrackWeight;
import org.trackpicture.server.post.SpareHeap;

/**
 * The memory of the requests in progress: bodies, parsed reports and unsent responses. Thread-safe.
 *
 * <p>One client may use only a part of it. A request must also leave a quarter of its own size
 * free, so that large requests are refused first and smaller ones continue to pass.
 */
final class MemoryBudget {
  private static final long MAX_TOTAL_BYTES = 256L << 20;

  /** Enough for one request with the largest body and the largest number of reports. */
  private static final long MAX_CLIENT_BYTES = 160L << 20;

  private static final int HEAP_DIVISOR = 4;

  /** The share beside a full picture. The rest is borrowed from the picture's free capacity. */
  private static final int MIN_HEAP_DIVISOR = 8;

  private static final int BYTES_PER_FREE_UNIT =
      TrackWeight.BYTES_PER_UNIT - SpareHeap.BYTES_PER_TRACK;

  private static final int HEADROOM_DIVISOR = 4;

  private final Map<Client, Long> byteCountsByClient = new HashMap<>();
  private final long maxTotalByteCount;
  private final long maxClientByteCount;
  private final long minTotalByteCount;
  private final IntSupplier freeTrackCount;
  private long totalByteCount;

  MemoryBudget(long heapByteCount, IntSupplier freeTrackCount) {
    this.freeTrackCount = freeTrackCount;
    minTotalByteCount = heapByteCount / MIN_HEAP_DIVISOR;
    maxTotalByteCount = Math.min(MAX_TOTAL_BYTES, heapByteCount / HEAP_DIVISOR);
    maxClientByteCount = maxTotalByteCount * MAX_CLIENT_BYTES / MAX_TOTAL_BYTES;
  }

  /** One request's part of the budget. */
  final class Reservation {
    private final Client client;
    private long byteCount;

    private Reservation(Client client) {
      this.client = client;
    }

    /** Raises the reservation to {@code newByteCount}, or throws {@link ProblemException}. */
    void growTo(long newByteCount) {
      synchronized (MemoryBudget.this) {
        if (newByteCount <= byteCount) {
          return;
        }
        long neededByteCount = newByteCount - byteCount + newByteCount / HEADROOM_DIVISOR;
        if (byteCount + neededByteCount > maxClientByteCount) {
          throw new ProblemException(
              HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
              "the request needs more than the "
                  + maxClientByteCount
                  + " bytes of memory that this post's heap allows; nothing was submitted, so send fewer reports per request");
        }
        long limitBytes =
            Math.min(
                maxTotalByteCount,
                minTotalByteCount
                    + (long) Math.max(0, freeTrackCount.getAsInt()) * BYTES_PER_FREE_UNIT);
        checkLimit(
            "this client",
            byteCountsByClient.getOrDefault(client, 0L) + neededByteCount,
            Math.min(maxClientByteCount, limitBytes - limitBytes / HEADROOM_DIVISOR));
        checkLimit("all clients", totalByteCount + neededByteCount, limitBytes);
        setByteCount(newByteCount);
      }
    }

    /** Records memory that cannot be refused any more, or releases it. */
    void setByteCount(long newByteCount) {
      synchronized (MemoryBudget.this) {
        long change = newByteCount - byteCount;
        byteCount = newByteCount;
        totalByteCount += change;
        if (byteCountsByClient.merge(client, change, Long::sum) == 0) {
          byteCountsByClient.remove(client);
        }
      }
    }
  }

  Reservation createReservation(Client client) {
    return new Reservation(client);
  }

  synchronized long getByteCount() {
    return totalByteCount;
  }

  private static void checkLimit(String owner, long byteCount, long maxByteCount) {
    if (byteCount > maxByteCount) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "the requests and unread responses of "
              + owner
              + " exceed the limit of "
              + maxByteCount
              + " bytes of memory; nothing was submitted");
    }
  }
}
