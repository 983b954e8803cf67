package org.trackpicture.core.ingress;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.wire.ByteWriter;

/** Holds each session's formats. An instance either sends requests or answers them. */
final class ForwardSessions {
  /** At about 250 bytes each, this limits one end of a session to 4 MiB. */
  private static final int MAX_TRACKS_PER_SESSION = 16_384;

  interface ForwardHandler {
    void handleForward(int senderId, Forward forward, boolean isUrgent);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedMessage(MessageType type, byte[] bytes) implements Message {
    @Override
    public MessageType getType() {
      return type;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeRemainingBytes(bytes);
    }
  }

  private final Clock clock;
  private final Messenger messenger;
  private final Map<Integer, ForwardFormat> formatsByPeer = new HashMap<>();
  private final Map<Integer, AnswerFormat> answerFormatsByPeer = new HashMap<>();

  ForwardSessions(Clock clock, Messenger messenger) {
    this.clock = clock;
    this.messenger = messenger;
    messenger.subscribeToSessionResets(formatsByPeer::remove);
    messenger.subscribeToSessionResets(answerFormatsByPeer::remove);
  }

  /** Queues {@code forward} for {@code targetId}, and returns its bytes. */
  int sendForward(int targetId, Forward forward, boolean isUrgent) {
    MessageType type = isUrgent ? MessageType.FORWARD_DECISIONS : MessageType.FORWARD;
    byte[] bytes = getFormat(targetId, type).encodeForward(forward, clock.getMonotonicMillis());
    messenger.sendToMember(targetId, new EncodedMessage(type, bytes));
    return 1 + bytes.length;
  }

  void registerHandler(ForwardHandler handler) {
    for (MessageType type : List.of(MessageType.FORWARD, MessageType.FORWARD_DECISIONS)) {
      messenger.registerHandler(
          type,
          Function.identity(),
          (senderId, reader) ->
              handler.handleForward(
                  senderId,
                  getFormat(senderId, type).readForward(reader),
                  type == MessageType.FORWARD_DECISIONS));
    }
  }

  /**
   * A restarted post reuses batch ids, so the result discards answers once this session ends. An
   * answer that {@code isUrgent} overtakes the logs and the other answers.
   */
  Consumer<ForwardAnswer> createAnswerSender(int peerId, boolean isUrgent) {
    MessageType type = isUrgent ? MessageType.FORWARD_DECISIONS_ANSWER : MessageType.FORWARD_ANSWER;
    AnswerFormat format = getAnswerFormat(peerId);
    return answer -> {
      if (format.equals(answerFormatsByPeer.get(peerId))) {
        messenger.sendMessage(
            peerId, new EncodedMessage(type, getAnswerFormat(peerId, type).encodeAnswer(answer)));
      }
    };
  }

  void registerAnswerHandler(Messenger.Handler<ForwardAnswer> handler) {
    for (MessageType type :
        List.of(MessageType.FORWARD_ANSWER, MessageType.FORWARD_DECISIONS_ANSWER)) {
      messenger.registerHandler(
          type,
          Function.identity(),
          (senderId, reader) ->
              handler.handleMessage(senderId, getAnswerFormat(senderId, type).readAnswer(reader)));
    }
  }

  private AnswerFormat getAnswerFormat(int peerId, MessageType type) {
    return type == MessageType.FORWARD_ANSWER ? getAnswerFormat(peerId) : new AnswerFormat();
  }

  private AnswerFormat getAnswerFormat(int peerId) {
    return answerFormatsByPeer.computeIfAbsent(peerId, unused -> new AnswerFormat());
  }

  /** Urgent requests overtake other requests, so they share no state. */
  private ForwardFormat getFormat(int peerId, MessageType type) {
    return type == MessageType.FORWARD_DECISIONS
        ? new ForwardFormat(1)
        : formatsByPeer.computeIfAbsent(
            peerId, unused -> new ForwardFormat(MAX_TRACKS_PER_SESSION));
  }
}
