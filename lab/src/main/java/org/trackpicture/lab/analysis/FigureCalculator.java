package org.trackpicture.lab.analysis;

import java.util.List;
import java.util.function.Function;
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

  public FigureCalculator(Analysis analysis) {
    this.analysis = analysis;
    run = analysis.history().run();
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
      case LATE_FRACTION ->
          findMax(analysis.consoles().stream().mapToDouble(ConsoleResult::lateFraction));
      case SATELLITE_COMPACTED_FRACTION ->
          findMax(getConsoles(false).mapToDouble(ConsoleResult::compactedFraction));
      case RADIO_COMPACTED_FRACTION ->
          findMax(getUnfilteredRadioConsoles().mapToDouble(ConsoleResult::compactedFraction));
      case SATELLITE_SUBMIT_TO_SHOWN_P50_MS ->
          findWorst(getConsoles(false), ConsoleResult::submitToShown, 50);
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
      case TAKEOVER_MAX_MS -> findTakeover(true);
      case STANDBY_REPLACEMENT_MAX_MS -> findTakeover(false);
      case FALSE_TAKEOVER_COUNT -> analysis.falseTakeovers().size();
      case BYSTANDER_LINK_RATIO_MAX -> analysis.bystanderLinkRatio();
      case SATELLITE_CONVERGE_MAX_MS -> findConvergence(getConsoles(false), false);
      case RADIO_CONVERGE_MAX_MS -> findConvergence(getConsoles(true), false);
      case EMPTY_DISK_CONVERGE_MAX_MS -> findConvergence(analysis.consoles().stream(), true);
      case POST_CPU_CORES_MAX ->
          findMax(analysis.usageByPost().stream().mapToDouble(PostUsage::getCpuCores));
      case POST_RSS_MIB_MAX ->
          findMax(analysis.usageByPost().stream().mapToDouble(PostUsage::getMaxResidentMib));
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
    if (submission.scheduledMillis() >= run.warmupMillis()) {
      submitDelay.recordValue(Math.max(0, submission.sentMillis() - submission.scheduledMillis()));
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

  private static double findMax(DoubleStream values) {
    return values.filter(Double::isFinite).max().orElse(Double.NaN);
  }
}
