package org.trackpicture.core.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.facts.ClockLeads;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * An owner applies a decision only to the ids that are still merged. Any decision can be late, so
 * this class copies it to the ids that have been separated since it was made. Its result waits for
 * the copies, so a client repeats it if this post fails in between.
 */
final class LateDecisions {
  interface Submitter {
    void submitCopies(List<Request> copies, Consumer<List<Result>> onResults);
  }

  /** A late decision of the request with the index {@code resultIndex}. */
  private record Late(int resultIndex, Request decision, long uncertaintyMillis) {}

  private record Pending(
      List<Late> decisions,
      List<Result> results,
      long deadlineMillis,
      Submitter submitter,
      Consumer<List<Result>> onResults) {}

  private final MergeIndex index;
  private final ClockLeads clockLeads;
  private List<Pending> pendingBatches = new ArrayList<>();

  LateDecisions(MergeIndex index, ClockLeads clockLeads) {
    this.index = index;
    this.clockLeads = clockLeads;
  }

  /** Calls {@code onResults} by the monotonic {@code deadlineMillis}. */
  void completeRequests(
      List<Request> requests,
      List<Result> results,
      long deadlineMillis,
      Submitter submitter,
      Consumer<List<Result>> onResults) {
    List<Late> decisions = new ArrayList<>();
    for (int position = 0; position < requests.size(); position++) {
      Request request = requests.get(position);
      Result result = results.get(position);
      if (request instanceof Request.Report
          || !(result instanceof Result.Saved || result instanceof Result.Superseded)) {
        continue;
      }
      long uncertaintyMillis =
          request instanceof Request.Dated dated ? dated.uncertaintyMillis() : 0;
      for (Request decision : listDecisions(AliasRouter.withFirstTime(request, result))) {
        long slownessMillis =
            decision instanceof Request.Withdrawal withdrawal
                ? clockLeads.getSlownessMillis(withdrawal)
                : 0;
        Late late = new Late(position, decision, uncertaintyMillis + slownessMillis);
        if (findMerges(late).hasOtherIds()) {
          decisions.add(late);
        }
      }
    }
    if (decisions.isEmpty()) {
      onResults.accept(results);
    } else {
      pendingBatches.add(
          new Pending(decisions, new ArrayList<>(results), deadlineMillis, submitter, onResults));
    }
  }

  /** Returns the parts of {@code request} that concern every id of its track. */
  private static List<Request> listDecisions(Request request) {
    if (request instanceof Request.Facts submitted) {
      return submitted.facts().events().stream()
          .filter(event -> event.key().scope().equals(Scope.OWN))
          .filter(
              event ->
                  event.key().type() == Event.Type.CANCELLATION
                      || event.getReach() == Event.Reach.NAMED_OR_OWN_ALERTS)
          .map(event -> createCancellation(request.trackId(), event))
          .toList();
    }
    if (request instanceof Request.Withdrawal mark
        && mark.effect() == Request.Withdrawal.Effect.STALE_MARK) {
      // It concerns the position of its own id, and the alerts of every id.
      return RequestFacts.selectReach(mark) == Event.Reach.NAMED_OR_OWN_ALERTS
          ? List.of(
              Request.Withdrawal.createCancellation(
                      mark.trackId(), mark.source(), mark.timeMillis(), mark.alertKind())
                  .withReceipt(mark.receipt())
                  .withShownAlerts(mark.shownAlerts()))
          : List.of();
    }
    boolean isShared =
        request instanceof Request.Withdrawal withdrawal
            ? withdrawal.effect() == Request.Withdrawal.Effect.CANCELLATION
                || (withdrawal.drops() && withdrawal.shownAlerts() != null)
            : request instanceof Request.Amendment || request instanceof Request.Drop;
    return isShared ? List.of(request) : List.of();
  }

  private static Request createCancellation(String trackId, Event event) {
    Receipt.Channel channel =
        event.receipts().lastFeedMillis() == 0 ? Receipt.Channel.API : Receipt.Channel.FEED;
    return Request.Withdrawal.createCancellation(
            trackId, event.sources().get(0), event.key().statedAtMillis(), event.key().kind())
        .withReceipt(new Receipt(channel, event.receipts().firstMillis()));
  }

  private static long getDecidedAtMillis(Request decision) {
    return decision instanceof Request.Dated dated
        ? dated.origin().decidedAtMillis()
        : ((Request.Withdrawal) decision).getDecidedAtMillis();
  }

  private MergesAtTime findMerges(Late late) {
    return new MergesAtTime(
        index,
        late.decision().trackId(),
        getDecidedAtMillis(late.decision()),
        late.uncertaintyMillis());
  }

  void runDueTasks(long nowMillis) {
    if (pendingBatches.isEmpty()) {
      return;
    }
    List<Pending> checked = pendingBatches;
    pendingBatches = new ArrayList<>();
    for (Pending pending : checked) {
      if (nowMillis >= pending.deadlineMillis()) {
        pending
            .decisions()
            .forEach(late -> pending.results().set(late.resultIndex(), new Result.Unknown()));
        pending.onResults().accept(pending.results());
      } else if (pending.decisions().stream().allMatch(late -> isShown(late, pending))) {
        submitCopies(pending);
      } else {
        pendingBatches.add(pending);
      }
    }
  }

  /** An older picture can show a merge that had ended before the decision. */
  private boolean isShown(Late late, Pending pending) {
    Result result = pending.results().get(late.resultIndex());
    TrackState track =
        index.findTrack(
            result.primaryId().isEmpty() ? late.decision().trackId() : result.primaryId());
    long version =
        result instanceof Result.Saved saved
            ? saved.version()
            : ((Result.Superseded) result).version();
    return (track == null || track.version() >= version) && !findMerges(late).isChanging();
  }

  private void submitCopies(Pending pending) {
    List<Result> results = pending.results();
    List<Late> copies = new ArrayList<>();
    for (Late late : pending.decisions()) {
      for (String trackId : findMerges(late).listSeparatedIds()) {
        copies.add(
            new Late(late.resultIndex(), AliasRequests.copyDecision(late.decision(), trackId), 0));
      }
    }
    if (copies.isEmpty()) {
      pending.onResults().accept(results);
      return;
    }
    pending
        .submitter()
        .submitCopies(
            copies.stream().map(Late::decision).toList(),
            copyResults -> {
              for (int position = 0; position < copies.size(); position++) {
                if (needsRepetition(copyResults.get(position))) {
                  results.set(copies.get(position).resultIndex(), new Result.Unknown());
                }
              }
              pending.onResults().accept(results);
            });
  }

  /** An id whose tombstone has been collected refuses its copy as invalid. */
  private static boolean needsRepetition(Result result) {
    return result instanceof Result.Unknown
        || (result instanceof Result.Refused refused && refused.reason() != RefusalReason.INVALID);
  }
}
