package org.trackpicture.lab.analysis;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.scenario.Figure;

/**
 * Reduces an {@link Analysis} to its figures. Each is the worst post's, or NaN if it does not
 * apply.
 */
public final class FigureCalculator {
  private final Analysis analysis;
  private final HistoryHeader.Run run;
  private final List<Event.ConsoleSummary> summaries;
  private final Histogram submitToSaved = new Histogram(3);
  private final Histogram submitToResult = new Histogram(3);
  private final Histogram submitDelay = new Histogram(3);
  private final PropagationFloor satelliteFloor;
  private final PropagationFloor radioFloor;
  private long satelliteRefusedCount;

  public FigureCalculator(Analysis analysis) {
    this.analysis = analysis;
    run = analysis.history().run();
    satelliteFloor = new PropagationFloor(analysis.history(), false);
    radioFloor = new PropagationFloor(analysis.history(), true);
    summaries = analysis.history().getEvents(Event.ConsoleSummary.class);
    analysis
        .history()
        .tracks()
        .forEach(track -> track.submissions().forEach(this::recordSubmission));
  }

  public double calculateFigure(Figure figure) {
    return switch (figure) {
      case VIOLATION_COUNT -> (double) analysis.violations().getCount();
      case REPORT_COUNT -> (double) analysis.results().getCount(Outcome.values());
      case SAVED_FRACTION -> getFraction(Outcome.SAVED);
      case SUPERSEDED_FRACTION -> getFraction(Outcome.SUPERSEDED);
      case REFUSED_FRACTION -> getFraction(Outcome.REFUSED, Outcome.REJECTED);
      case UNKNOWN_FRACTION -> getFraction(Outcome.UNKNOWN, Outcome.UNANSWERED);
      case FAILED_FRACTION ->
          getFraction(Outcome.REFUSED, Outcome.REJECTED, Outcome.UNKNOWN, Outcome.UNANSWERED);
      case SATELLITE_REFUSED_COUNT -> (double) run.sampling() * satelliteRefusedCount;
      case HEALTHY_FAILED_FRACTION -> analysis.availability().healthyFailedFraction();
      case PARTITION_FAILED_FRACTION -> analysis.availability().partitionFailedFraction();
      case LATE_FRACTION ->
          findMax(analysis.consoles().stream().mapToDouble(ConsoleResult::lateFraction));
      case SATELLITE_COMPACTED_FRACTION ->
          findMax(getConsoles(false).mapToDouble(ConsoleResult::compactedFraction));
      case RADIO_COMPACTED_FRACTION ->
          findMax(getUnfilteredRadioConsoles().mapToDouble(ConsoleResult::compactedFraction));
      case SATELLITE_SUBMIT_TO_SHOWN_P50_MS ->
          findWorst(getConsoles(false), ConsoleResult::submitToShown, 50);
      case SATELLITE_SUBMIT_TO_SHOWN_P95_MS ->
          findWorst(getConsoles(false), ConsoleResult::submitToShown, 95);
      case SATELLITE_SUBMIT_TO_SHOWN_P99_MS ->
          findWorst(getConsoles(false), ConsoleResult::submitToShown, 99);
      case SATELLITE_SUBMIT_TO_SHOWN_MAX_MS ->
          findWorst(getConsoles(false), ConsoleResult::submitToShown, 100);
      case SATELLITE_SAVED_TO_SHOWN_P50_MS ->
          findWorst(getConsoles(false), ConsoleResult::savedToShown, 50);
      case SATELLITE_SAVED_TO_SHOWN_P99_MS ->
          findWorst(getConsoles(false), ConsoleResult::savedToShown, 99);
      case RADIO_SUBMIT_TO_SHOWN_P50_MS ->
          findWorst(getUnfilteredRadioConsoles(), ConsoleResult::submitToShown, 50);
      case RADIO_SUBMIT_TO_SHOWN_P99_MS ->
          findWorst(getUnfilteredRadioConsoles(), ConsoleResult::submitToShown, 99);
      case RADIO_SUBMIT_TO_SHOWN_MAX_MS ->
          findWorst(getUnfilteredRadioConsoles(), ConsoleResult::submitToShown, 100);
      case RADIO_SAVED_TO_SHOWN_P50_MS ->
          findWorst(getUnfilteredRadioConsoles(), ConsoleResult::savedToShown, 50);
      case RADIO_SAVED_TO_SHOWN_P99_MS ->
          findWorst(getUnfilteredRadioConsoles(), ConsoleResult::savedToShown, 99);
      case RADIO_WATCHED_SAVED_TO_SHOWN_P99_MS ->
          findWorst(
              getConsoles(true).filter(result -> result.console().priority()),
              ConsoleResult::savedToShown,
              99);
      case SATELLITE_SUBMIT_TO_SHOWN_P50_FLOOR_MS ->
          getPercentile(satelliteFloor.submitToShown, 50);
      case SATELLITE_SUBMIT_TO_SHOWN_P99_FLOOR_MS ->
          getPercentile(satelliteFloor.submitToShown, 99);
      case SATELLITE_SAVED_TO_SHOWN_P50_FLOOR_MS -> getPercentile(satelliteFloor.savedToShown, 50);
      case SATELLITE_SAVED_TO_SHOWN_P99_FLOOR_MS -> getPercentile(satelliteFloor.savedToShown, 99);
      case SATELLITE_SLOWEST_SEND_MS -> findStage(false, SlowestStages::sendMillis);
      case SATELLITE_SLOWEST_RESEND_MS -> findStage(false, SlowestStages::resendMillis);
      case SATELLITE_SLOWEST_SAVE_MS -> findStage(false, SlowestStages::saveMillis);
      case SATELLITE_SLOWEST_SHOW_MS -> findStage(false, SlowestStages::showMillis);
      case SATELLITE_SAVED_TO_SHOWN_MAX_MS ->
          findWorst(getConsoles(false), ConsoleResult::savedToShown, 100);
      case RADIO_SUBMIT_TO_SHOWN_P50_FLOOR_MS -> getPercentile(radioFloor.submitToShown, 50);
      case RADIO_SUBMIT_TO_SHOWN_P99_FLOOR_MS -> getPercentile(radioFloor.submitToShown, 99);
      case RADIO_SAVED_TO_SHOWN_P50_FLOOR_MS -> getPercentile(radioFloor.savedToShown, 50);
      case RADIO_SAVED_TO_SHOWN_P99_FLOOR_MS -> getPercentile(radioFloor.savedToShown, 99);
      case RADIO_SLOWEST_SEND_MS -> findStage(true, SlowestStages::sendMillis);
      case RADIO_SLOWEST_RESEND_MS -> findStage(true, SlowestStages::resendMillis);
      case RADIO_SLOWEST_SAVE_MS -> findStage(true, SlowestStages::saveMillis);
      case RADIO_SLOWEST_SHOW_MS -> findStage(true, SlowestStages::showMillis);
      case RADIO_SAVED_TO_SHOWN_MAX_MS ->
          findWorst(getConsoles(true), ConsoleResult::savedToShown, 100);
      case PARTITION_SUBMIT_TO_SHOWN_P99_MS ->
          findWorst(analysis.consoles().stream(), ConsoleResult::partitionSubmitToShown, 99);
      case HEALTHY_SUBMIT_TO_SHOWN_P95_MS ->
          findWorst(getConsoles(false), ConsoleResult::healthySubmitToShown, 95);
      case HEALTHY_SUBMIT_TO_SHOWN_P99_MS ->
          findWorst(getConsoles(false), ConsoleResult::healthySubmitToShown, 99);
      case NEVER_SHOWN_REPORT_COUNT ->
          run.sampling()
              * findMax(
                  analysis.consoles().stream()
                      .mapToDouble(result -> (double) result.neverShownReportCount()));
      case SUBMIT_TO_SAVED_P50_MS -> getPercentile(submitToSaved, 50);
      case SUBMIT_TO_SAVED_P99_MS -> getPercentile(submitToSaved, 99);
      case SUBMIT_TO_RESULT_MAX_MS -> getPercentile(submitToResult, 100);
      case RADIO_WIRE_BITS_PER_UPDATE -> findWireBits(true);
      case SATELLITE_WIRE_BITS_PER_UPDATE -> findWireBits(false);
      case SATELLITE_UPLINK_USE_MAX ->
          findUplinkUse(false, usage -> usage.getMeanKbps(PostUsage.Step::sentBytes));
      case SATELLITE_UPLINK_USE_PEAK ->
          findUplinkUse(false, usage -> usage.getPeakKbps(PostUsage.Step::sentBytes));
      case RADIO_UPLINK_USE_MAX ->
          findUplinkUse(true, usage -> usage.getMeanKbps(PostUsage.Step::sentBytes));
      case RADIO_UPLINK_USE_PEAK ->
          findUplinkUse(true, usage -> usage.getPeakKbps(PostUsage.Step::sentBytes));
      case TAKEOVER_MAX_MS -> findTakeover(true);
      case STANDBY_REPLACEMENT_MAX_MS -> findTakeover(false);
      case BEARER_FAILOVER_MAX_MS -> analysis.failovers().maxMillis();
      case FALSE_FAILOVER_COUNT -> (double) analysis.failovers().falseCount();
      case URGENT_FAILED_FRACTION ->
          UrgentResults.getFailedFraction(analysis.history(), sentMillis -> true);
      case URGENT_SUBMIT_TO_SAVED_P99_MS ->
          UrgentResults.getLatencyPercentile(analysis.history(), 99);
      case FALSE_TAKEOVER_COUNT -> analysis.falseTakeovers().size();
      case SHARD_STALL_MAX_MS -> findStall(home -> true);
      case SHARD_STALL_SINCE_LOSS_MAX_MS -> analysis.stallSinceLossMillis();
      case RADIO_SHARD_STALL_MAX_MS ->
          findStall(home -> !home.isEmpty() && run.hasRadioLink(run.lab().getPostIndex(home)));
      case INTERRUPTED_SHARE_MAX -> analysis.interruptedShare();
      case ROLE_MOVE_COUNT -> analysis.roleMoves().size();
      case STEADY_ROLE_MOVE_COUNT ->
          (double) analysis.roleMoves().stream().filter(RoleMove::steady).count();
      case BYSTANDER_LINK_RATIO_MAX -> analysis.bystanderLinkRatio();
      case SATELLITE_CONVERGE_MAX_MS -> findConvergence(getConsoles(false), false);
      case RADIO_CONVERGE_MAX_MS -> findConvergence(getConsoles(true), false);
      case EMPTY_DISK_CONVERGE_MAX_MS -> findConvergence(analysis.consoles().stream(), true);
      case RADIO_WATCHED_AFTER_RELAY_MAX_MS ->
          findMax(
              getConsoles(true)
                  .filter(result -> result.console().priority())
                  .flatMapToDouble(result -> RelayComparison.measureDelays(analysis, result)));
      case BACKWARD_STEP_COUNT,
          BACKWARD_STEP_FRACTION,
          POSITION_ERROR_M,
          SINGLE_SENSOR_ERROR_M,
          POSITION_ERROR_RATIO,
          SYMBOLS_PER_OBJECT,
          ADDRESS_DUPLICATE_COUNT,
          MIXED_SYMBOL_FRACTION ->
          analysis.sensorFigures().getOrDefault(figure, Double.NaN);
      case POST_CPU_CORES_MAX -> findUsage(PostUsage::getCpuCores);
      case POST_RSS_MIB_MAX -> findUsage(PostUsage::getMaxResidentMib);
      case FAULT_COUNT -> analysis.history().getEvents(Event.FaultApplied.class).size();
      case CONSOLE_COUNT -> summaries.size();
      case CONSOLE_UPDATE_COUNT ->
          (double) summaries.stream().mapToLong(Event.ConsoleSummary::updateCount).sum();
      case FILTER_SHARE_MIN -> getFilterShares().min().orElse(Double.NaN);
      case FILTER_SHARE_MAX -> findMax(getFilterShares());
      case SUBMIT_DELAY_MAX_MS -> getPercentile(submitDelay, 100);
      case CONSOLE_DELAY_MAX_MS ->
          findMax(
              analysis.history().getEvents(Event.ConsoleDelay.class).stream()
                  .mapToDouble(Event.ConsoleDelay::maxDelayMillis));
      case CLOCK_ERROR_MS -> analysis.clockErrorMillis();
    };
  }

  public static double getPercentile(Histogram histogram, double percentile) {
    return histogram.getTotalCount() == 0
        ? Double.NaN
        : (double) histogram.getValueAtPercentile(percentile);
  }

  private void recordSubmission(Submission submission) {
    if ((submission.outcome() == Outcome.REFUSED || submission.outcome() == Outcome.REJECTED)
        && !run.hasRadioLink(submission.postIndex())) {
      satelliteRefusedCount++;
    }
    if (submission.scheduledMillis() >= run.warmupMillis()) {
      if (!submission.isRetry()) {
        submitDelay.recordValue(
            Math.max(0, submission.sentMillis() - submission.scheduledMillis()));
      }
      if (submission.outcome() != Outcome.UNANSWERED) {
        submitToResult.recordValue(submission.resultMillis() - submission.sentMillis());
      }
      if (submission.outcome() == Outcome.SAVED) {
        submitToSaved.recordValue(
            Math.max(0, submission.getBoundedSavedMillis() - submission.scheduledMillis()));
      }
    }
  }

  private double getFraction(Outcome... outcomes) {
    return (double) analysis.results().getCount(outcomes)
        / analysis.results().getCount(Outcome.values());
  }

  private Stream<ConsoleResult> getConsoles(boolean radio) {
    return analysis.consoles().stream()
        .filter(result -> run.hasRadioLink(result.console().postIndex()) == radio);
  }

  private Stream<ConsoleResult> getUnfilteredRadioConsoles() {
    return getConsoles(true).filter(result -> !result.console().hasFilter());
  }

  private DoubleStream getFilterShares() {
    return summaries.stream()
        .mapToDouble(Event.ConsoleSummary::trackShare)
        .filter(share -> share > 0 && share < 0.99);
  }

  private double findWireBits(boolean radio) {
    return findMax(
        IntStream.range(0, analysis.usageByPost().size())
            .filter(postIndex -> run.hasRadioLink(postIndex) == radio)
            .mapToDouble(analysis::getWireBitsPerUpdate));
  }

  /** A simulated post reports no use of processor or memory. */
  private double findUsage(ToDoubleFunction<PostUsage> amount) {
    return findMax(analysis.usageByPost().stream().mapToDouble(amount).filter(value -> value > 0));
  }

  private double findUplinkUse(boolean radio, ToDoubleFunction<PostUsage> kbps) {
    return findMax(
        IntStream.range(0, analysis.usageByPost().size())
            .filter(postIndex -> run.hasRadioLink(postIndex) == radio)
            .mapToDouble(
                postIndex ->
                    kbps.applyAsDouble(analysis.usageByPost().get(postIndex))
                        / run.lab().posts().get(postIndex).getLinkKbps())
            .filter(use -> use > 0));
  }

  /** Returns a stage of the console with the highest submit-to-shown p99. */
  private double findStage(boolean radio, ToDoubleFunction<SlowestStages> stage) {
    return getConsoles(radio)
        .max(Comparator.comparingLong(result -> result.submitToShown().getValueAtPercentile(99)))
        .map(result -> stage.applyAsDouble(result.slowestStages()))
        .orElse(Double.NaN);
  }

  private double findStall(Predicate<String> homeFilter) {
    return findMax(
        IntStream.range(0, run.shardHomes().size())
            .filter(shard -> homeFilter.test(run.shardHomes().get(shard)))
            .mapToDouble(analysis.availability()::findLongestStall));
  }

  private double findTakeover(boolean ownerLost) {
    return findMax(
        analysis.takeovers().stream()
            .filter(takeover -> takeover.singleLoss() && takeover.ownerLost() == ownerLost)
            .mapToDouble(Takeover::durationMillis));
  }

  private static double findConvergence(Stream<ConsoleResult> consoles, boolean emptyDisk) {
    return findMax(
        consoles
            .flatMap(result -> result.convergences().stream())
            .filter(convergence -> convergence.outage().emptyDisk() == emptyDisk)
            .mapToDouble(Convergence::durationMillis));
  }

  private static double findWorst(
      Stream<ConsoleResult> consoles,
      Function<ConsoleResult, Histogram> latency,
      double percentile) {
    return findMax(
        consoles.map(latency).mapToDouble(histogram -> getPercentile(histogram, percentile)));
  }

  static double findMax(DoubleStream values) {
    return values.filter(Double::isFinite).max().orElse(Double.NaN);
  }
}
