package org.trackpicture.server.transport;

import java.nio.ByteBuffer;

/**
 * The top two bits of a packet. The other 14 bits of its first two bytes are the sender's
 * <em>endpoint id</em>: the index of its bearer, and its post id.
 */
enum PacketType {
  /** An encrypted datagram of the link layer. An empty one only confirms a key. */
  DATA,
  /** An encrypted {@link ControlMessage}. An empty one is a stall heartbeat. */
  CONTROL,
  INITIATION,
  RESPONSE;

  static final int PREFIX_BYTES = 2;
  private static final int ID_BIT_COUNT = 14;
  private static final int POST_BIT_COUNT = 12;
  static final int MAX_POST_ID = (1 << POST_BIT_COUNT) - 1;
  private static final PacketType[] TYPES = values();

  /** Returns a packet of {@code length} bytes that holds only its prefix. */
  byte[] allocatePacket(int senderId, int length) {
    byte[] packet = new byte[length];
    ByteBuffer.wrap(packet).putShort((short) (ordinal() << ID_BIT_COUNT | senderId));
    return packet;
  }

  static PacketType readType(byte[] packet) {
    return TYPES[(packet[0] & 0xFF) >>> (ID_BIT_COUNT - Byte.SIZE)];
  }

  /** The endpoint id of a post's first bearer is its post id. */
  static int getEndpointId(int postId, int bearerIndex) {
    return bearerIndex << POST_BIT_COUNT | postId;
  }

  static int readSenderBearer(byte[] packet) {
    return (ByteBuffer.wrap(packet).getShort() & ((1 << ID_BIT_COUNT) - 1)) >>> POST_BIT_COUNT;
  }

  static int readSenderId(byte[] packet) {
    return ByteBuffer.wrap(packet).getShort() & MAX_POST_ID;
  }
}
