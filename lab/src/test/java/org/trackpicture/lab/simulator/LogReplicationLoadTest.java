package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.replication.PictureStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;

/** Fast posts under load, through cut paths, lost posts and one busy shard. Times are simulated. */
class LogReplicationLoadTest {
  private static final int POST_COUNT = 8;

  private static LoadedCluster startCluster(LinkClass linkClass) {
    return startCluster(linkClass, ClusterSettings.DEFAULT_STANDBY_COUNT);
  }

  private static LoadedCluster startCluster(LinkClass linkClass, int standbyCount) {
    LoadedCluster loaded =
        new LoadedCluster(
            Collections.nCopies(POST_COUNT, linkClass),
            Precision.STANDARD,
            1_500,
            500,
            standbyCount,
            1);
    loaded.runForMillis(8_000);
    return loaded;
  }

  private static List<Machine> getRunningMachines(LoadedCluster loaded) {
    return loaded.cluster.getMachines().stream().filter(Machine::isUp).toList();
  }

  private static long sumCounts(LoadedCluster loaded, String counterName) {
    return getRunningMachines(loaded).stream()
        .mapToLong(
            machine -> LoadedCluster.getStatus(machine).counters().getOrDefault(counterName, 0L))
        .sum();
  }

  private static void assertShownWithinTwoSeconds(LoadedCluster loaded) {
    assertThat(getRunningMachines(loaded))
        .map(machine -> loaded.lagMeter.getLagMillis(machine).getMaxValue())
        .as("lag in ms")
        .allMatch(lagMillis -> lagMillis <= 2_000);
    assertThat(sumCounts(loaded, "picture_snapshot_states_received")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void cutPathKeepsEveryPostWithinTwoSeconds(boolean isOneWay, boolean isWithinPair) {
    LoadedCluster loaded = startCluster(LinkClass.SATELLITE);
    List<Integer> endIds =
        IntStream.range(0, POST_COUNT)
            .boxed()
            .flatMap(
                firstId ->
                    IntStream.range(firstId + 1, POST_COUNT)
                        .mapToObj(secondId -> List.of(firstId, secondId)))
            .filter(
                ids ->
                    isWithinPair
                        == loaded.getGrants().stream()
                            .anyMatch(grant -> ids.containsAll(grant.getMemberIds().subList(0, 2))))
            .findFirst()
            .orElseThrow();
    loaded.startWindow(7_000);
    loaded.runForMillis(1_000);

    loaded.cluster.network.addCut(
        isOneWay
            ? SimulatedNetwork.Cut.oneWay(endIds.get(1), endIds.get(0))
            : SimulatedNetwork.Cut.createBetween(endIds.get(1), endIds.get(0)));
    loaded.runForMillis(9_000);

    assertShownWithinTwoSeconds(loaded);
  }

  /**
   * Each post is unreachable until its next datagram arrives, and the two never find each other.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void twoPostsThatChangeAddressesKeepEveryPostWithinTwoSeconds(int secondId) {
    LoadedCluster loaded = startCluster(LinkClass.SATELLITE);
    loaded.startWindow(7_000);
    loaded.runForMillis(1_000);
    SimulatedNetwork.Cut oldAddresses =
        (senderId, receiverId) -> receiverId == 0 || receiverId == secondId;

    loaded.cluster.network.addCut(SimulatedNetwork.Cut.createBetween(0, secondId));
    loaded.cluster.network.addCut(oldAddresses);
    loaded.runForMillis(600);
    loaded.cluster.network.removeCut(oldAddresses);
    loaded.runForMillis(9_000);

    assertShownWithinTwoSeconds(loaded);
  }

  @Test
  void restartedPostShowsEveryShardWithinTwoSeconds() {
    LoadedCluster loaded =
        new LoadedCluster(
            Collections.nCopies(POST_COUNT, new LinkClass("lossless", 3_000, 150, 0)),
            Precision.STANDARD,
            12_000,
            1_500,
            1);
    loaded.runForMillis(12_000);
    Machine restarted = loaded.cluster.getMachine(1);
    restarted.crashProcess();
    loaded.runForMillis(8_000);

    restarted.startProcess();
    loaded.runForMillis(2_000);

    PostStatus status = LoadedCluster.getStatus(restarted);
    assertThat(status.picture().shards()).noneMatch(PictureStatus.Shard::withheld);
  }

  @Test
  void takeoverReplacementAndHandoffSendNoSnapshotToACurrentPost() {
    LoadedCluster loaded = startCluster(LinkClass.SATELLITE);
    loaded.startWindow(12_000);
    loaded.runForMillis(1_000);

    loaded.cluster.getMachine(0).crashProcess();
    loaded.runForMillis(400);
    // No survivor can know of an update whose commit and acknowledgement never left the standby.
    loaded.lagMeter.restartUnshownUpdates(getRunningMachines(loaded));
    loaded.runForMillis(4_600);
    Machine drained = loaded.cluster.getMachine(1);
    loaded.cluster.executeAdminCommand(
        drained, new AdminCommand.DrainPost(drained.toString(), true));
    loaded.runForMillis(9_000);

    assertThat(drained.getProcess().getPost().holdsRole()).isFalse();
    assertShownWithinTwoSeconds(loaded);
  }

  @Test
  void lossOfAPostKeepsEveryUpdateWithinTwoSeconds() {
    for (int delayMillis = 1_000; delayMillis < 1_100; delayMillis += 30) {
      LoadedCluster loaded = startCluster(LinkClass.SATELLITE);
      loaded.startWindow(12_000);
      loaded.runForMillis(delayMillis);

      // The uplink fails with the post, and loses the datagrams that it still carries.
      loaded.cluster.network.addCut(SimulatedNetwork.Cut.createPartition(List.of(0)));
      loaded.cluster.getMachine(0).crashProcess();
      loaded.runForMillis(5_000);

      assertShownWithinTwoSeconds(loaded);
    }
  }

  /** The owner sends each entry to each standby. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void forwardersCarryAShardThatExceedsItsOwnersUplinkAlsoIfOneIsLost(int standbyCount) {
    LinkClass linkClass = new LinkClass("narrow", 3_000, 150, 0.005);
    LoadedCluster loaded = startCluster(linkClass, standbyCount);
    Machine owner = loaded.cluster.getMachine(0);
    ShardMap shardMap = loaded.cluster.settings.shardMap();
    int shard = shardMap.getShard("p0/busy");
    List<String> trackIds =
        IntStream.range(0, 2_200)
            .mapToObj(index -> "p0/busy" + index)
            .filter(trackId -> shardMap.getShard(trackId) == shard)
            .limit(1_050)
            .toList();
    submitNoisyReports(loaded, owner, trackIds, new SplittableRandom(1));
    loaded.runForMillis(6_000);

    List<Long> startBytes =
        loaded.cluster.getMachines().stream()
            .map(machine -> machine.uplink.getTransmittedBytes())
            .toList();
    long startPictureBytes = sumCounts(loaded, "picture_frame_bytes_sent");
    loaded.startWindow(9_000);
    loaded.runForMillis(5_000);
    long capacityBytes = 5_000L * linkClass.kbps / Byte.SIZE;
    assertThat(sumCounts(loaded, "picture_frame_bytes_sent") - startPictureBytes)
        .isGreaterThan(capacityBytes);
    assertThat(loaded.cluster.getMachines())
        .map(
            machine ->
                (double) (machine.uplink.getTransmittedBytes() - startBytes.get(machine.postId))
                    / capacityBytes)
        .allMatch(share -> share <= 0.85);

    int standbyId = loaded.cluster.getGrant(shard).standby().postId();
    loaded.cluster.getMachine(standbyId == 1 ? 2 : 1).crashProcess();
    loaded.runForMillis(7_000);
    assertThat(sumCounts(loaded, "picture_fetches")).isPositive();
    // A busy uplink sends no repairs, so the maximum is a matter of consecutive retransmissions.
    assertThat(getRunningMachines(loaded))
        .map(machine -> loaded.lagMeter.getLagMillis(machine).getValueAtPercentile(99))
        .allMatch(lagMillis -> lagMillis <= 2_000);
  }

  /** Reports each track ten times a second, at about 60 bits per update. */
  private static void submitNoisyReports(
      LoadedCluster loaded, Machine ingress, List<String> trackIds, SplittableRandom random) {
    long time = Precision.STANDARD.toTime(loaded.cluster.scheduler.getTrueWallMillis());
    ingress
        .getProcess()
        .submitRequests(
            trackIds.stream()
                .<Request>map(
                    trackId ->
                        new Request.Report(
                            trackId,
                            new Observation(
                                time,
                                random.nextInt(800_000),
                                random.nextInt(800_000),
                                random.nextInt(999),
                                0,
                                random.nextInt(360)),
                            Domain.UNKNOWN,
                            Affiliation.UNKNOWN,
                            ""))
                .toList(),
            results -> {});
    loaded.cluster.scheduler.scheduleAfterMillis(
        100, () -> submitNoisyReports(loaded, ingress, trackIds, random));
  }
}
