package org.trackpicture.server.duplicates;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.duplicates.DuplicateDetector.Duplicate;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.SpareHeap;

/**
 * Scans the picture for duplicates while clients ask for them, or while this post merges them.
 * Otherwise it uses neither time nor memory.
 */
public final class DuplicateMonitor {
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private final Precision precision;
  private final PostHandle post;
  private final FanOut fanOut;
  private final SpareHeap.Reservation reservation;
  private final @Nullable AutoMerger merger;
  private @Nullable DuplicateDetector detector;
  private volatile long requestedUntilMillis = Long.MIN_VALUE;
  private volatile @Nullable List<Duplicate> duplicates = List.of();

  public DuplicateMonitor(
      Precision precision, boolean autoMerge, PostHandle post, FanOut fanOut, SpareHeap spareHeap) {
    this.precision = precision;
    this.post = post;
    this.fanOut = fanOut;
    reservation = spareHeap.createReservation();
    merger = autoMerge ? new AutoMerger() : null;
  }

  /**
   * Returns the result of the last scan, or null if the heap had no room for it, and keeps the
   * scans running. Any thread can call it.
   */
  public @Nullable List<Duplicate> requestDuplicates() {
    requestedUntilMillis = post.getMonotonicMillis() + IDLE_TIMEOUT_MILLIS;
    return duplicates;
  }

  /** One thread calls it every {@link DuplicateDetector#SCAN_INTERVAL_MILLIS}. It blocks. */
  @SuppressWarnings("FutureReturnValueIgnored") // A submission never completes exceptionally.
  public void scanPicture() {
    AutoMerger activeMerger =
        merger != null && AutoMerger.isResponsible(post.getStatus()) ? merger : null;
    if (activeMerger == null && post.getMonotonicMillis() > requestedUntilMillis) {
      detector = null;
      duplicates = List.of();
      reservation.close();
      return;
    }
    List<TrackState> tracks = fanOut.copyLiveTracks().join();
    if (!reservation.tryResize((long) tracks.size() * DuplicateDetector.BYTES_PER_TRACK)) {
      detector = null;
      duplicates = null;
      return;
    }
    if (detector == null) {
      detector = new DuplicateDetector(precision);
    }
    List<Duplicate> found = detector.scanPicture(tracks, post.getClusterTimeMillis());
    duplicates = found;
    if (activeMerger != null) {
      List<Request> requests = activeMerger.createRequests(found, post.getClusterTimeMillis());
      if (!requests.isEmpty()) {
        post.submitRequests("auto_merge", requests)
            .thenAccept(results -> activeMerger.recordResults(requests, results));
      }
    }
  }
}
