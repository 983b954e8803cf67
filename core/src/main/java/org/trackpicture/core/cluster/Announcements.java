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
import org.trackpicture.core.messaging.MessageType;

/**
 * Exchanges each post's {@link Announcement} with all others: directly at first contact and when
 * its eligibility for roles changes, and otherwise through {@link AnnouncementGossip}.
 */
public final class Announcements {
  /** A post whose link is slower than this takes a relay and sheds its pool and standby roles. */
  private static final int RADIO_LIMIT_KBPS = 1_000;

  private final PostContext context;
  private final AnnouncementGossip gossip;
  private final Map<Integer, AnnouncementMessage> received = new HashMap<>();
  private final Map<Integer, Long> sentRevisions = new HashMap<>();
  private final Map<Integer, Long> notifiedNumbers = new HashMap<>();

  /** The newest own revision that every peer gets directly. */
  private long directRevision;

  public Announcements(PostContext context) {
    this.context = context;
    gossip = new AnnouncementGossip(context);
    for (MessageType type : List.of(MessageType.ANNOUNCEMENT, MessageType.ANNOUNCEMENT_GOSSIP)) {
      context
          .messenger()
          .registerHandler(
              type, reader -> AnnouncementMessage.readFrom(type, reader), this::onMessage);
    }
    context
        .messenger()
        .registerHandler(
            MessageType.INCARNATION_NOTICE,
            IncarnationNotice::readFrom,
            (senderId, notice) ->
                context
                    .local()
                    .mergeIncarnation(new Incarnation(context.getPostId(), notice.number())));
    context
        .messenger()
        .subscribeToSessionResets(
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
            && announcement.incarnationNumber() == context.local().getIncarnationNumber(postId)
        ? announcement
        : null;
  }

  public int getLinkKbps(int postId) {
    Announcement announcement = findReceived(postId);
    return announcement != null
        ? announcement.linkKbps()
        : context.getRoster().getPost(postId).linkKbps();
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
    for (int peerId : context.getPeerIds()) {
      Long sentRevision = sentRevisions.get(peerId);
      if (sentRevision == null || (sentRevision < directRevision && isReachable.test(peerId))) {
        sentRevisions.put(peerId, message.revision());
        context.sendMessage(peerId, message);
      }
      notifyIfSuperseded(peerId);
    }
  }

  /** See {@link AnnouncementGossip#sendEntries}. */
  void sendGossip(IntFunction<BitSet> getForwardedPostIds) {
    gossip.sendEntries(getForwardedPostIds);
  }

  private AnnouncementMessage reviseOwnAnnouncement(Announcement own) {
    int postId = context.getPostId();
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
    long newestNumber = context.local().getIncarnationNumber(peerId);
    if (announcement != null
        && announcement.incarnationNumber() < newestNumber
        && !Objects.equals(notifiedNumbers.put(peerId, newestNumber), newestNumber)) {
      context.sendMessage(peerId, new IncarnationNotice(newestNumber));
    }
  }

  /** Only the post itself introduces an incarnation; gossip revises it, in whichever order. */
  private void onMessage(int senderId, AnnouncementMessage message) {
    int postId = message.postId();
    if (postId == context.getPostId() || !context.getRoster().isMember(postId)) {
      return;
    }
    AnnouncementMessage held = received.get(postId);
    if (message.type() == MessageType.ANNOUNCEMENT_GOSSIP) {
      if (held == null || !held.isNewerThan(message)) {
        gossip.addEntry(message);
      }
    } else if (postId == senderId) {
      context
          .local()
          .mergeIncarnation(new Incarnation(postId, message.announcement().incarnationNumber()));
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
