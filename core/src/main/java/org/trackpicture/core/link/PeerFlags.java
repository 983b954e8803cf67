package org.trackpicture.core.link;

import org.jspecify.annotations.Nullable;

/**
 * What every datagram says about its sender's view of the receiver.
 *
 * @param interest the sender's strongest interest in the receiver
 * @param hearsPeer false while the sender expects datagrams and gets none; it then wants an answer
 * @param hearsPeerDirectly whether datagrams arrive without an intermediate post
 * @param backlogPriority the highest channel that recently had a backlog, or the lowest channel
 * @param hasReceiveQueue whether datagrams of most peers wait on the sender's downlink or host
 * @param withdrawsConfirmation see {@link Links#withdrawConfirmation}
 * @param requestsLazySending see {@link Links#setLazy}
 */
record PeerFlags(
    Links.@Nullable Interest interest,
    boolean hearsPeer,
    boolean hearsPeerDirectly,
    Channel backlogPriority,
    boolean hasReceiveQueue,
    boolean withdrawsConfirmation,
    boolean requestsLazySending) {
  private static final Links.Interest[] INTERESTS = Links.Interest.values();
  private static final Channel[] CHANNELS = Channel.values();

  /** Returns 9 bits. */
  int encodeFlags() {
    return (interest == null ? 0 : interest.ordinal() + 1)
        | (hearsPeer ? 4 : 0)
        | (hearsPeerDirectly ? 8 : 0)
        | backlogPriority.ordinal() << 4
        | (hasReceiveQueue ? 64 : 0)
        | (withdrawsConfirmation ? 128 : 0)
        | (requestsLazySending ? 256 : 0);
  }

  static PeerFlags decodeFlags(int bits) {
    return new PeerFlags(
        (bits & 3) == 0 ? null : INTERESTS[(bits & 3) - 1],
        (bits & 4) != 0,
        (bits & 8) != 0,
        CHANNELS[(bits >>> 4) & 3],
        (bits & 64) != 0,
        (bits & 128) != 0,
        (bits & 256) != 0);
  }
}
