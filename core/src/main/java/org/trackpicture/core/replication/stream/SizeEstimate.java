package org.trackpicture.core.replication.stream;

/** A moving average of the encoded size of the states of one kind of frame. */
final class SizeEstimate {
  private double byteCount = 24 * 16;
  private double stateCount = 16;

  double getBytesPerState() {
    return byteCount / stateCount;
  }

  int getStateCount(int budgetBytes) {
    return (int) Math.max(1, budgetBytes / getBytesPerState());
  }

  void addFrame(int frameByteCount, int frameStateCount) {
    if (frameStateCount > 0) {
      byteCount = byteCount / 2 + frameByteCount;
      stateCount = stateCount / 2 + frameStateCount;
    }
  }
}
