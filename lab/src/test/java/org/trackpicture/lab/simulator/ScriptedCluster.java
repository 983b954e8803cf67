package org.trackpicture.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A converged simulated cluster for tests that script their own faults. All invariants apply. */
final class ScriptedCluster {
  /** The pool shard, which never moves without a fault. */
  static final int SHARD = 0;

  private static final long TIMEOUT_MILLIS = 30_000;

  final SimulatedCluster cluster;
  final Workload workload;
  final String trackId;

  /** The members of {@link #SHARD}'s group when the script starts, the owner first. */
  final List<Machine> members;

  final Machine owner;

  final Machine standby;
  final int initialEpoch;

  /** The machines outside that group, by post id. */
  final List<Machine> others;

  /** The machines other than {@link #owner} and {@link #standby}, by post id. */
  final List<Machine> outsidePair;

  ScriptedCluster(List<LinkClass> linkClasses, long expiryMillis, long seed) {
    this(ClusterLayout.of(linkClasses, expiryMillis), seed);
  }

  ScriptedCluster(ClusterLayout layout, long seed) {
    cluster =
        new SimulatedCluster(
            layout, seed, Boolean.getBoolean("simulator.trace") ? System.out::println : null);
    workload = new Workload(cluster);
    healAndConverge();
    runForMillis(3000);
    trackId = workload.getTrackId(SHARD, 100);
    owner = cluster.getMachine(getGrant().owner().postId());
    standby = cluster.getMachine(getGrant().standby().postId());
    members = getGrant().getMemberIds().stream().map(cluster::getMachine).toList();
    initialEpoch = getGrant().epoch();
    others = cluster.getMachines().stream().filter(machine -> !members.contains(machine)).toList();
    outsidePair =
        cluster.getMachines().stream()
            .filter(machine -> machine != owner && machine != standby)
            .toList();
  }

  static ScriptedCluster createSatellites(int postCount, long seed) {
    return createUniform(LinkClass.SATELLITE, postCount, seed);
  }

  /** Returns satellite posts with {@code standby_count = 1}. */
  static ScriptedCluster createPairs(int postCount, long seed) {
    return createPairs(LinkClass.SATELLITE, postCount, seed);
  }

  static ScriptedCluster createPairs(LinkClass linkClass, int postCount, long seed) {
    return createPairs(
        Collections.nCopies(postCount, linkClass), ClusterLayout.DEFAULT_EXPIRY_MILLIS, seed);
  }

  static ScriptedCluster createPairs(List<LinkClass> linkClasses, long expiryMillis, long seed) {
    return createPairs(ClusterLayout.of(linkClasses, expiryMillis), seed);
  }

  static ScriptedCluster createPairs(ClusterLayout layout, long seed) {
    return new ScriptedCluster(layout.withStandbyCount(1), seed);
  }

  /** Returns groups of {@code standbyCount + 1} posts, with {@code otherCount} further posts. */
  static ScriptedCluster createGroups(
      int standbyCount, int otherCount, LinkClass linkClass, long expiryMillis, long seed) {
    List<LinkClass> linkClasses = Collections.nCopies(standbyCount + 1 + otherCount, linkClass);
    ScriptedCluster script =
        new ScriptedCluster(
            ClusterLayout.of(linkClasses, expiryMillis).withStandbyCount(standbyCount), seed);
    assertThat(script.others).hasSize(otherCount);
    return script;
  }

  static ScriptedCluster createGroups(int standbyCount, int otherCount, long seed) {
    return createGroups(
        standbyCount, otherCount, LinkClass.SATELLITE, ClusterLayout.DEFAULT_EXPIRY_MILLIS, seed);
  }

  static ScriptedCluster createLanGroups(int standbyCount, int otherCount) {
    return createGroups(
        standbyCount, otherCount, LinkClass.LAN, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1);
  }

  static ScriptedCluster createUniform(LinkClass linkClass, int postCount, long seed) {
    return new ScriptedCluster(
        Collections.nCopies(postCount, linkClass), ClusterLayout.DEFAULT_EXPIRY_MILLIS, seed);
  }

  /** Returns four satellite posts and a radio post, which has the highest id. */
  static ScriptedCluster createWithRadio(long seed) {
    List<LinkClass> linkClasses = new ArrayList<>(Collections.nCopies(4, LinkClass.SATELLITE));
    linkClasses.add(LinkClass.RADIO);
    return new ScriptedCluster(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS, seed);
  }

  Grant getGrant() {
    return cluster.getGrant(SHARD);
  }

  static PostStatus getStatus(Machine machine) {
    return machine.getProcess().getPost().getStatus();
  }

  Machine getRelay(Machine radio) {
    return cluster.getMachine(getStatus(radio).picture().relayId());
  }

  void runForMillis(long durationMillis) {
    cluster.scheduler.runForMillis(durationMillis);
  }

  void runUntil(String description, BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, 1, TIMEOUT_MILLIS)).as(description).isTrue();
  }

  SimulatedNetwork.Cut addCut(SimulatedNetwork.Cut cut) {
    cluster.network.addCut(cut);
    return cut;
  }

  SimulatedNetwork.Cut isolateMachines(Machine... machines) {
    return addCut(
        SimulatedNetwork.Cut.createPartition(
            Arrays.stream(machines).map(machine -> machine.postId).toList()));
  }

  SimulatedNetwork.Cut isolateGroup() {
    return isolateMachines(getMembersExcept());
  }

  Machine[] getMembersExcept(Machine... excludedMachines) {
    return members.stream()
        .filter(member -> !Arrays.asList(excludedMachines).contains(member))
        .toArray(Machine[]::new);
  }

  void crashMembersExcept(Machine... excludedMachines) {
    Arrays.stream(getMembersExcept(excludedMachines)).forEach(Machine::crashProcess);
  }

  /** Runs the cluster for {@code durationMillis} with {@code machine} isolated, then heals it. */
  void isolateForMillis(Machine machine, long durationMillis) {
    SimulatedNetwork.Cut outage = isolateMachines(machine);
    runForMillis(durationMillis);
    cluster.network.removeCut(outage);
  }

  /** Submits reports of {@link #trackId} at {@code ingress} until one is saved. */
  Result.Saved saveReport(Machine ingress) {
    long deadlineMillis = cluster.scheduler.getMillis() + TIMEOUT_MILLIS;
    while (true) {
      runForMillis(50);
      if (awaitResult(workload.submitReport(ingress, trackId)) instanceof Result.Saved saved)
        return saved;
      assertThat(cluster.scheduler.getMillis())
          .as("time of the last unsaved report")
          .isLessThan(deadlineMillis);
    }
  }

  /** Saves one report of each of {@code trackCount} further tracks of {@link #SHARD}. */
  List<String> saveTracks(Machine ingress, int trackCount) {
    List<String> trackIds =
        IntStream.range(0, trackCount)
            .mapToObj(index -> workload.getTrackId(SHARD, 1000 + index))
            .toList();
    List<Request> reports =
        trackIds.stream().<Request>map(id -> workload.createReport(id, 0)).toList();
    for (Submission submission : cluster.submitRequests(ingress, reports))
      assertThat(awaitResult(submission)).isInstanceOf(Result.Saved.class);
    return trackIds;
  }

  /**
   * Lets the votes of {@code sender} pass, but no copy of {@link #SHARD} for a proposed standby.
   */
  void blockShardTransfers(Machine sender) {
    // The names of slower sources make a reference to the log as large as the tracks make a chunk.
    List<String> trackIds = saveTracks(owner, 300);
    cluster.submitRequests(
        owner,
        trackIds.stream()
            .<Request>map(
                id ->
                    new Request.Report(
                        id,
                        workload.createReport(id, -10_000).observation(),
                        "slower-" + UUID.nameUUIDFromBytes(id.getBytes(UTF_8)),
                        Description.NONE,
                        Quality.NONE))
            .toList());
    runForMillis(1000);
    sender.uplink.setMtuBytes(600);
  }

  Result awaitResult(Submission submission) {
    runUntil("a result arrives", () -> submission.result != null);
    return submission.result;
  }

  /** Returns the version of {@link #trackId} that {@code machine} shows, or 0. */
  long getShownVersion(Machine machine) {
    TrackState track = machine.getProcess().getPicture().get(trackId);
    return track == null ? 0 : track.version();
  }

  /** Ends the load and all faults, and requires all but {@code destroyedMachines} to converge. */
  void healAndConverge(Machine... destroyedMachines) {
    List<Machine> machines = new ArrayList<>(cluster.getMachines());
    machines.removeAll(List.of(destroyedMachines));
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    machines.forEach(Machine::clearFaults);
    workload.stopLoad();
    new Convergence(cluster, workload, machines).requireConvergence();
  }
}
