package org.trackpicture.lab.cluster;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Joins the devices {@code nearN} and {@code farN} of the core namespace with a delay. */
enum DelayLine {
  /** Two veth pairs on a bridge, with a netem queue towards each end. */
  NETEM {
    @Override
    void createDelayLine(NetworkLease lease, int linkNumber, int delayMillis) {
      SystemCommand.runCommand(
          "ip -n " + lease.getCoreNamespace() + " -batch -",
          """
          link add line# up type bridge mcast_snooping 0 ageing_time 0
          link add near# type veth peer name down#
          link add far# type veth peer name uplink#
          link set down# master line# up
          link set uplink# master line# up
          """
              .replace("#", Integer.toString(linkNumber)));
      setDelay(lease, linkNumber, delayMillis);
    }

    @Override
    void setDelay(NetworkLease lease, int linkNumber, int delayMillis) {
      for (String device : List.of("down", "uplink")) {
        SystemCommand.runCommand(
            "tc -n "
                + lease.getCoreNamespace()
                + " qdisc replace dev "
                + device
                + linkNumber
                + " root netem limit 100000 delay "
                + delayMillis
                + "ms");
      }
    }
  },

  /** Two tap devices joined by a user-space process, for a kernel without netem. */
  WIREFILTER {
    @Override
    void createDelayLine(NetworkLease lease, int linkNumber, int delayMillis) throws IOException {
      SystemCommand.runCommand(
          "ip -n " + lease.getCoreNamespace() + " -batch -",
          "tuntap add near"
              + linkNumber
              + " mode tap\ntuntap add far"
              + linkNumber
              + " mode tap\n");
      // The first plug of -v ends at a colon, so it cannot be a tap:// URL. An empty one selects
      // the default that a file in $HOME names.
      Path home = lease.getDirectory().resolve("home" + linkNumber);
      Files.writeString(
          Files.createDirectories(home.resolve(".vde2")).resolve("default.switch"),
          "tap://near" + linkNumber + "\n");
      // Waiting for a busy processor would add to the delay of the link.
      String prefix = "ip netns exec " + lease.getCoreNamespace() + " nice -n -15 ";
      SystemCommand.runCommand(
          prefix + "sh",
          "HOME="
              + home
              + " wirefilter --daemon -v :tap://far"
              + linkNumber
              + " -d "
              + delayMillis
              + " -M "
              + getControlSocket(lease, linkNumber)
              + " </dev/null >/dev/null 2>&1");
    }

    @Override
    void setDelay(NetworkLease lease, int linkNumber, int delayMillis) {
      Path socket = getControlSocket(lease, linkNumber);
      try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
          BufferedReader reader =
              new BufferedReader(Channels.newReader(channel, StandardCharsets.UTF_8))) {
        channel.write(StandardCharsets.UTF_8.encode("delay " + delayMillis + "\n"));
        if (reader.lines().noneMatch(line -> line.contains("1000 Success"))) {
          throw new LabException(
              "wirefilter at " + socket + " did not accept delay " + delayMillis);
        }
      } catch (IOException exception) {
        throw new LabException(
            "cannot reach wirefilter at " + socket + ": " + exception.getMessage(), exception);
      }
    }
  };

  abstract void createDelayLine(NetworkLease lease, int linkNumber, int delayMillis)
      throws IOException;

  abstract void setDelay(NetworkLease lease, int linkNumber, int delayMillis);

  /** Tests for netem in the core namespace of {@code lease}. */
  static DelayLine detectDelayLine(NetworkLease lease) {
    String prefix = "tc -n " + lease.getCoreNamespace() + " qdisc ";
    try {
      SystemCommand.runCommand(prefix + "add dev lo root netem delay 1ms");
    } catch (LabException netemIsMissing) {
      Prerequisites.requirePrograms(
          "this kernel has no netem, so link delays need", Map.of("wirefilter", "vde-wirefilter"));
      return WIREFILTER;
    }
    SystemCommand.runCommand(prefix + "delete dev lo root");
    return NETEM;
  }

  private static Path getControlSocket(NetworkLease lease, int linkNumber) {
    return lease.getDirectory().resolve("control" + linkNumber);
  }
}
