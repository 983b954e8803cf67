package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;

/**
 * Spreads announcements from neighbour to neighbour. They change after every loss, and a radio that
 * sent each change to every post would pay for the size of the roster.
 */
final class AnnouncementGossip {
  /** Other posts' entries may take this much of the uplink, which limits only a hub of radios. */
  private static final double LINK_FRACTION = 0.05;

  private static final long MAX_BURST_MILLIS = 1_000;
  private static final int ENTRY_BITS = 300;

  private final Clock clock;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final Map<Integer, AnnouncementMessage> entriesByPost = new HashMap<>();
  private final BitSet entryPostIds = new BitSet();

  /** By neighbour, the posts whose current entry it was sent. */
  private final Map<Integer, BitSet> sentPostIds = new HashMap<>();

  private double busyUntilMillis;

  AnnouncementGossip(Clock clock, Links links, Messenger messenger, LocalPost localPost) {
    this.clock = clock;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    messenger.subscribeToSessionResets(sentPostIds::remove);
  }

  @Nullable AnnouncementMessage getEntry(int postId) {
    return entriesByPost.get(postId);
  }

  /** Keeps {@code message} for forwarding, unless a newer one of its post is held. */
  void addEntry(AnnouncementMessage message) {
    AnnouncementMessage held = entriesByPost.get(message.postId());
    if (held == null || message.isNewerThan(held)) {
      entriesByPost.put(message.postId(), message);
      entryPostIds.set(message.postId());
      sentPostIds.values().forEach(postIds -> postIds.clear(message.postId()));
    }
  }

  /** Sends each peer the entries that it lacks among those of {@code getForwardedPostIds}. */
  void sendEntries(IntFunction<BitSet> getForwardedPostIds) {
    long nowMillis = clock.getMonotonicMillis();
    if (entriesByPost.isEmpty()) {
      return;
    }
    for (int peerId : localPost.getPeerIds()) {
      BitSet sentIds = sentPostIds.computeIfAbsent(peerId, unused -> new BitSet());
      BitSet dueIds = getForwardedPostIds.apply(peerId);
      dueIds.and(entryPostIds);
      dueIds.andNot(sentIds);
      if (busyUntilMillis > nowMillis + MAX_BURST_MILLIS) {
        dueIds.clear(0, localPost.getPostId());
        dueIds.clear(localPost.getPostId() + 1, localPost.getRoster().posts().size());
      }
      busyUntilMillis =
          Math.max(busyUntilMillis, (double) nowMillis)
              + dueIds.cardinality() * ENTRY_BITS / (LINK_FRACTION * links.getMeasuredKbps());
      sentIds.or(dueIds);
      for (int postId = dueIds.nextSetBit(0); postId >= 0; postId = dueIds.nextSetBit(postId + 1)) {
        AnnouncementMessage entry = Objects.requireNonNull(entriesByPost.get(postId));
        // Takeovers wait for this entry, and only control messages go to a silent peer.
        if (postId == localPost.getPostId() && entry.announcement().measurements().impaired()) {
          messenger.sendMessage(peerId, entry);
        } else {
          messenger.sendDeferredMessage(peerId, entry);
        }
      }
    }
  }
}
