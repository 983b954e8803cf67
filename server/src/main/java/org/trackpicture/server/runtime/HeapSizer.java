package org.trackpicture.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Decides when G1 marks the heap, and how large the heap is afterwards. G1 itself gives all free
 * space to the young generation, and then marks continuously because the rest looks full. No fixed
 * JVM option avoids that for pictures of all sizes; see journal/post-jvm.md.
 */
final class HeapSizer {
  static final long INTERVAL_MILLIS = 500;

  /**
   * A marking costs time in proportion to the live data, and so does the garbage that it awaits.
   */
  private static final long MIN_GARBAGE_BYTES = 20L << 20;

  private static final int LIVE_BYTES_PER_GARBAGE_BYTE = 5;

  /** {@code NewSize}, the survivors and G1's reserve. */
  private static final long MIN_YOUNG_BYTES = 52L << 20;

  /** A young collection takes about the same time at any size, so a busy post needs a large one. */
  private static final long YOUNG_BYTES_PER_TRACK = 900;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final List<MemoryPoolMXBean> oldPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("G1 Old Gen"))
          .toList();
  private final int maxFreePercent = Integer.parseInt(readOption("MaxHeapFreeRatio"));

  /** The least use of the old generation since the last marking. */
  private long liveBytes = Long.MAX_VALUE;

  /**
   * Blocks during a marking. It does nothing in a JVM without the options of a post.
   *
   * @param slowdown see {@link ProcessorPressure}. A post that lacks processor time marks less
   *     often.
   */
  void checkHeap(long trackCount, double slowdown) {
    long oldBytes = oldPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
    if (isMarkingDue(oldBytes, slowdown)
        && readOption("ExplicitGCInvokesConcurrent").equals("true")) {
      long freePercent =
          computeFreePercent(trackCount, oldBytes, Runtime.getRuntime().totalMemory());
      options.setVMOption("MinHeapFreeRatio", Long.toString(Math.min(maxFreePercent, freePercent)));
      System.gc();
    }
  }

  /** Returns true once for each portion of garbage in the old generation. */
  boolean isMarkingDue(long oldBytes, double slowdown) {
    liveBytes = Math.min(liveBytes, oldBytes);
    if (oldBytes - liveBytes
        < slowdown * Math.max(MIN_GARBAGE_BYTES, liveBytes / LIVE_BYTES_PER_GARBAGE_BYTE)) {
      return false;
    }
    liveBytes = Long.MAX_VALUE;
    return true;
  }

  /**
   * Returns the free share of the heap that gives the young generation its size while the old one
   * is at its largest. G1 applies it to all used space at the end of the marking, so a share for a
   * heap that is large enough would grow it for a young generation that has filled it.
   */
  static long computeFreePercent(long trackCount, long oldBytes, long heapBytes) {
    long youngBytes = Math.max(MIN_YOUNG_BYTES, trackCount * YOUNG_BYTES_PER_TRACK);
    return heapBytes - oldBytes >= youngBytes * 7 / 8
        ? 0
        : 100 * (youngBytes - (heapBytes - oldBytes) / 2) / (youngBytes + oldBytes);
  }

  /** Runs a full collection, which a class histogram does and {@link System#gc} does not. */
  static void compactHeap() throws JMException {
    ManagementFactory.getPlatformMBeanServer()
        .invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"),
            "gcClassHistogram",
            new Object[] {new String[0]},
            new String[] {String[].class.getName()});
  }

  private String readOption(String name) {
    return options.getVMOption(name).getValue();
  }
}
