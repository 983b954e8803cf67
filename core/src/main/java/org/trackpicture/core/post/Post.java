package org.trackpicture.core.post;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.Workers;
import org.trackpicture.core.ingress.ForwardReceiver;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.LinkLayer;
import org.trackpicture.core.link.LinkListener;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.Ownership;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteReader;

/**
 * One post's whole protocol, single-threaded and deterministic. The host calls {@link #runDueTasks}
 * after each batch of inputs, and at least every 5 ms.
 */
public final class Post {
  private static final long REFRESH_INTERVAL_MILLIS = 50;
  private static final RecordType[] RECORD_TYPES = RecordType.values();

  private final PostHost host;
  private final LinkLayer links;
  private final PostContext context;
  private final GrantTable grants;
  private final Membership membership;
  private final Consensus consensus;
  private final Ingress ingress;
  private final Dissemination dissemination;
  private final PictureInbox pictureInbox;
  private final Ownership ownership;
  private final Administration administration;
  private final StatusReporter statusReporter;
  private final Interval refreshInterval = new Interval();
  private boolean restored;
  private boolean hasLinksToClose;
  private boolean halted;

  /**
   * Creates a post that holds no role and shows nothing until it has caught up.
   *
   * @param initialRoster the configured roster, which a newer stored or learned one replaces
   * @param linkKbps upper bound of this post's present link rate
   * @param storedRecords what {@link Storage} recovered, in order; empty for a new disk
   */
  public Post(
      PostHost host,
      ClusterSettings settings,
      Roster initialRoster,
      int localPostId,
      int linkKbps,
      List<byte[]> storedRecords) {
    this.host = host;
    Counters counters = new Counters();
    links =
        new LinkLayer(
            host.clock(),
            host.random(),
            host.network(),
            counters,
            initialRoster,
            localPostId,
            linkKbps,
            new LinkEvents());
    context =
        new PostContext(
            host.clock(),
            host.random(),
            counters,
            settings,
            links,
            new Messenger(localPostId, links, counters),
            new RecordLog(host.storage(), host.clock(), counters),
            new LocalPost(localPostId, initialRoster, host.clock().getWallMillis(), host.random()));
    grants = new GrantTable(settings.shardMap().getShardCount());
    membership = new Membership(context, grants);
    consensus = new Consensus(context, membership, grants, this::onDecision, this::onAcceptance);
    ingress = new Ingress(context, membership);
    dissemination =
        new Dissemination(
            host.clock(),
            host.random(),
            counters,
            settings,
            membership,
            links,
            host.listener(),
            this::resubmitRequest,
            getPictureRecords(storedRecords));
    pictureInbox = new PictureInbox(host.clock(), counters, dissemination::onMessage);
    ownership =
        new Ownership(context, membership, grants, consensus, dissemination, this::resubmitRequest);
    administration = new Administration(context, membership, consensus, ownership);
    statusReporter = new StatusReporter(context, membership, grants, dissemination, ownership);
    new ForwardReceiver(context, membership, ownership, ingress).registerHandlers();
    context
        .messenger()
        .registerHandler(
            MessageType.DRAIN_REQUEST,
            DrainRequest::readFrom,
            (senderId, request) -> setDraining(request.draining()));
    restoreRecords(storedRecords);
  }

  public void onDatagram(int peerId, byte[] datagram) {
    if (!halted) {
      links.onDatagram(peerId, datagram);
    }
  }

  /** Reports that the host now sends to another address of {@code peerId}. */
  public void onPeerMoved(int peerId) {
    links.onPeerMoved(peerId);
  }

  /** Reports that the host had no time to pass on every datagram that has arrived. */
  public void onReceiveBacklog() {
    links.onReceiveBacklog();
  }

  /**
   * Discards the undelivered messages to and from {@code peerId}. The simulator injects this fault.
   */
  public void resetSession(int peerId) {
    links.resetSession(peerId);
  }

  /** Reports that the records up to {@code sequence} are durable. */
  public void onSynced(long sequence) {
    if (!halted) {
      context.recordLog().onSynced(sequence);
    }
  }

  /** Runs timers, then transmits what the inputs since the previous call have produced. */
  public void runDueTasks() {
    if (halted || haltIfReplaced()) {
      return;
    }
    long nowMillis = context.getNowMillis();
    if (refreshInterval.isDue(nowMillis, REFRESH_INTERVAL_MILLIS)) {
      statusReporter.refreshStatus();
      context
          .getPeerIds()
          .forEach(peerId -> links.setPeerLinkKbps(peerId, membership.getLinkKbps(peerId)));
      administration.runDueTasks();
      context.recordLog().probeSlowDisk();
      appendPictureRecords(dissemination.getStoredPicture().takeDueRecords(nowMillis));
      writeCheckpointIfDue();
    }
    ingress.runDueTasks();
    context.messenger().dispatchLocalMessages();
    ownership.runDueTasks();
    consensus.runDueTasks();
    context.messenger().dispatchLocalMessages();
    context.messenger().flushMessages();
    pictureInbox.deliverMessages();
    dissemination.runDueTasks();
    links.runDueTasks();
    if (hasLinksToClose) {
      hasLinksToClose = false;
      applyRoster();
    }
  }

  /** Calls {@code onResults} once, within 4.6 s, with one result per request. */
  public void submitRequests(List<Request> requests, Consumer<List<Result>> onResults) {
    ingress.submitRequests(requests, onResults);
  }

  /**
   * Submits requests of {@code clientId} that have already spent {@code elapsedMillis} of their 4.6
   * s.
   */
  public void submitRequests(
      String clientId,
      long elapsedMillis,
      List<Request> requests,
      Consumer<List<Result>> onResults) {
    ingress.submitRequests(clientId, Ingress.TIMEOUT_MILLIS - elapsedMillis, requests, onResults);
  }

  /**
   * Sets the number of tracks and tombstones that fit this post's memory. There is no default
   * limit.
   */
  public void setMaxTrackCount(int maxTrackCount) {
    statusReporter.setMaxTrackCount(maxTrackCount);
  }

  /** Sets the workers that decode a backlog. By default the calling thread does. */
  public void setWorkers(Workers workers) {
    dissemination.getLogs().setWorkers(workers);
  }

  /** Calls {@code onResult} once, within 15 s. */
  public void executeAdminCommand(AdminCommand command, Consumer<AdminResult> onResult) {
    administration.executeCommand(command, onResult);
  }

  public void setWatchedFilters(List<TrackFilter> filters) {
    dissemination.setWatchedFilters(filters);
  }

  /** A draining post hands off its roles and accepts no new ones. */
  public void setDraining(boolean draining) {
    statusReporter.setDraining(draining);
  }

  /** Queues the records that make the stored picture equal to the shown one, before a stop. */
  public void storePicture() {
    if (!halted) {
      appendPictureRecords(dissemination.getStoredPicture().takeAllRecords());
    }
  }

  public boolean holdsRole() {
    return ownership.holdsRole();
  }

  public PostStatus getStatus() {
    return statusReporter.getStatus(
        ingress.getTrackLimitMonitor().getThrottledSources(context.getNowMillis()));
  }

  public long getClusterTimeMillis() {
    return membership.getClusterTimeMillis();
  }

  /** Returns the epoch in which this process sequences {@code shard} as its owner, or 0. */
  public int getSequencingEpoch(int shard) {
    return halted ? 0 : ownership.getSequencingEpoch(shard);
  }

  private void onDecision(Decree decree) {
    if (decree.register() != Decree.ROSTER_REGISTER) {
      Grant grant = decree.toGrant();
      grants.putGrant(grant, membership.getClusterTimeMillis());
      if (restored) {
        applyGrant(grant);
      }
    } else if (decree.instance() >= context.getRoster().version()) {
      Roster roster = decree.toRoster();
      List<Integer> retiredIds =
          context.getPeerIds().stream()
              .filter(peerId -> restored && !roster.isMember(peerId) && links.isHeard(peerId))
              .toList();
      // A retired post gets no retransmission, so each neighbour tells it once.
      retiredIds.forEach(peerId -> context.sendMessage(peerId, decree));
      context.local().setRoster(roster);
      hasLinksToClose = !retiredIds.isEmpty();
      if (restored && !hasLinksToClose) {
        applyRoster();
      }
    }
  }

  private void onAcceptance(Decree decree) {
    if (decree.register() != Decree.ROSTER_REGISTER) {
      ingress.onProposal(decree.toGrant());
    }
  }

  private void applyGrant(Grant grant) {
    host.listener().onGrant(grant);
    ownership.onGrant(grant);
    ingress.onGrant();
  }

  private void applyRoster() {
    // A post that has decided its own retirement must tell the others before it halts.
    context.messenger().flushMessages();
    links.setRoster(context.getRoster());
    host.listener().onRoster(context.getRoster());
  }

  private void resubmitRequest(Request request) {
    ingress.submitRequests(
        List.of(request), unused -> context.counters().incrementCounter("resubmitted_requests"));
  }

  private boolean haltIfReplaced() {
    String name = context.getRoster().getPost(context.getPostId()).name();
    halted = context.local().isSuperseded() || !context.getRoster().isMember(context.getPostId());
    if (halted) {
      links.runDueTasks();
      host.listener()
          .onHalt(
              context.local().isSuperseded()
                  ? "a later process runs as post " + name
                  : "post " + name + " was retired from the roster");
    }
    return halted;
  }

  private static List<byte[]> getPictureRecords(List<byte[]> storedRecords) {
    return storedRecords.stream()
        .map(ByteReader::new)
        .filter(reader -> reader.readEnum(RECORD_TYPES) == RecordType.PICTURE)
        .map(ByteReader::readBytes)
        .toList();
  }

  private void restoreRecords(List<byte[]> storedRecords) {
    for (byte[] record : storedRecords) {
      ByteReader reader = new ByteReader(record);
      RecordType type = reader.readEnum(RECORD_TYPES);
      switch (type) {
        case DISK_IDENTITY, INCARNATIONS, DECISION, VOTE_STATE, RESERVED_ERA ->
            consensus.restoreRecord(type, reader);
        case LOG_SNAPSHOT, LOG_BATCH, LOG_DELETION -> ownership.restoreRecord(type, reader);
        case PICTURE, DISK_PROBE -> {}
      }
    }
    consensus.finishRestoration();
    restored = true;
    applyRoster();
    IntStream.range(0, context.settings().shardMap().getShardCount())
        .mapToObj(grants::getGrant)
        .filter(Objects::nonNull)
        .forEach(this::applyGrant);
  }

  private void appendPictureRecords(List<byte[]> records) {
    records.forEach(record -> context.recordLog().appendRecord(encodePictureRecord(record)));
  }

  private static byte[] encodePictureRecord(byte[] record) {
    return RecordLog.encodeRecord(RecordType.PICTURE, writer -> writer.writeBytes(record));
  }

  private void writeCheckpointIfDue() {
    if (!host.storage().isCheckpointDue()) {
      dissemination.getStoredPicture().cancelCheckpoint();
      return;
    }
    List<Supplier<byte[]>> pictureRecords = dissemination.getStoredPicture().continueCheckpoint();
    if (pictureRecords != null) {
      List<Supplier<byte[]>> records = new ArrayList<>(consensus.getCheckpointRecords());
      records.addAll(ownership.getCheckpointRecords());
      pictureRecords.forEach(record -> records.add(() -> encodePictureRecord(record.get())));
      host.storage().writeCheckpoint(records);
    }
  }

  private final class LinkEvents implements LinkListener {
    @Override
    public void onMessage(int peerId, Channel channel, byte[] message) {
      if (channel == Channel.PICTURE) {
        pictureInbox.addMessage(peerId, message);
      } else {
        context.messenger().dispatchMessages(peerId, message);
      }
    }

    @Override
    public void onOneWayMessage(int peerId, byte[] message) {
      context.messenger().dispatchMessages(peerId, message);
    }

    @Override
    public void onSessionReset(int peerId) {
      context.messenger().onSessionReset(peerId);
      pictureInbox.removePeer(peerId);
      dissemination.onSessionReset(peerId);
    }
  }
}
