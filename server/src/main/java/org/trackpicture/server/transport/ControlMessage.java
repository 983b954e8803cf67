package org.trackpicture.server.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** The first byte of a {@link PacketType#CONTROL} packet's plaintext. */
enum ControlMessage {
  /** The ids of posts that the sender cannot find. */
  ADDRESS_QUERY,
  /** Post ids, each with the address at which the sender last heard that post. */
  ADDRESSES,
  /** The contents of {@link #PROFILE}, to which the receiver answers with its own. */
  PROFILE_REQUEST,
  /** The address at which the sender hears the receiver, and the sender's {@link PeerProfile}. */
  PROFILE,
  /**
   * A post's id, and the bit set of the posts that are retired in its roster, which includes the
   * receiver.
   */
  RETIREMENT,
  /** An offset in the receiver's encoded roster. */
  ROSTER_REQUEST,
  /** The roster's version, the offset, whether this part is the last, and its bytes. */
  ROSTER_PART,
  /** The signed revocation of a history. */
  UNDO;

  private static final int MAX_PORT = 65_535;

  ByteWriter createWriter() {
    return new ByteWriter().writeByte(ordinal());
  }

  static void writeAddress(InetSocketAddress address, ByteWriter writer) {
    writer.writeBytes(address.getAddress().getAddress()).writeUnsigned(address.getPort());
  }

  static InetSocketAddress readAddress(ByteReader reader) {
    byte[] host = reader.readBytes();
    int port = reader.readUnsignedInt();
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
