package org.trackpicture.core.cluster;

/**
 * One of a post's links, such as its satellite terminal or its radio.
 *
 * @param address {@code host:port} of its socket; opaque to protocol code
 * @param linkKbps upper bound of its rate
 * @param network only bearers with the same value reach each other
 */
public record Bearer(String name, String address, int linkKbps, String network) {
  /** The name of every post's first bearer. */
  public static final String PRIMARY_NAME = "primary";

  public static final int MAX_COUNT = 4;
}
