package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Counters;
import org.trackpicture.server.config.KeyCertificate;
import org.trackpicture.server.transport.TransportCluster.Member;

/** Post 2 was added after version 5 of the roster, which post 0 still has. */
class AddedPeersTest {
  private final TransportCluster cluster = new TransportCluster(3);
  private final Member outdated = cluster.members.get(0);
  private final Member added = cluster.members.get(2);
  private final List<Roster> receivedRosters = new ArrayList<>();
  private KeyPair authorityKeys;

  @BeforeEach
  void setOutdatedRoster() throws GeneralSecurityException {
    authorityKeys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    cluster.signatureVerifier =
        certificate -> certificate.isSignedBy(authorityKeys.getPublic(), "brigade");
    outdated.transport.setRoster(new Roster(5, cluster.posts.subList(0, 2), List.of()));
    cluster.stepAction =
        () -> {
          added.sendText(0, "heartbeat");
          Stream.ofNullable(outdated.transport.takeReceivedRoster()).forEach(receivedRosters::add);
        };
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void certifiedPostDeliversItsRosterAndNoDataUntilThatIsApplied() throws Exception {
    Roster roster = startAddedPost(issueCertificate("brigade", 6));

    cluster.runUntil(() -> !receivedRosters.isEmpty());

    assertThat(receivedRosters).containsExactly(roster);
    assertThat(outdated.received).isEmpty();
    outdated.transport.setRoster(roster);
    cluster.deliverText(2, 0, "member");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10_000_001})
  void certificateFromOtherSideOfForcedRosterIsIgnored(int rosterVersion) throws Exception {
    assertIgnored(issueCertificate("brigade", rosterVersion));
  }

  @Test
  void certificateOfAnotherClusterIsIgnored() throws Exception {
    assertIgnored(issueCertificate("other", 6));
  }

  @Test
  void alteredCertificateIsIgnored() throws Exception {
    KeyCertificate issued = issueCertificate("brigade", 4);
    assertIgnored(new KeyCertificate(6, 2, issued.publicKey(), issued.signature()));
  }

  @Test
  void copiedCertificateWithoutItsPrivateKeyIsIgnored() throws Exception {
    try (TransportCluster other = new TransportCluster(3)) {
      assertIgnored(
          KeyCertificate.issueCertificate(
              authorityKeys.getPrivate(), "brigade", 6, other.posts.get(2)));
    }
  }

  @Test
  void certificateOfRevokedPostIsIgnored() throws Exception {
    outdated.transport.setRoster(cluster.getRosterWith(cluster.posts.get(2).toRetired()));
    assertIgnored(issueCertificate("brigade", 6));
  }

  @Test
  void rosterThatLacksARevocationIsIgnored() throws Exception {
    outdated.transport.setRoster(new Roster(5, cluster.posts.subList(0, 2), List.of("stolen")));
    assertIgnored(issueCertificate("brigade", 6));
  }

  @Test
  void damagedCertificatePacketsDoNotBlockTheValidOne() throws Exception {
    KeyCertificate certificate = issueCertificate("brigade", 6);
    byte[] packet = AddedPeers.createCertificatePacket(certificate);
    try (PacketSocket socket =
        new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters())) {
      for (int index = 0; index < packet.length; index++) {
        byte[] altered = packet.clone();
        altered[packet.length - 1 - index] ^= (byte) 0x80;
        socket.sendPacket(altered, outdated.transport.getLocalAddress());
        socket.sendPacket(Arrays.copyOf(packet, index), outdated.transport.getLocalAddress());
        cluster.runFor(200);
      }
    }
    Roster roster = startAddedPost(certificate);
    cluster.runUntil(() -> !receivedRosters.isEmpty());
    assertThat(receivedRosters).containsExactly(roster);
  }

  private KeyCertificate issueCertificate(String clusterId, int rosterVersion)
      throws GeneralSecurityException {
    return KeyCertificate.issueCertificate(
        authorityKeys.getPrivate(), clusterId, rosterVersion, cluster.posts.get(2));
  }

  /** Returns the post's roster, which needs several packets. */
  private Roster startAddedPost(KeyCertificate certificate) throws IOException {
    added.certificate = certificate;
    added.restartTransport(added.transport.getLocalAddress());
    Roster roster =
        new Roster(
            certificate.rosterVersion() + 500,
            cluster.posts,
            IntStream.range(0, 500).mapToObj(index -> "tablet-" + index).toList());
    added.transport.setRoster(roster);
    return roster;
  }

  private void assertIgnored(KeyCertificate certificate) throws IOException {
    startAddedPost(certificate);
    cluster.runFor(10_000);
    assertThat(outdated.getCount("dropped_unknown_post")).isPositive();
    assertThat(receivedRosters).isEmpty();
    assertThat(outdated.received).isEmpty();
  }
}
