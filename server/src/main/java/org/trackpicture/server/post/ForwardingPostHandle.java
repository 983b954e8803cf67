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

/** A decorator, which passes each call that it does not override to {@link #post}. */
public interface ForwardingPostHandle extends PostHandle {
  PostHandle post();

  @Override
  default CompletableFuture<AdminResult> executeAdminCommand(AdminCommand command) {
    return post().executeAdminCommand(command);
  }

  @Override
  default CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    return post().submitRequests(clientId, requests);
  }

  @Override
  default CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    return post().submitRequests(clientId, elapsedMillis, requests);
  }

  @Override
  default void setWatchedFilters(List<TrackFilter> filters) {
    post().setWatchedFilters(filters);
  }

  @Override
  default void shareUnsavedFacts(List<UnsavedFactsExchange.Entry> entries) {
    post().shareUnsavedFacts(entries);
  }

  @Override
  default PostStatus getStatus() {
    return post().getStatus();
  }

  @Override
  default long getClusterTimeMillis() {
    return post().getClusterTimeMillis();
  }

  @Override
  default double getSlowdown() {
    return post().getSlowdown();
  }

  @Override
  default long getMonotonicMillis() {
    return post().getMonotonicMillis();
  }
}
