package org.trackpicture.server.transport;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.KeyCertificate;
import org.trackpicture.server.config.TransportKeys;

/** Transports on ephemeral loopback ports, driven by one thread under a manual clock. */
final class TransportCluster implements Clock, Closeable {
  static final InetSocketAddress EPHEMERAL_ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final int STEP_MILLIS = 10;

  final class Member {
    final int id;
    final TransportKeys keys;
    final Counters counters = new Counters();
    final List<String> received = new ArrayList<>();
    KeyCertificate certificate;
    PeerDirectory directory;
    UdpTransport transport;

    Member(int id) throws IOException {
      this(id, TransportKeys.generateKeys());
    }

    private Member(int id, TransportKeys keys) throws IOException {
      this.keys = keys;
      this.id = id;
      directory = createDirectory(id, new Roster(1, List.of(), List.of()), Map.of());
      transport = openTransport(EPHEMERAL_ADDRESS);
    }

    private UdpTransport openTransport(InetSocketAddress bindAddress) throws IOException {
      return new UdpTransport(
          bindAddress,
          Map.of(),
          directory,
          new UdpTransport.Identity(
              keys.privateKey(), certificate, other -> signatureVerifier.test(other)),
          TransportCluster.this,
          counters);
    }

    void restartTransport(InetSocketAddress bindAddress) throws IOException {
      restartTransport(bindAddress, Map.of());
    }

    /** Starts another process of this post on a new port. */
    Member createSecondProcess() throws IOException {
      Member second = new Member(id, keys);
      second.transport.setRoster(getRoster());
      members.add(second);
      return second;
    }

    /** Restarts on a new port with what the previous process has stored. */
    void relocateTransport() throws IOException {
      InetSocketAddress oldAddress = transport.getLocalAddress();
      transport.close();
      // Holding the old port keeps the packets for it within this test.
      vacatedSockets.add(new PacketSocket(oldAddress, new Counters()));
      restartTransport(EPHEMERAL_ADDRESS, directory.getEntries());
    }

    void restartTransport(
        InetSocketAddress bindAddress, Map<String, PeerDirectory.Entry> storedEntries)
        throws IOException {
      transport.close();
      directory = createDirectory(id, getRoster(), storedEntries);
      transport = openTransport(bindAddress);
    }

    void sendText(int peerId, String text) {
      transport.sendDatagram(peerId, text.getBytes(StandardCharsets.UTF_8));
    }

    long getCount(String name) {
      return counters.getSnapshot().get("transport_" + name);
    }
  }

  final List<Member> members = new ArrayList<>();
  final List<RosterPost> posts = new ArrayList<>();
  private final List<PacketSocket> vacatedSockets = new ArrayList<>();
  long nowMillis = 1;
  Predicate<KeyCertificate> signatureVerifier = certificate -> false;
  Runnable stepAction = () -> {};

  TransportCluster(int postCount) {
    try {
      for (int id = 0; id < postCount; id++) {
        members.add(new Member(id));
        posts.add(
            createPost(
                id, "127.0.0.1:" + members.get(id).transport.getLocalAddress().getPort(), false));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    members.forEach(member -> member.transport.setRoster(getRoster()));
  }

  private static PeerDirectory createDirectory(
      int id, Roster roster, Map<String, PeerDirectory.Entry> storedEntries) {
    return new PeerDirectory(
        id,
        PeerProfile.createLocal("build" + id, new HostPort("0.0.0.0", 8000 + id), true),
        roster,
        new PeerDirectory.Bundled(Map.of(), Map.of()),
        storedEntries);
  }

  RosterPost createPost(int id, String address, boolean isRetired) {
    return new RosterPost(
        id,
        "post" + id,
        address,
        members.get(id).keys.publicKey(),
        1000,
        true,
        "",
        List.of(),
        isRetired);
  }

  Roster getRoster() {
    return new Roster(1, posts, List.of());
  }

  /** Returns the roster with {@code post} replaced. */
  Roster getRosterWith(RosterPost post) {
    List<RosterPost> changedPosts = new ArrayList<>(posts);
    changedPosts.set(post.id(), post);
    return new Roster(2, changedPosts, List.of());
  }

  /**
   * Steps the clock until {@code condition} holds. The loopback interface needs no real waiting.
   */
  void runUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + 20_000_000_000L;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new AssertionError("condition is false after 20 s");
      }
      nowMillis += STEP_MILLIS;
      stepAction.run();
      for (Member member : members) {
        member.transport.receiveDatagrams(
            30,
            (peerId, pair, datagram) ->
                member.received.add(
                    peerId
                        + (pair.equals(BearerPair.PRIMARY)
                            ? ""
                            : "/" + pair.local() + pair.remote())
                        + ":"
                        + new String(datagram, StandardCharsets.UTF_8)));
      }
    }
  }

  void runFor(long durationMillis) {
    long endMillis = nowMillis + durationMillis;
    runUntil(() -> nowMillis >= endMillis);
  }

  /** Sends {@code text} repeatedly until it arrives. */
  void deliverText(int senderId, int receiverId, String text) {
    runUntil(
        () -> {
          members.get(senderId).sendText(receiverId, text);
          return members.get(receiverId).received.contains(senderId + ":" + text);
        });
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallMillis() {
    throw new AssertionError("the transport must not read the wall clock");
  }

  @Override
  public void close() throws IOException {
    for (Member member : members) {
      member.transport.close();
    }
    for (PacketSocket socket : vacatedSockets) {
      socket.close();
    }
  }
}
