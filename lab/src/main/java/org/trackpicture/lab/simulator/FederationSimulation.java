package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * One seeded run of two or three clusters that all federate with each other. One after the other
 * goes through a {@link FaultPhase}, while gateways crash and clusters are separated. Each must
 * then show exactly what the others export, and none may sustain what every source has retracted.
 */
public final class FederationSimulation {
  private static final List<String> NAMES = List.of("alpha", "bravo", "charlie");

  private final RandomGenerator random;
  private final SimulatedFederation federation = new SimulatedFederation();
  private final FederatedWorkload workload;
  private final Map<SimulatedCluster, Administrator> administrators = new HashMap<>();
  private @Nullable String obstacle;

  private FederationSimulation(long seed, @Nullable Consumer<String> traceOutput) {
    random = new SplittableRandom(seed);
    workload = new FederatedWorkload(federation, random);
    federation.observer = (sender, datagram) -> OnlyExportedTracksCross.checkDatagram(datagram);
    for (String name : NAMES.subList(0, random.nextInt(2, 4))) {
      List<LinkClass> links =
          new ArrayList<>(
              Collections.nCopies(
                  random.nextInt(3, 5),
                  random.nextBoolean() ? LinkClass.LAN : LinkClass.SATELLITE));
      links.addAll(Collections.nCopies(random.nextInt(2), LinkClass.RADIO));
      ClusterLayout layout =
          new ClusterLayout(
              links, links.size(), 1, 2, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 25, 200);
      ClusterSettings fine = layout.createSettings();
      ClusterSettings settings =
          new ClusterSettings(
              Precision.values()[random.nextInt(2)],
              fine.shardMap(),
              fine.expiryMillis(),
              fine.maxTracksPerShard());
      SimulatedCluster cluster =
          federation.addCluster(
              name, layout, settings, layout.createRoster(), random.nextLong(), traceOutput);
      cluster.invariants.add(new OnlyExportedTracksCross(name));
      administrators.put(cluster, new Administrator(cluster));
    }
  }

  /** Runs {@code seed}. The same seed and code always give the same trace and outcome. */
  public static Simulation.Outcome runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    FederationSimulation simulation = new FederationSimulation(seed, traceOutput);
    Throwable failure = null;
    try {
      simulation.run();
    } catch (RuntimeException | AssertionError thrown) {
      failure = thrown;
    }
    Scheduler scheduler = simulation.federation.scheduler;
    return new Simulation.Outcome(seed, scheduler.getMillis(), scheduler.getEventCount(), failure);
  }

  private void run() {
    for (SimulatedCluster cluster : federation.clusters) {
      cluster.getMachines().forEach(Machine::startProcess);
      getAdministrator(cluster).watchForAddedPosts();
    }
    federation.clusters.forEach(cluster -> convergeCluster(cluster, false));
    workload.startLoad();
    forEachPair(
        (local, remote) ->
            federation.setFederate(
                local,
                federation.createFederate(
                    local,
                    remote,
                    FederatedWorkload.FILTER,
                    List.of(FederatedWorkload.PERMITTED_MARKING),
                    Federate.Quota.DEFAULT)));
    waitUntil("FederatesConnect", this::findUnconnectedPost);
    for (SimulatedCluster cluster : federation.clusters) {
      for (int remaining = random.nextInt(4); remaining > 0; remaining--) scheduleFault(cluster);
      FaultPhase phase =
          new FaultPhase(
              cluster, getAdministrator(cluster), new HashMap<>(), cluster.getMachine(0));
      phase.run();
      // The last changes before the load ends are those that a fault can have lost.
      workload.stopLoad();
      federation.scheduler.runForMillis(6000);
      federation.separatedClusters.clear();
      federation.clusters.forEach(
          each -> convergeCluster(each, each == cluster && phase.canNeedForcedRecovery()));
      waitUntil("ImportsConverge", this::findWrongImport);
      workload.startLoad();
    }
    workload.stopLoad();
    retractGlobalTracks();
  }

  /** Separates a cluster, or restarts a post of another one than {@code faultyCluster}. */
  private void scheduleFault(SimulatedCluster faultyCluster) {
    SimulatedCluster cluster = federation.clusters.get(random.nextInt(federation.clusters.size()));
    Machine gateway = cluster.getMachine(random.nextInt(2));
    int startMillis = random.nextInt(4000);
    int endMillis = startMillis + random.nextInt(1, 5000);
    if (cluster == faultyCluster || random.nextInt(3) == 0) {
      federation.scheduler.scheduleAfterMillis(
          startMillis, () -> federation.separatedClusters.add(cluster));
      federation.scheduler.scheduleAfterMillis(
          2L * endMillis, () -> federation.separatedClusters.remove(cluster));
    } else if (gateway.isUp() && !getAdministrator(cluster).hasPendingRetirement()) {
      federation.scheduler.scheduleAfterMillis(startMillis, gateway::crashProcess);
      federation.scheduler.scheduleAfterMillis(endMillis, gateway::startProcess);
    }
  }

  /** Every sensor retracts its label, and then drops the track. No cluster may keep either. */
  private void retractGlobalTracks() {
    federation.scheduler.runForMillis(6000);
    saveForGlobalTracks(
        (cluster, id) ->
            workload.createReport(cluster, id, true, FederatedWorkload.createFriend()));
    waitUntil(
        "NoValueIsSustained",
        () ->
            findGlobalTrack(
                track ->
                    !track.attributes().label().isEmpty()
                        || track.attributes().affiliation() != Affiliation.FRIEND));
    saveForGlobalTracks((cluster, id) -> workload.createWithdrawal(id, true));
    waitUntil("NoTrackIsSustained", () -> findGlobalTrack(track -> true));
  }

  private void saveForGlobalTracks(BiFunction<SimulatedCluster, String, Request> createRequest) {
    for (SimulatedCluster cluster : federation.clusters) {
      for (int index = 0; index < FederatedWorkload.TRACKS_PER_KIND; index++) {
        String id = FederatedWorkload.GLOBAL + index;
        Submission[] last = {null};
        waitUntil(
            "Convergence",
            () -> {
              if (last[0] != null && SavedHistory.getNamedVersion(last[0]) != 0) return null;
              if (last[0] == null || last[0].result != null)
                last[0] = workload.submitRequest(cluster, createRequest.apply(cluster, id));
              return last[0] + " is not saved";
            });
      }
    }
  }

  private void convergeCluster(SimulatedCluster cluster, boolean canNeedForcedRecovery) {
    Administrator administrator = getAdministrator(cluster);
    Convergence convergence =
        new Convergence(cluster, new Workload(cluster), administrator.getPermanentMachines());
    for (int attempt = 0;
        canNeedForcedRecovery && attempt < 3 && !convergence.runUntilConverged(12_000);
        attempt++) {
      administrator.forceRecovery();
    }
    convergence.requireConvergence();
  }

  private @Nullable String findUnconnectedPost() {
    for (SimulatedCluster cluster : federation.clusters) {
      for (Machine machine : getAdministrator(cluster).getPermanentMachines()) {
        List<FederateStatus> statuses = machine.getProcess().getPost().getStatus().federates();
        if (statuses.stream()
                .filter(status -> status.isConnected() && status.lagMillis() < 5000)
                .count()
            < federation.clusters.size() - 1)
          return federation.getName(cluster) + " " + machine + " has " + statuses;
      }
    }
    return null;
  }

  private @Nullable String findWrongImport() {
    List<String> differences = new ArrayList<>();
    forEachPair(
        (home, other) ->
            getPicture(home).values().stream()
                .filter(track -> !track.id().contains(":") && !track.id().contains("/"))
                .forEach(
                    track -> {
                      TrackState imported =
                          getPicture(other).get(federation.getName(home) + ":" + track.id());
                      String expected =
                          FederatedWorkload.FILTER.matchesValues(track)
                                  && !track.id().startsWith(FederatedWorkload.SECRET)
                              ? describeTrack(home, track)
                              : "";
                      if (!expected.equals(describeTrack(other, imported)))
                        differences.add(
                            federation.getName(other) + " shows " + imported + " for " + track);
                    }));
    return differences.isEmpty() ? findUnconnectedPost() : differences.get(0);
  }

  /** Of an amended track, each cluster shows its own operator's label first. */
  private static String describeTrack(SimulatedCluster cluster, @Nullable TrackState track) {
    if (track == null || track.dropped()) return "";
    Attributes attributes = track.attributes();
    return Arrays.asList(
            Precision.STANDARD.toTime(
                cluster.settings.precision().toMillis(track.observation().time())),
            attributes.values(),
            track.id().contains(FederatedWorkload.AMENDED) ? "" : attributes.operatorLabel(),
            attributes.isWithdrawn(),
            attributes.alerts().stream()
                .map(alert -> List.of(alert.statedAtMillis(), alert.isOrderUncertain()))
                .toList())
        .toString();
  }

  private @Nullable String findGlobalTrack(Predicate<TrackState> isWrong) {
    return federation.clusters.stream()
        .flatMap(
            cluster ->
                getPicture(cluster).values().stream()
                    .filter(
                        track ->
                            track.id().startsWith(FederatedWorkload.GLOBAL)
                                && !track.dropped()
                                && isWrong.test(track))
                    .map(track -> federation.getName(cluster) + " shows " + track))
        .findFirst()
        .orElse(null);
  }

  private Map<String, TrackState> getPicture(SimulatedCluster cluster) {
    return getAdministrator(cluster).getPermanentMachines().get(0).getProcess().getPicture();
  }

  private Administrator getAdministrator(SimulatedCluster cluster) {
    return Objects.requireNonNull(administrators.get(cluster));
  }

  private void forEachPair(BiConsumer<SimulatedCluster, SimulatedCluster> action) {
    for (SimulatedCluster first : federation.clusters) {
      federation.clusters.stream()
          .filter(second -> second != first)
          .forEach(second -> action.accept(first, second));
    }
  }

  private void waitUntil(String invariantName, Supplier<@Nullable String> findObstacle) {
    BooleanSupplier isReached =
        () -> {
          obstacle = findObstacle.get();
          return obstacle == null;
        };
    if (!federation.scheduler.runUntil(isReached, 250, Convergence.TIMEOUT_MILLIS))
      throw new Violation(
          invariantName, "after " + Convergence.TIMEOUT_MILLIS + " ms, " + obstacle);
  }
}
