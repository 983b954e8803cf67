package org.trackpicture.core.link;

/**
 * Limits the picture to one peer while a dozen radios all publish to each other. Their shares of a
 * downlink follow the load a round trip late, so together they would keep it overflowing. With a
 * fixed and equal part for each, requests and commits meet no queue.
 */
final class MeshPictureLimit {
  private static final double LINK_FRACTION = 0.35;

  private double rateKbps = Double.POSITIVE_INFINITY;
  private double idleAtMillis = Double.NEGATIVE_INFINITY;

  /** A {@code radioCount} of 0 ends the limit. */
  void setLink(int linkKbps, int radioCount) {
    rateKbps = LINK_FRACTION * Math.max(1, linkKbps) / radioCount;
  }

  boolean isOpen(long nowMillis) {
    return idleAtMillis <= nowMillis;
  }

  void addBytes(long byteCount, long nowMillis) {
    idleAtMillis = Math.max(idleAtMillis, (double) nowMillis) + Byte.SIZE * byteCount / rateKbps;
  }
}
