package org.trackpicture.server.transport;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Interval;
import org.trackpicture.server.transport.PeerDirectory.RetirementNotice;

/**
 * The notices that this post is retired. A notice that comes from its issuer is forwarded to the
 * other posts that it names, which the issuer may not reach.
 */
final class RetirementNotices {
  private static final long FORWARD_INTERVAL_MILLIS = 1_000;

  /** An issuer that was heard within this time sends its own notice, if that still holds. */
  private static final long ISSUER_TIMEOUT_MILLIS = 10_000;

  private final Map<Integer, SecureChannel> channelsByPostId;
  private final PeerDirectory directory;
  private final Map<Integer, RetirementNotice> noticesByIssuerId;
  private final Interval forwardInterval = new Interval();

  RetirementNotices(Map<Integer, SecureChannel> channelsByPostId, PeerDirectory directory) {
    this.channelsByPostId = channelsByPostId;
    this.directory = directory;
    noticesByIssuerId = directory.getRetirementNotices();
  }

  /** Returns the notice for the posts that are retired in this post's roster. */
  byte[] encodeOwnNotice() {
    Roster roster = directory.getRoster();
    return encodeNotice(
        directory.getLocalPostId(),
        IntStream.range(0, roster.posts().size())
            .filter(postId -> !roster.isMember(postId))
            .boxed()
            .toList());
  }

  void receiveNotice(int senderId, ControlMessage.Retirement message, long nowMillis) {
    int issuerId = message.issuerId();
    RetirementNotice notice =
        new RetirementNotice(senderId, message.retiredPostIds().stream().boxed().toList());
    SecureChannel issuer = channelsByPostId.get(issuerId);
    if (issuerId == senderId) {
      noticesByIssuerId.put(issuerId, notice);
    } else if (issuer != null
        && issuer.address.getRecentAddress(ISSUER_TIMEOUT_MILLIS, nowMillis) == null) {
      noticesByIssuerId.putIfAbsent(issuerId, notice);
    }
  }

  /** A post sends data only to the members of its roster. */
  void onData(int senderId) {
    noticesByIssuerId.remove(senderId);
  }

  void runTimers(long nowMillis) {
    noticesByIssuerId
        .entrySet()
        .removeIf(
            entry ->
                !channelsByPostId.containsKey(entry.getKey())
                    || !channelsByPostId.containsKey(entry.getValue().senderId()));
    directory.setRetirementNotices(noticesByIssuerId);
    if (!noticesByIssuerId.isEmpty() && forwardInterval.isDue(nowMillis, FORWARD_INTERVAL_MILLIS)) {
      noticesByIssuerId.forEach((issuerId, notice) -> forwardNotice(issuerId, notice, nowMillis));
    }
  }

  /** A second hop would let a notice outlast the revocation of the post that first sent it. */
  private void forwardNotice(int issuerId, RetirementNotice notice, long nowMillis) {
    if (notice.senderId() != issuerId) {
      return;
    }
    byte[] plaintext = encodeNotice(issuerId, notice.retiredPostIds());
    for (int postId : notice.retiredPostIds()) {
      SecureChannel channel = channelsByPostId.get(postId);
      if (channel != null) {
        channel.sendPacket(PacketType.CONTROL, plaintext, nowMillis);
      }
    }
  }

  private static byte[] encodeNotice(int issuerId, List<Integer> retiredPostIds) {
    BitSet postIds = new BitSet();
    retiredPostIds.forEach(postIds::set);
    return new ControlMessage.Retirement(issuerId, postIds).encodePlaintext();
  }
}
