package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.TrackHistory;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.scenario.Figure;

/**
 * The verdict on a history, and its measurements. It uses only what clients sent and received, the
 * list of faults, and the operating system's counters.
 *
 * @param usageByPost indexed by post
 * @param stallSinceLossMillis see {@link Figure#SHARD_STALL_SINCE_LOSS_MAX_MS}
 * @param interruptedShare see {@link Figure#INTERRUPTED_SHARE_MAX}; NaN if no post was lost
 * @param bystanderLinkRatio see {@link Figure#BYSTANDER_LINK_RATIO_MAX}; NaN if no post was lost
 */
public record Analysis(
    History history,
    int clockErrorMillis,
    Violations violations,
    List<ConsoleResult> consoles,
    List<Takeover> takeovers,
    List<String> falseTakeovers,
    List<PostUsage> usageByPost,
    ResultTimeline results,
    Availability availability,
    List<FaultImpact> faultImpacts,
    int stallSinceLossMillis,
    BearerFailovers failovers,
    List<RoleMove> roleMoves,
    Map<Figure, Double> sensorFigures,
    double interruptedShare,
    double bystanderLinkRatio) {
  private static final int BYSTANDER_INTERVAL_MILLIS = 15_000;
  private static final int BYSTANDER_WINDOW_MILLIS = 5000;

  /** {@code clockErrorMillis} bounds the difference between any two agents' clocks. */
  public static Analysis analyzeHistory(History history, int clockErrorMillis) {
    CheckContext context = CheckContext.create(history, clockErrorMillis);
    addRecordedViolations(context);
    List<List<SavedUpdate>> updatesByTrack =
        history.tracks().parallelStream()
            .map(track -> TrackChecker.checkTrack(context, track))
            .toList();
    List<ShardEpochs> shards = checkShards(context, updatesByTrack);
    TakeoverAnalyzer takeoverAnalyzer = new TakeoverAnalyzer(context, shards);
    UpdateTable table = new UpdateTable(context, updatesByTrack);
    List<Supplier<ConsoleResult>> consoleTasks = new ArrayList<>();
    for (History.Part part : history.parts()) {
      part.header().consoles().stream()
          .filter(HistoryHeader.ConsoleInfo::measured)
          .forEach(
              console ->
                  consoleTasks.add(
                      () -> new ConsoleAnalyzer(context, table, part, console).analyzeConsole()));
    }
    Map<Integer, List<Event.PostSample>> samplesByPost =
        history.getEvents(Event.PostSample.class).stream()
            .collect(Collectors.groupingBy(Event.PostSample::postIndex));
    List<PostUsage> usageByPost =
        IntStream.range(0, history.run().lab().posts().size())
            .mapToObj(
                postIndex ->
                    new PostUsage(history.run(), samplesByPost.getOrDefault(postIndex, List.of())))
            .toList();
    List<ConsoleResult> consoles = consoleTasks.parallelStream().map(Supplier::get).toList();
    Availability availability = Availability.measureAvailability(context, shards);
    return new Analysis(
        history,
        clockErrorMillis,
        context.violations(),
        consoles,
        takeoverAnalyzer.measureTakeovers(),
        takeoverAnalyzer.findFalseTakeovers(),
        usageByPost,
        new ResultTimeline(history),
        availability,
        FaultImpact.measureImpacts(context, shards, consoles, availability),
        availability.findLongestStallSinceLoss(
            context.faults().getOutages().stream()
                .filter(outage -> outage.kind().losesPost())
                .mapToInt(Outage::startMillis)
                .sorted()
                .toArray()),
        BearerFailovers.measureFailovers(context, shards, consoles),
        RoleMove.findMoves(context),
        SensorFigures.measureFigures(context, updatesByTrack),
        takeoverAnalyzer.measureInterruptedShare(),
        measureBystanders(context, takeoverAnalyzer, usageByPost));
  }

  /** Returns NaN if the post has no link, or no samples. */
  public double getWireBitsPerUpdate(int postIndex) {
    List<ConsoleResult.Interval> exemptIntervals =
        consoles.stream()
            .filter(result -> result.console().postIndex() == postIndex)
            .findFirst()
            .map(ConsoleResult::exemptIntervals)
            .orElse(List.of());
    return usageByPost.get(postIndex).getWireBitsPerUpdate(results, exemptIntervals);
  }

  private static void addRecordedViolations(CheckContext context) {
    for (History.Part part : context.history().parts()) {
      part.getEvents(Event.ViolationSeen.class)
          .forEach(
              seen ->
                  context
                      .violations()
                      .addViolation(seen.atMillis(), seen.kind(), seen.count(), seen::detail));
      Map<Integer, HistoryHeader.ConsoleInfo> consolesByIndex =
          part.header().consoles().stream()
              .collect(Collectors.toMap(HistoryHeader.ConsoleInfo::index, console -> console));
      for (Event.ConsoleSummary summary : part.getEvents(Event.ConsoleSummary.class)) {
        HistoryHeader.ConsoleInfo console =
            Objects.requireNonNull(consolesByIndex.get(summary.consoleIndex()));
        if (summary.difference() != null
            && !context.faults().endsDisconnected(console.postIndex())) {
          context
              .violations()
              .addViolation(
                  summary.atMillis(),
                  ViolationKind.FINAL_PICTURE_DIFFERS,
                  () ->
                      console.describe(context.getRun())
                          + " ("
                          + console.behavior()
                          + " "
                          + console.filter()
                          + "): "
                          + summary.difference());
        }
      }
    }
  }

  private static List<ShardEpochs> checkShards(
      CheckContext context, List<List<SavedUpdate>> updatesByTrack) {
    List<TrackHistory> tracks = context.history().tracks();
    List<ShardEpochs> shards =
        IntStream.range(0, context.getRun().shardHomes().size())
            .mapToObj(shard -> new ShardEpochs(context, shard))
            .toList();
    context
        .history()
        .getEvents(Event.GrantSeen.class)
        .forEach(grant -> shards.get(grant.shard()).addGrant(grant));
    IntStream.range(0, tracks.size())
        .boxed()
        .collect(Collectors.groupingBy(trackIndex -> tracks.get(trackIndex).shard()))
        .entrySet()
        .parallelStream()
        .forEach(
            entry -> {
              ShardEpochs shard = shards.get(entry.getKey());
              entry
                  .getValue()
                  .forEach(
                      trackIndex ->
                          shard.addTrack(tracks.get(trackIndex), updatesByTrack.get(trackIndex)));
              shard.checkFencing();
            });
    return shards;
  }

  /** Returns the worst rise in link rate, after a single loss, of a post that gains no role. */
  private static double measureBystanders(
      CheckContext context, TakeoverAnalyzer takeovers, List<PostUsage> usageByPost) {
    return context.faults().getOutages().stream()
        .filter(outage -> outage.kind().losesPost() && takeovers.isSingleLoss(outage))
        .flatMapToDouble(
            loss -> {
              int endMillis =
                  Math.min(loss.endMillis(), loss.startMillis() + BYSTANDER_INTERVAL_MILLIS);
              return IntStream.range(0, usageByPost.size())
                  .filter(
                      postIndex ->
                          postIndex != loss.postIndex()
                              && !takeovers.gainsRole(postIndex, loss.startMillis(), endMillis))
                  .mapToDouble(
                      postIndex ->
                          usageByPost
                              .get(postIndex)
                              .getPeakLinkRatio(
                                  loss.startMillis(), endMillis, BYSTANDER_WINDOW_MILLIS));
            })
        .filter(Double::isFinite)
        .max()
        .orElse(Double.NaN);
  }
}
