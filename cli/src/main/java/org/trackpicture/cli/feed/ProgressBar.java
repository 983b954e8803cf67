package org.trackpicture.cli.feed;

import java.util.Locale;

/** One line of standard error, which is drawn only on a terminal. */
public final class ProgressBar {
  public static final long INTERVAL_MILLIS = 250;

  private static final int WIDTH = 30;

  private ProgressBar() {}

  public static void printProgress(double fraction, long count, String unitName) {
    if (isTerminal()) {
      int filledWidth = (int) (fraction * WIDTH);
      System.err.printf(
          Locale.ROOT,
          "\r[%s%s] %3.0f%%  %,d %s",
          "#".repeat(filledWidth),
          "-".repeat(WIDTH - filledWidth),
          100 * fraction,
          count,
          unitName);
    }
  }

  public static void eraseProgress() {
    System.err.print(isTerminal() ? "\r\033[K" : "");
  }

  @SuppressWarnings("SystemConsoleNull")
  private static boolean isTerminal() {
    return System.console() != null;
  }
}
