package org.trackpicture.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Lets the heap grow in proportion to the picture. A young collection takes about the same time
 * however large its generation is, so a busy post needs a large one. No fixed JVM option gives it
 * that and also keeps a brigade's post small; see journal/post-jvm.md.
 */
final class HeapSizer {
  /** A third of this is live. */
  private static final long TARGET_BYTES_PER_TRACK = 3_072;

  private static final String FREE_PERCENT_OPTION = "MinHeapFreeRatio";

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final int minFreePercent = readOption(FREE_PERCENT_OPTION);
  private final int maxFreePercent = readOption("MaxHeapFreeRatio");
  private int freePercent = minFreePercent;

  /** Takes effect when the collector next finishes marking. */
  void setTrackCount(long trackCount) {
    Runtime runtime = Runtime.getRuntime();
    long targetPercent =
        computeFreePercent(trackCount, runtime.totalMemory() - runtime.freeMemory());
    int newFreePercent = (int) Math.max(minFreePercent, Math.min(maxFreePercent, targetPercent));
    if (newFreePercent != freePercent) {
      freePercent = newFreePercent;
      options.setVMOption(FREE_PERCENT_OPTION, Integer.toString(freePercent));
    }
  }

  /** Returns the free part of a heap of the target size. It is negative if that is too small. */
  static long computeFreePercent(long trackCount, long usedBytes) {
    return 100 - 100 * usedBytes / Math.max(1, trackCount * TARGET_BYTES_PER_TRACK);
  }

  private int readOption(String name) {
    return Integer.parseInt(options.getVMOption(name).getValue());
  }
}
