package org.trackpicture.core.messaging;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.trackpicture.core.codec.MessageCoder;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Compresses the link messages of one session. After a fault, a radio gets hundreds of grants and
 * announcements that repeat the same incarnations, while its picture needs the link most. Channels
 * overtake each other, so each has its own coders. See journal/time-radio-link.md.
 */
final class SessionCompression {
  /** The other types are either coded already, or frequent enough to displace these in a coder. */
  private static final Set<MessageType> REPETITIVE_TYPES =
      EnumSet.of(
          MessageType.ANNOUNCEMENT,
          MessageType.DECISION,
          MessageType.DECISION_QUERY,
          MessageType.PROPOSALS,
          MessageType.VOTES,
          MessageType.STATE_ANSWER,
          MessageType.UNSAVED_FACTS);

  private static final Channel[] CHANNELS = Channel.values();

  /** A shorter message would gain less than the header costs. */
  private static final int MIN_MESSAGE_BYTES = 24;

  /** So many requests at once have waited for a new route, on which each names its track again. */
  private static final int MIN_FORWARD_BYTES = 800;

  private static final int MAX_MESSAGE_BYTES = 1 << 16;

  private final Map<Channel, MessageCoder> encoders = new EnumMap<>(Channel.class);
  private final Map<Channel, MessageCoder> decoders = new EnumMap<>(Channel.class);

  /** {@code byteCount} is the length of the link message up to the end of this message. */
  static boolean isRepetitive(MessageType type, int byteCount) {
    return REPETITIVE_TYPES.contains(type)
        || (type == MessageType.FORWARD && byteCount >= MIN_FORWARD_BYTES);
  }

  /** Returns the link message that carries {@code messages} on {@code channel}. */
  byte[] compressMessages(Channel channel, byte[] messages) {
    if (messages.length < MIN_MESSAGE_BYTES || messages.length > MAX_MESSAGE_BYTES) {
      return messages;
    }
    MessageCoder encoder = encoders.computeIfAbsent(channel, unused -> new MessageCoder());
    return new ByteWriter()
        .writeEnum(MessageType.COMPRESSED)
        .writeUnsigned((long) messages.length * CHANNELS.length + channel.ordinal())
        .writeRemainingBytes(encoder.encodeMessage(messages))
        .toByteArray();
  }

  /** Returns the messages that {@code linkMessage} carries, whether it is compressed or not. */
  byte[] expandMessages(byte[] linkMessage) {
    ByteReader reader = new ByteReader(linkMessage);
    if (!reader.hasRemaining() || reader.readByte() != MessageType.COMPRESSED.ordinal()) {
      return linkMessage;
    }
    int header = reader.readUnsignedInt();
    return decoders
        .computeIfAbsent(CHANNELS[header % CHANNELS.length], unused -> new MessageCoder())
        .decodeMessage(
            reader.readRemainingBytes(),
            checkLimit(
                "length of compressed messages", header / CHANNELS.length, MAX_MESSAGE_BYTES));
  }
}
