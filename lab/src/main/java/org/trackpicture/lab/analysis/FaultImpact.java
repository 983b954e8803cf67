package org.trackpicture.lab.analysis;

import java.util.List;
import java.util.stream.IntStream;
import org.trackpicture.lab.analysis.ConsoleResult.Interval;
import org.trackpicture.lab.history.Event;

/**
 * What the reports of healthy posts met in the 30 s after one fault or undo. NaN means no reports.
 *
 * @param satelliteP99Millis submit-to-shown, at the worst healthy satellite post
 * @param stallMillis the longest stall within those 30 s, from the fault at the earliest and to its
 *     end
 */
public record FaultImpact(
    Event.FaultApplied fault,
    double satelliteP99Millis,
    double radioP99Millis,
    int stallMillis,
    double failedFraction,
    double urgentFailedFraction) {
  private static final int WINDOW_MILLIS = 30_000;

  static List<Interval> listWindows(CheckContext context) {
    return context.history().getEvents(Event.FaultApplied.class).stream()
        .map(fault -> new Interval(fault.atMillis(), fault.atMillis() + WINDOW_MILLIS))
        .toList();
  }

  static List<FaultImpact> measureImpacts(
      CheckContext context,
      List<ShardEpochs> shards,
      List<ConsoleResult> consoles,
      Availability availability) {
    List<Event.FaultApplied> faults = context.history().getEvents(Event.FaultApplied.class);
    List<Interval> windows = listWindows(context);
    return IntStream.range(0, faults.size())
        .mapToObj(
            index ->
                new FaultImpact(
                    faults.get(index),
                    findWorstP99(context, consoles, index, false),
                    findWorstP99(context, consoles, index, true),
                    availability.findLongestStall(windows.get(index)),
                    Availability.getFailedFraction(
                        shards,
                        report ->
                            windows.get(index).contains(report.sentMillis())
                                && context.health().isAtHealthyPost(report)),
                    UrgentResults.getFailedFraction(
                        context.history(), windows.get(index)::contains)))
        .toList();
  }

  private static double findWorstP99(
      CheckContext context, List<ConsoleResult> consoles, int faultIndex, boolean radio) {
    return FigureCalculator.findMax(
        consoles.stream()
            .filter(result -> context.getRun().hasRadioLink(result.console().postIndex()) == radio)
            .mapToDouble(result -> result.p99ByFault()[faultIndex]));
  }
}
