package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.link.Links;

/** Sends entries and notices to every follower outside their group, without a subscription. */
final class LogForwarder {
  private final Clock clock;
  private final Links links;
  private final ClusterView view;
  private final LogServer server;
  private final LogRates rates;
  private final IntSupplier relayPredictor;

  /** By shard, the commit that {@link #announceTail} has sent last. */
  private final LogPosition[] announcedCommits;

  LogForwarder(
      Clock clock,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      LogServer server,
      LogRates rates,
      IntSupplier relayPredictor) {
    this.clock = clock;
    this.links = links;
    this.server = server;
    this.rates = rates;
    this.relayPredictor = relayPredictor;
    this.view = view;
    announcedCommits = new LogPosition[settings.getShardCount()];
    Arrays.fill(announcedCommits, LogPosition.NONE);
  }

  void forwardEntries(LogMessage.Forward message) {
    long nowMillis = clock.getMonotonicMillis();
    forEachFollower(
        view.getGrant(message.shard()), session -> session.forwardEntries(message, nowMillis));
  }

  /** Sends the notice of this post, the second standby of {@code grant}, to the followers. */
  void forwardNotice(Grant grant, LogPosition position, LogPosition commit) {
    if (!view.isRadio(view.getLocalPostId())) {
      forEachFollower(grant, session -> session.forwardNotice(grant.shard(), position, commit));
    }
  }

  private void forEachFollower(@Nullable Grant grant, Consumer<FollowerSession> action) {
    List<Integer> memberIds = grant == null ? List.of() : grant.getMemberIds();

    for (int peerId = 0; peerId < view.getRoster().posts().size(); peerId++) {
      if (peerId != view.getLocalPostId()
          && !memberIds.contains(peerId)
          && view.getRoster().isMember(peerId)
          && rates.followsLogs(peerId)
          && links.isHeard(peerId)
          && !links.isSilent(peerId)) {
        action.accept(server.openSession(peerId));
      }
    }
  }

  /**
   * Announces the last saved entries of {@code log} if this post owns it and its standby has
   * failed. The standby may have acknowledged them without sending them, and its successor needs a
   * vote.
   */
  void announceTail(ReplicatedLog log) {
    int shard = log.getShard();
    int localId = view.getLocalPostId();
    Grant grant = view.getGrant(shard);
    LogPosition announced = announcedCommits[shard];
    LogPosition commit = log.getStore().getCommit();
    if (grant == null
        || grant.owner().postId() != localId
        || !commit.isAfter(announced)
        || !hasFailed(grant.standby())) {
      return;
    }
    announcedCommits[shard] = commit;
    List<LogEntry> entries = new ArrayList<>(log.getStore().getTail(commit));
    entries.removeIf(entry -> entry.isForwarded() || !entry.end().isAfter(announced));
    LogMessage.Forward message = new LogMessage.Forward(shard, commit, List.copyOf(entries));
    if (!view.isRadio(localId)) {
      forwardEntries(message);
      return;
    }
    // A radio's uplink cannot carry a copy per post without delaying the vote.
    int relayId = relayPredictor.getAsInt();
    if (view.getRoster().isMember(relayId) && !view.hasLinkJustFallen(localId)) {
      links.sendMessage(relayId, message);
    }
  }

  private boolean hasFailed(Incarnation standby) {
    return !view.isAlive(standby)
        || view.hasLinkJustFallen(standby.postId())
        || links.isSilent(standby.postId());
  }
}
