package org.trackpicture.core.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.messaging.MessageType;

/** Exchanges each post's {@link Announcement} with all others. */
public final class Announcements {
  /** A post whose link is slower than this takes a relay and sheds its pool and standby roles. */
  private static final int RADIO_LIMIT_KBPS = 1_000;

  private final PostContext context;
  private final Map<Integer, Announcement> received = new HashMap<>();
  private final Map<Integer, Announcement> sent = new HashMap<>();
  private final Map<Integer, Long> notifiedNumbers = new HashMap<>();

  public Announcements(PostContext context) {
    this.context = context;
    context
        .messenger()
        .registerHandler(MessageType.ANNOUNCEMENT, Announcement::readFrom, this::onAnnouncement);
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
              sent.remove(peerId);
              notifiedNumbers.remove(peerId);
            });
  }

  public static boolean isRadioRate(int linkKbps) {
    return linkKbps < RADIO_LIMIT_KBPS;
  }

  /** Returns the announcement of the newest known incarnation of {@code postId}, if any. */
  public @Nullable Announcement getAnnouncement(int postId) {
    Announcement announcement = received.get(postId);
    return announcement != null
            && announcement.incarnationNumber() == context.local().getIncarnationNumber(postId)
        ? announcement
        : null;
  }

  public int getLinkKbps(int postId) {
    Announcement announcement = received.get(postId);
    return announcement != null
        ? announcement.linkKbps()
        : context.getRoster().getPost(postId).linkKbps();
  }

  /** Sends {@code own} to each peer that lacks it. Changes wait until the peer is reachable. */
  public void publishAnnouncement(Announcement own, IntPredicate isReachable) {
    received.put(context.getPostId(), own);
    for (int peerId : context.getPeerIds()) {
      Announcement previous = sent.get(peerId);
      if (previous == null || (!previous.equals(own) && isReachable.test(peerId))) {
        sent.put(peerId, own);
        context.sendMessage(peerId, own);
      }
      notifyIfSuperseded(peerId);
    }
  }

  /**
   * Every post ignores a superseded process, which would otherwise never learn that it must halt.
   */
  private void notifyIfSuperseded(int peerId) {
    Announcement announcement = received.get(peerId);
    long newestNumber = context.local().getIncarnationNumber(peerId);
    if (announcement != null
        && announcement.incarnationNumber() < newestNumber
        && !Objects.equals(notifiedNumbers.put(peerId, newestNumber), newestNumber)) {
      context.sendMessage(peerId, new IncarnationNotice(newestNumber));
    }
  }

  private void onAnnouncement(int senderId, Announcement announcement) {
    context.local().mergeIncarnation(new Incarnation(senderId, announcement.incarnationNumber()));
    received.put(senderId, announcement);
  }
}
