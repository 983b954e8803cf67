package org.trackpicture.core.codec;

import java.util.Arrays;

/** The bits that an encoder has spent on each part of its frames, for benchmarks. */
public final class CodeLengths {
  /** The parts of a frame. The end marker and the final byte belong to none. */
  public enum Part {
    /** The frame time and the counts of a frame. */
    FRAME_HEADER,
    /** Which tracks have changed, and how often. */
    CHANGE_SET,
    /** Changes of epoch, owner, accuracy, other attributes and known fields; drops. */
    EXCEPTIONS,
    VERSION,
    TIME,
    POSITION,
    ALTITUDE,
    SPEED,
    COURSE,
    // The parts of a track's first state. Its attributes include its version, epoch and owner.
    NEW_ID,
    NEW_ATTRIBUTES,
    NEW_OBSERVATION;

    public boolean isOfNewTrack() {
      return compareTo(NEW_ID) >= 0;
    }
  }

  private final double[] bitCounts = new double[Part.values().length];

  public double getBitCount(Part part) {
    return bitCounts[part.ordinal()];
  }

  public void clearLengths() {
    Arrays.fill(bitCounts, 0);
  }

  void addBits(Part part, double bitCount) {
    bitCounts[part.ordinal()] += bitCount;
  }
}
