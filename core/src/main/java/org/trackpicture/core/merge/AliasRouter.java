package org.trackpicture.core.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.facts.ClockLeads;
import org.trackpicture.core.facts.LegacyRules;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShownAlert;
import org.trackpicture.core.track.TrackState;

/**
 * Submits each request for an alias to its primary. The post's picture gives the first target, and
 * an owner that knows better names the next one in its refusal.
 */
public final class AliasRouter {
  private static final int MAX_ATTEMPT_COUNT = 5;

  private record Attempt(String clientId, long deadlineMillis, int number) {}

  private final Clock clock;
  private final ClusterSettings settings;
  private final ClusterView view;
  private final MergeIndex index;
  private final Ingress ingress;
  private final PendingMerges pendingMerges;
  private final LateDecisions lateDecisions;
  private final ClockLeads clockLeads;

  public AliasRouter(
      Clock clock, ClusterSettings settings, ClusterView view, MergeIndex index, Ingress ingress) {
    this.clock = clock;
    this.settings = settings;
    this.view = view;
    this.index = index;
    this.ingress = ingress;
    pendingMerges = new PendingMerges(settings, index);
    clockLeads = new ClockLeads(settings.precision());
    lateDecisions = new LateDecisions(index, clockLeads);
  }

  /** {@code nowMillis} is monotonic. */
  public void runDueTasks(long nowMillis) {
    pendingMerges.runDueTasks(nowMillis);
    lateDecisions.runDueTasks(nowMillis);
  }

  /** As {@link Ingress#submitRequests(String, long, List, Consumer)}. */
  public void submitRequests(
      String clientId,
      long timeoutMillis,
      List<Request> requests,
      Consumer<List<Result>> onResults) {
    if (requests.size() == 1
        && requests.get(0) instanceof Request.Merge merge
        && !merge.separates()) {
      Result refusal = pendingMerges.checkMerge(merge);
      if (refusal != null) {
        onResults.accept(List.of(refusal));
        return;
      }
    }
    if (!requests.isEmpty()) {
      // One report of each submission suffices to measure its sender's clock.
      clockLeads.addRequest(requests.get(requests.size() - 1), view.getClusterTimeMillis());
    }
    Attempt first = new Attempt(clientId, clock.getMonotonicMillis() + timeoutMillis, 1);
    routeRequests(
        first,
        requests,
        view.getRoster().clusterVersion() < ClusterVersions.V8
            ? onResults
            : results ->
                lateDecisions.completeRequests(
                    requests,
                    results,
                    first.deadlineMillis(),
                    (copies, onCopied) -> routeRequests(first, copies, onCopied),
                    onResults));
  }

  private void routeRequests(
      Attempt first, List<Request> requests, Consumer<List<Result>> onResults) {
    submitAttempt(
        first,
        requests,
        requests.stream().map(request -> redirectRequest(request, findTargetId(request))).toList(),
        onResults);
  }

  /**
   * Only the owner of an alias knows whether its id was reused or has just been separated, and
   * whether a key is a repetition.
   */
  private String findTargetId(Request request) {
    return !index.hasAliases()
            || request instanceof Request.Decision
            || (request instanceof Request.Dated dated
                && dated.operationId() != Request.NO_OPERATION_ID)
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
        answers -> onAnswers(attempt, requests, sent, answers, onResults));
  }

  private void onAnswers(
      Attempt attempt,
      List<Request> requests,
      List<Request> sent,
      List<Result> answers,
      Consumer<List<Result>> onResults) {
    List<Result> results = new ArrayList<>(answers);
    List<Integer> retriedIndexes = new ArrayList<>();
    List<Request> retriedRequests = new ArrayList<>();
    List<Request> retries = new ArrayList<>();
    for (int position = 0; position < results.size(); position++) {
      Request request = requests.get(position);
      Result result = results.get(position);
      String sentId = sent.get(position).trackId();
      String targetId = result instanceof Result.Refused refused ? refused.findRedirection() : null;
      if (targetId == null) {
        results.set(
            position, sentId.equals(request.trackId()) ? result : result.withPrimaryId(sentId));
      } else if (attempt.number() == MAX_ATTEMPT_COUNT
          || clock.getMonotonicMillis() >= attempt.deadlineMillis()) {
        String detail = "track_id " + request.trackId() + " is being merged or separated";
        results.set(position, new Result.Refused(RefusalReason.RECOVERING, detail));
      } else {
        Request retried = request instanceof Request.Merge ? sent.get(position) : request;
        retriedIndexes.add(position);
        retriedRequests.add(withFirstTime(request, result));
        retries.add(
            redirectRequest(
                withFirstTime(retried, result), selectNextId(attempt, request, targetId)));
      }
    }
    if (retries.isEmpty()) {
      completeAttempt(attempt, sent, results, onResults);
      return;
    }
    submitAttempt(
        new Attempt(attempt.clientId(), attempt.deadlineMillis(), attempt.number() + 1),
        retriedRequests,
        retries,
        retried -> {
          for (int position = 0; position < retried.size(); position++) {
            long firstMillis = answers.get(retriedIndexes.get(position)).firstDecidedAtMillis();
            Result result = retried.get(position);
            results.set(
                retriedIndexes.get(position),
                firstMillis == 0 ? result : result.withFirstDecidedAt(firstMillis));
          }
          onResults.accept(results);
        });
  }

  /** Each attempt takes two round trips, so the third skips the rest of a chain of merges. */
  private String selectNextId(Attempt attempt, Request request, String targetId) {
    if (targetId.isEmpty()) {
      return request.trackId();
    }
    return attempt.number() == 2 && !(request instanceof Request.Merge)
        ? index.resolveId(targetId)
        : targetId;
  }

  /** A repetition goes on with the time of its first attempt, and so replaces no later decision. */
  static Request withFirstTime(Request request, Result result) {
    return request instanceof Request.Dated dated && result.firstDecidedAtMillis() != 0
        ? dated.withTime(result.firstDecidedAtMillis())
        : request;
  }

  private void completeAttempt(
      Attempt attempt, List<Request> sent, List<Result> results, Consumer<List<Result>> onResults) {
    if (sent.size() == 1
        && sent.get(0) instanceof Request.Merge merge
        && !merge.isAutomatic()
        && results.get(0) instanceof Result.Saved saved) {
      pendingMerges.awaitAcceptance(
          merge, saved, attempt.deadlineMillis(), result -> onResults.accept(List.of(result)));
    } else {
      onResults.accept(results);
    }
  }

  /** Also adds to an operator's request what this post has shown. */
  private Request redirectRequest(Request request, String targetId) {
    if (request instanceof Request.Merge merge) {
      return new Request.Merge(
          targetId,
          merge.operationId(),
          merge.origin(),
          merge.uncertaintyMillis(),
          merge.otherId(),
          merge.separates() ? findAliasFacts(targetId) : TrackFacts.NONE);
    }
    Request moved = AliasRequests.moveRequest(request, targetId);
    if (moved instanceof Request.Report) {
      return moved;
    }
    if (moved instanceof Request.Drop drop) {
      long timeMillis = drop.origin().decidedAtMillis() + drop.uncertaintyMillis();
      moved =
          drop.withShownAlerts(
              addShownAlerts(drop.shownAlerts(), request.trackId(), targetId, timeMillis));
    } else if (moved instanceof Request.Withdrawal withdrawal && withdrawal.shownAlerts() != null) {
      moved =
          withdrawal.withShownAlerts(
              addShownAlerts(
                  withdrawal.shownAlerts(),
                  request.trackId(),
                  targetId,
                  withdrawal.getDecidedAtMillis()));
    }
    return view.getRoster().clusterVersion() < ClusterVersions.V8
        ? LegacyRules.convertRequest(moved)
        : moved;
  }

  private List<ShownAlert> addShownAlerts(
      List<ShownAlert> listed, String trackId, String targetId, long timeMillis) {
    List<ShownAlert> alerts = new ArrayList<>(listed);
    alerts.addAll(index.shownAlerts.findAlerts(trackId, timeMillis));
    alerts.addAll(index.shownAlerts.findAlerts(targetId, timeMillis));
    return alerts;
  }

  /** With these, a separated alias returns at once with its present position and alerts. */
  private TrackFacts findAliasFacts(String aliasId) {
    TrackState primary = index.findTrack(index.resolveId(aliasId));
    return primary == null || primary.id().equals(aliasId)
        ? TrackFacts.NONE
        : MergedFacts.extractAliasFacts(primary, aliasId, settings);
  }
}
