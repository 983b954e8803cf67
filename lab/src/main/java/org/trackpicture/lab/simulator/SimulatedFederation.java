package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Clusters with one scheduler, and the network between them. */
final class SimulatedFederation {
  /** Gets each datagram that a cluster sends to another. */
  interface Observer {
    void onDatagram(SimulatedCluster sender, byte[] datagram);
  }

  private record Endpoint(SimulatedCluster cluster, int postId) {}

  final Scheduler scheduler = new Scheduler();
  final List<SimulatedCluster> clusters = new ArrayList<>();

  /** The clusters that reach no other. */
  final Set<SimulatedCluster> separatedClusters = new HashSet<>();

  Observer observer = (sender, datagram) -> {};
  private final List<String> names = new ArrayList<>();
  private final Map<String, Endpoint> endpointsByKey = new HashMap<>();
  private final ImportsStepBackWithOrigin steps = new ImportsStepBackWithOrigin();

  /**
   * Adds a cluster whose posts have keys of their own. It lacks the invariants that derive a track
   * from the cluster's own requests.
   */
  SimulatedCluster addCluster(
      String name,
      ClusterLayout layout,
      ClusterSettings settings,
      Roster roster,
      long seed,
      @Nullable Consumer<String> traceOutput) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            scheduler,
            layout,
            settings,
            roster,
            seed,
            traceOutput == null ? null : line -> traceOutput.accept(name + line));
    cluster.federation = this;
    cluster.invariants.removeIf(
        invariant ->
            invariant instanceof OnlyAcceptedRequestsApplied
                || invariant instanceof LaterRequestNeverReversed
                || invariant instanceof DecisionNeverReversed);
    // A federate can retract its track without a request in this cluster.
    cluster.invariants.add(
        0,
        new Invariant() {
          private final Set<String> importedIds = new HashSet<>();

          @Override
          public void onShown(
              SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
            if (FederatedFacts.hasFederate(track.attributes().facts().facts())
                && importedIds.add(track.id()))
              cluster.history.addPossibleDrop(track.id(), Long.MAX_VALUE);
          }
        });
    cluster.invariants.add(steps.createInvariant(name, cluster.settings.precision()));
    clusters.add(cluster);
    names.add(name);
    roster
        .posts()
        .forEach(
            post ->
                endpointsByKey.put(getKey(cluster, post.id()), new Endpoint(cluster, post.id())));
    return cluster;
  }

  void keepOnlyOrderInvariants() {
    for (SimulatedCluster cluster : clusters) {
      cluster.invariants.removeIf(invariant -> !(invariant instanceof MonotonicPicture));
      cluster.invariants.add(steps.createInvariant(getName(cluster), cluster.settings.precision()));
    }
  }

  String getName(SimulatedCluster cluster) {
    return names.get(clusters.indexOf(cluster));
  }

  String getKey(SimulatedCluster cluster, int postId) {
    return getName(cluster) + "-key-" + postId;
  }

  /**
   * Returns the entry for {@code remote} in the roster of {@code local}, with the default gateways.
   */
  Federate createFederate(
      SimulatedCluster local,
      SimulatedCluster remote,
      @Nullable TrackFilter filter,
      List<String> markings,
      Federate.Quota quota) {
    return new Federate(
        getName(remote),
        Federate.selectGateways(remote.getMachine(0).configuredRoster).stream()
            .map(
                post ->
                    new Federate.Gateway(
                        post.name(), post.address(), getKey(remote, post.id()), post.linkKbps()))
            .toList(),
        getName(local),
        Federate.selectGateways(local.getMachine(0).configuredRoster).stream()
            .map(RosterPost::name)
            .toList(),
        List.of(),
        filter,
        markings,
        quota);
  }

  /** Repeats the command at a running post, as an administrator would, until the roster has it. */
  void setFederate(SimulatedCluster cluster, Federate federate) {
    if (!federate.equals(cluster.getRoster().findFederate(federate.name()))) {
      cluster.getMachines().stream()
          .filter(machine -> machine.isRunning() && cluster.getRoster().isMember(machine.postId))
          .findFirst()
          .ifPresent(
              machine ->
                  cluster.executeAdminCommand(machine, new AdminCommand.SetFederate(federate)));
      scheduler.scheduleAfterMillis(1000, () -> setFederate(cluster, federate));
    }
  }

  void sendDatagram(SimulatedCluster cluster, Machine sender, String publicKey, byte[] datagram) {
    observer.onDatagram(cluster, datagram);
    Endpoint endpoint = Objects.requireNonNull(endpointsByKey.get(publicKey));
    Machine receiver = endpoint.cluster().getMachine(endpoint.postId());
    Runnable deliver =
        () -> {
          if (receiver.isUp() && !receiver.isDownlinkJammed) {
            receiver.getProcess().onFederateDatagram(getKey(cluster, sender.postId), datagram);
          }
        };
    sender.uplink.transmitPacket(
        datagram.length,
        () -> {
          if (!sender.isUplinkJammed
              && isConnected(cluster, sender)
              && isConnected(endpoint.cluster(), receiver)) {
            receiver.downlink.transmitPacket(datagram.length, deliver);
          }
        });
  }

  /** A post that reaches no post of its own cluster reaches no other cluster either. */
  private boolean isConnected(SimulatedCluster cluster, Machine machine) {
    return !separatedClusters.contains(cluster)
        && cluster.getMachines().stream()
            .anyMatch(
                peer -> peer != machine && !cluster.network.isBlocked(machine.postId, peer.postId));
  }
}
