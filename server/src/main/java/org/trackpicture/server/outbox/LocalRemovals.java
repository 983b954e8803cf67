package org.trackpicture.server.outbox;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.post.ForwardingPostHandle;
import org.trackpicture.server.post.PostHandle;
import org.trackpicture.server.post.Refusals;

/**
 * The API's access to the post. A drop or a withdrawal that no owner takes still succeeds if it
 * removes only what is unsaved. The post then submits it later, so that it also ends the copies
 * that wait elsewhere. Its result is unknown if the post cannot store it. Any other refused removal
 * changes nothing.
 */
public record LocalRemovals(
    PostHandle post, LocalContacts contacts, Outbox outbox, RetryQueue retries)
    implements ForwardingPostHandle {
  /** The bound of a result, less the time for sending it. */
  public static final long RESULT_TIMEOUT_MILLIS = 4_850;

  @Override
  public CompletableFuture<List<Result>> submitRequests(String clientId, List<Request> requests) {
    return submitRequests(clientId, 0, requests);
  }

  @Override
  public CompletableFuture<List<Result>> submitRequests(
      String clientId, long elapsedMillis, List<Request> requests) {
    if (requests.size() != 1 || !isRemoval(requests.get(0))) {
      return post.submitRequests(clientId, elapsedMillis, requests);
    }
    long receivedAtMillis = post.getClusterTimeMillis();
    long deadlineMillis = post.getMonotonicMillis() + RESULT_TIMEOUT_MILLIS - elapsedMillis;
    Request removal = contacts.addShownAlerts(requests.get(0));
    return post.submitRequests(clientId, elapsedMillis, List.of(removal))
        .thenCompose(
            results ->
                isUnsaved(results.get(0)) && contacts.hasUnsavedFacts()
                    ? applyLocally(clientId, removal, receivedAtMillis, results.get(0))
                        .completeOnTimeout(
                            new Result.Unknown(),
                            Math.max(0, deadlineMillis - post.getMonotonicMillis()),
                            TimeUnit.MILLISECONDS)
                        .thenApply(List::of)
                    : CompletableFuture.completedFuture(results));
  }

  private static boolean isRemoval(Request request) {
    return request instanceof Request.Drop
        || (request instanceof Request.Withdrawal withdrawal
            && withdrawal.exclusiveSource().isEmpty());
  }

  /** An owner refuses the removal of a track that it does not know as invalid. */
  private static boolean isUnsaved(Result result) {
    return Refusals.needsRetry(result)
        || (result instanceof Result.Refused refused && refused.reason() == RefusalReason.INVALID);
  }

  private CompletableFuture<Result> applyLocally(
      String clientId, Request removal, long receivedAtMillis, Result ownerResult) {
    return contacts
        .tryRemoval(new Receipt(Receipt.Channel.API, receivedAtMillis).stampRequest(removal))
        .thenComposeAsync(
            isApplied -> {
              if (!isApplied) {
                return CompletableFuture.completedFuture(ownerResult);
              }
              // Like a feed's, its sender learns no later result, and it can precede its track.
              Request stored =
                  new Receipt(Receipt.Channel.FEED, receivedAtMillis).stampRequest(removal);
              return retries
                  .addRemoval(clientId, stored)
                  .thenCombine(
                      outbox.checkEntries(removal.trackId()), (isStored, unused) -> isStored)
                  .handle(
                      (isStored, failure) ->
                          failure == null && isStored ? new Result.Local() : new Result.Unknown());
            });
  }
}
