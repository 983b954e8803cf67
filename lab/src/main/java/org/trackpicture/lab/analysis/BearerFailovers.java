package org.trackpicture.lab.analysis;

import java.util.List;
import java.util.stream.Stream;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;

/**
 * How posts moved to their backup bearers.
 *
 * @param maxMillis from a jam until its post has saved a later report, and its consoles with
 *     priority are current; NaN without a jam
 * @param falseCount moves of posts that had no fault
 */
record BearerFailovers(double maxMillis, long falseCount) {
  /** A status can show a move this long after the end of its fault. */
  private static final int STATUS_DELAY_MILLIS = 5000;

  static BearerFailovers measureFailovers(
      CheckContext context, List<ShardEpochs> shards, List<ConsoleResult> consoles) {
    return new BearerFailovers(
        FigureCalculator.findMax(
            listJams(context)
                .mapToDouble(
                    jam ->
                        Math.min(
                                Math.max(
                                    findFirstSave(shards, jam), findCurrentMillis(consoles, jam)),
                                Math.min(jam.endMillis(), context.history().getEndMillis()))
                            - jam.startMillis())),
        context.history().getEvents(Event.BackupBearerUsed.class).stream()
            .filter(
                move ->
                    context
                        .faults()
                        .getOutages(move.postIndex())
                        .noneMatch(
                            outage ->
                                outage.overlaps(
                                    move.atMillis() - STATUS_DELAY_MILLIS, move.atMillis())))
            .count());
  }

  /** Returns the jams of one post that has a backup. A jam of many can overload every radio. */
  static Stream<Outage> listJams(CheckContext context) {
    return context.faults().getOutages().stream()
        .filter(
            outage -> {
              Fault fault = Fault.parse(outage.fault());
              return outage.kind() == Outage.Kind.LINK_CHANGED
                  && fault.action() == Fault.Action.JAM
                  && fault.getPosts().size() == 1;
            });
  }

  private static int findFirstSave(List<ShardEpochs> shards, Outage jam) {
    return shards.parallelStream()
        .flatMap(ShardEpochs::getSubmissions)
        .filter(
            report ->
                report.postIndex() == jam.postIndex()
                    && report.outcome() == Outcome.SAVED
                    && report.sentMillis() >= jam.inForceMillis())
        .mapToInt(Submission::resultMillis)
        .min()
        .orElse(Outage.NEVER);
  }

  private static int findCurrentMillis(List<ConsoleResult> consoles, Outage jam) {
    return consoles.stream()
        .filter(result -> result.console().priority())
        .mapToInt(result -> result.currentMillisByJam().getOrDefault(jam, 0))
        .max()
        .orElse(0);
  }
}
