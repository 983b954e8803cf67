package org.trackpicture.lab.analysis;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trackpicture.lab.history.Submission;

/**
 * How well the cluster served the reports that it could serve. A fraction is NaN without reports.
 *
 * @param stallsByShard see {@link StallAnalyzer#findStalls}
 * @param healthyFailedFraction of the attempts at healthy posts, those refused or left in doubt
 * @param partitionFailedFraction the same, on the quorum's side of a settled partition
 */
public record Availability(
    List<List<ConsoleResult.Interval>> stallsByShard,
    double healthyFailedFraction,
    double partitionFailedFraction) {
  /** The quorum's side of a partition has this long to take over. */
  private static final int PARTITION_SETTLING_MILLIS = 10_000;

  static Availability measureAvailability(CheckContext context, List<ShardEpochs> shards) {
    List<List<ConsoleResult.Interval>> partitionsByPost =
        IntStream.range(0, context.getRun().lab().posts().size())
            .mapToObj(postIndex -> getSettledPartitions(context, postIndex))
            .toList();
    return new Availability(
        shards.parallelStream().map(shard -> StallAnalyzer.findStalls(context, shard)).toList(),
        getFailedFraction(shards, context.health()::isAtHealthyPost),
        getFailedFraction(
            shards,
            report ->
                ConsoleResult.overlapsAny(
                        partitionsByPost.get(report.postIndex()),
                        report.sentMillis(),
                        report.sentMillis())
                    && context.health().isAtHealthyPost(report)));
  }

  int findLongestStall(int shard) {
    return stallsByShard.get(shard).stream()
        .mapToInt(stall -> stall.endMillis() - stall.startMillis())
        .max()
        .orElse(0);
  }

  /** Measures the stalls that overlap {@code window}, from its start at the earliest. */
  int findLongestStall(ConsoleResult.Interval window) {
    return stallsByShard.stream()
        .flatMap(List::stream)
        .filter(
            stall ->
                stall.startMillis() <= window.endMillis()
                    && stall.endMillis() > window.startMillis())
        .mapToInt(stall -> stall.endMillis() - Math.max(stall.startMillis(), window.startMillis()))
        .max()
        .orElse(0);
  }

  /**
   * Returns the longest stall, if each time in the ascending {@code lossMillis} starts it again.
   */
  int findLongestStallSinceLoss(int[] lossMillis) {
    int longestMillis = 0;
    for (List<ConsoleResult.Interval> stalls : stallsByShard) {
      for (ConsoleResult.Interval stall : stalls) {
        int startMillis = stall.startMillis();
        for (int atMillis : lossMillis) {
          if (atMillis > startMillis && atMillis < stall.endMillis()) {
            longestMillis = Math.max(longestMillis, atMillis - startMillis);
            startMillis = atMillis;
          }
        }
        longestMillis = Math.max(longestMillis, stall.endMillis() - startMillis);
      }
    }
    return longestMillis;
  }

  /** Returns the times at which a healthy post was on the quorum's side of a settled partition. */
  static List<ConsoleResult.Interval> getSettledPartitions(CheckContext context, int postIndex) {
    return context
        .faults()
        .getOutages(postIndex)
        .filter(context.health()::isOnQuorumSide)
        .map(
            outage ->
                new ConsoleResult.Interval(
                    outage.startMillis() + PARTITION_SETTLING_MILLIS, outage.endMillis()))
        .filter(
            interval ->
                context.health().isHealthy(postIndex, interval.startMillis(), interval.endMillis()))
        .toList();
  }

  static double getFailedFraction(List<ShardEpochs> shards, Predicate<Submission> isCounted) {
    return shards.parallelStream()
        .flatMap(ShardEpochs::getSubmissions)
        .filter(isCounted)
        .mapToInt(report -> report.outcome().isFailure() ? 1 : 0)
        .average()
        .orElse(Double.NaN);
  }
}
