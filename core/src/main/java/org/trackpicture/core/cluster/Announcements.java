package org.trackpicture.core.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/**
 * Exchanges each post's {@link Announcement} with all others. {@link AnnouncementGossip} spreads
 * every change. A post also tells each peer directly, in a new session and when its eligibility for
 * roles changes. Where either is a radio, it takes the peers in turn, because a radio's link cannot
 * carry the handshakes and acknowledgements of a whole roster at once.
 */
public final class Announcements {
  /** A post whose link is slower than this takes a relay and sheds its pool and standby roles. */
  private static final int RADIO_LIMIT_KBPS = 1_000;

  /** One contact costs each end about 6 kbit, and a radio gets as many as it makes. */
  private static final long CONTACT_INTERVAL_MILLIS = 250;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  final AnnouncementGossip gossip;
  final DuplicateProcessDetector duplicateDetector;
  private final Map<Integer, AnnouncementMessage> received = new HashMap<>();
  private final Map<Integer, Long> sentRevisions = new HashMap<>();
  private final Map<Integer, Long> notifiedNumbers = new HashMap<>();

  /** By peer, the incarnation number that it has announced in the present session. */
  private final Map<Integer, Long> sessionNumbers = new HashMap<>();

  private final Map<Integer, Long> sessionDatagramCounts = new HashMap<>();
  private final Interval contactInterval = new Interval();
  private int contactCount;

  /** The newest own revision that every peer gets directly. */
  private long directRevision;

  public Announcements(Clock clock, Links links, Messenger messenger, LocalPost localPost) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    gossip = new AnnouncementGossip(clock, links, messenger, localPost);
    messenger.registerHandler(AnnouncementMessage.class, this::onMessage);
    duplicateDetector = new DuplicateProcessDetector(clock, localPost);
    messenger.registerHandler(IncarnationNotice.class, duplicateDetector::onNotice);
    messenger.subscribeToSessionResets(
        peerId -> {
          // Gossip can already have brought the announcement of the peer's next run.
          Announcement held = findReceived(peerId);
          Long number = sessionNumbers.remove(peerId);
          if (held != null && Objects.equals(number, held.incarnationNumber())) {
            received.remove(peerId);
          }

          sentRevisions.remove(peerId);
          notifiedNumbers.remove(peerId);
          duplicateDetector.recordMissingSession(peerId);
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
        : Math.min(localPost.getRoster().getPost(postId).linkKbps(), links.getPeerKbps(postId));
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

  /** See {@link ClusterView#hasSessionWith}. */
  boolean hasSessionWith(Incarnation incarnation) {
    return Objects.equals(sessionNumbers.get(incarnation.postId()), incarnation.number())
        && localPost.isNewest(incarnation);
  }

  /** Sends {@code own} to each peer that lacks it. Changes wait until the peer is reachable. */
  public void publishAnnouncement(Announcement own, IntPredicate isReachable) {
    AnnouncementMessage message = reviseOwnAnnouncement(own);
    int contactId = selectNextContact();
    duplicateDetector.runDueTasks();
    for (int peerId : localPost.getPeerIds()) {
      Long sessionNumber = sessionNumbers.get(peerId);
      long datagramCount = links.getSessionDatagramCount(peerId);
      if (sessionNumber == null) {
        duplicateDetector.recordMissingSession(peerId);
      } else if (!Objects.equals(sessionDatagramCounts.put(peerId, datagramCount), datagramCount)) {
        duplicateDetector.recordContact(peerId, sessionNumber, 0);
      }

      Long sentRevision = sentRevisions.get(peerId);
      boolean isContactDue =
          (isRadio(peerId) || isRadio(localPost.getPostId()))
              ? peerId == contactId && isReachable.test(peerId)
              : sentRevision == null || isReachable.test(peerId);
      if (isContactDue || links.isHeard(peerId) || peerId == own.relayId()) {
        if (sentRevision == null || sentRevision < directRevision) {
          sentRevisions.put(peerId, message.revision());
          messenger.sendToMember(peerId, message);
        }
        notifyIfSuperseded(peerId);
      }
    }
  }

  /**
   * Returns the peer whose turn begins, or -1. Posts that start together begin at different peers.
   */
  private int selectNextContact() {
    return contactInterval.isDue(clock.getMonotonicMillis(), CONTACT_INTERVAL_MILLIS)
        ? Math.floorMod(
            localPost.getPostId() + ++contactCount, localPost.getRoster().posts().size())
        : -1;
  }

  private AnnouncementMessage reviseOwnAnnouncement(Announcement own) {
    int postId = localPost.getPostId();
    AnnouncementMessage previous = received.get(postId);
    if (previous != null && previous.announcement().equals(own)) {
      return previous;
    }
    long revision = previous == null ? 0 : previous.revision() + 1;
    AnnouncementMessage message =
        new AnnouncementMessage(
            false, postId, revision, own, duplicateDetector.getPriorUptimeMillis());
    received.put(postId, message);
    gossip.addEntry(new AnnouncementMessage(true, postId, revision, own, 0));
    if (previous == null || !previous.announcement().hasSameEligibility(own)) {
      directRevision = revision;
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
    long newestNumber = localPost.getIncarnationNumber(peerId);
    if (sessionNumbers.getOrDefault(peerId, newestNumber) < newestNumber
        && !Objects.equals(notifiedNumbers.put(peerId, newestNumber), newestNumber)) {
      messenger.sendToMember(peerId, duplicateDetector.createNotice(peerId));
    }
  }

  /**
   * The post itself can announce a lower incarnation number, after a restart with a wrong clock.
   */
  private void onMessage(int senderId, AnnouncementMessage message) {
    int postId = message.postId();
    if (postId == localPost.getPostId() || !localPost.getRoster().isMember(postId)) {
      return;
    }
    long number = message.announcement().incarnationNumber();
    localPost.mergeIncarnation(new Incarnation(postId, number));
    if (message.isGossip()) {
      gossip.addEntry(message);
      received.merge(postId, message, (held, unused) -> message.isNewerThan(held) ? message : held);
    } else if (postId == senderId) {
      sessionNumbers.put(postId, number);
      duplicateDetector.recordContact(postId, number, message.priorUptimeMillis());
      AnnouncementMessage entry = gossip.getEntry(postId);
      boolean isRevised =
          entry != null && entry.isOfSameIncarnation(message) && entry.isNewerThan(message);
      received.put(postId, isRevised ? entry : message);
    }
  }
}
