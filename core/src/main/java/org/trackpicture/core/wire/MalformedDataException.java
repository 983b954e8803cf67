package org.trackpicture.core.wire;

/** Thrown when a message or a stored record does not follow its format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String message) {
    super(message);
  }

  /** Returns {@code value}, or throws if it is outside {@code minimum} to {@code maximum}. */
  public static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new MalformedDataException(
          name + " " + value + " is outside " + minimum + ".." + maximum);
    }
    return value;
  }

  /** Returns {@code value}, or throws if it is negative or exceeds {@code maximum}. */
  public static int checkLimit(String name, long value, int maximum) {
    return (int) checkRange(name, value, 0, maximum);
  }
}
