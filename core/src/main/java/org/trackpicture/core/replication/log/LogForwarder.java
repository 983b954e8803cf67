package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.log.RecordFormat.Kind;

/**
 * Sends entries, notices and commits to every follower outside their group, without a subscription.
 */
final class LogForwarder {
  /** With two of the longest hops, an owner's commit arrives well within the lag bound. */
  private static final long COMMIT_INTERVAL_MILLIS = TimeBase.HEARTBEAT_MILLIS;

  /** What this post has sent as a member of one shard. */
  private static final class ShardState {
    private LogPosition announcedCommit = LogPosition.NONE;
    private long nextCommitMillis = Long.MIN_VALUE;
    private LogPosition tailEnd = LogPosition.NONE;
    private int noticedEpoch;
    private long firstNoticeMillis;
  }

  private final Clock clock;
  private final Links links;
  private final ClusterView view;
  private final LogServer server;
  private final LogRates rates;
  private final IntSupplier relayPredictor;

  private final ShardState[] states;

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
    states = new ShardState[settings.getShardCount()];
    Arrays.setAll(states, shard -> new ShardState());
  }

  void forwardEntries(LogMessage.Forward message) {
    long nowMillis = clock.getMonotonicMillis();
    forEachFollower(
        selectOutsiders(view.getGrant(message.shard())),
        session -> session.forwardEntries(message, nowMillis));
  }

  /** Returns the post that sends the entries of {@code grant}, unless a forwarder does. */
  static int getSenderId(Grant grant, ClusterView view) {
    return (view.isRadio(grant.owner().postId()) ? grant.standby() : grant.owner()).postId();
  }

  /**
   * Sends the notice of this post, the second standby of {@code grant}. It also sends its {@code
   * commit}, so a loss on the path from the other standby delays a follower by one hop between
   * them, and not until the retransmission.
   */
  void forwardSecondNotice(Grant grant, LogPosition position, LogPosition commit) {
    forwardPosition(Kind.SECOND_NOTICE, grant.shard(), position, selectOutsiders(grant));
    if (commit.epoch() == position.epoch()) {
      forwardPosition(Kind.EARLY_COMMIT, grant.shard(), commit, selectOutsiders(grant));
    }
  }

  /**
   * Sends the notice of this post, the first standby of {@code grant}, to the followers whose
   * subscriptions are still on their way after the start of the epoch.
   */
  void forwardFirstNotice(Grant grant, LogPosition position, boolean isOneOfTwo) {
    ShardState state = states[grant.shard()];
    long nowMillis = clock.getMonotonicMillis();
    if (state.noticedEpoch != grant.epoch()) {
      state.noticedEpoch = grant.epoch();
      state.firstNoticeMillis = nowMillis;
    }
    if (nowMillis - state.firstNoticeMillis < TimeBase.VOTE_BOUND_MILLIS) {
      forwardPosition(
          isOneOfTwo ? Kind.FIRST_NOTICE : Kind.EARLY_COMMIT,
          grant.shard(),
          position,
          selectOutsiders(grant).and(id -> !server.hasSubscription(id, grant.shard())));
    }
  }

  private void forwardPosition(
      Kind kind, int shard, LogPosition position, IntPredicate isReceiver) {
    if (!view.isRadio(view.getLocalPostId())) {
      forEachFollower(isReceiver, session -> session.forwardPosition(kind, shard, position));
    }
  }

  private static IntPredicate selectOutsiders(@Nullable Grant grant) {
    List<Integer> memberIds = grant == null ? List.of() : grant.getMemberIds();
    return postId -> !memberIds.contains(postId);
  }

  /** An overdue peer still gets its copy, because this post may be the one that hears nothing. */
  private void forEachFollower(IntPredicate isReceiver, Consumer<FollowerSession> action) {

    for (int peerId = 0; peerId < view.getRoster().posts().size(); peerId++) {
      if (peerId != view.getLocalPostId()
          && isReceiver.test(peerId)
          && view.getRoster().isMember(peerId)
          && rates.followsLogs(peerId)
          && links.isHeard(peerId)
          && !links.isSuspected(peerId)) {
        action.accept(server.openSession(peerId));
      }
    }
  }

  /**
   * Announces the commit of {@code log}: an owner to every follower, and a second standby to the
   * other members. A post that misses a notice, because of a cut or its standby's loss, then needs
   * neither a subscription nor the next epoch.
   */
  void announceCommit(ReplicatedLog log, long nowMillis) {
    int shard = log.getShard();
    Grant grant = view.getGrant(shard);
    ShardState state = states[shard];
    LogPosition commit = log.getStore().getCommit();
    if (grant == null) {
      return;
    }
    boolean isOwner = grant.owner().postId() == view.getLocalPostId();
    boolean isSecondStandby =
        grant.standbys().size() > 1 && grant.getLastStandby().postId() == view.getLocalPostId();
    if (isOwner && commit.isAfter(state.tailEnd) && hasFailed(grant.standby())) {
      announceTail(log, state.tailEnd, commit);
      state.tailEnd = commit;
    } else if ((isOwner || isSecondStandby)
        && commit.isAfter(state.announcedCommit)
        && nowMillis >= state.nextCommitMillis) {
      forwardPosition(
          Kind.EARLY_COMMIT, shard, commit, id -> isOwner || grant.getMemberIds().contains(id));
    } else {
      return;
    }
    state.announcedCommit = commit;
    state.nextCommitMillis = nowMillis + COMMIT_INTERVAL_MILLIS;
  }

  /** The failed standby may have acknowledged entries without sending them. */
  private void announceTail(ReplicatedLog log, LogPosition announced, LogPosition commit) {
    int shard = log.getShard();
    int localId = view.getLocalPostId();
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
