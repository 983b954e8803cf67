package org.trackpicture.core.post;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.DiscardingStorage;
import org.trackpicture.core.host.ManualClock;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.LinkLayer;
import org.trackpicture.core.link.LinkListener;
import org.trackpicture.core.link.LossRecovery;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteWriter;

/** Messages that a post must ignore, sent by a peer that consists of a link layer only. */
class PeerInputTest {
  private static final byte UNKNOWN_MESSAGE_TYPE = 0x7F;
  private static final int SHARD_COUNT = 4;
  private static final int LINK_KBPS = 10_000;
  private static final int POST_ID = 0;
  private static final int PEER_ID = 1;

  private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();
  private final ManualClock clock = new ManualClock();
  private final Post post;
  private final LinkLayer peerLinks;

  PeerInputTest() {
    Roster roster = createRoster(false);
    DiscardingListener discarding = new DiscardingListener();
    post =
        new Post(
            new PostHost(
                clock,
                new Random(1),
                this::sendToPeer,
                new DiscardingStorage(),
                Background.INLINE,
                discarding),
            new ClusterSettings(
                Precision.STANDARD, new ShardMap(List.of(), 0, SHARD_COUNT), 60_000, 100),
            roster,
            POST_ID,
            LINK_KBPS,
            List.of());
    peerLinks =
        new LinkLayer(
            clock,
            new Random(2),
            (receiverId, datagram) ->
                deliveries.add(() -> post.onDatagram(PEER_ID, BearerPair.PRIMARY, datagram)),
            new Counters(),
            roster,
            PEER_ID,
            LINK_KBPS,
            discarding,
            LossRecovery.AUTOMATIC);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTICE", "TRANSFER_CHUNK", "COPY_ACKNOWLEDGEMENT", "FORWARD", "DECISION"})
  void messageWithUnknownShardIsCountedAsMalformed(MessageType type) {
    peerLinks.sendMessage(POST_ID, Channel.LOG, encodeMessage(type, SHARD_COUNT));
    runForMillis(1_000);
    assertThat(post.getStatus().counters()).containsEntry("malformed_messages", 1L);
  }

  @Test
  void messageTypeOfALaterBuildIsSkipped() {
    ByteWriter writer = new ByteWriter();
    for (int messageIndex = 0; messageIndex < 2; messageIndex++) {
      writer.writeByte(MessageType.values().length).writeBytes(new byte[] {8, 1});
    }
    peerLinks.sendMessage(POST_ID, Channel.CONTROL, writer.toByteArray());
    runForMillis(1_000);
    assertThat(post.getStatus().counters())
        .containsEntry("unknown_messages", 2L)
        .doesNotContainKey("malformed_messages");
  }

  @Test
  void queuedPictureMessageOfRetiredPeerIsNotDecoded() {
    peerLinks.sendMessage(POST_ID, Channel.PICTURE, new byte[] {UNKNOWN_MESSAGE_TYPE});
    runForMillis(1_000);
    assertThat(post.getStatus().counters()).containsEntry("picture_malformed_messages", 1L);

    ByteWriter retirement = new ByteWriter().writeEnum(MessageType.DECISION);
    Decree.fromRoster(createRoster(true)).writeTo(retirement);
    peerLinks.sendMessage(POST_ID, Channel.PICTURE, new byte[] {UNKNOWN_MESSAGE_TYPE});
    peerLinks.sendMessage(POST_ID, Channel.LOG, retirement.toByteArray());
    runForMillis(1_000);

    assertThat(post.getStatus().counters()).containsEntry("picture_malformed_messages", 1L);
  }

  private void runForMillis(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      clock.advanceMillis(5);
      peerLinks.runDueTasks();
      post.runDueTasks();
      while (!deliveries.isEmpty()) {
        deliveries.remove().run();
      }
    }
  }

  private static byte[] encodeMessage(MessageType type, int shard) {
    ByteWriter writer = new ByteWriter().writeEnum(type);
    switch (type) {
      case NOTICE -> writeNumbers(writer, shard, 1, 1, 0);
      // The length of the tagged fields, and the tag of the first.
      case TRANSFER_CHUNK, COPY_ACKNOWLEDGEMENT -> writeNumbers(writer, 2, 8, shard);

      case FORWARD -> writeNumbers(writer, 1, 0, 0, shard, 0, 0).writeBoolean(false);
      case DECISION -> new Decree(Decree.getRegister(shard), 1, new byte[0]).writeTo(writer);
      default -> throw new IllegalArgumentException("type " + type + " has no test encoding");
    }
    return writer.toByteArray();
  }

  private static ByteWriter writeNumbers(ByteWriter writer, int... numbers) {
    IntStream.of(numbers).forEach(writer::writeUnsigned);
    return writer;
  }

  private static Roster createRoster(boolean isPeerRetired) {
    List<RosterPost> posts =
        IntStream.range(0, 4)
            .mapToObj(id -> createPost(id, isPeerRetired && id == PEER_ID))
            .toList();
    return new Roster(isPeerRetired ? 2 : 1, posts, List.of());
  }

  private static RosterPost createPost(int id, boolean isRetired) {
    return new RosterPost(
        id, "post" + id, "", "", LINK_KBPS, true, "post" + id, List.of(), isRetired);
  }

  private void sendToPeer(int receiverId, byte[] datagram) {
    if (receiverId == PEER_ID) {
      deliveries.add(() -> peerLinks.onDatagram(POST_ID, datagram));
    }
  }

  private static final class DiscardingListener implements PostListener, LinkListener {

    @Override
    public void onTrack(TrackState track) {}

    @Override
    public void onStoredPicture(List<TrackState> tracks) {}

    @Override
    public void onRoster(Roster roster) {}

    @Override
    public void onGrant(Grant grant) {}

    @Override
    public void onHalt(String reason) {}

    @Override
    public void onMessage(int peerId, Channel channel, byte[] message) {}

    @Override
    public void onSessionReset(int peerId) {}
  }
}
