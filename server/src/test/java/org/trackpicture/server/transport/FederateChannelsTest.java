package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.TransportKeys;

/**
 * Member 1 is the gateway of another cluster. In the roster of member 0, its id has another key.
 */
class FederateChannelsTest {
  private final TransportCluster cluster = new TransportCluster(2);
  private final TransportCluster.Member local = cluster.members.get(0);
  private final TransportCluster.Member remote = cluster.members.get(1);
  private final List<String> received = new ArrayList<>();
  private final Roster localRoster =
      new Roster(
          1,
          List.of(
              cluster.posts.get(0),
              new RosterPost(
                  1,
                  "post1",
                  cluster.posts.get(1).address(),
                  TransportKeys.generateKeys().publicKey(),
                  1000,
                  true,
                  "",
                  List.of(),
                  false)),
          List.of());

  @BeforeEach
  void federateMembers() {
    local.transport.setRoster(localRoster.withFederate(createFederate(0, 1)));
    remote.transport.setRoster(cluster.getRoster().withFederate(createFederate(1, 0)));
    cluster.stepAction =
        () -> {
          remote.transport.sendFederateDatagram(
              local.keys.publicKey(), "tracks".getBytes(StandardCharsets.UTF_8));
          remote.transport.receiveFederateDatagrams((key, datagram) -> {});
          local.transport.receiveFederateDatagrams(
              (key, datagram) ->
                  received.add(key + " " + new String(datagram, StandardCharsets.UTF_8)));
        };
    cluster.runUntil(() -> !received.isEmpty());
  }

  @AfterEach
  void closeSockets() throws IOException {
    cluster.close();
  }

  @Test
  void federatesKeyOpensNoChannelOfAMember() {
    cluster.runUntil(
        () -> {
          remote.sendText(0, "vote");
          remote.transport.requestRoster(0);
          return local.getCount("dropped_unauthentic") > 10;
        });
    assertThat(received).containsOnly(remote.keys.publicKey() + " tracks");
    assertThat(local.received).isEmpty();
    assertThat(remote.transport.takeReceivedRoster()).isNull();
  }

  @Test
  void revokedKeyOpensNothing() {
    local.transport.setRoster(localRoster.withFederate(createFederate(0, 1).toRevoked()));
    received.clear();
    cluster.runUntil(() -> local.getCount("dropped_unknown_post") > 100);
    assertThat(received).isEmpty();
  }

  @Test
  void handshakeStatesAVersionThatThePreviousReleaseAccepts() throws IOException {
    assertThat(localRoster.clusterVersion()).isEqualTo(ClusterVersions.NEWEST);
    try (DatagramChannel gateway =
        DatagramChannel.open().bind(TransportCluster.EPHEMERAL_ADDRESS)) {
      gateway.configureBlocking(false);
      String publicKey = TransportKeys.generateKeys().publicKey();
      String address = "127.0.0.1:" + gateway.socket().getLocalPort();
      local.transport.setRoster(
          localRoster.withFederate(
              createFederate(0, "old", new Federate.Gateway("old", address, publicKey, 1000))));
      ByteBuffer packet = ByteBuffer.allocate(2_000);

      cluster.runUntil(
          () -> {
            local.transport.sendFederateDatagram(publicKey, new byte[1]);
            try {
              return gateway.receive(packet) != null;
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
          });

      assertThat(Handshake.readVersion(packet.array())).isEqualTo(ClusterVersions.OLDEST);
    }
  }

  private Federate createFederate(int localId, int remoteId) {
    RosterPost gateway = cluster.posts.get(remoteId);
    return createFederate(
        localId,
        "cluster" + remoteId,
        new Federate.Gateway(gateway.name(), gateway.address(), gateway.publicKey(), 1000));
  }

  private static Federate createFederate(int localId, String name, Federate.Gateway gateway) {
    return new Federate(
        name,
        List.of(gateway),
        "cluster" + localId,
        List.of("post" + localId),
        List.of(),
        null,
        List.of(),
        Federate.Quota.DEFAULT);
  }
}
