package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.post.ForwardingPostHandle;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.task.TaskErrors;

/**
 * Passes every submission's results to {@code contacts}, whichever protocol it came by. A cut-off
 * post does not wait for the result of a report that it cannot save, since that can take 4.5 s.
 */
public final class LocalContactRecorder implements ForwardingPostHandle {
  /** A post that loses its link notices that after about this time. */
  private static final long FIRST_CHECK_DELAY_MILLIS = 1_000;

  private static final long CHECK_INTERVAL_MILLIS = 200;

  private static final Executor TIMER =
      CompletableFuture.delayedExecutor(
          CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);

  private record Pending(List<Request> requests, CompletableFuture<?> answer, long checkAtNanos) {}

  private final PostHandle post;
  private final LocalContacts contacts;

  /** Submissions share a timer, which runs while this is not empty. */
  private List<Pending> pendingSubmissions = new ArrayList<>();

  public LocalContactRecorder(PostHandle post, LocalContacts contacts) {
    this.post = post;
    this.contacts = contacts;
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    return submitRequests(clientId, 0, requests);
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    CompletableFuture<List<Result>> answer = post.submitRequests(clientId, elapsedMillis, requests);
    checkSubmission(
        new Pending(
            requests,
            answer,
            System.nanoTime()
                + TimeUnit.MILLISECONDS.toNanos(FIRST_CHECK_DELAY_MILLIS - CHECK_INTERVAL_MILLIS)),
        true);
    return answer.thenApply(
        results -> {
          contacts.addResults(
              requests,
              results,
              post.isUnderPressure() && post.getStatus().state() == PostStatus.State.CONNECTED);
          return results;
        });
  }

  /** Keeps {@code pending} for the next check, until its answer has completed. */
  private void checkSubmission(Pending pending, boolean isDue) {
    if (pending.answer().isDone() || pending.requests().isEmpty()) {
      return;
    }
    PostStatus status = isDue ? post.getStatus() : null;
    addPending(
        status != null && status.state() == PostStatus.State.CUT_OFF
            ? new Pending(
                addUnsavableReports(pending.requests(), status),
                pending.answer(),
                pending.checkAtNanos())
            : pending);
  }

  private synchronized void addPending(Pending pending) {
    if (pendingSubmissions.isEmpty()) {
      TIMER.execute(() -> TaskErrors.runTask(this::checkPendingSubmissions));
    }
    pendingSubmissions.add(pending);
  }

  private void checkPendingSubmissions() {
    List<Pending> submissions;
    synchronized (this) {
      submissions = pendingSubmissions;
      pendingSubmissions = new ArrayList<>();
    }
    long nowNanos = System.nanoTime();
    submissions.forEach(
        pending -> checkSubmission(pending, nowNanos - pending.checkAtNanos() >= 0));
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
  public PostHandle post() {
    return post;
  }
}
