package org.trackpicture.core.replication.stream;

/** A moving average of the encoded size of the states of one kind of frame. */
final class SizeEstimate {
  private final double retention;
  private double byteCount = 24 * 16;
  private double stateCount = 16;

  /** The average covers about {@code frameCount} frames. */
  SizeEstimate(int frameCount) {
    retention = 1 - 1.0 / frameCount;
  }

  double getBytesPerState() {
    return byteCount / stateCount;
  }

  int getStateCount(int budgetBytes) {
    return (int) Math.max(1, budgetBytes / getBytesPerState());
  }

  void addFrame(int frameByteCount, int frameStateCount) {
    if (frameStateCount > 0) {
      byteCount = byteCount * retention + frameByteCount;
      stateCount = stateCount * retention + frameStateCount;
    }
  }
}
