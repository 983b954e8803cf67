package org.trackpicture.server.post;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;

/** Thread-safe access to the protocol thread's post, for the API and the feeds. */
public interface PostHandle {
  /**
   * Completes within 5 s with one result per request, in order. It never completes exceptionally.
   * Under overload, each {@code clientId} gets an equal share.
   */
  CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests);

  /**
   * Submits requests that have already spent {@code elapsedMillis} of their 5 s. An implementation
   * that queues requests must override this.
   */
  default CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    return submitRequests(clientId, requests);
  }

  CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command);

  /** Replaces the filters whose tracks get priority on an overloaded link. */
  void setWatchedFilters(List<TrackFilter> filters);

  /** Replaces the entries of these ids among what the post sends to its peers without a quorum. */
  void shareUnsavedFacts(List<UnsavedFactsExchange.Entry> entries);

  /**
   * Returns a snapshot that is at most about 100 ms old. Every track that the snapshot covers was
   * passed to the picture listener before the snapshot became visible.
   */
  PostStatus getStatus();

  /**
   * Returns the factor by which a lack of processor time lengthens the intervals of periodic work:
   * from 1, without any lack, to 5.
   */
  default double getSlowdown() {
    return 1;
  }

  /** Returns whether the post lacks so much processor time that it must omit optional work. */
  default boolean isUnderPressure() {
    return getSlowdown() >= 3;
  }

  /** Returns the current cluster time in Unix milliseconds. */
  long getClusterTimeMillis();

  /** Returns the time by which to measure durations. Unlike cluster time, it never steps. */
  long getMonotonicMillis();
}
