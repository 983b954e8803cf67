package org.trackpicture.lab.simulator;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.post.Post;

/** Measures the heap that posts retain, as the amount that a collection frees without them. */
public final class HeapMeter {
  /** Scheduled events refer to the processes for at most this time after their end. */
  private static final int EVENT_HORIZON_MILLIS = 30_000;

  private static final double BYTES_PER_MIB = 1 << 20;

  /** The mean per post of each link class. */
  public record RetainedHeap(double satelliteMib, double radioMib) {}

  private HeapMeter() {}

  /** Stops all posts of {@code cluster}. No other thread may allocate meanwhile. */
  static RetainedHeap measureRetainedHeap(SimulatedCluster cluster) {
    Map<LinkClass, List<Post>> postsByClass = stopPosts(cluster);
    cluster.scheduler.runForMillis(EVENT_HORIZON_MILLIS);
    return new RetainedHeap(
        releasePosts(postsByClass.getOrDefault(LinkClass.SATELLITE, new ArrayList<>())),
        releasePosts(postsByClass.getOrDefault(LinkClass.RADIO, new ArrayList<>())));
  }

  private static Map<LinkClass, List<Post>> stopPosts(SimulatedCluster cluster) {
    Map<LinkClass, List<Post>> postsByClass = new HashMap<>();
    cluster.invariants.clear();
    for (Machine machine : cluster.getMachines()) {
      if (machine.isUp()) {
        // The post refers to its process, whose copy of the picture belongs to the simulator.
        machine.getProcess().discardPicture();
        postsByClass
            .computeIfAbsent(machine.configuredLinkClass, unused -> new ArrayList<>())
            .add(machine.getProcess().getPost());
        machine.crashProcess();
      }
    }
    return postsByClass;
  }

  /** Empties {@code posts}, and returns the MiB that this frees per post. */
  private static double releasePosts(List<Post> posts) {
    int postCount = Math.max(1, posts.size());
    long usedBytes = measureLiveBytes();
    posts.clear();
    return (usedBytes - measureLiveBytes()) / BYTES_PER_MIB / postCount;
  }

  static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
