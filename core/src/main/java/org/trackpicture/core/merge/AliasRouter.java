package org.trackpicture.core.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Submits each request for an alias to its primary. The post's picture gives the first target, and
 * an owner that knows better names the next one in its refusal.
 */
public record AliasRouter(
    Clock clock, ClusterSettings settings, MergeIndex index, Ingress ingress) {
  private static final int MAX_ATTEMPT_COUNT = 5;

  private record Attempt(String clientId, long deadlineMillis, int number) {}

  /** As {@link Ingress#submitRequests(String, long, List, Consumer)}. */
  public void submitRequests(
      String clientId,
      long timeoutMillis,
      List<Request> requests,
      Consumer<List<Result>> onResults) {
    if (requests.size() == 1
        && requests.get(0) instanceof Request.Merge merge
        && !merge.separates()) {
      String detail = findObstacle(merge);
      if (detail != null) {
        onResults.accept(List.of(new Result.Refused(RefusalReason.INVALID, detail)));
        return;
      }
    }
    submitAttempt(
        new Attempt(clientId, clock.getMonotonicMillis() + timeoutMillis, 1),
        requests,
        requests.stream().map(request -> redirectRequest(request, findTargetId(request))).toList(),
        onResults);
  }

  /** The owner of the alias does not know the primary. */
  private @Nullable String findObstacle(Request.Merge merge) {
    TrackState primary = index.findTrack(index.resolveId(merge.otherId()));
    TrackState alias = index.findTrack(index.resolveId(merge.trackId()));
    if (primary == null || (primary.dropped() && primary.attributes().findPrimaryId() == null)) {
      return "the picture has no track " + merge.otherId();
    }
    return alias != null && alias.attributes().isExercise() != primary.attributes().isExercise()
        ? "only one of " + merge.trackId() + " and " + merge.otherId() + " is an exercise"
        : null;
  }

  /**
   * Only the owner of an alias knows whether its id was reused, or has just been separated. A
   * primary redirects a source's request for such an id, but cannot tell for which id a decision
   * was made.
   */
  private String findTargetId(Request request) {
    return !index.hasAliases()
            || request instanceof Request.Decision
            || (request instanceof Request.Withdrawal withdrawal && withdrawal.source().isEmpty())
            || (request instanceof Request.Report report && report.quality().startsTrack())
            || (request instanceof Request.Facts submitted
                && submitted.facts().position() != null
                && submitted.facts().position().quality().startsTrack())
        ? request.trackId()
        : index.resolveId(request.trackId());
  }

  private void submitAttempt(
      Attempt attempt,
      List<Request> requests,
      List<Request> sent,
      Consumer<List<Result>> onResults) {
    ingress.submitRequests(
        attempt.clientId(),
        attempt.deadlineMillis() - clock.getMonotonicMillis(),
        sent,
        answers -> {
          List<Result> results = new ArrayList<>(answers);
          List<Integer> retriedIndexes = new ArrayList<>();
          List<Request> retries = new ArrayList<>();
          for (int position = 0; position < results.size(); position++) {
            Request request = requests.get(position);
            String sentId = sent.get(position).trackId();
            String targetId =
                results.get(position) instanceof Result.Refused refused
                    ? refused.findRedirection()
                    : null;
            if (targetId == null) {
              if (!sentId.equals(request.trackId())) {
                results.set(position, results.get(position).withPrimaryId(sentId));
              }
            } else if (attempt.number() == MAX_ATTEMPT_COUNT
                || clock.getMonotonicMillis() >= attempt.deadlineMillis()) {
              String detail = "track_id " + request.trackId() + " is being merged or separated";
              results.set(position, new Result.Refused(RefusalReason.RECOVERING, detail));
            } else {
              retriedIndexes.add(position);
              retries.add(
                  redirectRequest(
                      request instanceof Request.Merge ? sent.get(position) : request,
                      targetId.isEmpty() ? request.trackId() : targetId));
            }
          }
          if (retries.isEmpty()) {
            onResults.accept(results);
            return;
          }
          submitAttempt(
              new Attempt(attempt.clientId(), attempt.deadlineMillis(), attempt.number() + 1),
              retriedIndexes.stream().map(requests::get).toList(),
              retries,
              retried -> {
                for (int position = 0; position < retried.size(); position++) {
                  results.set(retriedIndexes.get(position), retried.get(position));
                }
                onResults.accept(results);
              });
        });
  }

  /** Also adds to an operator's request what this post shows. */
  private Request redirectRequest(Request request, String targetId) {
    Request moved = AliasRequests.moveRequest(request, targetId);
    if (moved instanceof Request.Drop drop) {
      TrackState shown = index.findTrack(targetId);
      return shown == null ? drop : drop.addShownAlerts(shown.attributes().alerts());
    }
    if (request instanceof Request.Merge merge) {
      return new Request.Merge(
          targetId,
          merge.operationId(),
          merge.origin(),
          merge.uncertaintyMillis(),
          merge.otherId(),
          merge.separates() ? findAliasFacts(targetId) : TrackFacts.NONE);
    }
    return moved;
  }

  /** With these, a separated alias returns at once with its present position and alerts. */
  private TrackFacts findAliasFacts(String aliasId) {
    TrackState primary = index.findTrack(index.resolveId(aliasId));
    return primary == null || primary.id().equals(aliasId)
        ? TrackFacts.NONE
        : MergedFacts.extractAliasFacts(primary, aliasId, settings);
  }
}
