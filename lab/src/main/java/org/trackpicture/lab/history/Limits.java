package org.trackpicture.lab.history;

/** The time bounds of the promises. */
public final class Limits {
  /** A connected post shows a saved update within this time. */
  public static final int SHOWN_MILLIS = 2000;

  public static final int RESULT_MILLIS = 5000;
  public static final int TAKEOVER_MILLIS = 5000;
  public static final int CONVERGENCE_MILLIS = 60_000;

  private Limits() {}
}
