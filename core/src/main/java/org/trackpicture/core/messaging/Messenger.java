package org.trackpicture.core.messaging;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.RecordCodec;

/** Sends and dispatches typed messages. Small messages to one peer share a link message. */
public final class Messenger {
  /** Handles one decoded message. */
  public interface Handler<T> {
    void handleMessage(int senderId, T message);
  }

  private static final class Outbox {
    private final int peerId;
    private final Channel channel;
    private ByteWriter buffer = new ByteWriter();
    private boolean isRepetitive;

    private Outbox(int peerId, Channel channel) {
      this.peerId = peerId;
      this.channel = channel;
    }
  }

  private static final MessageType[] TYPES = MessageType.values();
  private static final int CHANNEL_COUNT = Channel.values().length;

  private final int localPostId;
  private final IntPredicate isMember;
  private final Links links;
  private final Counters counters;
  private final Map<MessageType, Handler<ByteReader>> handlers = new EnumMap<>(MessageType.class);
  private final Map<Integer, Outbox> outboxes = new HashMap<>();
  private final List<Outbox> nonEmptyOutboxes = new ArrayList<>();
  private final List<IntConsumer> sessionResetHandlers = new ArrayList<>();
  private final Map<Integer, SessionCompression> compressionsByPeer = new HashMap<>();
  private IntPredicate takesCompression = peerId -> false;
  private ByteWriter localBuffer = new ByteWriter();

  public Messenger(int localPostId, IntPredicate isMember, Links links, Counters counters) {
    this.localPostId = localPostId;
    this.isMember = isMember;
    this.links = links;
    this.counters = counters;
    handlers.put(
        MessageType.COMPRESSED,
        (senderId, reader) -> {
          throw new MalformedDataException(
              "post " + senderId + " sent a nested COMPRESSED message");
        });
  }

  /** Sets the peers that can read compressed messages, and whose path is slow enough to gain. */
  public void setCompressedPeers(IntPredicate takesCompression) {
    this.takesCompression = takesCompression;
  }

  /** Registers the handler of a message with tagged fields. */
  public <T extends Record> void registerHandler(Class<T> messageClass, Handler<T> handler) {
    registerHandler(
        MessageType.BY_CLASS.get(messageClass),
        reader -> RecordCodec.read(reader, messageClass),
        handler);
  }

  public <T> void registerHandler(
      MessageType type, Function<ByteReader, T> decoder, Handler<T> handler) {
    handlers.put(
        type, (senderId, reader) -> handler.handleMessage(senderId, decoder.apply(reader)));
  }

  public void subscribeToSessionResets(IntConsumer handler) {
    sessionResetHandlers.add(handler);
  }

  /** Queues {@code message}. The local post is a valid receiver. */
  public void sendMessage(int receiverId, Message message) {
    queueMessage(receiverId, message, message.getType().channel);
  }

  /** Queues {@code message} unless {@code receiverId} has left the roster. */
  public void sendToMember(int receiverId, Message message) {
    if (isMember.test(receiverId)) {
      sendMessage(receiverId, message);
    }
  }

  /**
   * Queues a control {@code message} that is not urgent. It is transmitted once, in a datagram that
   * it shares with other traffic, and later control messages can overtake it.
   */
  public void sendDeferredMessage(int receiverId, Message message) {
    queueMessage(receiverId, message, Channel.REQUEST);
  }

  /** See {@link Links#trySendOneWayMessage}. */
  public boolean trySendOneWayMessage(int receiverId, Message message) {
    ByteWriter writer = new ByteWriter().writeEnum(message.getType());
    message.writeTo(writer);
    return links.trySendOneWayMessage(receiverId, writer.toByteArray());
  }

  private void queueMessage(int receiverId, Message message, Channel channel) {
    if (receiverId == localPostId) {
      message.writeTo(localBuffer.writeEnum(message.getType()));
      return;
    }
    Outbox outbox =
        outboxes.computeIfAbsent(
            receiverId * CHANNEL_COUNT + channel.ordinal(),
            unused -> new Outbox(receiverId, channel));
    if (outbox.buffer.getLength() == 0) {
      nonEmptyOutboxes.add(outbox);
    } else if (outbox.buffer.getLength() >= Network.MAX_DATAGRAM_BYTES) {
      // The receiver gets a link message only as a whole, which would delay the start of a burst.
      sendOutbox(outbox);
    }
    message.writeTo(outbox.buffer.writeEnum(message.getType()));
    outbox.isRepetitive |=
        SessionCompression.isRepetitive(message.getType(), outbox.buffer.getLength());
  }

  public void dispatchMessages(int senderId, byte[] messages) {
    try {
      ByteReader reader = new ByteReader(getCompression(senderId).expandMessages(messages));
      while (reader.hasRemaining()) {
        if (reader.peekByte() < TYPES.length) {
          Objects.requireNonNull(handlers.get(reader.readEnum(TYPES)))
              .handleMessage(senderId, reader);
        } else {
          // A later build's type. It has tagged fields, and therefore a length prefix.
          reader.readByte();
          reader.readBytes();
          counters.incrementCounter("unknown_messages");
        }
      }
    } catch (MalformedDataException exception) {
      counters.incrementCounter("malformed_messages");
      // Later messages can be coded relative to the ones that were skipped.
      links.resetSession(senderId);
    }
  }

  public void dispatchLocalMessages() {
    while (localBuffer.getLength() > 0) {
      byte[] messages = localBuffer.toByteArray();
      localBuffer = new ByteWriter();
      dispatchMessages(localPostId, messages);
    }
  }

  public void onSessionReset(int peerId) {
    nonEmptyOutboxes.stream()
        .filter(outbox -> outbox.peerId == peerId)
        .forEach(outbox -> outbox.buffer = new ByteWriter());
    nonEmptyOutboxes.removeIf(outbox -> outbox.peerId == peerId);
    compressionsByPeer.remove(peerId);
    sessionResetHandlers.forEach(handler -> handler.accept(peerId));
  }

  public void flushMessages() {
    nonEmptyOutboxes.forEach(this::sendOutbox);
    nonEmptyOutboxes.clear();
  }

  private void sendOutbox(Outbox outbox) {
    byte[] messages = outbox.buffer.toByteArray();
    links.sendMessage(
        outbox.peerId,
        outbox.channel,
        outbox.isRepetitive && takesCompression.test(outbox.peerId)
            ? getCompression(outbox.peerId).compressMessages(outbox.channel, messages)
            : messages);
    outbox.buffer = new ByteWriter();
    outbox.isRepetitive = false;
  }

  private SessionCompression getCompression(int peerId) {
    return compressionsByPeer.computeIfAbsent(peerId, unused -> new SessionCompression());
  }
}
