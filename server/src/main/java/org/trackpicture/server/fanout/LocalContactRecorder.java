package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.server.post.PostHandle;

/**
 * Passes every submission's results to {@code contacts}, whichever protocol it came by. A cut-off
 * post does not wait for the result of a report that it cannot save, since that can take 4.5 s.
 */
public record LocalContactRecorder(PostHandle post, LocalContacts contacts) implements PostHandle {
  /** A post that loses its link notices that after about this time. */
  private static final long FIRST_CHECK_DELAY_MILLIS = 1_000;

  private static final long CHECK_INTERVAL_MILLIS = 200;

  @Override
  public CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    return submitRequests(clientId, 0, requests);
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    CompletableFuture<List<Result>> answer = post.submitRequests(clientId, elapsedMillis, requests);
    addPendingReports(requests, answer, FIRST_CHECK_DELAY_MILLIS);
    return answer.thenApply(
        results -> {
          contacts.addResults(
              requests,
              results,
              post.isUnderPressure() && post.getStatus().state() == PostStatus.State.CONNECTED);
          return results;
        });
  }

  /** Repeats itself after {@code delayMillis}, until {@code answer} has completed. */
  private void addPendingReports(
      List<Request> requests, CompletableFuture<List<Result>> answer, long delayMillis) {
    if (answer.isDone() || requests.isEmpty()) {
      return;
    }
    PostStatus status = post.getStatus();
    List<Request> remaining =
        status.state() == PostStatus.State.CUT_OFF
            ? addUnsavableReports(requests, status)
            : requests;
    CompletableFuture<?> unused =
        answer
            .copy()
            .completeOnTimeout(List.of(), delayMillis, TimeUnit.MILLISECONDS)
            .thenRun(() -> addPendingReports(remaining, answer, CHECK_INTERVAL_MILLIS));
  }

  /** Returns the other requests. */
  private List<Request> addUnsavableReports(List<Request> requests, PostStatus status) {
    List<Request> unsavable = new ArrayList<>();
    List<Request> others = new ArrayList<>();
    for (Request request : requests) {
      (request instanceof Request.Report && !canSave(request, status) ? unsavable : others)
          .add(request);
    }
    contacts.addResults(unsavable, Collections.nCopies(unsavable.size(), new Result.Unknown()));
    return others;
  }

  /** Without a quorum, a shard saves only while every member is reachable. */
  private boolean canSave(Request request, PostStatus status) {
    PostStatus.Shard shard = status.shards().get(contacts.getShard(request.trackId()));
    return shard.ownerAlive()
        && shard.grant() != null
        && shard.grant().getMemberIds().stream()
            .allMatch(postId -> status.peers().get(postId).reachable());
  }

  @Override
  public CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    return post.executeAdminCommand(command);
  }

  @Override
  public void setWatchedFilters(List<TrackFilter> filters) {
    post.setWatchedFilters(filters);
  }

  @Override
  public void shareUnsavedFacts(List<UnsavedFactsExchange.Entry> entries) {
    post.shareUnsavedFacts(entries);
  }

  @Override
  public PostStatus getStatus() {
    return post.getStatus();
  }

  @Override
  public double getSlowdown() {
    return post.getSlowdown();
  }

  @Override
  public long getMonotonicMillis() {
    return post.getMonotonicMillis();
  }

  @Override
  public long getClusterTimeMillis() {
    return post.getClusterTimeMillis();
  }
}
