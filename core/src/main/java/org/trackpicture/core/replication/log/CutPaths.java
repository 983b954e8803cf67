package org.trackpicture.core.replication.log;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.SourceMonitor;

/**
 * The fast peers with which this post has lost contact, although it hears most others. Such a peer
 * is lost, or the path to it is cut. Only a third post can tell which, so a subscription names
 * them.
 */
final class CutPaths {
  /** Two heartbeats are missing. The link layer needs more for a peer that is no source. */
  private static final long MAX_GAP_MILLIS =
      2 * TimeBase.HEARTBEAT_MILLIS + TimeBase.REFRESH_INTERVAL_MILLIS;

  private final Links links;
  private final ClusterView view;
  private final BitSet cutIds = new BitSet();

  /** A detour delivers single datagrams long before it is reliable, so a cut ends only then. */
  private final Map<Integer, Long> endMillisByPeer = new HashMap<>();

  CutPaths(Links links, ClusterView view) {
    this.links = links;
    this.view = view;
  }

  void refreshPaths(long nowMillis) {
    cutIds.clear();
    int heardCount = 0;
    int reachableCutCount = 0;
    for (int peerId = 0; peerId < view.getRoster().posts().size(); peerId++) {
      if (peerId == view.getLocalPostId()
          || !view.getRoster().isMember(peerId)
          || view.hasRadioEnd(peerId)) {
        continue;
      }
      // A peer that does not hear this post stops sending entries to it.
      if (links.isSilent(peerId)
          || links.isUnheardBy(peerId)
          || nowMillis - links.getLastHeardMillis(peerId) > MAX_GAP_MILLIS) {
        cutIds.set(peerId);
        reachableCutCount += view.isReachable(peerId) ? 1 : 0;
      } else {
        heardCount++;
      }
    }
    if (heardCount == 0 || heardCount < reachableCutCount) {
      // The fault is on this post's own link, which no other source can bypass.
      cutIds.clear();
      endMillisByPeer.clear();
    }
    endMillisByPeer.values().removeIf(endMillis -> endMillis <= nowMillis);
    cutIds.stream()
        .filter(
            id ->
                view.isReachable(id) && (links.isSuspected(id) || endMillisByPeer.containsKey(id)))
        .forEach(id -> endMillisByPeer.put(id, nowMillis + SourceMonitor.SOURCE_TRIAL_MILLIS));
    endMillisByPeer.keySet().forEach(cutIds::set);
  }

  boolean isCut(int peerId) {
    return cutIds.get(peerId);
  }

  /** Returns whether nothing is expected from {@code peerId}, whatever the cause. */
  boolean isSilent(int peerId) {
    return isCut(peerId) || links.isSilent(peerId);
  }

  List<Integer> findCutMemberIds(Grant grant) {
    return cutIds.isEmpty()
        ? List.of()
        : grant.getMemberIds().stream().filter(this::isCut).toList();
  }
}
