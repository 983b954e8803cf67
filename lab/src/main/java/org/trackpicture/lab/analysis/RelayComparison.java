package org.trackpicture.lab.analysis;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.Limits;

/** Measures how much later than its relay a radio's console is current again after an outage. */
final class RelayComparison {
  /** A console is current from the first of this many seconds whose updates it showed in time. */
  private static final int CURRENT_SECOND_COUNT = 3;

  private RelayComparison() {}

  /**
   * Returns one delay in ms, in steps of a second, for each outage of {@code radioConsole}'s post.
   */
  static DoubleStream measureDelays(Analysis analysis, ConsoleResult radioConsole) {
    return radioConsole.convergences().stream()
        .flatMapToDouble(
            convergence -> {
              int returnMillis = convergence.outage().endMillis();
              int currentMillis = findCurrentMillis(radioConsole, returnMillis);
              int relayIndex =
                  findRelay(analysis.history(), radioConsole.console().postIndex(), currentMillis);
              return analysis.consoles().stream()
                  .filter(result -> result.console().postIndex() == relayIndex)
                  .mapToDouble(
                      relayConsole ->
                          Math.max(
                              0, currentMillis - findCurrentMillis(relayConsole, returnMillis)));
            });
  }

  /** Returns the end of the run if the console was never current after {@code fromMillis}. */
  private static int findCurrentMillis(ConsoleResult console, int fromMillis) {
    double[] p99BySecond = console.p99BySecond();
    return 1000
        * IntStream.rangeClosed(
                Math.max(0, fromMillis / 1000), p99BySecond.length - CURRENT_SECOND_COUNT)
            .filter(
                second ->
                    Arrays.stream(p99BySecond, second, second + CURRENT_SECOND_COUNT)
                        .allMatch(millis -> millis <= Limits.SHOWN_MILLIS))
            .findFirst()
            .orElse(p99BySecond.length);
  }

  private static int findRelay(History history, int radioIndex, int atMillis) {
    return history.getEvents(Event.DutyAdded.class).stream()
        .filter(
            duty ->
                duty.duty().equals(Event.DutyAdded.RELAY)
                    && duty.servedPostIndex() == radioIndex
                    && duty.atMillis() <= atMillis)
        .mapToInt(Event.DutyAdded::postIndex)
        .reduce(-1, (first, second) -> second);
  }
}
