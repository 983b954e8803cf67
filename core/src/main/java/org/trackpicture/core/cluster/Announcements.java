package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;

/**
 * Exchanges each post's {@link Announcement} with all others: directly at first contact and when
 * its eligibility for roles changes, and otherwise through {@link AnnouncementGossip}.
 */
public final class Announcements {
  /** A post whose link is slower than this takes a relay and sheds its pool and standby roles. */
  private static final int RADIO_LIMIT_KBPS = 1_000;

  private final Messenger messenger;
  private final LocalPost localPost;
  private final AnnouncementGossip gossip;
  private final Map<Integer, AnnouncementMessage> received = new HashMap<>();
  private final Map<Integer, Long> sentRevisions = new HashMap<>();
  private final Map<Integer, Long> notifiedNumbers = new HashMap<>();

  /** The newest own revision that every peer gets directly. */
  private long directRevision;

  public Announcements(Clock clock, Links links, Messenger messenger, LocalPost localPost) {
    this.messenger = messenger;
    this.localPost = localPost;
    gossip = new AnnouncementGossip(clock, links, messenger, localPost);
    for (MessageType type : List.of(MessageType.ANNOUNCEMENT, MessageType.ANNOUNCEMENT_GOSSIP)) {
      messenger.registerHandler(
          type, reader -> AnnouncementMessage.readFrom(type, reader), this::onMessage);
    }
    messenger.registerHandler(
        MessageType.INCARNATION_NOTICE,
        IncarnationNotice::readFrom,
        (senderId, notice) ->
            localPost.mergeIncarnation(new Incarnation(localPost.getPostId(), notice.number())));
    messenger.subscribeToSessionResets(
        peerId -> {
          received.remove(peerId);
          sentRevisions.remove(peerId);
          notifiedNumbers.remove(peerId);
        });
  }

  public static boolean isRadioRate(int linkKbps) {
    return linkKbps < RADIO_LIMIT_KBPS;
  }

  /** Returns the announcement of the newest known incarnation of {@code postId}, if any. */
  public @Nullable Announcement getAnnouncement(int postId) {
    Announcement announcement = findReceived(postId);
    return announcement != null
            && announcement.incarnationNumber() == localPost.getIncarnationNumber(postId)
        ? announcement
        : null;
  }

  public int getLinkKbps(int postId) {
    Announcement announcement = findReceived(postId);
    return announcement != null
        ? announcement.linkKbps()
        : localPost.getRoster().getPost(postId).linkKbps();
  }

  OptionalInt getDelayMillis(int postId) {
    Announcement announcement = findReceived(postId);
    return announcement == null || announcement.measurements().delayMillis() < 0
        ? OptionalInt.empty()
        : OptionalInt.of(announcement.measurements().delayMillis());
  }

  boolean isRadio(int postId) {
    return isRadioRate(getLinkKbps(postId));
  }

  /** Sends {@code own} to each peer that lacks it. Changes wait until the peer is reachable. */
  public void publishAnnouncement(Announcement own, IntPredicate isReachable) {
    AnnouncementMessage message = reviseOwnAnnouncement(own);
    for (int peerId : localPost.getPeerIds()) {
      Long sentRevision = sentRevisions.get(peerId);
      if (sentRevision == null || (sentRevision < directRevision && isReachable.test(peerId))) {
        sentRevisions.put(peerId, message.revision());
        messenger.sendToMember(peerId, message);
      }
      notifyIfSuperseded(peerId);
    }
  }

  /** See {@link AnnouncementGossip#sendEntries}. */
  void sendGossip(IntFunction<BitSet> getForwardedPostIds) {
    gossip.sendEntries(getForwardedPostIds);
  }

  private AnnouncementMessage reviseOwnAnnouncement(Announcement own) {
    int postId = localPost.getPostId();
    AnnouncementMessage previous = received.get(postId);
    if (previous != null && previous.announcement().equals(own)) {
      return previous;
    }
    long revision = previous == null ? 0 : previous.revision() + 1;
    AnnouncementMessage message =
        new AnnouncementMessage(MessageType.ANNOUNCEMENT, postId, revision, own);
    received.put(postId, message);
    if (previous != null && previous.announcement().hasSameEligibility(own)) {
      gossip.addEntry(
          new AnnouncementMessage(MessageType.ANNOUNCEMENT_GOSSIP, postId, revision, own));
    } else {
      directRevision = revision;
      gossip.removeOlderEntry(message);
    }
    return message;
  }

  private @Nullable Announcement findReceived(int postId) {
    AnnouncementMessage message = received.get(postId);
    return message == null ? null : message.announcement();
  }

  /**
   * Every post ignores a superseded process, which would otherwise never learn that it must halt.
   */
  private void notifyIfSuperseded(int peerId) {
    Announcement announcement = findReceived(peerId);
    long newestNumber = localPost.getIncarnationNumber(peerId);
    if (announcement != null
        && announcement.incarnationNumber() < newestNumber
        && !Objects.equals(notifiedNumbers.put(peerId, newestNumber), newestNumber)) {
      messenger.sendToMember(peerId, new IncarnationNotice(newestNumber));
    }
  }

  /** Only the post itself introduces an incarnation; gossip revises it, in whichever order. */
  private void onMessage(int senderId, AnnouncementMessage message) {
    int postId = message.postId();
    if (postId == localPost.getPostId() || !localPost.getRoster().isMember(postId)) {
      return;
    }
    AnnouncementMessage held = received.get(postId);
    if (message.type() == MessageType.ANNOUNCEMENT_GOSSIP) {
      if (held == null || !held.isNewerThan(message)) {
        gossip.addEntry(message);
      }
    } else if (postId == senderId) {
      localPost.mergeIncarnation(
          new Incarnation(postId, message.announcement().incarnationNumber()));
      gossip.removeOlderEntry(message);
      held = message;
    }
    if (held != null) {
      AnnouncementMessage entry = gossip.getEntry(postId);
      boolean isRevised =
          entry != null && entry.isOfSameIncarnation(held) && entry.isNewerThan(held);
      received.put(postId, isRevised ? entry : held);
    }
  }
}
