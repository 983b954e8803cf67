package org.trackpicture.core.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.ManualClock;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.ScriptedLinks;
import org.trackpicture.core.wire.ByteWriter;

class MessengerTest {
  private static final int SENDER_ID = 0;
  private static final int RECEIVER_ID = 1;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] incarnationNumbers = random.longs(8, 1L << 50, 1L << 60).toArray();
  private final ScriptedLinks links = new ScriptedLinks(new ManualClock());
  private final Counters counters = new Counters();
  private final Messenger sender = new Messenger(SENDER_ID, id -> true, links, new Counters());
  private final Messenger receiver = new Messenger(RECEIVER_ID, id -> true, links, counters);
  private final List<Grant> receivedGrants = new ArrayList<>();

  @BeforeEach
  void connectPosts() {
    sender.setCompressedPeers(peerId -> true);
    receiver.registerHandler(
        MessageType.DECISION,
        Decree::readFrom,
        (senderId, decree) -> receivedGrants.add(decree.toGrant()));
  }

  private Grant drawGrant() {
    List<Incarnation> members =
        random
            .ints(0, incarnationNumbers.length)
            .distinct()
            .limit(3)
            .mapToObj(postId -> new Incarnation(postId, incarnationNumbers[postId]))
            .toList();
    return new Grant(
        random.nextInt(84), 2, members.get(0), members.subList(1, 3), 0, Grant.Reason.TAKEOVER);
  }

  private byte[] sendGrant(Grant grant, Channel channel) {
    if (channel == Channel.CONTROL) {
      sender.sendMessage(RECEIVER_ID, Decree.fromGrant(grant));
    } else {
      sender.sendDeferredMessage(RECEIVER_ID, Decree.fromGrant(grant));
    }
    sender.flushMessages();
    return links.sentMessages.remove().bytes();
  }

  @Test
  void singleGrantsTakeLessThanHalfOfTheirBytes() {
    List<Grant> grants = Stream.generate(this::drawGrant).limit(100).toList();
    int plainByteCount = 0;
    int sentByteCount = 0;

    for (Grant grant : grants) {
      byte[] linkMessage = sendGrant(grant, Channel.CONTROL);
      receiver.dispatchMessages(SENDER_ID, linkMessage);
      plainByteCount += ByteWriter.encode(Decree.fromGrant(grant)::writeTo).length;
      sentByteCount += linkMessage.length;
    }

    assertThat(receivedGrants).isEqualTo(grants);
    assertThat(sentByteCount).isLessThan(plainByteCount / 2);
  }

  @Test
  void controlMessageOvertakesADeferredOne() {
    Grant deferred = drawGrant();
    Grant urgent = drawGrant();
    byte[] deferredMessage = sendGrant(deferred, Channel.REQUEST);

    receiver.dispatchMessages(SENDER_ID, sendGrant(urgent, Channel.CONTROL));
    receiver.dispatchMessages(SENDER_ID, deferredMessage);

    assertThat(receivedGrants).containsExactly(urgent, deferred);
  }

  @Test
  void newSessionDoesNotDependOnTheLostMessagesOfTheLast() {
    receiver.dispatchMessages(SENDER_ID, sendGrant(drawGrant(), Channel.CONTROL));
    sendGrant(drawGrant(), Channel.CONTROL);
    sender.onSessionReset(RECEIVER_ID);
    receiver.onSessionReset(SENDER_ID);
    Grant grant = drawGrant();

    receiver.dispatchMessages(SENDER_ID, sendGrant(grant, Channel.CONTROL));

    assertThat(receivedGrants).hasSize(2).endsWith(grant);
  }

  @Test
  void peerThatTakesNoCompressionGetsThePlainMessage() {
    sender.setCompressedPeers(peerId -> false);

    assertThat(sendGrant(drawGrant(), Channel.CONTROL)[0])
        .isEqualTo((byte) MessageType.DECISION.ordinal());
  }

  @Test
  void excessiveLengthIsMalformed() {
    ByteWriter writer = new ByteWriter().writeEnum(MessageType.COMPRESSED);

    receiver.dispatchMessages(SENDER_ID, writer.writeUnsigned(Integer.MAX_VALUE).toByteArray());

    assertThat(counters.getSnapshot()).containsEntry("malformed_messages", 1L);
  }
}
