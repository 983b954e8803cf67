package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.analysis.ConsoleResult.Interval;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.ViolationKind;

/**
 * Checks liveness: while a member of a shard's group is healthy and a quorum is, the shard saves
 * reports of healthy posts within 5 s. Each new fault at a member starts that time again. An intact
 * group needs no quorum.
 */
final class StallAnalyzer {
  private static final int WINDOW_STEP_MILLIS = 100;

  private final CheckContext context;
  private final ShardEpochs shard;
  private final List<Interval> stalls = new ArrayList<>();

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
    int reportIndex = 0;
    int previousSaveMillis = Integer.MIN_VALUE;
    int waitingUntilMillis = Integer.MIN_VALUE;
    // Until then, the post of a waiting report is healthy, so that its saves would be counted.
    int observedUntilMillis = Integer.MIN_VALUE;
    for (int nextSaveMillis : saveMillis) {
      int startMillis =
          waitingUntilMillis > previousSaveMillis ? previousSaveMillis : nextSaveMillis;
      observedUntilMillis =
          waitingUntilMillis > previousSaveMillis ? observedUntilMillis : Integer.MIN_VALUE;
      for (;
          reportIndex < reports.size() && reports.get(reportIndex).sentMillis() <= nextSaveMillis;
          reportIndex++) {
        Submission report = reports.get(reportIndex);
        if (report.sentMillis() > observedUntilMillis
            && analyzer.canHaveResumed(
                observedUntilMillis, report.sentMillis(), waitingUntilMillis)) {
          analyzer.addStall(startMillis, waitingUntilMillis);
          startMillis = report.sentMillis();
        }
        startMillis = Math.min(startMillis, report.sentMillis());
        waitingUntilMillis = Math.max(waitingUntilMillis, getEndMillis(report));
        observedUntilMillis =
            Math.max(
                observedUntilMillis,
                context.health().findNextFaultMillis(report.postIndex(), report.sentMillis()));
      }
      analyzer.addStall(startMillis, Math.min(waitingUntilMillis, nextSaveMillis));
      previousSaveMillis = nextSaveMillis;
    }
    return analyzer.stalls;
  }

  /**
   * Returns whether a stall can have ended while no waiting report's post was healthy: that lasted
   * too long to tell, or the shard saved a report of any post after {@code waitingUntilMillis}.
   */
  private boolean canHaveResumed(int fromMillis, int toMillis, int waitingUntilMillis) {
    return (long) toMillis - fromMillis > Limits.TAKEOVER_MILLIS
        || shard
            .getSubmissions()
            .filter(report -> report.outcome() == Outcome.SAVED)
            .mapToInt(StallAnalyzer::getEndMillis)
            .anyMatch(savedMillis -> waitingUntilMillis < savedMillis && savedMillis <= toMillis);
  }

  private static int getEndMillis(Submission report) {
    return report.outcome() == Outcome.SAVED
        ? report.getBoundedSavedMillis()
        : report.resultMillis();
  }

  private void addStall(int startMillis, int endMillis) {
    if (endMillis <= startMillis) {
      return;
    }
    stalls.add(new Interval(startMillis, endMillis));
    int limitMillis = Limits.TAKEOVER_MILLIS + context.clockErrorMillis();
    if (endMillis - startMillis <= limitMillis) {
      return;
    }
    String description =
        "shard %d saved no report of a healthy post from %d ms to %d ms"
            .formatted(shard.getShard(), startMillis, endMillis);
    Set<String> excuses = new LinkedHashSet<>();
    for (int fromMillis = startMillis;
        fromMillis + limitMillis < endMillis;
        fromMillis += WINDOW_STEP_MILLIS) {
      String excuse = findExcuse(fromMillis, fromMillis + limitMillis);
      if (excuse == null) {
        context
            .violations()
            .addViolation(
                fromMillis,
                ViolationKind.SHARD_STALLED,
                () ->
                    description
                        + ", although its whole group, or a member and a quorum, were healthy");
        return;
      }
      excuses.add(excuse);
    }
    context.violations().addExcusedStall(description + ": " + String.join(", then ", excuses));
  }

  /** Returns why the shard need not save between the two times, or null if it must. */
  private @Nullable String findExcuse(int fromMillis, int toMillis) {
    List<Event.GrantSeen> grants = shard.getPossibleGrants(fromMillis, toMillis);
    PostHealth health = context.health();
    if (grants.isEmpty() && !health.isEveryPostHealthy(fromMillis, toMillis)) {
      return "no grant was known, and a post that can have been a member was unhealthy";
    }
    for (Event.GrantSeen grant : grants) {
      long healthyCount = health.countHealthyMembers(grant, fromMillis, toMillis);
      String members = context.getRun().formatMembers(grant);
      if (healthyCount == 0) {
        return "no member of " + members + " was healthy";
      }
      if (healthyCount < grant.listMembers().size()
          && !health.hasHealthyQuorum(fromMillis, toMillis)) {
        return "no quorum was healthy to replace an unhealthy member of " + members;
      }
    }
    return grants.stream()
            .flatMap(grant -> grant.listMembers().stream())
            .flatMap(context.faults()::getOutages)
            .anyMatch(
                outage -> outage.startMillis() > fromMillis && outage.startMillis() <= toMillis)
        ? "a member had a new fault"
        : null;
  }
}
