package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Counters;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.transport.TransportCluster.Member;

class BackupPathsTest {
  private final TransportCluster cluster = new TransportCluster(3);
  private final Member first = cluster.members.get(0);
  private final Member second = cluster.members.get(1);

  @AfterEach
  void closeSockets() throws IOException {
    cluster.close();
  }

  @Test
  void eachPathDeliversAndMovesNoOtherAddress() throws IOException {
    addBearer(first, "").close();
    addBearer(second, "").close();
    applyRoster();

    for (int local = 0; local < 2; local++) {
      for (int remote = 0; remote < 2; remote++) {
        deliverText(new BearerPair(local, remote));
      }
    }
    cluster.runFor(3_000);

    assertThat(second.received).contains("0:text", "0/01:text", "0/10:text", "0/11:text");
    for (Member member : cluster.members) {
      assertThat(member.getCount("address_changes")).isZero();
      assertThat(member.directory.getAddress(cluster.posts.get(0)))
          .isEqualTo(cluster.posts.get(0).address());
    }
  }

  @Test
  void bearersOfDifferentNetworksHaveNoPath() throws IOException {
    addBearer(first, "vhf").close();
    addBearer(second, "vhf").close();
    applyRoster();

    cluster.stepAction = () -> sendText(new BearerPair(1, 0));
    deliverText(new BearerPair(1, 1));
    cluster.runFor(1_000);

    assertThat(second.received).containsOnly("0/11:text");
  }

  @Test
  void bearerThatCannotBeBoundAtFirstIsUsedOnceItCan() throws IOException {
    PacketSocket occupant = addBearer(first, "");
    applyRoster();
    cluster.deliverText(0, 1, "before");
    occupant.close();

    deliverText(new BearerPair(1, 0));

    assertThat(second.received).contains("0/01:text");
  }

  @Test
  void pathToAFirstBearerFollowsItsPost() throws IOException {
    addBearer(first, "").close();
    applyRoster();
    deliverText(new BearerPair(1, 0));
    second.relocateTransport();
    cluster.deliverText(1, 0, "moved");
    second.received.clear();

    deliverText(new BearerPair(1, 0));

    assertThat(second.received).contains("0/01:text");
  }

  @Test
  void rosterAndProfileArriveOverABackupPath() throws IOException {
    addBearer(first, "vhf").close();
    addBearer(second, "vhf").close();
    applyRoster();
    deliverText(new BearerPair(1, 1));

    cluster.runUntil(
        () -> {
          second.transport.requestRoster(0);
          return cluster.getRoster().equals(second.transport.takeReceivedRoster());
        });
    cluster.runUntil(() -> second.directory.findBuild("post0") != null);

    assertThat(second.directory.getAddress(cluster.posts.get(0)))
        .isEqualTo(cluster.posts.get(0).address());
    assertThat(second.directory.getAddress(cluster.posts.get(1)))
        .isEqualTo(cluster.posts.get(1).address());
  }

  @Test
  void retiredPostLearnsOfItsRetirementOverABackupPath() throws IOException {
    addBearer(first, "").close();
    applyRoster();
    second.transport.setRoster(
        cluster.getRosterWith(
            cluster.createPost(0, "", true).withBearers("", cluster.posts.get(0).backupBearers())));

    cluster.runUntil(
        () -> {
          sendText(new BearerPair(1, 0));
          return first.transport.isRetiredByPeer();
        });

    assertThat(second.received).isEmpty();
  }

  @Test
  void addressFromAThirdPostRedirectsOnlyASilentPeer() throws IOException {
    try (PacketSocket socket =
        new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters())) {
      PeerAddress address = new PeerAddress(socket, Runnable::run, () -> {});
      address.recordSource(second.transport.getLocalAddress(), 0);

      address.recordReport(first.transport.getLocalAddress());
      assertThat(address.applyReport(100)).isFalse();
      address.recordSource(second.transport.getLocalAddress(), 250);
      assertThat(address.applyReport(5_000)).isFalse();

      address.recordReport(first.transport.getLocalAddress());
      assertThat(address.applyReport(5_000)).isTrue();
    }
  }

  /** Returns a socket that occupies the new bearer's address. */
  private PacketSocket addBearer(Member member, String network) throws IOException {
    PacketSocket socket = new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters());
    String address = HostPort.fromSocketAddress(socket.getLocalAddress()).toString();
    cluster.posts.set(
        member.id,
        cluster
            .posts
            .get(member.id)
            .withBearers("", List.of(new Bearer("radio", address, 256, network))));
    return socket;
  }

  private void applyRoster() {
    cluster.members.forEach(member -> member.transport.setRoster(cluster.getRoster()));
  }

  private void deliverText(BearerPair pair) {
    String path = pair.equals(BearerPair.PRIMARY) ? "" : "/" + pair.remote() + pair.local();
    cluster.runUntil(
        () -> {
          sendText(pair);
          return second.received.contains("0" + path + ":text");
        });
  }

  private void sendText(BearerPair pair) {
    first.transport.sendDatagram(1, pair, "text".getBytes(StandardCharsets.UTF_8));
  }
}
