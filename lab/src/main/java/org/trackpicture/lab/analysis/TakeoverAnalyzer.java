package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.ViolationKind;

/** Measures takeovers, and finds epoch changes that nothing explains. */
final class TakeoverAnalyzer {
  /** An epoch change this long after the end of a fault is still its consequence. */
  private static final int FAULT_AFTERMATH_MILLIS = 15_000;

  /** A post that was lost this long ago no longer holds a role. */
  private static final int SETTLED_LOSS_MILLIS = 30_000;

  /**
   * With fewer reports within the takeover limit, a shard's first save does not measure its
   * takeover.
   */
  private static final int MIN_REPORT_COUNT = 10;

  private static final Set<String> PLANNED_REASONS = Set.of("bootstrap", "handoff");

  private final CheckContext context;
  private final List<ShardEpochs> shards;

  TakeoverAnalyzer(CheckContext context, List<ShardEpochs> shards) {
    this.context = context;
    this.shards = shards;
  }

  List<Takeover> measureTakeovers() {
    List<Takeover> takeovers = new ArrayList<>();
    for (Outage outage : context.faults().getOutages()) {
      if (outage.kind().losesPost()) {
        measureRole(outage, true).ifPresent(takeovers::add);
      }
      if (outage.kind().losesPost() || outage.kind() == Outage.Kind.PATH_CUT) {
        measureRole(outage, false).ifPresent(takeovers::add);
      }
    }
    for (Takeover takeover : takeovers) {
      if (takeover.singleLoss()
          && takeover.durationMillis() > Limits.TAKEOVER_MILLIS + context.clockErrorMillis()) {
        context
            .violations()
            .addViolation(
                takeover.atMillis(),
                ViolationKind.SLOW_TAKEOVER,
                () ->
                    "after '"
                        + takeover.fault()
                        + "' shard "
                        + takeover.slowestShard()
                        + ", which lost its "
                        + (takeover.ownerLost() ? "owner" : "standby")
                        + ", saved nothing for "
                        + takeover.durationMillis()
                        + " ms");
      }
    }
    return takeovers;
  }

  /** Returns the largest share of all reports whose shards had one lost post in their group. */
  double measureInterruptedShare() {
    long[] reportCounts =
        shards.stream().mapToLong(shard -> shard.getSubmissions().count()).toArray();
    return context.faults().getOutages().stream()
            .filter(outage -> outage.kind().losesPost())
            .mapToDouble(
                loss ->
                    shards.stream()
                        .flatMap(shard -> shard.findGrant(loss.startMillis()).stream())
                        .filter(grant -> grant.listMembers().contains(loss.postIndex()))
                        .mapToDouble(grant -> (double) reportCounts[grant.shard()])
                        .sum())
            .max()
            .orElse(Double.NaN)
        / Arrays.stream(reportCounts).sum();
  }

  /** Describes each epoch change that is neither planned nor near a fault of the old group. */
  List<String> findFalseTakeovers() {
    List<String> descriptions = new ArrayList<>();
    for (ShardEpochs shard : shards) {
      List<Event.GrantSeen> grants = shard.getGrants();
      for (int index = 1; index < grants.size(); index++) {
        Event.GrantSeen previous = grants.get(index - 1);
        Event.GrantSeen grant = grants.get(index);
        boolean explained =
            grant.atMillis() < 0
                || PLANNED_REASONS.contains(grant.reason())
                || previous.listMembers().stream()
                    .flatMap(context.faults()::getOutages)
                    .anyMatch(
                        outage ->
                            outage.kind() != Outage.Kind.CLOCK_SKEWED
                                && outage.overlaps(
                                    grant.atMillis() - FAULT_AFTERMATH_MILLIS, grant.atMillis()));
        if (!explained) {
          descriptions.add(
              String.format(
                  Locale.ROOT,
                  "%.1f s: shard %d went from %s to %s (%s)",
                  grant.atMillis() / 1000.0,
                  grant.shard(),
                  describeGrant(previous),
                  describeGrant(grant),
                  grant.reason()));
        }
      }
    }
    return descriptions;
  }

  /**
   * Returns whether {@code postIndex} became an owner, standby, relay or ingress of moved sensors
   * in the interval.
   */
  boolean gainsRole(int postIndex, int fromMillis, int toMillis) {
    Predicate<Event> isInInterval =
        event -> event.atMillis() >= fromMillis && event.atMillis() <= toMillis;
    return context.history().getEvents(Event.DutyAdded.class).stream()
            .filter(isInInterval)
            .anyMatch(duty -> duty.postIndex() == postIndex)
        || shards.stream()
            .flatMap(shard -> shard.getGrants().stream())
            .filter(isInInterval)
            .anyMatch(grant -> grant.listMembers().contains(postIndex));
  }

  boolean isSingleLoss(Outage loss) {
    List<Outage> others =
        context.faults().getOutages().stream()
            .filter(
                outage ->
                    outage.kind() != Outage.Kind.CLOCK_SKEWED
                        && outage.overlaps(
                            loss.startMillis() - FAULT_AFTERMATH_MILLIS,
                            loss.startMillis() + Limits.TAKEOVER_MILLIS))
            .filter(
                outage ->
                    !outage.equals(loss)
                        && !(outage.kind() == Outage.Kind.PATH_CUT
                            && outage.fault().equals(loss.fault())))
            .toList();
    long voterCount = context.getRun().lab().posts().stream().filter(LabPost::voter).count();
    return 2L * (others.size() + 1) < voterCount
        && others.stream()
            .allMatch(
                outage ->
                    outage.kind().losesPost()
                        && outage.endMillis() == Outage.NEVER
                        && outage.startMillis() < loss.startMillis() - SETTLED_LOSS_MILLIS);
  }

  private Optional<Takeover> measureRole(Outage outage, boolean ownerLost) {
    Map<Integer, Integer> durationsByShard = new TreeMap<>();
    for (ShardEpochs shard : shards) {
      shard
          .findGrant(outage.startMillis())
          .filter(
              grant ->
                  ownerLost
                      ? grant.ownerIndex() == outage.postIndex()
                      : grant.standbyIndexes().contains(outage.postIndex()))
          .ifPresent(
              grant ->
                  measureShard(shard, grant, outage)
                      .ifPresent(millis -> durationsByShard.put(grant.shard(), millis)));
    }
    return durationsByShard.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(
            slowest ->
                new Takeover(
                    outage.fault(),
                    outage.startMillis(),
                    ownerLost,
                    isSingleLoss(outage),
                    List.copyOf(durationsByShard.values()),
                    slowest.getKey(),
                    slowest.getValue()));
  }

  private OptionalInt measureShard(ShardEpochs shard, Event.GrantSeen grant, Outage outage) {
    int limitMillis = outage.startMillis() + Limits.TAKEOVER_MILLIS;
    int resumedMillis = shard.getFirstSavedMillisAfter(grant.epoch());
    int lastSavedMillis = shard.getLastSavedMillis(grant.epoch());
    if (outage.kind() == Outage.Kind.PATH_CUT) {
      // A pair whose path is cut may go on through a third post.
      boolean cutsPair =
          Fault.parse(outage.fault()).getPosts().contains(context.getPostName(grant.ownerIndex()));
      if (!cutsPair || lastSavedMillis > Math.min(limitMillis, outage.endMillis())) {
        return OptionalInt.empty();
      }
    } else if (lastSavedMillis > outage.endMillis() && resumedMillis > outage.endMillis()) {
      // The fault ended before any takeover, and the old group went on.
      if (outage.endMillis() <= limitMillis) {
        return OptionalInt.empty();
      }
      resumedMillis = outage.endMillis();
    }
    long reportCount =
        shard
            .getSubmissions()
            .filter(
                report ->
                    report.postIndex() != outage.postIndex()
                        && report.sentMillis() >= outage.startMillis()
                        && report.sentMillis() <= limitMillis)
            .count();
    if (reportCount < MIN_REPORT_COUNT
        || (resumedMillis == Outage.NEVER && limitMillis > context.getRun().getLoadEndMillis())) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(
        Math.min(resumedMillis, context.history().getEndMillis()) - outage.startMillis());
  }

  private String describeGrant(Event.GrantSeen grant) {
    return "epoch " + grant.epoch() + " " + context.getRun().formatMembers(grant);
  }
}
