package org.trackpicture.lab.simulator;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.Storage;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostHost;
import org.trackpicture.core.post.PostListener;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.load.LoadPost;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.ReportGenerator;

/**
 * Measures the processor time, allocation and live heap of each of five posts, of which the first
 * owns all tracks. They run on one thread in simulated time, without sockets, encryption or disks.
 * Arguments: tracks, reports per second, seconds, and the index of the post that gets the reports.
 */
public final class OwnerBenchmark {
  private static final int POST_COUNT = 5;
  private static final int TICK_MILLIS = 5;
  private static final int START_MILLIS = 60_000;
  private static final long START_WALL_MILLIS = 1_800_000_000_000L;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final List<Host> hosts = new ArrayList<>();
  private long nowMillis = 1;
  private long submittedCount;
  private long failedCount;

  private final class Host implements Clock, Network, Storage, PostListener {
    final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    final int postId;
    final Post post;
    Roster roster;
    long sequence;
    long syncedSequence;
    long nanos;
    long allocatedBytes;

    Host(int postId, ClusterSettings settings, Roster roster) {
      this.postId = postId;
      this.roster = roster;
      PostHost host =
          new PostHost(this, new SplittableRandom(postId), this, this, Background.INLINE, this);
      post = new Post(host, settings, roster, postId, LinkClass.LAN.kbps, List.of());
    }

    void runTick() {
      nanos -= THREADS.getCurrentThreadCpuTime();
      allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
      if (syncedSequence < sequence) {
        syncedSequence = sequence;
        post.onSynced(syncedSequence);
      }
      while (!inputs.isEmpty()) {
        inputs.remove().run();
      }
      post.runDueTasks();
      nanos += THREADS.getCurrentThreadCpuTime();
      allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
    }

    @Override
    public long getMonotonicMillis() {
      return nowMillis;
    }

    @Override
    public long getWallMillis() {
      return START_WALL_MILLIS + nowMillis;
    }

    @Override
    public void sendDatagram(int peerId, byte[] datagram) {
      Host peer = hosts.get(peerId);
      peer.inputs.add(() -> peer.post.onDatagram(postId, BearerPair.PRIMARY, datagram));
    }

    @Override
    public void requestRoster(int peerId) {
      inputs.add(() -> post.learnRoster(hosts.get(peerId).roster));
    }

    @Override
    public long appendRecord(byte[] record) {
      return ++sequence;
    }

    @Override
    public boolean isCheckpointDue() {
      return false;
    }

    @Override
    public void writeCheckpoint(List<Supplier<byte[]>> records) {}

    @Override
    public void onTrack(TrackState track) {}

    @Override
    public void onStoredPicture(List<TrackState> tracks) {}

    @Override
    public void onRoster(Roster newRoster) {
      roster = newRoster;
    }

    @Override
    public void onGrant(Grant grant) {}

    @Override
    public void onHalt(String reason) {
      throw new IllegalStateException(reason);
    }
  }

  private OwnerBenchmark() {
    ClusterLayout layout =
        ClusterLayout.createProduction(
            Collections.nCopies(POST_COUNT, LinkClass.LAN), POST_COUNT, TICK_MILLIS, 0);
    ClusterSettings defaults = layout.createSettings();
    ClusterSettings settings =
        new ClusterSettings(
            Precision.STANDARD, defaults.shardMap(), defaults.expiryMillis(), Integer.MAX_VALUE);
    for (int postId = 0; postId < POST_COUNT; postId++) {
      hosts.add(new Host(postId, settings, layout.createRoster()));
    }
    while (nowMillis < START_MILLIS) {
      if (nowMillis == 1 + START_MILLIS / 10) {
        hosts.get(0).post.executeAdminCommand(new AdminCommand.Bootstrap(), result -> {});
      }
      runTick();
    }
  }

  public static void main(String[] arguments) {
    int trackCount = Integer.parseInt(arguments[0]);
    ReportGenerator generator =
        new ReportGenerator(
            LoadSettings.create(
                1, List.of(new LoadPost("p0", false)), trackCount, Integer.parseInt(arguments[1])));
    long durationMillis = 1000L * Integer.parseInt(arguments[2]);
    int ingressId = Integer.parseInt(arguments[3]);
    OwnerBenchmark benchmark = new OwnerBenchmark();
    benchmark.submitLoad(generator, ingressId, durationMillis);
    benchmark.submitLoad(generator, ingressId, durationMillis);
    benchmark.printFigures(trackCount);
  }

  private void runTick() {
    hosts.forEach(Host::runTick);
    nowMillis += TICK_MILLIS;
  }

  private void submitLoad(ReportGenerator generator, int ingressId, long durationMillis) {
    submittedCount = 0;
    failedCount = 0;
    for (Host host : hosts) {
      host.nanos = 0;
      host.allocatedBytes = 0;
    }
    Host ingress = hosts.get(ingressId);
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; runTick()) {
      List<Request> requests = new ArrayList<>();
      while (generator.peekSubmitMillis() <= nowMillis - START_MILLIS) {
        LoadReport report = generator.next();
        // As after parsing, each report has its own instance of the id.
        requests.add(
            report
                .withTrackId("p0/" + report.trackId())
                .toRequest(Precision.STANDARD, START_WALL_MILLIS + START_MILLIS));
      }
      submittedCount += requests.size();
      ingress.inputs.add(() -> ingress.post.submitRequests(requests, this::countFailures));
    }
  }

  private void countFailures(List<Result> results) {
    for (Result result : results) {
      failedCount += result instanceof Result.Refused || result instanceof Result.Unknown ? 1 : 0;
    }
  }

  private void printFigures(int trackCount) {
    System.out.printf(Locale.ROOT, "%d reports, %d failed%n", submittedCount, failedCount);
    hosts.forEach(host -> host.inputs.clear());
    while (!hosts.isEmpty()) {
      System.out.printf(
          Locale.ROOT,
          "post %d: %d ns and %d bytes per report, ",
          hosts.get(0).postId,
          hosts.get(0).nanos / submittedCount,
          hosts.get(0).allocatedBytes / submittedCount);
      long liveBytes = HeapMeter.measureLiveBytes();
      hosts.remove(0);
      System.out.printf(
          Locale.ROOT,
          "%d live bytes per track%n",
          (liveBytes - HeapMeter.measureLiveBytes()) / trackCount);
    }
  }
}
