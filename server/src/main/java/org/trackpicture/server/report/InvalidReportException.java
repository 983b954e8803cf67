package org.trackpicture.server.report;

import java.util.regex.Pattern;

/** A value of one report is not acceptable. The message names the field and the value. */
public final class InvalidReportException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cs}]");

  public InvalidReportException(String message) {
    super(message);
  }

  /** Builds the message "{@code field} '{@code value}' {@code problem}", with a bounded length. */
  public InvalidReportException(String field, String value, String problem) {
    super(field + " '" + abbreviateValue(value) + "' " + problem);
  }

  /** Omits the stack trace: a feed can produce this exception for every report. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized")
  public Throwable fillInStackTrace() {
    return this;
  }

  /** Shortens {@code value} and replaces control characters, so that a terminal can show it. */
  static String abbreviateValue(String value) {
    String start =
        value.length() <= MAX_QUOTED_LENGTH ? value : value.substring(0, MAX_QUOTED_LENGTH) + "...";
    return UNPRINTABLE.matcher(start).replaceAll("\uFFFD");
  }
}
