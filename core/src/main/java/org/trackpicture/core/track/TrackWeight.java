package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;

/** The number of ordinary tracks that take as much memory as a track with its texts. */
public final class TrackWeight {
  /** The memory per ordinary track covers this much text. */
  private static final int ORDINARY_TEXT_BYTES = 128;

  /**
   * An eighth of that memory: the replica, a log, their codecs and a checkpoint all copy a text.
   */
  private static final int TEXT_BYTES_PER_TRACK = 256;

  private TrackWeight() {}

  public static int computeWeight(TrackState state) {
    Attributes attributes = state.attributes();
    int textBytes =
        countBytes(state.id())
            + countBytes(attributes.values())
            + countBytes(attributes.operatorLabel());
    for (Alert alert : attributes.alerts()) {
      textBytes += countBytes(alert.cotType()) + countBytes(alert.detail());
    }
    for (Conflict conflict : attributes.view().conflicts()) {
      textBytes += countBytes(conflict.description());
    }
    return 1 + (textBytes - ORDINARY_TEXT_BYTES + TEXT_BYTES_PER_TRACK - 1) / TEXT_BYTES_PER_TRACK;
  }

  /**
   * Returns the weight of {@code state} minus that of {@code previous}, a state of the same track.
   */
  @SuppressWarnings("ReferenceEquality")
  public static int computeGrowth(TrackState previous, TrackState state) {
    return previous.attributes() == state.attributes()
        ? 0
        : computeWeight(state) - computeWeight(previous);
  }

  private static int countBytes(Description values) {
    int byteCount = 0;
    for (Field field : Field.ALL) {
      byteCount += values.getValue(field) instanceof String text ? countBytes(text) : 0;
    }
    return byteCount;
  }

  /** A string takes two bytes per character unless all are in ISO 8859-1. */
  private static int countBytes(@Nullable String text) {
    if (text == null) {
      return 0;
    }
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xFF) {
        return 2 * text.length();
      }
    }
    return text.length();
  }
}
