package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;

/**
 * One seeded run of a cluster with a site and backup bearers, under faults in which {@link
 * ShardsKeepSaving} must hold. The posts with the lowest ids are the site, and the others a quorum.
 */
public final class SiteSimulation {
  /** The kinds of fault, which consecutive seeds take in turn. */
  enum Fault {
    /** The site is cut off in one direction or in both. */
    SITE_OUTAGE,
    /** Some of its first bearers are jammed too, from the same moment or later. */
    SITE_OUTAGE_WITH_JAMS,
    /** The first bearer of one post is jammed in one direction or in both. */
    JAM,
    CRASH,
    /** A post has restarted on another class of link, and then another post crashes. */
    CRASH_AFTER_RELOCATION
  }

  private static final int FAULT_MILLIS = 20_000;
  private static final int SETTLING_MILLIS = 10_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Workload workload;
  private final List<Machine> siteMachines;
  private final List<Machine> outsideMachines;

  private SiteSimulation(long seed, @Nullable Consumer<String> traceOutput) {
    random = new SplittableRandom(seed);
    int siteCount = random.nextInt(2, 4);
    List<LinkClass> linkClasses = new ArrayList<>();
    for (int postId = 0; postId < siteCount; postId++) {
      linkClasses.add(random.nextInt(4) == 0 ? LinkClass.RADIO : LinkClass.SATELLITE);
    }
    linkClasses.addAll(Collections.nCopies(siteCount + random.nextInt(2, 4), LinkClass.SATELLITE));
    cluster =
        new SimulatedCluster(
            ClusterLayout.of(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS)
                .withSites(Collections.nCopies(siteCount, "north")),
            random.nextLong(),
            traceOutput);
    workload = new Workload(cluster);
    siteMachines = cluster.getMachines().subList(0, siteCount);
    outsideMachines = cluster.getMachines().subList(siteCount, linkClasses.size());
  }

  public static Simulation.Outcome runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Fault fault = Fault.values()[Math.floorMod(seed, Fault.values().length)];
    SiteSimulation simulation = new SiteSimulation(seed, traceOutput);
    return LivenessSimulation.recordOutcome(
        seed, simulation.cluster, fault, () -> simulation.runFault(fault));
  }

  private void runFault(Fault fault) {
    cluster.writeTrace("%s", cluster.layout);
    new Convergence(cluster, workload, cluster.getMachines()).requireConvergence();
    addBackupBearers();
    if (fault == Fault.CRASH_AFTER_RELOCATION) relocatePost(pickMachine(cluster.getMachines()));
    waitForSiteGroups();
    submitReports(shard -> cluster.getMachines(), random.nextInt(3000, 6000));
    cluster.invariants.add(new ShardsKeepSaving(cluster, FAULT_MILLIS));
    submitReports(injectFault(fault), FAULT_MILLIS);
    cluster.writeTrace("all faults end");
    cluster.network.removeAllCuts();
    cluster.getMachines().forEach(Machine::clearFaults);
    cluster.scheduler.runForMillis(ResultWithinDeadline.DEADLINE_MILLIS);
    new Convergence(cluster, workload, cluster.getMachines()).requireConvergence();
  }

  /** A separate network needs a backup at every post of the site, and at one post outside. */
  private void addBackupBearers() {
    String network =
        siteMachines.stream().allMatch(this::isFast) && random.nextBoolean() ? "vhf" : "";
    for (Machine machine : cluster.getMachines()) {
      if (isFast(machine) && (machine.postId <= siteMachines.size() || random.nextBoolean())) {
        LinkClass linkClass = random.nextInt(4) == 0 ? LinkClass.SATELLITE : LinkClass.RADIO;
        cluster.writeTrace("%s gets the backup bearer %s", machine, linkClass);
        cluster.executeAdminCommand(
            outsideMachines.get(0), machine.addBackupBearer(linkClass, network));
      }
    }
    cluster.scheduler.runForMillis(SETTLING_MILLIS);
  }

  private void relocatePost(Machine machine) {
    machine.configuredLinkClass = isFast(machine) ? LinkClass.RADIO : LinkClass.SATELLITE;
    cluster.writeTrace("%s relocates to %s", machine, machine.configuredLinkClass);
    machine.crashProcess();
    machine.clearFaults();
    cluster.scheduler.runForMillis(2 * SETTLING_MILLIS);
  }

  private void waitForSiteGroups() {
    if (!cluster.scheduler.runUntil(this::areGroupsInSite, 100, 60_000)) {
      throw new Violation("GroupsReturnToSite", "a home shard of the site has members outside");
    }
    cluster.scheduler.runForMillis(SETTLING_MILLIS);
  }

  private boolean areGroupsInSite() {
    return IntStream.range(0, cluster.getShardCount())
        .filter(this::isShardOfSite)
        .mapToObj(cluster::getGrant)
        .map(Grant::getMemberIds)
        .allMatch(postIds -> Collections.max(postIds) < siteMachines.size());
  }

  /** Returns, by shard, the posts whose reports must still be saved. */
  private IntFunction<List<Machine>> injectFault(Fault fault) {
    if (fault == Fault.SITE_OUTAGE || fault == Fault.SITE_OUTAGE_WITH_JAMS) {
      cutOffSite();
      if (fault == Fault.SITE_OUTAGE_WITH_JAMS) jamSite();
      return shard -> isShardOfSite(shard) ? siteMachines : outsideMachines;
    }
    Machine target =
        pickMachine(
            cluster.getMachines().stream()
                .filter(machine -> fault != Fault.JAM || machine.hasBackupBearer())
                .toList());
    cluster.writeTrace("fault %s: target %s", fault, target);
    if (fault == Fault.JAM) {
      int directionMask = random.nextInt(1, 4);
      target.isUplinkJammed = (directionMask & 1) != 0;
      target.isDownlinkJammed = (directionMask & 2) != 0;
    } else {
      target.crashProcess();
    }
    List<Machine> others = cluster.getMachines().stream().filter(other -> other != target).toList();
    return shard -> others;
  }

  private void cutOffSite() {
    int directionMask = random.nextInt(1, 4);
    int siteCount = siteMachines.size();
    cluster.writeTrace("fault: the site is cut off with directionMask %s", directionMask);
    cluster.network.addCut(
        (senderId, receiverId) ->
            (senderId < siteCount) != (receiverId < siteCount)
                && (directionMask & (senderId < siteCount ? 1 : 2)) != 0);
  }

  private void jamSite() {
    int delayMillis = random.nextBoolean() ? 0 : random.nextInt(FAULT_MILLIS / 2);
    boolean jamsAll = random.nextBoolean();
    for (Machine machine : siteMachines) {
      if (machine.hasBackupBearer() && (jamsAll || random.nextBoolean())) {
        cluster.writeTrace("fault: %s is jammed after %s ms", machine, delayMillis);
        cluster.scheduler.scheduleAfterMillis(delayMillis, () -> machine.setJammed(true));
      }
    }
  }

  private void submitReports(IntFunction<List<Machine>> ingressesByShard, int durationMillis) {
    LivenessSimulation.submitReports(
        cluster, workload, shard -> pickMachine(ingressesByShard.apply(shard)), durationMillis);
  }

  private boolean isShardOfSite(int shard) {
    return siteMachines.stream()
        .anyMatch(machine -> cluster.settings.shardMap().isHomeShard(shard, machine.toString()));
  }

  private boolean isFast(Machine machine) {
    return machine.configuredLinkClass != LinkClass.RADIO;
  }

  private Machine pickMachine(List<Machine> machines) {
    return machines.get(random.nextInt(machines.size()));
  }
}
