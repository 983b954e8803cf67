package org.trackpicture.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.server.config.TransportKeys;
import org.trackpicture.server.transport.TransportCluster.Member;

class UdpTransportTest {
  private final TransportCluster cluster = new TransportCluster(3);
  private final Member first = cluster.members.get(0);
  private final Member second = cluster.members.get(1);

  /** Passes packets between the first two posts and records those of the first. */
  private final class Proxy implements AutoCloseable {
    final PacketSocket socket =
        new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters());
    final List<byte[]> recorded = new ArrayList<>();
    int remainingLossCount;
    boolean addsAlteredCopies;

    Proxy() throws IOException {
      first.transport.setRoster(
          cluster.getRosterWith(
              cluster.createPost(1, "127.0.0.1:" + socket.getLocalAddress().getPort(), false)));
      cluster.stepAction =
          () -> {
            for (PacketSocket.Packet packet = socket.receivePackets();
                packet != null;
                packet = socket.receivePackets()) {
              boolean isFromFirst = PacketType.readSenderId(packet.bytes()) == 0;
              if (isFromFirst) {
                recorded.add(packet.bytes());
              }
              InetSocketAddress target = (isFromFirst ? second : first).transport.getLocalAddress();
              for (int index = 0; addsAlteredCopies && index < packet.bytes().length; index++) {
                byte[] altered = packet.bytes().clone();
                altered[index] ^= 1;
                socket.sendPacket(altered, target);
              }
              if (remainingLossCount-- <= 0) {
                socket.sendPacket(packet.bytes(), target);
              }
            }
          };
    }

    void injectPacket(byte[] packet) {
      socket.sendPacket(packet, second.transport.getLocalAddress());
      cluster.runFor(60);
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void slowReceiverLearnsOfPeersWhoseDatagramsStillWait() {
    cluster.deliverText(0, 1, "open");
    cluster.deliverText(2, 1, "open");
    cluster.runFor(100);
    second.received.clear();
    first.sendText(1, "a");
    first.sendText(1, "b");
    cluster.members.get(2).sendText(1, "c");
    second.transport.receiveDatagrams(
        30,
        (peerId, pair, datagram) -> {
          second.received.add(peerId + ":" + new String(datagram, StandardCharsets.UTF_8));
          cluster.nowMillis += 100;
        });
    cluster.runFor(100);
    assertThat(second.received).containsExactly("0:a", "0:", "2:", "0:b", "2:c");
  }

  @Test
  void oneWayDatagramsArriveBeforeAndAfterTheHandshake() {
    for (String text : List.of("first", "second")) {
      first.transport.sendOneWayDatagram(1, text.getBytes(StandardCharsets.UTF_8));
      cluster.runUntil(() -> second.received.contains("0:" + text));
    }
    assertThat(second.received).containsExactly("0:first", "0:second");
  }

  @Test
  void stallHeartbeatReachesOnlyPeersThatWereRecentlySentData() {
    cluster.deliverText(0, 2, "earlier");
    cluster.runFor(2_000);
    cluster.deliverText(0, 1, "recent");
    assertThat(second.received).doesNotContain("0:");
    first.transport.sendStallHeartbeats(cluster.nowMillis);
    cluster.runUntil(() -> second.received.contains("0:"));
    cluster.deliverText(0, 2, "later");
    assertThat(cluster.members.get(2).received).doesNotContain("0:");
  }

  @Test
  void simultaneousOpenDeliversWaitingDatagramsInBothDirections() {
    first.sendText(1, "a");
    first.sendText(1, "b");
    second.sendText(0, "c");
    cluster.runUntil(() -> second.received.size() == 2 && first.received.size() == 1);
    assertThat(second.received).containsExactly("0:a", "0:b");
    assertThat(first.received).containsExactly("1:c");
  }

  @Test
  void handshakeSurvivesLossAndLargestPacketFillsTheMinimumIpv6MtuEncrypted() throws IOException {
    try (Proxy proxy = new Proxy()) {
      proxy.remainingLossCount = 3;
      String text = "x".repeat(Network.MAX_DATAGRAM_BYTES);
      first.sendText(1, text);
      cluster.runUntil(() -> !second.received.isEmpty());
      assertThat(second.received).containsExactly("0:" + text);
      byte[] packet =
          Collections.max(proxy.recorded, Comparator.comparingInt(bytes -> bytes.length));
      assertThat(packet).hasSize(1280 - 40 - 8);
      assertThat(new String(packet, StandardCharsets.ISO_8859_1)).doesNotContain("xxxxxxxx");
    }
  }

  @Test
  void replayedAlteredAndTruncatedPacketsAreDroppedAndCounted() throws IOException {
    try (Proxy proxy = new Proxy()) {
      first.sendText(1, "once");
      cluster.runUntil(() -> !second.received.isEmpty());
      for (byte[] packet : List.copyOf(proxy.recorded)) {
        proxy.injectPacket(packet);
        for (int index = 0; index < packet.length; index++) {
          byte[] altered = packet.clone();
          altered[index] ^= 0x41;
          proxy.injectPacket(altered);
          proxy.injectPacket(Arrays.copyOf(packet, index + 1 < packet.length ? index + 1 : 1));
        }
      }
      assertThat(second.received).containsExactly("0:once");
      for (String reason :
          List.of(
              "replayed",
              "unauthentic",
              "malformed",
              "unknown_post",
              "unknown_key",
              "wrong_version")) {
        assertThat(second.getCount("dropped_" + reason)).as(reason).isPositive();
      }
      cluster.deliverText(0, 1, "still connected");
      cluster.deliverText(1, 0, "still connected");
    }
  }

  @Test
  void replayedConversationDeliversNothingToRestartedPost() throws IOException {
    try (Proxy proxy = new Proxy()) {
      first.sendText(1, "once");
      cluster.runUntil(() -> !second.received.isEmpty());
      second.restartTransport(second.transport.getLocalAddress());
      List.copyOf(proxy.recorded).forEach(proxy::injectPacket);
      assertThat(second.received).containsExactly("0:once");
    }
  }

  @Test
  void replayedInitiationsDoNotDelayANewHandshake() throws IOException {
    try (PacketSocket socket =
        new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters())) {
      List<byte[]> toSecond = createInitiations(first, second);
      List<byte[]> toFirst = createInitiations(second, first);
      cluster.stepAction =
          () -> {
            toSecond.forEach(
                packet -> socket.sendPacket(packet, second.transport.getLocalAddress()));
            toFirst.forEach(packet -> socket.sendPacket(packet, first.transport.getLocalAddress()));
            first.sendText(1, "text");
          };
      cluster.runFor(1_000);
      assertThat(second.received).contains("0:text");
    }
  }

  /** Returns initiations such as {@code sender} has sent in earlier handshakes. */
  private static List<byte[]> createInitiations(Member sender, Member receiver) {
    Handshake.Parties parties =
        new Handshake.Parties(
            sender.id,
            TransportKeys.decodeKeyPair(sender.keys.privateKey()),
            receiver.id,
            TransportKeys.decodeKey(receiver.keys.publicKey(), "publicKey"));
    return Stream.generate(
            () ->
                new Handshake(parties, true, (byte) 1, ClusterVersions.NEWEST)
                    .writePacket(ClusterVersions.NEWEST))
        .map(new HandshakeAuthenticator(parties)::appendTag)
        .limit(10)
        .toList();
  }

  @Test
  void restartedPostIsReachedAgainWithoutSendingFirst() throws IOException {
    cluster.deliverText(0, 1, "before");
    second.restartTransport(second.transport.getLocalAddress());
    cluster.deliverText(0, 1, "after");
    assertThat(second.getCount("dropped_unknown_key")).isPositive();
  }

  @Test
  void earlierProcessReachesARestartedPeerThatHearsItsReplacement() throws IOException {
    cluster.deliverText(0, 1, "before");
    TransportCluster.Member replacement = first.createSecondProcess();
    second.restartTransport(second.transport.getLocalAddress());
    cluster.stepAction = () -> replacement.sendText(1, "heartbeat");
    cluster.runUntil(() -> second.received.contains("0:heartbeat"));
    long startMillis = cluster.nowMillis;

    cluster.deliverText(0, 1, "after");

    assertThat(cluster.nowMillis - startMillis).isLessThan(10_000);
  }

  @Test
  void postsThatHaveBothMovedFindEachOtherThroughThirdPost() throws IOException {
    cluster.deliverText(0, 2, "before");
    List<InetSocketAddress> oldAddresses =
        List.of(first.transport.getLocalAddress(), second.transport.getLocalAddress());
    first.restartTransport(TransportCluster.EPHEMERAL_ADDRESS);
    second.restartTransport(TransportCluster.EPHEMERAL_ADDRESS);
    // Holding the old ports keeps the packets for them within this test.
    try (PacketSocket unusedFirst = new PacketSocket(oldAddresses.get(0), new Counters());
        PacketSocket unusedSecond = new PacketSocket(oldAddresses.get(1), new Counters())) {
      cluster.stepAction =
          () -> {
            cluster.members.get(2).sendText(0, "heartbeat");
            first.sendText(2, "heartbeat");
            second.sendText(2, "heartbeat");
          };
      cluster.deliverText(0, 1, "moved");
      cluster.deliverText(1, 0, "moved");
      assertThat(cluster.members.get(2).getCount("address_changes")).isEqualTo(1);
    }
  }

  @Test
  void alteredCopiesOfHandshakePacketsDoNotDelayTheHandshake() throws IOException {
    try (Proxy proxy = new Proxy()) {
      proxy.addsAlteredCopies = true;
      first.sendText(1, "text");
      cluster.runUntil(() -> !second.received.isEmpty());
      assertThat(
              proxy.recorded.stream()
                  .filter(packet -> PacketType.readType(packet) == PacketType.INITIATION)
                  .map(ByteBuffer::wrap)
                  .distinct())
          .hasSize(1);
      assertThat(second.getCount("dropped_rate_limited")).isZero();
      assertThat(first.getCount("dropped_unauthentic")).isPositive();
      cluster.runFor(100);
      assertThat(second.directory.getOtherVersionsByPostName()).isEmpty();
    }
  }

  @Test
  void onlyAnAuthenticInitiationOfAnotherVersionIsRecordedUntilThePostIsUpgraded()
      throws IOException {
    try (PacketSocket socket =
        new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters())) {
      for (TransportKeys keys : List.of(TransportKeys.generateKeys(), first.keys)) {
        assertThat(second.directory.getOtherVersionsByPostName()).isEmpty();
        Handshake.Parties parties =
            new Handshake.Parties(
                0,
                TransportKeys.decodeKeyPair(keys.privateKey()),
                1,
                TransportKeys.decodeKey(second.keys.publicKey(), "publicKey"));
        long dropCount = second.getCount("dropped_wrong_version");
        socket.sendPacket(
            new Handshake(parties, true, (byte) 1, 4).writePacket(4),
            second.transport.getLocalAddress());
        cluster.runUntil(() -> second.getCount("dropped_wrong_version") > dropCount);
        cluster.runFor(2_000);
      }
    }
    assertThat(second.directory.getOtherVersionsByPostName()).isEqualTo(Map.of("post0", 4));
    cluster.deliverText(0, 1, "upgraded");
    cluster.runUntil(() -> "build0".equals(second.directory.findBuild("post0")));
    assertThat(second.directory.getOtherVersionsByPostName()).isEmpty();
  }

  @Test
  void peerThatProvesAnEarlierVersionAndOpensNoSessionIsRecorded() throws IOException {
    Handshake.Parties parties =
        new Handshake.Parties(
            0,
            TransportKeys.decodeKeyPair(first.keys.privateKey()),
            1,
            TransportKeys.decodeKey(second.keys.publicKey(), "publicKey"));
    int version = ClusterVersions.OLDEST;
    byte[] initiation = new Handshake(parties, true, (byte) 1, version).writePacket(version);
    try (PacketSocket socket =
        new PacketSocket(TransportCluster.EPHEMERAL_ADDRESS, new Counters())) {
      socket.sendPacket(
          new HandshakeAuthenticator(parties).appendTag(initiation),
          second.transport.getLocalAddress());
      cluster.runUntil(() -> !second.directory.getOtherVersionsByPostName().isEmpty());
    }
    assertThat(second.directory.getOtherVersionsByPostName()).isEqualTo(Map.of("post0", version));
    cluster.deliverText(0, 1, "upgraded");
    cluster.runUntil(() -> second.directory.getOtherVersionsByPostName().isEmpty());
  }

  @Test
  void retiredPostIsShutOut() {
    cluster.deliverText(0, 1, "before");
    cluster.runFor(100);
    second.transport.setRoster(cluster.getRosterWith(cluster.createPost(0, "", true)));
    first.sendText(1, "after");
    cluster.runUntil(() -> second.getCount("dropped_unknown_post") > 0);
    assertThat(second.received).doesNotContain("0:after");
  }

  @Test
  void retiredPostLearnsOnlyThatItIsRetired() {
    cluster.deliverText(0, 1, "before");
    second.transport.setRoster(cluster.getRosterWith(cluster.createPost(0, "", true)));
    cluster.runUntil(
        () -> {
          first.sendText(1, "after");
          second.sendText(0, "after");
          return first.directory.getRetiringPostNames().equals(List.of("post1"));
        });
    cluster.runFor(100);
    assertThat(first.received).isEmpty();
    assertThat(second.received).doesNotContain("0:after");
  }

  @Test
  void noticeOfRetirementOutlastsARestartUntilItsSenderIsRetired(@TempDir Path directory)
      throws IOException {
    second.transport.setRoster(cluster.getRosterWith(cluster.createPost(0, "", true)));
    cluster.runUntil(
        () -> {
          first.sendText(1, "heartbeat");
          return first.transport.isRetiredByPeer();
        });
    Path file = directory.resolve("peers.json");
    new PeerFile(file, first.directory).close();

    first.restartTransport(first.transport.getLocalAddress(), PeerFile.readEntries(file));

    assertThat(first.transport.isRetiredByPeer()).isTrue();
    cluster.runFor(1_000);
    assertThat(first.transport.isRetiredByPeer()).isTrue();
    first.transport.setRoster(cluster.getRosterWith(cluster.createPost(1, "", true)));
    cluster.runUntil(() -> !first.transport.isRetiredByPeer());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void forwardedNoticeOfRetirementLastsUntilItsSenderOrIssuerIsRetired(
      int retiredId, @TempDir Path directory) throws IOException {
    retireAtThirdPost(0, 1);
    assertThat(second.directory.getRetiringPostNames())
        .containsExactly(cluster.posts.get(2).name());
    Path file = directory.resolve("peers.json");
    new PeerFile(file, second.directory).close();

    second.restartTransport(second.transport.getLocalAddress(), PeerFile.readEntries(file));

    assertThat(second.transport.isRetiredByPeer()).isTrue();
    second.transport.setRoster(cluster.getRosterWith(cluster.createPost(retiredId, "", true)));
    cluster.runUntil(() -> !second.transport.isRetiredByPeer());
  }

  @Test
  void noticeOfRetirementIsNotForwardedToAMember() {
    retireAtThirdPost(0);

    assertThat(second.transport.isRetiredByPeer()).isFalse();
  }

  /** Of the other two posts, only the first exchanges packets with the third. */
  private void retireAtThirdPost(int... postIds) {
    cluster.deliverText(0, 1, "heartbeat");
    List<RosterPost> posts = new ArrayList<>(cluster.posts);
    for (int postId : postIds) {
      posts.set(postId, posts.get(postId).toRetired());
    }
    cluster.members.get(2).transport.setRoster(new Roster(2, posts, List.of()));
    cluster.runUntil(
        () -> {
          first.sendText(2, "heartbeat");
          return first.transport.isRetiredByPeer();
        });
    cluster.runFor(3_000);
  }

  @Test
  void postWithAnotherKeyCompletesNoHandshake() {
    RosterPost post = cluster.posts.get(0);
    second.transport.setRoster(
        cluster.getRosterWith(
            new RosterPost(
                0,
                post.name(),
                post.address(),
                TransportKeys.generateKeys().publicKey(),
                1000,
                true,
                "",
                List.of(),
                false)));
    first.sendText(1, "text");
    cluster.runFor(2000);
    assertThat(second.received).isEmpty();
    assertThat(second.getCount("dropped_unauthentic")).isPositive();
    assertThat(first.getCount("dropped_handshake_timeout")).isEqualTo(1);
  }

  @Test
  void keyIsRenewedAfterOneHourWithoutLoss() {
    cluster.deliverText(0, 1, "before");
    cluster.runFor(100);
    second.received.clear();
    cluster.nowMillis += 3_600_000;
    for (int index = 0; index < 20; index++) {
      first.sendText(1, "text");
      cluster.runFor(10);
    }
    cluster.runUntil(() -> second.received.size() == 20);
    assertThat(first.getCount("handshakes")).isEqualTo(2);
  }

  @Test
  void hostNameIsResolved() {
    first.transport.setRoster(
        cluster.getRosterWith(
            cluster.createPost(
                1, "localhost:" + second.transport.getLocalAddress().getPort(), false)));
    cluster.deliverText(0, 1, "text");
    assertThat(second.received).contains("0:text");
  }

  @Test
  void constructorRejectsPrivateKeyOfAnotherPost() {
    assertThatThrownBy(
            () ->
                new UdpTransport(
                    TransportCluster.EPHEMERAL_ADDRESS,
                    Map.of(),
                    first.directory,
                    new UdpTransport.Identity(second.keys.privateKey(), null, certificate -> false),
                    cluster,
                    new Counters()))
        .hasMessage("privateKey does not match the roster's public key of post post0");
  }

  @Test
  void replayWindowAcceptsReorderedNoncesOnceAndRejectsOldOnes() {
    ReplayWindow window = new ReplayWindow();
    assertThat(window.acceptCounter(ReplayWindow.SIZE + 5)).isTrue();
    assertThat(window.isFresh(5)).isFalse();
    assertThat(window.isFresh(6)).isTrue();
    assertThat(window.acceptCounter(6)).isFalse();
    assertThat(window.isFresh(6)).isFalse();
  }
}
