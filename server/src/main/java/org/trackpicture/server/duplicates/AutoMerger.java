package org.trackpicture.server.duplicates;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.duplicates.DuplicateDetector.Duplicate;

/**
 * Turns certain duplicates into merges. It requests each once, so a merge that an owner has undone
 * stays undone. Thread-safe.
 */
public final class AutoMerger {
  /** A merge takes about three saves, so this adds at most 1,000 requests a second. */
  private static final int MAX_MERGES_PER_SCAN = 1_000;

  private static final int MAX_REMEMBERED_PAIR_COUNT = 100_000;

  /** Each pair has the smaller id first. */
  private final Set<List<String>> requestedPairs = new LinkedHashSet<>();

  /** One post merges for all: the owner of the last shard, which moves when that post is lost. */
  public static boolean isResponsible(PostStatus status) {
    Grant grant =
        status.shards().isEmpty() ? null : status.shards().get(status.shards().size() - 1).grant();
    return status.state() == PostStatus.State.CONNECTED
        && grant != null
        && grant.owner().postId() == status.postId();
  }

  public synchronized List<Request> createRequests(List<Duplicate> duplicates, long nowMillis) {
    List<Request> requests =
        duplicates.stream()
            .filter(Duplicate::isCertain)
            .filter(
                duplicate -> requestedPairs.add(List.of(duplicate.trackId(), duplicate.otherId())))
            .limit(MAX_MERGES_PER_SCAN)
            .<Request>map(
                duplicate ->
                    Request.Merge.createAutomatic(
                        duplicate.otherId(), duplicate.trackId(), nowMillis))
            .toList();
    while (requestedPairs.size() > MAX_REMEMBERED_PAIR_COUNT) {
      requestedPairs.remove(requestedPairs.iterator().next());
    }
    return requests;
  }

  /** Lets a later scan repeat the {@code requests} that have failed. */
  public synchronized void recordResults(List<Request> requests, List<Result> results) {
    for (int index = 0; index < requests.size(); index++) {
      Request.Merge merge = (Request.Merge) requests.get(index);
      if (!(results.get(index) instanceof Result.Saved
          || results.get(index) instanceof Result.Superseded)) {
        requestedPairs.remove(List.of(merge.otherId(), merge.trackId()));
      }
    }
  }
}
