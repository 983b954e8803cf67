package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Workers;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.wire.ByteReader;

/**
 * Replicates one encoded log per shard among the posts with fast links. Any post serves the entries
 * that it holds, and applies an entry only once it knows that the entry is saved.
 */
public final class LogReplication {
  private final Clock clock;
  private final Counters counters;
  private final Links links;
  private final ClusterView view;
  private final List<ReplicatedLog> logs;
  private final ApplyQueue applyQueue = new ApplyQueue();
  private final LogFollower follower;
  private final LogServer server;
  private final LogRates rates;
  private final ForwarderSelector forwarderSelector;
  private final LogForwarder forwarder;
  private final ReplicaAudit audit;

  /**
   * {@code relayPredictor} names the post that forwards for this one while it is a radio, or -1.
   */
  public LogReplication(
      Clock clock,
      Counters counters,
      Links links,
      ClusterView view,
      LogFactory factory,
      RandomGenerator random,
      Replica replica,
      IntSupplier relayPredictor) {
    this.clock = clock;
    this.counters = counters;
    this.links = links;
    this.view = view;
    logs =
        IntStream.range(0, replica.getShardCount())
            .mapToObj(shard -> factory.createReplicatedLog(shard))
            .toList();
    follower = factory.createLogFollower(logs, applyQueue, random.nextInt(1 << 16));
    server = factory.createLogServer();
    rates = new LogRates(view, logs);
    forwarderSelector = factory.createForwarderSelector(rates);
    forwarder = factory.createLogForwarder(server, rates, relayPredictor);
    audit = factory.createReplicaAudit(logs);
  }

  /**
   * Keeps the new {@code entries} of the owner of {@code grant}, and passes some to forwarders.
   * That needs no sync, since no post shows them before their commit. Returns them for the standby.
   */
  public List<LogEntry> appendEntries(Grant grant, List<LogEntry> entries) {
    List<LogEntry> markedEntries = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      int senderId = forwarderSelector.selectSender(grant, entry.getByteCount());
      LogEntry marked = senderId == grant.standby().postId() ? entry : entry.markForwarded();
      if (marked.isForwarded()) {
        links.sendMessage(
            senderId, new LogMessage.Forward(grant.shard(), LogPosition.NONE, List.of(marked)));
      }
      markedEntries.add(marked);
      counters
          .getCounter("picture_states_encoded")
          .add(entry.end().index() - entry.previous().index());
    }
    addEntries(grant.shard(), markedEntries);
    return markedEntries;
  }

  /** Keeps {@code entries}, which need not be saved. */
  public void addEntries(int shard, List<LogEntry> entries) {
    entries.forEach(logs.get(shard)::addEntry);
  }

  /** Returns the entries up to {@code end} that the first standby of {@code grant} must serve. */
  public List<LogEntry> getTail(Grant grant, LogPosition end) {
    int localId = view.getLocalPostId();
    // The entries serve only followers, and would delay the start of an epoch among radios.
    boolean hasFollower =
        IntStream.range(0, view.getRoster().posts().size())
            .anyMatch(
                postId ->
                    postId != localId
                        && view.isReachable(postId)
                        && !view.isSuspectedBy(postId, localId)
                        && isFollower(postId));
    return hasFollower ? logs.get(grant.shard()).getStore().getTail(end) : List.of();
  }

  /**
   * Passes on the notice that this post has given as standby {@code standbyIndex} of {@code grant}.
   * With two standbys each follower computes the commit itself, which saves a hop.
   */
  public void publishNotice(Grant grant, int standbyIndex, LogPosition position) {
    ReplicatedLog log = logs.get(grant.shard());
    if (standbyIndex == 0) {
      log.setOwnNotice(position, grant.standbys().size() > 1);
    } else {
      forwarder.forwardNotice(grant, position);
    }
  }

  /** Returns the index of this post's last notice as the first standby of {@code shard}. */
  public long getOwnNoticeIndex(int shard) {
    return logs.get(shard).getOwnNotice().index();
  }

  /** See {@link ReplicatedLog#confirmOwnNotice}. */
  public void confirmOwnNotice(int shard, long untilMillis) {
    logs.get(shard).confirmOwnNotice(untilMillis);
  }

  /** Returns the median round trip to the posts that follow the logs, or 0. */
  public long getFollowerRoundTripMillis() {
    return forwarderSelector.getMedianRoundTripMillis();
  }

  /** Returns whether the link of {@code postId} can carry the logs. */
  public boolean isFollower(int postId) {
    return rates.followsLogs(postId);
  }

  /** Records that {@code position} is saved, and returns whether the log has reached it. */
  public boolean commitEntries(int shard, LogPosition position) {
    ReplicatedLog log = logs.get(shard);
    log.getStore().markSaved(position);
    if (isFollowing() || !log.isFedByLocalMember()) {
      log.applySavedEntries();
    }
    return !position.isAfter(log.getPosition());
  }

  /** Restarts the log at the {@code start} of the epoch that this post has installed as standby. */
  public void resetLog(int shard, LogPosition start, long versionFloor, LogReader reader) {
    logs.get(shard).resetLog(start, versionFloor, reader);
  }

  /** Returns whether this post's link can carry the logs. Otherwise it needs compacted streams. */
  public boolean isFollowing() {
    return rates.followsLogs(view.getLocalPostId());
  }

  /** Processes a message whose {@code type} has been read from {@code reader}. */
  public void onMessage(int peerId, PictureMessage.Type type, ByteReader reader) {
    if (type == PictureMessage.Type.LOG_RECORDS) {
      follower.onRecords(peerId, reader);
      return;
    }
    LogMessage message = LogMessage.TABLE.readMessage(type, reader, logs.size());
    ReplicatedLog log = logs.get(message.shard());
    if (message instanceof LogMessage.Forward forward) {
      forwarder.forwardEntries(peerId, forward);
      addEntries(forward.shard(), forward.entries());
      log.getStore().markSaved(forward.commit());
      applyQueue.addLog(log);
    } else if (message instanceof LogMessage.Subscribe subscribe) {
      server.openSession(peerId).addSubscription(log, subscribe);
    } else if (message instanceof LogMessage.Fetch fetch) {
      server
          .openSession(peerId)
          .findProgress(fetch.shard())
          .ifPresent(progress -> progress.addFetch(fetch.range()));
    } else if (message instanceof LogMessage.SnapshotHeader header) {
      follower.onSnapshotHeader(peerId, header);
    } else if (message instanceof LogMessage.SnapshotStates part) {
      follower.onSnapshotStates(peerId, part);
    } else {
      server.openSession(peerId).removeSubscription(message.shard());
    }
  }

  /** Notes that this post has voted for {@code proposal}. */
  public void onProposal(Grant proposal) {
    follower.onProposal(proposal);
  }

  public void onSessionReset(int peerId) {
    server.removeSessions(otherId -> otherId == peerId);
    follower.onSessionReset(peerId);
  }

  /** {@code isStreamSubscriber} accepts the peers that take a compacted stream from this post. */
  public void setStreamSubscribers(IntPredicate isStreamSubscriber) {
    rates.setStreamSubscribers(isStreamSubscriber);
  }

  public void setWorkers(Workers workers) {
    applyQueue.setWorkers(workers);
  }

  /** Applies received entries for one time slice. */
  public void applyReceivedEntries() {
    applyQueue.applyEntries(clock);
  }

  /** Follows changes of grants, reachability and rates. */
  public void runDueTasks(long nowMillis) {
    if (rates.trySample(nowMillis)) {
      forwarderSelector.updateLoads();
      server.retainEntries(peerId -> links.isHeard(peerId) && rates.followsLogs(peerId), nowMillis);
      logs.forEach(log -> log.discardOldEntries(nowMillis));
    }
    server.removeSessions(peerId -> !view.getRoster().isMember(peerId));
    follower.runDueTasks(isFollowing(), nowMillis);
    logs.forEach(forwarder::announceTail);
    audit.runDueTasks(nowMillis);
  }

  public void sendDueMessages(long nowMillis) {
    server.sendDueMessages(nowMillis);
  }
}
