package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.lab.analysis.ConsoleResult.Interval;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.ViolationKind;

/**
 * Checks liveness: while a member of a shard's group is healthy and a quorum is, the shard saves
 * reports of healthy posts within 5 s. Each new fault at a member starts that time again.
 */
final class StallAnalyzer {
  private static final int WINDOW_STEP_MILLIS = 100;

  private final CheckContext context;
  private final ShardEpochs shard;

  private StallAnalyzer(CheckContext context, ShardEpochs shard) {
    this.context = context;
    this.shard = shard;
  }

  /**
   * Returns the intervals in which reports of healthy posts waited or failed, and {@code shard}
   * saved none of them.
   */
  static List<Interval> findStalls(CheckContext context, ShardEpochs shard) {
    StallAnalyzer analyzer = new StallAnalyzer(context, shard);
    List<Submission> reports =
        shard
            .getSubmissions()
            .filter(report -> report.outcome() == Outcome.SAVED || report.outcome().isFailure())
            .filter(context.health()::isAtHealthyPost)
            .sorted(Comparator.comparingInt(Submission::sentMillis))
            .toList();
    int[] saveMillis =
        IntStream.concat(
                reports.stream()
                    .filter(report -> report.outcome() == Outcome.SAVED)
                    .mapToInt(StallAnalyzer::getEndMillis),
                IntStream.of(Outage.NEVER))
            .sorted()
            .toArray();
    List<Interval> stalls = new ArrayList<>();
    int reportIndex = 0;
    int previousSaveMillis = Integer.MIN_VALUE;
    int waitingUntilMillis = Integer.MIN_VALUE;
    for (int nextSaveMillis : saveMillis) {
      int startMillis =
          waitingUntilMillis > previousSaveMillis ? previousSaveMillis : nextSaveMillis;
      for (;
          reportIndex < reports.size() && reports.get(reportIndex).sentMillis() <= nextSaveMillis;
          reportIndex++) {
        startMillis = Math.min(startMillis, reports.get(reportIndex).sentMillis());
        waitingUntilMillis = Math.max(waitingUntilMillis, getEndMillis(reports.get(reportIndex)));
      }
      int endMillis = Math.min(waitingUntilMillis, nextSaveMillis);
      if (endMillis > startMillis) {
        stalls.add(new Interval(startMillis, endMillis));
        analyzer.checkStall(startMillis, endMillis);
      }
      previousSaveMillis = nextSaveMillis;
    }
    return stalls;
  }

  private static int getEndMillis(Submission report) {
    return report.outcome() == Outcome.SAVED
        ? report.getBoundedSavedMillis()
        : report.resultMillis();
  }

  private void checkStall(int startMillis, int endMillis) {
    int limitMillis = Limits.TAKEOVER_MILLIS + context.clockErrorMillis();
    for (int fromMillis = startMillis;
        fromMillis + limitMillis < endMillis;
        fromMillis += WINDOW_STEP_MILLIS) {
      if (mustSave(fromMillis, fromMillis + limitMillis)) {
        context
            .violations()
            .addViolation(
                fromMillis,
                ViolationKind.SHARD_STALLED,
                () ->
                    "shard "
                        + shard.getShard()
                        + " saved no report of a healthy post from "
                        + startMillis
                        + " ms to "
                        + endMillis
                        + " ms, although a member of its group and a quorum were healthy");
        return;
      }
    }
  }

  private boolean mustSave(int fromMillis, int toMillis) {
    List<Event.GrantSeen> grants = shard.getPossibleGrants(fromMillis, toMillis);
    return !grants.isEmpty()
        && context.health().hasHealthyQuorum(fromMillis, toMillis)
        && grants.stream()
            .allMatch(grant -> context.health().hasHealthyMember(grant, fromMillis, toMillis))
        && grants.stream()
            .flatMap(grant -> grant.listMembers().stream())
            .flatMap(context.faults()::getOutages)
            .noneMatch(
                outage -> outage.startMillis() > fromMillis && outage.startMillis() <= toMillis);
  }
}
