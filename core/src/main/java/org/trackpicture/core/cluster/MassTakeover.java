package org.trackpicture.core.cluster;

import java.util.BitSet;
import java.util.List;
import org.trackpicture.core.host.TimeBase;

/**
 * The takeovers after the loss of every fast post. A few posts on their backup radios are then the
 * only members left of most groups. Their copies and votes take their whole links for seconds, and
 * any other traffic prolongs that.
 */
final class MassTakeover {
  /** A group that is not complete by then must not hold up the others. */
  private static final long TIMEOUT_MILLIS = 2L * TimeBase.TAKEOVER_BOUND_MILLIS;

  private final ClusterView view;
  private final int shardCount;
  private final BitSet busyPostIds = new BitSet();
  private long endMillis;

  MassTakeover(ClusterView view, int shardCount) {
    this.view = view;
    this.shardCount = shardCount;
  }

  void refreshPosts(long nowMillis) {
    busyPostIds.clear();
    if (view.hearsFastPost()) {
      endMillis = nowMillis + TIMEOUT_MILLIS;
      return;
    }
    // A site that is cut off continues in the groups that it has.
    if (nowMillis >= endMillis || !view.hasQuorumContact()) {
      return;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      Grant grant = view.getGrant(shard);
      List<Integer> memberIds = grant == null ? List.of() : grant.getMemberIds();
      if (!memberIds.stream().allMatch(view::isRadio)) {
        memberIds.stream().filter(view::isDegraded).forEach(busyPostIds::set);
      }
    }
  }

  /** Returns whether {@code postId} has yet to replace a fast member in one of its groups. */
  boolean isBusy(int postId) {
    return busyPostIds.get(postId);
  }

  boolean isRunning() {
    return !busyPostIds.isEmpty();
  }
}
