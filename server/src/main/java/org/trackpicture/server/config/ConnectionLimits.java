package org.trackpicture.server.config;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.IntUnaryOperator;

/**
 * The shares of the process's file descriptors that its listeners may use.
 *
 * @param httpCount HTTP connections that are served
 * @param httpRefusalCount further HTTP connections that stay open until they have received 503
 * @param feedCount connections of TCP feeds and TAK clients
 */
public record ConnectionLimits(int httpCount, int httpRefusalCount, int feedCount) {
  private static final int MAX_HTTP_REFUSAL_COUNT = 512;
  private static final int MAX_FEED_COUNT = 512;

  /**
   * For storage, the audit log, the class path, selectors, outgoing feed connections, and accepted
   * sockets that are about to be closed. An idle post uses under half of them.
   */
  private static final int RESERVED_DESCRIPTOR_COUNT = 192;

  private static final int MAX_NON_STREAM_RESERVE = 32;
  private static final UnixOperatingSystemMXBean OPERATING_SYSTEM =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

  /** {@code maxConnections} is the configured number of HTTP connections. */
  public static ConnectionLimits computeForProcess(int maxConnections) {
    return computeLimits(maxConnections, OPERATING_SYSTEM.getMaxFileDescriptorCount());
  }

  /** Reduces these shares to the process's present limit, which can fall while it runs. */
  public ConnectionLimits fitToProcess() {
    return fitToLimit(OPERATING_SYSTEM.getMaxFileDescriptorCount());
  }

  /** Reduces all shares in proportion if their sum does not fit {@code descriptorLimit}. */
  static ConnectionLimits computeLimits(int maxConnections, long descriptorLimit) {
    return new ConnectionLimits(maxConnections, MAX_HTTP_REFUSAL_COUNT, MAX_FEED_COUNT)
        .fitToLimit(descriptorLimit);
  }

  private ConnectionLimits fitToLimit(long descriptorLimit) {
    double fraction =
        Math.min(
            1,
            (descriptorLimit - RESERVED_DESCRIPTOR_COUNT)
                / ((double) httpCount + httpRefusalCount + feedCount));
    IntUnaryOperator scale = count -> Math.max(1, (int) (count * fraction));
    return new ConnectionLimits(
        scale.applyAsInt(httpCount),
        scale.applyAsInt(httpRefusalCount),
        scale.applyAsInt(feedCount));
  }

  /**
   * Returns how many HTTP connections may be streams. The rest remain for sensors and operators.
   */
  public int getStreamCount() {
    return httpCount - Math.min(MAX_NON_STREAM_RESERVE, httpCount / 16);
  }
}
