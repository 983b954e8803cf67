package org.trackpicture.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
  private static String readOption(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption(name)
        .getValue();
  }

  @Test
  void divisionGetsFreeSpaceAndBrigadeDoesNot() {
    assertThat(HeapSizer.computeFreePercent(600_000, 921_600_000)).isEqualTo(50);
    assertThat(HeapSizer.computeFreePercent(60_000, 224 << 20)).isNegative();
    assertThat(HeapSizer.computeFreePercent(0, 1 << 20)).isNegative();
  }

  @Test
  void optionStaysBetweenItsConfiguredBounds() {
    String configuredPercent = readOption("MinHeapFreeRatio");
    HeapSizer sizer = new HeapSizer();

    sizer.setTrackCount(Integer.MAX_VALUE);
    assertThat(readOption("MinHeapFreeRatio")).isEqualTo(readOption("MaxHeapFreeRatio"));

    sizer.setTrackCount(0);
    assertThat(readOption("MinHeapFreeRatio")).isEqualTo(configuredPercent);
  }
}
