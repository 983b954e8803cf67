package org.trackpicture.server.fanout;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.AdminResult;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.server.post.PostHandle;

/** Passes every submission's results to {@code contacts}, whichever protocol it came by. */
public record LocalContactRecorder(PostHandle post, LocalContacts contacts) implements PostHandle {
  @Override
  public CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    return submitRequests(clientId, 0, requests);
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    return post.submitRequests(clientId, elapsedMillis, requests)
        .thenApply(
            results -> {
              contacts.addResults(requests, results);
              return results;
            });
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
  public long getMonotonicMillis() {
    return post.getMonotonicMillis();
  }

  @Override
  public long getClusterTimeMillis() {
    return post.getClusterTimeMillis();
  }
}
