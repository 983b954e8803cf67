package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.host.Counters;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.transport.TransportCluster.Member;

class RelocationTest {
  private final TransportCluster cluster = new TransportCluster(3);
  private final Member first = cluster.members.get(0);
  private final Member second = cluster.members.get(1);
  private final List<PacketSocket> openedSockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    cluster.close();
    for (PacketSocket socket : openedSockets) {
      socket.close();
    }
  }

  @Test
  void postsThatMoveOneAtATimeFindEachOtherAfterARestartOfAll() throws IOException {
    for (Member member : cluster.members) {
      member.relocateTransport();
      deliverBetweenAll("moved " + member.id);
    }
    for (Member member : cluster.members) {
      member.restartTransport(member.transport.getLocalAddress(), member.directory.getEntries());
    }
    deliverBetweenAll("restarted");
    for (Member member : cluster.members) {
      assertThat(member.directory.getAddress(cluster.posts.get(1)))
          .isEqualTo(getAddress(second).toString());
    }
  }

  @Test
  void assignedAddressIsContactedWithoutOtherTraffic() throws IOException {
    first.relocateTransport();
    second.relocateTransport();
    first.directory.assignAddress(cluster.posts.get(1), getAddress(second));
    cluster.runUntil(() -> second.directory.findBuild("post0") != null);
    assertThat(second.directory.getAddress(cluster.posts.get(0)))
        .isEqualTo(getAddress(first).toString());
    assertThat(second.directory.getUrlsByPostName())
        .containsEntry("post0", "https://127.0.0.1:8000");
  }

  @Test
  void wrongAssignedAddressYieldsToTheOneAtWhichThePostIsHeard() throws IOException {
    deliverBetweenAll("before");
    first.directory.assignAddress(
        cluster.posts.get(1), HostPort.fromSocketAddress(openSocket().getLocalAddress()));
    cluster.runUntil(
        () ->
            first.directory.getAddress(cluster.posts.get(1)).equals(getAddress(second).toString()));
    cluster.deliverText(0, 1, "after");
    assertThat(first.getCount("address_changes")).isZero();
  }

  @Test
  void postsThatExchangeTheirAddressesAreBothReached() throws IOException {
    InetSocketAddress firstAddress = first.transport.getLocalAddress();
    second.transport.close();
    first.restartTransport(second.transport.getLocalAddress(), Map.of());
    second.restartTransport(firstAddress, Map.of());
    cluster.stepAction = this::sendHeartbeats;
    deliverBetweenAll("exchanged");
    assertThat(first.directory.getAddress(cluster.posts.get(1)))
        .isEqualTo(getAddress(second).toString());
  }

  /** Neither sends to the other until it has the new address, so no search can have found it. */
  @Test
  void runningPostsThatMoveAtOnceAreToldOfEachOther() throws IOException {
    List<PacketSocket> publicSockets = startTranslation();
    deliverBetweenAll("before");

    publicSockets.set(0, openSocket());
    publicSockets.set(1, openSocket());
    first.sendText(2, "moved");
    second.sendText(2, "moved");
    cluster.runUntil(
        () -> first.getCount("address_changes") + second.getCount("address_changes") == 2);
    cluster.deliverText(0, 1, "after");
    assertThat(first.transport.takeMovedPeerIds()).containsExactly(1);
    assertThat(cluster.members.get(2).transport.takeMovedPeerIds()).containsExactly(0, 1);
  }

  @Test
  void postsThatMoveOneAtATimeAndTalkOnlyToAHubLearnEachOthersAddresses() throws IOException {
    List<PacketSocket> publicSockets = startTranslation();
    deliverBetweenAll("before");

    for (Member member : List.of(first, second)) {
      publicSockets.set(member.id, openSocket());
      cluster.deliverText(member.id, 2, "moved");
      cluster.runFor(10_000);
    }

    assertThat(first.directory.getAddress(cluster.posts.get(1)))
        .isEqualTo(HostPort.fromSocketAddress(publicSockets.get(1).getLocalAddress()).toString());
    assertThat(second.directory.getAddress(cluster.posts.get(0)))
        .isEqualTo(HostPort.fromSocketAddress(publicSockets.get(0).getLocalAddress()).toString());
  }

  /** Returns the sockets at which the roster has the posts. Replacing one moves its post. */
  private List<PacketSocket> startTranslation() throws IOException {
    List<PacketSocket> publicSockets = new ArrayList<>();
    for (Member member : cluster.members) {
      publicSockets.add(openSocket());
      String address =
          HostPort.fromSocketAddress(publicSockets.get(member.id).getLocalAddress()).toString();
      cluster.posts.set(member.id, cluster.createPost(member.id, address, false));
    }
    cluster.members.forEach(member -> member.transport.setRoster(cluster.getRoster()));
    cluster.stepAction = () -> translateAddresses(publicSockets);
    return publicSockets;
  }

  /** Passes each packet from its sender's public socket to its receiver's transport. */
  private void translateAddresses(List<PacketSocket> publicSockets) {
    for (Member receiver : cluster.members) {
      PacketSocket socket = publicSockets.get(receiver.id);
      for (var packet = socket.receivePackets(); packet != null; packet = socket.receivePackets()) {
        publicSockets
            .get(PacketType.readSenderId(packet.bytes()))
            .sendPacket(packet.bytes(), receiver.transport.getLocalAddress());
      }
    }
  }

  private void sendHeartbeats() {
    cluster.members.forEach(
        sender -> cluster.members.forEach(receiver -> sender.sendText(receiver.id, "heartbeat")));
  }

  private void deliverBetweenAll(String text) {
    for (Member sender : cluster.members) {
      for (Member receiver : cluster.members) {
        if (sender != receiver) {
          cluster.runUntil(
              () -> {
                sender.sendText(receiver.id, text);
                receiver.sendText(sender.id, text);
                return receiver.received.contains(sender.id + ":" + text);
              });
        }
      }
    }
    cluster.runFor(200);
  }

  private PacketSocket openSocket() throws IOException {
    PacketSocket socket = new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters());
    openedSockets.add(socket);
    return socket;
  }

  private static HostPort getAddress(Member member) {
    return HostPort.fromSocketAddress(member.transport.getLocalAddress());
  }
}
