package org.trackpicture.server.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.RecordCodec;
import org.trackpicture.server.config.SignedRevocation;

/**
 * A {@link PacketType#CONTROL} packet's plaintext: an index in {@link #TYPES}, and tagged fields.
 */
sealed interface ControlMessage {
  List<Class<? extends Record>> TYPES =
      List.of(
          AddressQuery.class,
          Addresses.class,
          Profile.class,
          Retirement.class,
          RosterRequest.class,
          RosterPart.class,
          Undo.class);

  @SuppressWarnings("ArrayRecordComponent")
  record Address(byte[] host, int port) {
    private static final int MAX_PORT = 65_535;

    static Address fromSocketAddress(InetSocketAddress address) {
      return new Address(address.getAddress().getAddress(), address.getPort());
    }

    InetSocketAddress toSocketAddress() {
      if (port < 1 || port > MAX_PORT) {
        throw new MalformedDataException("port " + port + " is outside 1 to " + MAX_PORT);
      }
      try {
        return new InetSocketAddress(InetAddress.getByAddress(host), port);
      } catch (UnknownHostException exception) {
        throw new MalformedDataException(
            "IP address has " + host.length + " bytes, expected 4 or 16");
      }
    }
  }

  /** The posts that the sender cannot find. */
  record AddressQuery(List<Integer> postIds) implements ControlMessage {}

  /** The addresses at which the sender last heard these posts. */
  record Addresses(Map<Integer, Address> addressesByPostId) implements ControlMessage {}

  /**
   * What the sender tells the receiver about both.
   *
   * @param receiverAddress the address at which the sender hears the receiver
   * @param isRequest whether the receiver answers with its own profile
   */
  record Profile(Address receiverAddress, PeerProfile profile, boolean isRequest)
      implements ControlMessage {}

  /** The posts that are retired in the roster of {@code issuerId}, which include the receiver. */
  record Retirement(int issuerId, BitSet retiredPostIds) implements ControlMessage {}

  /** Asks for the receiver's encoded roster from {@code offset} on. */
  record RosterRequest(int offset) implements ControlMessage {}

  @SuppressWarnings("ArrayRecordComponent")
  record RosterPart(int rosterVersion, int offset, boolean isLast, byte[] bytes)
      implements ControlMessage {}

  /** The signed revocation of a history. */
  record Undo(SignedRevocation revocation) implements ControlMessage {}

  default byte[] encodePlaintext() {
    return new ByteWriter()
        .writeByte(TYPES.indexOf(getClass()))
        .writeRemainingBytes(RecordCodec.encode((Record) this))
        .toByteArray();
  }

  static ControlMessage readFrom(ByteReader reader) {
    int index = reader.readUnsignedInt();
    if (index >= TYPES.size()) {
      throw new MalformedDataException("control message type " + index + " is unknown");
    }
    return (ControlMessage) RecordCodec.decode(reader.readRemainingBytes(), TYPES.get(index));
  }
}
