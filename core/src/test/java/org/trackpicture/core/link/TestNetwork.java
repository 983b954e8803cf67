package org.trackpicture.core.link;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;

/**
 * Seeded posts, each behind an access link with a rate limit, a bounded queue, a delay and loss.
 */
final class TestNetwork {
  static final int STEP_MILLIS = 5;

  record Profile(int kbps, int delayMillis, double lossFraction, int queueMillis) {
    static final Profile SATELLITE = new Profile(10_000, 150, 0.005, 250);
    static final Profile RADIO = new Profile(256, 25, 0.02, 500);
    static final Profile LOOPBACK = new Profile(1_000_000, 0, 0, 10);

    Profile withLoss(double newLossFraction) {
      return new Profile(kbps, delayMillis, newLossFraction, queueMillis);
    }

    Profile withRate(int newKbps) {
      return new Profile(newKbps, delayMillis, lossFraction, queueMillis);
    }

    Profile withDelay(int newDelayMillis) {
      return new Profile(kbps, newDelayMillis, lossFraction, queueMillis);
    }
  }

  /** A message of {@link Node#sendMessage} as it was delivered. */
  record Delivery(int senderId, Channel channel, int messageId, int length, long delayMillis) {}

  private record Event(double timeMillis, long order, Runnable action) {}

  final List<Node> nodes = new ArrayList<>();
  final Roster roster;
  final Random random;
  long nowMillis = 1000;
  int jitterMillis;

  /** The fraction of datagrams that arrive again, up to 20 s later. */
  double replayFraction;

  private final LossRecovery lossRecovery;
  private final BearerPair workingPair;
  private final Set<List<Integer>> cutPaths = new HashSet<>();
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingDouble(Event::timeMillis).thenComparingLong(Event::order));
  private long eventCount;
  private int messageCount;

  TestNetwork(long seed, Profile... profiles) {
    this(seed, LossRecovery.AUTOMATIC, List.of(profiles));
  }

  TestNetwork(long seed, LossRecovery lossRecovery, List<Profile> profiles) {
    this(seed, lossRecovery, profiles, false);
  }

  /** With {@code usesBackups}, a profile is that of a backup bearer behind a jammed satellite. */
  TestNetwork(long seed, LossRecovery lossRecovery, List<Profile> profiles, boolean usesBackups) {
    this.lossRecovery = lossRecovery;
    workingPair = usesBackups ? new BearerPair(1, 1) : BearerPair.PRIMARY;
    random = new Random(seed);
    roster =
        new Roster(
            1,
            IntStream.range(0, profiles.size())
                .mapToObj(
                    id ->
                        new RosterPost(
                            id,
                            "post" + id,
                            "",
                            "",
                            (usesBackups ? Profile.SATELLITE : profiles.get(id)).kbps,
                            true,
                            "",
                            List.of(),
                            false,
                            false,
                            "",
                            usesBackups
                                ? List.of(
                                    new Bearer(
                                        "backup", "post" + id + ":2", profiles.get(id).kbps, ""))
                                : List.of(),
                            ""))
                .toList(),
            List.of());
    for (Profile profile : profiles) {
      nodes.add(new Node(nodes.size(), profile));
    }
  }

  Node getNode(int id) {
    return nodes.get(id);
  }

  void cutPath(int senderId, int receiverId) {
    cutPaths.add(List.of(senderId, receiverId));
  }

  void isolatePost(int id) {
    for (Node other : nodes) {
      cutPath(id, other.id);
      cutPath(other.id, id);
    }
  }

  void healAll() {
    cutPaths.clear();
  }

  void monitorAll(Links.Interest interest) {
    nodes.forEach(node -> nodes.forEach(other -> node.links.setInterest(other.id, interest, true)));
  }

  void runFor(long durationMillis) {
    runFor(durationMillis, () -> {});
  }

  /** Calls {@code beforePoll} once in each step. */
  void runFor(long durationMillis, Runnable beforePoll) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += STEP_MILLIS;
      while (!events.isEmpty() && events.peek().timeMillis <= nowMillis) {
        events.remove().action.run();
      }
      beforePoll.run();
      nodes.stream().filter(node -> !node.isPaused).forEach(node -> node.links.runDueTasks());
    }
  }

  /** Returns the time until {@code condition} held, and fails after {@code timeoutMillis}. */
  long runUntil(long timeoutMillis, BooleanSupplier condition) {
    long startMillis = nowMillis;
    while (!condition.getAsBoolean()) {
      if (nowMillis - startMillis >= timeoutMillis) {
        throw new AssertionError("condition is false after " + timeoutMillis + " simulated ms");
      }
      runFor(STEP_MILLIS);
    }
    return nowMillis - startMillis;
  }

  static long getDelayPercentile(List<Delivery> deliveries, double fraction) {
    long[] delays = deliveries.stream().mapToLong(Delivery::delayMillis).sorted().toArray();
    return delays[(int) Math.min(delays.length - 1, delays.length * fraction)];
  }

  private void scheduleAction(double timeMillis, Runnable action) {
    events.add(new Event(timeMillis, eventCount++, action));
  }

  /** One direction of an access link. */
  private final class Shaper {
    private double idleMillis;

    void passPacket(Profile profile, int wireBytes, double arrivalMillis, DoubleConsumer next) {
      if (idleMillis - arrivalMillis > profile.queueMillis) {
        return;
      }
      idleMillis = Math.max(idleMillis, arrivalMillis) + wireBytes * 8.0 / profile.kbps;
      double exitMillis = idleMillis + profile.delayMillis + random.nextInt(jitterMillis + 1);
      if (random.nextDouble() >= profile.lossFraction) {
        scheduleAction(exitMillis, () -> next.accept(exitMillis));
      }
    }
  }

  final class Node implements Clock, Network, LinkListener {
    final int id;
    final List<Delivery> deliveries = new ArrayList<>();

    /** For each reset: the peer's id and the number of deliveries before it. */
    final List<List<Integer>> resets = new ArrayList<>();

    final Counters counters = new Counters();
    Profile profile;
    LinkLayer links;
    boolean isPaused;

    /** Time for which a datagram waits in the host after its arrival. */
    int readDelayMillis;

    long sentBytes;
    long receivedBytes;
    long wallOffsetMillis;
    private long clockOffsetMillis;
    private final Shaper uplink = new Shaper();
    private final Shaper downlink = new Shaper();

    Node(int id, Profile profile) {
      this.id = id;
      this.profile = profile;
      restartNode();
    }

    void restartNode() {
      clockOffsetMillis = random.nextInt(1_000_000);
      links =
          new LinkLayer(
              this,
              random,
              this,
              counters,
              roster,
              id,
              roster.getPost(id).linkKbps(),
              this,
              lossRecovery);
    }

    /**
     * Sends at least 12 bytes that carry their id, their send time and a pattern. Returns the id.
     */
    int sendMessage(int peerId, Channel channel, int length) {
      links.sendMessage(peerId, channel, createMessage(length));
      return messageCount;
    }

    byte[] createMessage(int length) {
      ByteBuffer buffer =
          ByteBuffer.allocate(Math.max(12, length)).putInt(++messageCount).putLong(nowMillis);
      while (buffer.hasRemaining()) {
        buffer.put((byte) (messageCount * 31 + buffer.position()));
      }
      return buffer.array();
    }

    /** Sends as much as the link takes, as the picture does during a resync. */
    void fillCapacity(int peerId) {
      int capacityBytes = links.getSendCapacityBytes(peerId, Channel.PICTURE);
      if (capacityBytes > 0) {
        sendMessage(peerId, Channel.PICTURE, Math.max(1300, capacityBytes));
      }
    }

    List<Delivery> getDeliveries(Channel channel) {
      return deliveries.stream().filter(delivery -> delivery.channel == channel).toList();
    }

    List<Integer> getMessageIds() {
      return deliveries.stream().map(Delivery::messageId).toList();
    }

    long getDeliveredBytes() {
      return deliveries.stream().mapToLong(Delivery::length).sum();
    }

    long getCount(String name) {
      return counters.getSnapshot().get(name);
    }

    @Override
    public long getMonotonicMillis() {
      return nowMillis + clockOffsetMillis;
    }

    @Override
    public long getWallMillis() {
      return nowMillis + wallOffsetMillis;
    }

    @Override
    public void sendDatagram(int peerId, BearerPair pair, byte[] datagram) {
      if (pair.equals(workingPair)) {
        sendDatagram(peerId, datagram);
      }
    }

    @Override
    public void sendDatagram(int peerId, byte[] datagram) {
      if (datagram.length > MAX_DATAGRAM_BYTES) {
        throw new AssertionError("datagram length " + datagram.length + " exceeds the maximum");
      }
      int wireBytes = datagram.length + OVERHEAD_BYTES;
      sentBytes += wireBytes;
      Node receiver = getNode(peerId);
      uplink.passPacket(
          profile,
          wireBytes,
          (double) nowMillis,
          coreMillis -> {
            if (!cutPaths.contains(List.of(id, peerId))) {
              receiver.downlink.passPacket(
                  receiver.profile,
                  wireBytes,
                  coreMillis,
                  exitMillis -> receiver.receiveAfterReadDelay(exitMillis, id, datagram));
            }
          });
      if (random.nextDouble() < replayFraction) {
        scheduleAction(
            (double) (nowMillis + 400 + random.nextInt(20_000)),
            () -> receiver.receiveDatagram(id, datagram));
      }
    }

    @Override
    public void onMessage(int peerId, Channel channel, byte[] message) {
      ByteBuffer buffer = ByteBuffer.wrap(message);
      int messageId = buffer.getInt();
      long delayMillis = nowMillis - buffer.getLong();
      while (buffer.hasRemaining()) {
        if ((byte) (messageId * 31 + buffer.position()) != buffer.get()) {
          throw new AssertionError(
              "message " + messageId + " is corrupt at offset " + buffer.position());
        }
      }
      deliveries.add(new Delivery(peerId, channel, messageId, message.length, delayMillis));
    }

    @Override
    public void onSessionReset(int peerId) {
      resets.add(List.of(peerId, deliveries.size()));
    }

    private void receiveAfterReadDelay(double arrivalMillis, int senderId, byte[] datagram) {
      if (readDelayMillis == 0) {
        receiveDatagram(senderId, datagram);
      } else {
        scheduleAction(arrivalMillis + readDelayMillis, () -> receiveDatagram(senderId, datagram));
      }
    }

    private void receiveDatagram(int senderId, byte[] datagram) {
      if (isPaused) {
        scheduleAction(
            (double) (nowMillis + STEP_MILLIS), () -> receiveDatagram(senderId, datagram));
      } else {
        receivedBytes += datagram.length + OVERHEAD_BYTES;
        links.onDatagram(senderId, workingPair, datagram);
      }
    }
  }
}
