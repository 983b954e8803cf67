package org.trackpicture.lab.cluster;

/**
 * One post's access link. Each direction applies the rate, then the delay, then the loss.
 *
 * @param kbps rate, Ethernet headers included
 * @param delayMillis one-way delay between the post and the core network
 */
public record LinkProfile(int kbps, int delayMillis, double lossPercent) {
  public static final int MIN_KBPS = 16;
  public static final int MAX_KBPS = 10_000_000;
  public static final int MAX_DELAY_MILLIS = 10_000;

  /** The largest IP packet of a link without a {@code set-mtu} fault. */
  public static final int MTU_BYTES = 1500;

  public static final int MIN_SATELLITE_KBPS = 1000;

  /** Returns whether the link is in the radio class, not the satellite class. */
  public boolean hasRadioRate() {
    return kbps < MIN_SATELLITE_KBPS;
  }
}
