package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Spreads changes of a post's relay, lag and measurements from neighbour to neighbour. They follow
 * every loss, and a radio that sent them to each post would pay for the size of the roster.
 */
final class AnnouncementGossip {
  /** Other posts' entries may take this much of the uplink, which limits only a hub of radios. */
  private static final double LINK_FRACTION = 0.05;

  private static final long MAX_BURST_MILLIS = 1_000;
  private static final int ENTRY_BITS = 300;

  private final PostContext context;
  private final Map<Integer, AnnouncementMessage> entriesByPost = new HashMap<>();
  private final BitSet entryPostIds = new BitSet();

  /** By neighbour, the posts whose current entry it was sent. */
  private final Map<Integer, BitSet> sentPostIds = new HashMap<>();

  private double busyUntilMillis;

  AnnouncementGossip(PostContext context) {
    this.context = context;
    context.messenger().subscribeToSessionResets(sentPostIds::remove);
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

  /** Removes the entry that {@code directMessage} supersedes: its post tells everyone itself. */
  void removeOlderEntry(AnnouncementMessage directMessage) {
    AnnouncementMessage held = entriesByPost.get(directMessage.postId());
    if (held != null && directMessage.isNewerThan(held)) {
      entriesByPost.remove(held.postId());
      entryPostIds.clear(held.postId());
    }
  }

  /** Sends each peer the entries that it lacks among those of {@code getForwardedPostIds}. */
  void sendEntries(IntFunction<BitSet> getForwardedPostIds) {
    long nowMillis = context.getNowMillis();
    if (entriesByPost.isEmpty()) {
      return;
    }
    for (int peerId : context.getPeerIds()) {
      BitSet sentIds = sentPostIds.computeIfAbsent(peerId, unused -> new BitSet());
      BitSet dueIds = getForwardedPostIds.apply(peerId);
      dueIds.and(entryPostIds);
      dueIds.andNot(sentIds);
      if (busyUntilMillis > nowMillis + MAX_BURST_MILLIS) {
        dueIds.clear(0, context.getPostId());
        dueIds.clear(context.getPostId() + 1, context.getRoster().posts().size());
      }
      busyUntilMillis =
          Math.max(busyUntilMillis, (double) nowMillis)
              + dueIds.cardinality()
                  * ENTRY_BITS
                  / (LINK_FRACTION * context.links().getMeasuredKbps());
      sentIds.or(dueIds);
      for (int postId = dueIds.nextSetBit(0); postId >= 0; postId = dueIds.nextSetBit(postId + 1)) {
        context
            .messenger()
            .sendDeferredMessage(peerId, Objects.requireNonNull(entriesByPost.get(postId)));
      }
    }
  }
}
