package org.trackpicture.core.link;

/** The low three bits of a datagram's first byte. The transport carries the protocol version. */
enum DatagramKind {
  /** A {@link SessionDatagram} that names its session by a tag. */
  TAGGED,
  /** A {@link SessionDatagram} that carries both session ids. */
  IDENTIFIED,
  /** A proposal to replace the session; see {@link SessionIdentity}. */
  OFFER,
  /** See {@link PathProbe}. */
  PATH_PROBE,
  /** A datagram that the receiver passes on to the named post. */
  FORWARD,
  /** A datagram that the sender passes on from the named post. */
  FORWARDED,
  /** Padding; see {@link CapacityMeter}. */
  CAPACITY_PROBE,
  /** A message outside any session, which is not acknowledged. */
  ONE_WAY;

  static final int BIT_COUNT = 3;
  private static final DatagramKind[] KINDS = values();

  static DatagramKind decodeKind(int firstByte) {
    return KINDS[firstByte & ((1 << BIT_COUNT) - 1)];
  }
}
