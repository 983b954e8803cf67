package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * A lab's emulated network. Each post has a namespace with two interfaces:
 *
 * <pre>
 * wan0 = postN - [accessN] - nearN = delay line = farN - [core]     shaped, to the other posts
 * lan0 = postN - [lan] - caller = the caller's namespace            unshaped, to clients only
 * </pre>
 *
 * <p>A backup bearer is a second shaped link, {@code wan1}, which carries what its address sends.
 */
record NamespaceNetwork(NetworkLease lease, DelayLine delayLine) {
  static final String WAN_INTERFACE = "wan0";
  private static final String BACKUP_INTERFACE = "wan1";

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
      network.configurePostInterfaces(postIndex, state);
    }
    for (Map.Entry<Integer, LinkProfile> backup : state.backupLinksByPost.entrySet()) {
      network.createBackupLink(backup.getKey(), backup.getValue(), state);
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
        setWanAddress(postIndex, state);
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
    createNamespace(namespace);
    createShapedLink(postIndex, WAN_INTERFACE, link);
    runIp(
        lease.getLanNamespace(),
        "link add post"
            + postIndex
            + " mtu 65000 up master lan type veth peer name lan0 mtu 65000 netns "
            + namespace);
    SystemCommand.runCommand(
        "bridge -n " + lease.getLanNamespace() + " link set dev post" + postIndex + " isolated on");
  }

  private void createBackupLink(int postIndex, LinkProfile link, NetworkState state)
      throws IOException {
    String namespace = lease.getPostNamespace(postIndex);
    createShapedLink(NetworkLease.getBackupNumber(postIndex), BACKUP_INTERFACE, link);
    runIp(
        namespace,
        """
   address add %1$s/32 dev wan1
   route add default dev wan1 table 1
   rule add from %1$s table 1
   """
                .formatted(NetworkLease.getBackupAddress(postIndex))
            + formatNeighbours(BACKUP_INTERFACE, state));
  }

  private void createShapedLink(int linkNumber, String device, LinkProfile link)
      throws IOException {
    String namespace = lease.getPostNamespace(NetworkLease.getPostIndex(linkNumber));
    String macAddress = NetworkLease.getMacAddress(linkNumber);
    String number = Integer.toString(linkNumber);
    delayLine.createDelayLine(lease, linkNumber, link.delayMillis());
    runIp(
        lease.getCoreNamespace(),
        """
        link add post# type veth peer name %s address %s netns %s
        link add access# up type bridge mcast_snooping 0
        link set post# master access# up
        link set near# master access# up
        link set far# master core up
        """
            .formatted(device, macAddress, namespace)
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
    setRate(linkNumber, link);
    // The rate limit must see the frames of a real link, and tap devices need real checksums.
    SystemCommand.runCommand(
        "ip netns exec %s ethtool -K %s tx off sg off tso off gso off gro off"
            .formatted(namespace, device));
    runIp(namespace, "link set " + device + " mtu 1500 gso_max_segs 1 up");
  }

  private void configurePostInterfaces(int postIndex, NetworkState state) {
    runIp(
        lease.getPostNamespace(postIndex),
        "link set lan0 up\naddress add " + lease.getLanAddress(postIndex) + "/24 dev lan0");
    setWanAddress(postIndex, state);
  }

  private void setWanAddress(int postIndex, NetworkState state) {
    String address =
        NetworkLease.getWanAddress(postIndex, state.relocatedPosts.contains(postIndex));
    runIp(
        lease.getPostNamespace(postIndex),
        "address flush dev wan0\naddress add "
            + address
            + "/16 dev wan0\n"
            + formatNeighbours(WAN_INTERFACE, state));
  }

  /** Failed ARP resolution would turn a silent outage into an error at the sender. */
  private static String formatNeighbours(String device, NetworkState state) {
    StringBuilder commands = new StringBuilder();
    for (int number : state.getLinksByNumber().keySet()) {
      int postIndex = NetworkLease.getPostIndex(number);
      for (String address :
          number == postIndex
              ? List.of(
                  NetworkLease.getWanAddress(postIndex, false),
                  NetworkLease.getWanAddress(postIndex, true))
              : List.of(NetworkLease.getBackupAddress(postIndex))) {
        commands.append(
            "neighbour replace %s lladdr %s dev %s nud permanent\n"
                .formatted(address, NetworkLease.getMacAddress(number), device));
      }
    }
    return commands.toString();
  }

  private void setRate(int linkNumber, LinkProfile link) {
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
        "qdisc replace dev near"
            + linkNumber
            + queue
            + "qdisc replace dev far"
            + linkNumber
            + queue);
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
