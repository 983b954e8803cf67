package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.wire.ByteReader;

/**
 * Replicates one encoded log per shard among the posts with fast links. The owner sends each entry
 * to all of them while the standbys sync it. Any post serves the entries that it holds, and applies
 * an entry only once it knows that the entry is saved.
 */
public final class LogReplication {
  private final Clock clock;
  private final Counters counters;
  private final Links links;
  private final ClusterView view;
  private final List<ReplicatedLog> logs;
  private final ApplyQueue applyQueue;
  private final LogFollower follower;
  private final LogServer server;
  private final LogRates rates;
  private final ForwarderSelector forwarderSelector;
  private final LogForwarder forwarder;
  private final ReplicaAudit audit;
  private boolean isCongested;

  /**
   * {@code relayPredictor} names the post that forwards for this one while it is a radio, or -1.
   */
  public LogReplication(
      Clock clock,
      Background background,
      RandomGenerator random,
      Counters counters,
      ClusterSettings settings,
      Links links,
      ClusterView view,
      SourceMonitor sourceMonitor,
      Replica replica,
      IntSupplier relayPredictor) {
    this.clock = clock;
    this.counters = counters;
    this.links = links;
    this.view = view;
    applyQueue = new ApplyQueue(background);
    logs =
        IntStream.range(0, replica.getShardCount())
            .mapToObj(shard -> new ReplicatedLog(clock, counters, settings, view, replica, shard))
            .toList();
    follower =
        new LogFollower(
            clock,
            background,
            counters,
            settings,
            links,
            view,
            sourceMonitor,
            replica,
            logs,
            applyQueue,
            random.nextInt(1 << 16));
    server =
        new LogServer(
            clock,
            peerId ->
                new FollowerSession(clock, counters, settings, links, view, background, peerId));
    rates = new LogRates(view, logs);
    forwarderSelector = new ForwarderSelector(settings, links, view, rates);
    forwarder = new LogForwarder(clock, settings, links, view, server, rates, relayPredictor);
    audit = new ReplicaAudit(counters, replica, logs);
  }

  /**
   * Keeps the new {@code entries} of the owner of {@code grant}, and sends them to the followers,
   * or to a forwarder. That needs no sync, since no post shows them before their commit. Returns
   * them for the standbys.
   */
  public List<LogEntry> appendEntries(Grant grant, List<LogEntry> entries) {
    List<LogEntry> markedEntries = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      int standbyId = grant.standby().postId();
      int senderId =
          isFollowing() ? forwarderSelector.selectSender(grant, entry.getByteCount()) : standbyId;
      markedEntries.add(
          senderId == standbyId ? entry : forwardEntry(grant.shard(), entry, senderId));
      counters
          .getCounter("picture_states_encoded")
          .add(entry.end().index() - entry.previous().index());
    }
    addEntries(grant.shard(), markedEntries);
    return markedEntries;
  }

  public List<LogPreview> createPreviews(
      Precision precision, Replica replica, Previews previews, Previews.Listener listener) {
    return logs.stream()
        .map(log -> new LogPreview(precision, view, replica, log, previews, listener))
        .toList();
  }

  private LogEntry forwardEntry(int shard, LogEntry entry, int senderId) {
    LogEntry marked = entry.markForwarded();
    LogMessage.Forward message = new LogMessage.Forward(shard, LogPosition.NONE, List.of(marked));
    if (senderId == view.getLocalPostId()) {
      forwarder.forwardEntries(message);
    } else {
      links.sendMessage(senderId, message);
    }
    return marked;
  }

  /**
   * Keeps {@code entries}, which need not be saved. The first standby sends the followers those
   * that the owner could not, for example as a radio.
   */
  public void addEntries(int shard, List<LogEntry> entries) {
    Grant grant = view.getGrant(shard);
    int localId = view.getLocalPostId();
    boolean isSender = grant != null && grant.standby().postId() == localId && isFollowing();
    for (LogEntry entry : entries) {
      logs.get(shard)
          .getStore()
          .addEntry(
              isSender && !entry.isForwarded() ? forwardEntry(shard, entry, localId) : entry,
              clock.getMonotonicMillis());
    }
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
   * If it {@code isOneOfTwo}, each follower computes the commit itself, which saves a hop.
   */
  public void publishNotice(
      Grant grant, int standbyIndex, LogPosition position, boolean isOneOfTwo) {
    if (standbyIndex == 0) {
      logs.get(grant.shard()).setOwnNotice(position, isOneOfTwo);
      forwarder.forwardFirstNotice(grant, position, isOneOfTwo);
    } else {
      forwarder.forwardSecondNotice(
          grant, position, logs.get(grant.shard()).getStore().getCommit());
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

  /** Returns whether this post's entries queue for so long that it must refuse new reports. */
  public boolean isCongested() {
    return isCongested;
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

  public static boolean isLogMessage(int type) {
    return type == LogMessage.RECORDS_TYPE || LogMessage.TABLE.containsType(type);
  }

  /** Processes a message whose {@code type} has been read from {@code reader}. */
  public void onMessage(int peerId, int type, ByteReader reader) {
    if (type == LogMessage.RECORDS_TYPE) {
      follower.onRecords(peerId, reader);
      return;
    }
    LogMessage message = LogMessage.TABLE.readMessage(type, reader, logs.size());
    ReplicatedLog log = logs.get(message.shard());
    if (message instanceof LogMessage.Forward forward) {
      forwarder.forwardEntries(forward);
      counters.getCounter("picture_entries_forwarded").add(forward.entries().size());
      addEntries(forward.shard(), forward.entries());
      log.getStore().markSaved(forward.commit());
      applyQueue.addLog(log);
    } else if (message instanceof LogMessage.Subscribe subscribe) {
      server.openSession(peerId).addSubscription(log, subscribe, clock.getMonotonicMillis());
    } else if (message instanceof LogMessage.Fetch fetch) {
      server
          .openSession(peerId)
          .findProgress(fetch.shard())
          .ifPresent(progress -> progress.addFetch(fetch));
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

  /** Applies received entries for one time slice. */
  public void applyReceivedEntries() {
    applyQueue.applyEntries(clock);
  }

  /** Follows changes of grants, reachability and rates. */
  public void runDueTasks(long nowMillis) {
    if (rates.trySample(applyQueue.hasBacklog(), nowMillis)) {
      forwarderSelector.updateLoads();
      server.retainEntries(peerId -> links.isHeard(peerId) && rates.followsLogs(peerId), nowMillis);
      logs.forEach(log -> log.discardOldEntries(nowMillis));
    }
    server.removeSessions(peerId -> !view.getRoster().isMember(peerId));
    isCongested = server.isCongested();
    follower.runDueTasks(isFollowing(), nowMillis);
    for (ReplicatedLog log : logs) {
      log.recordSender();
      forwarder.announceCommit(log, nowMillis);
    }
    audit.runDueTasks(nowMillis);
  }

  public void sendDueMessages(long nowMillis) {
    server.sendDueMessages(nowMillis);
  }
}
