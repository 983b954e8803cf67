package org.trackpicture.core.track;

import org.trackpicture.core.wire.Interned;

/** Who made a decision, and when, in cluster time. An empty {@code operator} means nobody known. */
public record Origin(@Interned String operator, long decidedAtMillis)
    implements Comparable<Origin> {
  public static final Origin NONE = new Origin("", 0);

  public boolean isAfter(Origin other) {
    return decidedAtMillis > other.decidedAtMillis;
  }

  /** Orders by time, and equal times by operator. */
  @Override
  public int compareTo(Origin other) {
    int order = Long.compare(decidedAtMillis, other.decidedAtMillis);
    return order != 0 ? order : operator.compareTo(other.operator);
  }
}
