package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
  @Test
  void configuredLimitHoldsIfTheDescriptorsSuffice() {
    assertThat(ConnectionLimits.computeLimits(2048, 65_536))
        .isEqualTo(new ConnectionLimits(2048, 512, 512));
  }

  @Test
  void lowDescriptorLimitLeavesAReserveAndAShareForEachUse() {
    ConnectionLimits limits = ConnectionLimits.computeLimits(2048, 1024);
    assertThat(limits.httpCount() + limits.httpRefusalCount() + limits.feedCount())
        .isBetween(800, 1024 - 192);
    assertThat(limits.getStreamCount()).isBetween(500, limits.httpCount() - 32);
    assertThat(limits.feedCount()).isGreaterThan(100);
  }
}
