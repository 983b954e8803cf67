package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A lab's emulated network. Each post has a namespace with two interfaces:
 *
 * <pre>
 * wan0 = postN - [accessN] - nearN = delay line = farN - [core]     shaped, to the other posts
 * lan0 = postN - [lan] - caller = the caller's namespace            unshaped, to clients only
 * </pre>
 */
record NamespaceNetwork(NetworkLease lease, DelayLine delayLine) {
  static final String WAN_INTERFACE = "wan0";

  /** On failure, the caller must call {@link #deleteNetwork}. */
  static NamespaceNetwork create(NetworkLease lease, NetworkState state) throws IOException {
    createNamespace(lease.getCoreNamespace());
    createNamespace(lease.getLanNamespace());
    NamespaceNetwork network = new NamespaceNetwork(lease, DelayLine.detectDelayLine(lease));
    runIp(lease.getCoreNamespace(), "link add core up type bridge mcast_snooping 0");
    runIp(lease.getLanNamespace(), "link add lan up type bridge mcast_snooping 0");
    SystemCommand.runCommand(
        "ip link add "
            + lease.getName()
            + " mtu 65000 up type veth peer name caller mtu 65000 netns "
            + lease.getLanNamespace());
    SystemCommand.runCommand(
        "ip address add " + lease.getCallerAddress() + "/24 dev " + lease.getName());
    runIp(lease.getLanNamespace(), "link set caller master lan up");
    for (int postIndex = 0; postIndex < state.links.size(); postIndex++) {
      network.createPostLink(postIndex, state.links.get(postIndex));
      network.configurePostInterfaces(postIndex, state.links.size());
    }
    network.applyPacketFilter(state);
    network.waitForCarrier();
    return network;
  }

  /** Kills every process in the lease's namespaces, deletes them, and releases the lease. */
  static void deleteNetwork(NetworkLease lease) throws IOException {
    List<String> namespaces =
        SystemCommand.runCommand("ip netns list")
            .lines()
            .map(line -> line.split(" ", 2)[0])
            .filter(name -> name.startsWith(lease.getName() + "-"))
            .toList();
    // The kernel frees a namespace asynchronously, so the name in the caller's namespace goes
    // first.
    if (SystemCommand.runCommand("ip -oneline link show").contains(": " + lease.getName() + "@")) {
      SystemCommand.runCommand("ip link delete " + lease.getName());
    }
    for (String namespace : namespaces) {
      SystemCommand.runCommand("ip netns pids " + namespace)
          .lines()
          .filter(line -> line.matches("[0-9]+"))
          .flatMap(line -> ProcessHandle.of(Long.parseLong(line)).stream())
          .forEach(ProcessHandle::destroyForcibly);
      SystemCommand.runCommand("ip netns delete " + namespace);
    }
    FileTrees.deleteTree(lease.getDirectory());
  }

  /**
   * Makes the network match {@code state}, in which the links of {@code postIndexes} may have
   * changed.
   */
  void applyChange(Fault.Action action, List<Integer> postIndexes, NetworkState state) {
    for (int postIndex : postIndexes) {
      if (action == Fault.Action.SET_LINK
          || action == Fault.Action.DEGRADE_LINK
          || action == Fault.Action.RESET_LINK) {
        setRate(postIndex, state.links.get(postIndex));
        delayLine.setDelay(lease, postIndex, state.links.get(postIndex).delayMillis());
      } else if (action == Fault.Action.RELOCATE) {
        setWanAddress(postIndex, state.relocatedPosts.contains(postIndex), state.links.size());
      } else if (action == Fault.Action.FLAP) {
        new LinkFlapper(lease, postIndex).startFlapping(state.getFlapPeriodMillis(postIndex));
      }
    }
    for (int postIndex = 0; postIndex < state.links.size(); postIndex++) {
      if (state.getFlapPeriodMillis(postIndex) == 0) {
        new LinkFlapper(lease, postIndex).stopFlapping();
      }
    }
    applyPacketFilter(state);
  }

  private static void createNamespace(String namespace) {
    SystemCommand.runCommand("ip netns add " + namespace);
    // IPv6 router solicitations would use link capacity.
    SystemCommand.runCommand(
        "ip netns exec " + namespace + " sh",
        """
        for file in /proc/sys/net/ipv6/conf/*/disable_ipv6; do echo 1 >"$file"; done
        ip link set lo up
        """);
  }

  private void createPostLink(int postIndex, LinkProfile link) throws IOException {
    String namespace = lease.getPostNamespace(postIndex);
    String macAddress = NetworkLease.getMacAddress(postIndex);
    String number = Integer.toString(postIndex);
    createNamespace(namespace);
    delayLine.createDelayLine(lease, postIndex, link.delayMillis());
    runIp(
        lease.getCoreNamespace(),
        """
        link add post# type veth peer name wan0 address %s netns %s
        link add access# up type bridge mcast_snooping 0
        link set post# master access# up
        link set near# master access# up
        link set far# master core up
        """
            .formatted(macAddress, namespace)
            .replace("#", number));
    // Static entries keep the bridge from flooding frames onto every link.
    SystemCommand.runCommand(
        "bridge -n " + lease.getCoreNamespace() + " -batch -",
        """
        link set dev far# learning off flood off
        fdb add %s dev far# master static
        """
            .formatted(macAddress)
            .replace("#", number));
    runIp(
        lease.getLanNamespace(),
        "link add post"
            + number
            + " mtu 65000 up master lan type veth peer name lan0 mtu 65000 netns "
            + namespace);
    SystemCommand.runCommand(
        "bridge -n " + lease.getLanNamespace() + " link set dev post" + number + " isolated on");
    setRate(postIndex, link);
  }

  private void configurePostInterfaces(int postIndex, int postCount) {
    String namespace = lease.getPostNamespace(postIndex);
    // The rate limit must see the frames of a real link, and tap devices need real checksums.
    SystemCommand.runCommand(
        "ip netns exec " + namespace + " ethtool -K wan0 tx off sg off tso off gso off gro off");
    runIp(
        namespace,
        "link set wan0 mtu 1500 gso_max_segs 1 up\nlink set lan0 up\naddress add "
            + lease.getLanAddress(postIndex)
            + "/24 dev lan0");
    setWanAddress(postIndex, false, postCount);
  }

  private void setWanAddress(int postIndex, boolean relocated, int postCount) {
    StringBuilder commands = new StringBuilder("address flush dev wan0\n");
    commands.append(
        "address add " + NetworkLease.getWanAddress(postIndex, relocated) + "/16 dev wan0\n");
    // Failed ARP resolution would turn a silent outage into an error at the sender.
    for (int peerIndex = 0; peerIndex < postCount; peerIndex++) {
      for (boolean peerRelocated : new boolean[] {false, true}) {
        commands.append(
            "neighbour replace "
                + NetworkLease.getWanAddress(peerIndex, peerRelocated)
                + " lladdr "
                + NetworkLease.getMacAddress(peerIndex)
                + " dev wan0 nud permanent\n");
      }
    }
    runIp(lease.getPostNamespace(postIndex), commands.toString());
  }

  private void setRate(int postIndex, LinkProfile link) {
    int burstBytes = link.hasRadioRate() ? 1600 : Math.max(6000, link.kbps() / 2);
    int queueMillis = link.hasRadioRate() ? 500 : 250;
    String queue =
        " root tbf rate "
            + link.kbps()
            + "kbit burst "
            + burstBytes
            + " latency "
            + queueMillis
            + "ms\n";
    SystemCommand.runCommand(
        "tc -n " + lease.getCoreNamespace() + " -batch -",
        "qdisc replace dev near" + postIndex + queue + "qdisc replace dev far" + postIndex + queue);
  }

  private void applyPacketFilter(NetworkState state) {
    SystemCommand.runCommand(
        "ip netns exec " + lease.getCoreNamespace() + " nft -f -",
        PacketFilter.formatRuleset(state));
  }

  private void waitForCarrier() {
    String command = "bridge -n " + lease.getCoreNamespace() + " link show";
    BooleanSupplier isForwarding =
        () ->
            SystemCommand.runCommand(command)
                .lines()
                .allMatch(line -> line.contains("state forwarding"));
    if (!Polling.waitUntil(isForwarding, Duration.ofMillis(50), Duration.ofSeconds(15))) {
      throw new LabException(
          "the emulated links have no carrier after 15 s; "
              + delayLine
              + " needs /dev/net/tun and the veth, bridge and tbf kernel modules");
    }
  }

  private static void runIp(String namespace, String commands) {
    SystemCommand.runCommand("ip -n " + namespace + " -batch -", commands + "\n");
  }
}
