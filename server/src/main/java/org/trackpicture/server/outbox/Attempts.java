package org.trackpicture.server.outbox;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.task.TaskErrors;

/** What the outbox and the retry queue share when they submit a stored request. */
final class Attempts {
  private Attempts() {}

  /** Never fails: after an internal error, each result is unknown. */
  static CompletableFuture<List<Result>> submitRequests(
      PostHandle post, String clientId, List<Request> requests) {
    return CompletableFuture.completedFuture(requests)
        .thenCompose(batch -> post.submitRequests(clientId, batch))
        .exceptionally(
            failure -> {
              TaskErrors.logError(failure);
              return Collections.nCopies(requests.size(), new Result.Unknown());
            });
  }

  /** Returns whether the correction of a provisional {@code acceptedAt} can end {@code refusal}. */
  static boolean needsCorrection(Result.Refused refusal, @Nullable ProvisionalTime acceptedAt) {
    return acceptedAt != null && refusal.reason() == RefusalReason.FUTURE_TIMESTAMP;
  }
}
