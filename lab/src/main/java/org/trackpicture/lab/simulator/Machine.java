package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostListener;
import org.trackpicture.lab.cluster.LinkProfile;

/** What outlives a post's process: its link, disk, wall clock and configuration. */
final class Machine {
  final int postId;
  Roster configuredRoster;
  LinkClass configuredLinkClass;
  final AccessLink uplink;
  final AccessLink downlink;
  final SimulatedDisk disk;
  final SimulatedProcessor processor;
  long wallOffsetMillis;

  /** Whether the first bearer drops every datagram that it sends, and that it receives. */
  boolean isUplinkJammed;

  boolean isDownlinkJammed;

  /** Whether a wrong clock or a second process can have used a higher incarnation number. */
  boolean hasAmbiguousIncarnations;

  /** Also gets the picture and the peers' unsaved facts, as a server does. */
  @Nullable PostListener hostListener;

  private record BackupLink(AccessLink uplink, AccessLink downlink) {}

  private final SimulatedCluster cluster;
  private final Map<Integer, BackupLink> backupLinksByIndex = new HashMap<>();
  private @Nullable SimulatedProcess process;

  Machine(SimulatedCluster cluster, int postId, Roster configuredRoster, LinkClass linkClass) {
    this.cluster = cluster;
    this.postId = postId;
    this.configuredRoster = configuredRoster;
    configuredLinkClass = linkClass;
    uplink = new AccessLink(cluster.scheduler, cluster.splitRandom(), linkClass);
    downlink = new AccessLink(cluster.scheduler, cluster.splitRandom(), linkClass);
    processor = new SimulatedProcessor(cluster.scheduler);
    disk =
        new SimulatedDisk(
            cluster.scheduler, cluster.splitRandom(), cluster.layout.recordsPerCheckpoint());
  }

  /** Returns a stopped machine with this post's identity, its own link and an empty disk. */
  Machine createSecondMachine() {
    Machine second = new Machine(cluster, postId, configuredRoster, configuredLinkClass);
    second.hasAmbiguousIncarnations = true;
    hasAmbiguousIncarnations = true;
    return second;
  }

  boolean isUp() {
    return process != null;
  }

  /** Returns whether a process exists and is not paused. */
  boolean isRunning() {
    return process != null && !process.isPaused();
  }

  SimulatedProcess getProcess() {
    return Objects.requireNonNull(process, () -> this + " has no process");
  }

  /** Starts a process from the disk, unless one exists. */
  void startProcess() {
    if (process == null) {
      cluster.writeTrace("%s starts", this);
      process = new SimulatedProcess(cluster, this);
      process.startProcess();
    }
  }

  void crashProcess() {
    if (process != null) {
      cluster.writeTrace("%s stops", this);
      process.stopProcess();
      process = null;
      disk.simulateCrash();
    }
  }

  void setPaused(boolean isPaused) {
    if (process != null && process.isPaused() != isPaused) {
      cluster.writeTrace("%s %s", this, isPaused ? "pauses" : "resumes");
      process.setPaused(isPaused);
    }
  }

  void setLinkClass(LinkClass linkClass) {
    uplink.setLinkClass(linkClass);
    downlink.setLinkClass(linkClass);
  }

  /** Unless this is called, a backup bearer is a radio. */
  void setBackupLinkClass(int bearerIndex, LinkClass linkClass) {
    backupLinksByIndex.put(
        bearerIndex,
        new BackupLink(
            new AccessLink(cluster.scheduler, cluster.splitRandom(), linkClass),
            new AccessLink(cluster.scheduler, cluster.splitRandom(), linkClass)));
  }

  /** Installs a second bearer, and returns the command that adds it to the roster. */
  AdminCommand addBackupBearer(LinkClass linkClass, String network) {
    setBackupLinkClass(1, linkClass);
    return new AdminCommand.SetBearer(
        toString(), "backup", new Bearer("backup", this + ":2", linkClass.kbps, network));
  }

  boolean hasBackupBearer() {
    return !backupLinksByIndex.isEmpty();
  }

  AccessLink getUplink(int bearerIndex) {
    return bearerIndex == 0 ? uplink : getBackupLink(bearerIndex).uplink();
  }

  AccessLink getDownlink(int bearerIndex) {
    return bearerIndex == 0 ? downlink : getBackupLink(bearerIndex).downlink();
  }

  private BackupLink getBackupLink(int bearerIndex) {
    if (!backupLinksByIndex.containsKey(bearerIndex)) {
      setBackupLinkClass(bearerIndex, LinkClass.RADIO);
    }
    return Objects.requireNonNull(backupLinksByIndex.get(bearerIndex));
  }

  void setJammed(boolean isJammed) {
    isUplinkJammed = isJammed;
    isDownlinkJammed = isJammed;
  }

  void setImpairment(AccessLink.Impairment impairment) {
    uplink.setImpairment(impairment);
    downlink.setImpairment(impairment);
  }

  void setMtuBytes(int mtuBytes) {
    uplink.setMtuBytes(mtuBytes);
    downlink.setMtuBytes(mtuBytes);
  }

  void setFlapPeriodMillis(int periodMillis) {
    uplink.setFlapPeriodMillis(periodMillis);
    downlink.setFlapPeriodMillis(periodMillis);
  }

  /** Ends every fault of this machine and starts its process. */
  void clearFaults() {
    setLinkClass(configuredLinkClass);
    setImpairment(AccessLink.Impairment.NONE);
    setMtuBytes(LinkProfile.MTU_BYTES);
    setFlapPeriodMillis(0);
    setJammed(false);
    processor.setCores(SimulatedProcessor.UNLIMITED);
    disk.setStalled(false);
    disk.setMaxLatencyMillis(SimulatedDisk.NORMAL_LATENCY_MILLIS);
    wallOffsetMillis = 0;
    setPaused(false);
    startProcess();
  }

  void deliverDatagram(Machine sender, BearerPair pair, byte[] datagram) {
    if (process != null && !(pair.local() == 0 && isDownlinkJammed))
      process.onDatagram(sender, pair, datagram);
  }

  @Override
  public String toString() {
    return ClusterLayout.getPostName(postId);
  }
}
