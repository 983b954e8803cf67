package org.trackpicture.core.post;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.ProcessHistory;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.consensus.Decree;
import org.trackpicture.core.federation.Federation;
import org.trackpicture.core.federation.LocalCluster;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Compressor;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ingress.ForwardReceiver;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.LinkLayer;
import org.trackpicture.core.link.LinkListener;
import org.trackpicture.core.link.LossRecovery;
import org.trackpicture.core.merge.AliasRouter;
import org.trackpicture.core.merge.MergeCoordinator;
import org.trackpicture.core.merge.MergeIndex;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.Ownership;
import org.trackpicture.core.ownership.OwnershipFactory;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * One post's whole protocol, single-threaded and deterministic. The host calls {@link #runDueTasks}
 * after each batch of inputs, and at least every 5 ms.
 */
public final class Post {
  private static final RecordType[] RECORD_TYPES = RecordType.values();

  private final PostHost host;
  private final LinkLayer links;
  private final Clock clock;
  private final Counters counters;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final RecordLog recordLog;
  private final LocalPost localPost;
  private final GrantTable grants;
  private final Membership membership;
  private final Consensus consensus;
  private final Ingress ingress;
  private final AliasRouter aliasRouter;
  private final MergeCoordinator mergeCoordinator;
  private final Dissemination dissemination;
  private final PictureInbox pictureInbox;
  private final Ownership ownership;
  private final LocalHistory localHistory;
  private final HistoryExchange historyExchange;
  private final Administration administration;
  private final RevocationGossip revocationGossip;
  private final StatusReporter statusReporter;
  private final UnsavedFactsExchange unsavedFacts;
  private final Federation federation;
  private final Interval refreshInterval = new Interval();
  private boolean restored;
  private boolean hasStarted;
  private boolean hasLinksToClose;
  private boolean halted;
  private boolean isSettingAsideData;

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
    this.settings = settings;
    this.host = host;
    clock = host.clock();
    RandomGenerator random = host.random();
    counters = new Counters();
    links =
        new LinkLayer(
            clock,
            random,
            host.network(),
            counters,
            initialRoster,
            localPostId,
            linkKbps,
            new LinkEvents(),
            LossRecovery.AUTOMATIC);
    localPost = new LocalPost(localPostId, initialRoster, clock.getWallMillis(), random);
    messenger =
        new Messenger(
            localPostId, postId -> localPost.getRoster().isMember(postId), links, counters);
    recordLog = new RecordLog(host.storage(), host.background(), clock, counters);
    grants = new GrantTable(settings.getShardCount());
    membership = new Membership(clock, settings, links, messenger, localPost, grants);
    consensus =
        new Consensus(
            clock,
            random,
            counters,
            settings,
            links,
            messenger,
            recordLog,
            localPost,
            membership,
            grants,
            this::onDecision,
            this::onAcceptance);
    consensus.setRosterConflictListener(host.listener()::onConflictingRoster);
    ingress = new Ingress(clock, random, settings, links, messenger, localPost, membership);
    MergeIndex mergeIndex =
        new MergeIndex(clock, membership::getClusterTimeMillis, host.listener(), this::findTrack);
    aliasRouter = new AliasRouter(clock, settings, membership, mergeIndex, ingress);
    mergeCoordinator =
        new MergeCoordinator(
            settings, membership, mergeIndex, ingress, shard -> getSequencingEpoch(shard) != 0);
    dissemination =
        new Dissemination(
            clock,
            host.background(),
            random,
            counters,
            settings,
            membership,
            links,
            mergeIndex,
            this::resubmitRequest,
            getPictureRecords(storedRecords));
    pictureInbox = new PictureInbox(clock, counters, dissemination::onMessage);
    ownership =
        new OwnershipFactory(
                clock,
                host.background(),
                counters,
                settings,
                links,
                messenger,
                recordLog,
                localPost,
                membership,
                consensus,
                dissemination)
            .createOwnership(grants, this::resubmitRequest);
    localHistory =
        new LocalHistory(random, localPost, membership, consensus, this::computeProgress);
    historyExchange =
        new HistoryExchange(
            clock, messenger, membership, localHistory, host.network()::requestRoster);
    administration =
        new Administration(
            clock,
            random,
            settings,
            messenger,
            localPost,
            membership,
            consensus,
            ownership,
            localHistory,
            historyExchange);
    revocationGossip = new RevocationGossip(links, messenger, localPost, host.listener());
    statusReporter =
        new StatusReporter(
            clock,
            counters,
            settings,
            links,
            recordLog,
            localPost,
            membership,
            grants,
            dissemination,
            ownership,
            mergeIndex);
    unsavedFacts =
        new UnsavedFactsExchange(
            clock, links, messenger, membership, host.listener()::onUnsavedFacts);
    federation =
        new Federation(
            new LocalCluster(
                clock,
                random,
                host.network(),
                counters,
                settings,
                localPostId,
                localPost::getRoster,
                membership::getClusterTimeMillis,
                dissemination,
                aliasRouter),
            membership,
            messenger);
    new ForwardReceiver(clock, settings, messenger, membership, ownership, ingress);
    messenger.registerHandler(
        DrainRequest.class, (senderId, request) -> setDraining(request.draining()));
    if (host.storage().hadWriteFailure()) {
      dissemination.getStoredPicture().revokeRestoredCoverage();
    }
    membership.restoreClusterTime(
        dissemination.getStoredPicture().getRestoredCoverage().asOfMillis());
    restoreRecords(storedRecords);
    hasStarted = true;
  }

  public void onDatagram(int peerId, BearerPair pair, byte[] datagram) {
    if (!halted) {
      links.onDatagram(peerId, pair, datagram);
    }
  }

  /** Takes a datagram that the host has authenticated with the key of a federate's gateway. */
  public void onFederateDatagram(String publicKey, byte[] datagram) {
    if (!halted) {
      federation.onDatagram(publicKey, datagram);
    }
  }

  /** Takes the decided {@code roster} that the host has fetched from a post without a session. */
  public void learnRoster(Roster roster) {
    if (halted) {
      return;
    }
    if (localHistory.isForeign(roster.history().baseId())) {
      if (historyExchange.onForeignRoster(roster)) {
        host.listener().onConflictingRoster(roster);
      }
    } else if (roster.history().hasSameBase(localPost.getRoster().history())
        && roster.version() > localPost.getRoster().version()) {
      consensus.learnRoster(roster);
    }
  }

  /** Reports that the host now sends to another address of {@code peerId}. */
  public void onPeerMoved(int peerId) {
    links.onPeerMoved(peerId);
  }

  /** Reports that datagrams wait in the host, and the age of the oldest. */
  public void onReceiveBacklog(long inputDelayMillis) {
    links.onReceiveBacklog();
    membership.getSelfAssessment().recordInputDelay(inputDelayMillis);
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
      recordLog.onSynced(sequence);
    }
  }

  /** Runs timers, then transmits what the inputs since the previous call have produced. */
  public void runDueTasks() {
    if (halted || haltIfReplaced()) {
      return;
    }
    long nowMillis = clock.getMonotonicMillis();
    if (refreshInterval.isDue(nowMillis, TimeBase.REFRESH_INTERVAL_MILLIS)) {
      statusReporter.refreshStatus();
      localPost.getPeerIds().forEach(id -> links.setPeerLinkKbps(id, membership.getLinkKbps(id)));
      administration.runDueTasks();
      revocationGossip.runDueTasks();
      recordLog.probeSlowDisk();
      writeCheckpointIfDue();
    }
    mergeCoordinator.runDueTasks(nowMillis);
    aliasRouter.runDueTasks(nowMillis);
    federation.runDueTasks();
    ingress.runDueTasks();
    unsavedFacts.runDueTasks();
    messenger.dispatchLocalMessages();
    // A conversion ends all sessions, so no shard resumes before it.
    if (!localPost.getRoster().history().isNone()) {
      ownership.runDueTasks();
    }
    if (!localHistory.isIsolated()) {
      consensus.runDueTasks();
    }
    historyExchange.runDueTasks();
    messenger.dispatchLocalMessages();
    messenger.flushMessages();
    pictureInbox.deliverMessages();
    dissemination.runDueTasks();
    appendPictureRecords(dissemination.getStoredPicture().takeDueRecords(nowMillis));
    links.runDueTasks();
    if (hasLinksToClose) {
      hasLinksToClose = false;
      applyRoster();
    }
  }

  /** Calls {@code onResults} once, within 4.6 s, with one result per request. */
  public void submitRequests(List<Request> requests, Consumer<List<Result>> onResults) {
    submitRequests("", 0, requests, onResults);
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
    aliasRouter.submitRequests(
        clientId, Ingress.TIMEOUT_MILLIS - elapsedMillis, requests, onResults);
  }

  private @Nullable TrackState findTrack(String trackId) {
    return dissemination.findTrack(trackId);
  }

  /**
   * Sets the number of tracks and tombstones that fit this post's memory. There is no default
   * limit.
   */
  public void setMaxTrackCount(int maxTrackCount) {
    statusReporter.setMaxTrackCount(maxTrackCount);
  }

  /** Calls {@code onResult} once, within 15 s. */
  public void executeAdminCommand(AdminCommand command, Consumer<AdminResult> onResult) {
    administration.executeCommand(command, onResult);
  }

  public void setWatchedFilters(List<TrackFilter> filters) {
    dissemination.setWatchedFilters(filters);
  }

  /** Sets the compression of unsaved facts. By default there is none. */
  public void setCompressor(Compressor compressor) {
    unsavedFacts.setCompressor(compressor);
  }

  /** Sets the function that returns the well-formed part of an imported alert's CoT detail. */
  public void setDetailFilter(UnaryOperator<String> detailFilter) {
    federation.setDetailFilter(detailFilter);
  }

  public void shareUnsavedFacts(UnsavedFactsExchange.Entry entry) {
    unsavedFacts.putEntry(entry);
  }

  /** A draining post hands off its roles and accepts no new ones. */
  public void setDraining(boolean draining) {
    statusReporter.setDraining(draining);
  }

  /** Returns whether new records wait for the background, so that a stop would lose them. */
  public boolean isEncodingRecord() {
    return recordLog.isEncoding();
  }

  /** Queues the records that make the stored picture equal to the shown one, before a stop. */
  public void storePicture() {
    if (!halted) {
      appendPictureRecords(dissemination.getStoredPicture().takeAllRecords());
    }
  }

  /**
   * Returns a value if the post has halted but is neither replaced nor retired, so that the host
   * must start it again.
   */
  public Optional<ProcessHistory> findRestartHistory() {
    return (localPost.isSuperseded() || isSettingAsideData)
            && !localPost.isReplaced()
            && localPost.getRoster().isMember(localPost.getPostId())
        ? Optional.of(membership.getDuplicateDetector().getHistory())
        : Optional.empty();
  }

  /** Returns whether the host must move the halted post's records and roster copies away. */
  public boolean isSettingAsideData() {
    return isSettingAsideData;
  }

  /** Takes the previous instance's {@link #findRestartHistory}, before any other input. */
  public void restoreHistory(ProcessHistory history) {
    membership.getDuplicateDetector().restoreHistory(history);
  }

  /** Halts the post, and queues the record that lets its shards resume from this disk alone. */
  public void stopCleanly() {
    if (!halted && localPost.isActive()) {
      ownership.getCleanStops().recordStop(localPost.getIncarnation());
    }
    halted = true;
  }

  public boolean holdsRole() {
    return ownership.holdsRole();
  }

  public PostStatus getStatus() {
    return statusReporter.getStatus(
        consensus.getConflictingPeerIds(),
        historyExchange.getStatus(),
        ingress.getTrackLimitMonitor().getThrottledSources(clock.getMonotonicMillis()),
        federation.getStatuses());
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
      if (restored) {
        statusReporter.onGrant(grant);
      }
      grants.putGrant(grant, membership.getClusterTimeMillis());
      if (restored) {
        applyGrant(grant);
      }
    } else if (restored
        && (decree.instance() >= localPost.getRoster().version()
            || !decree.toRoster().history().hasSameBase(localPost.getRoster().history()))) {
      Roster roster = decree.toRoster();
      List<Integer> retiredIds =
          localPost.getPeerIds().stream()
              .filter(peerId -> !roster.isMember(peerId) && links.isHeard(peerId))
              .toList();
      // A retired post gets no retransmission, so each neighbour tells it once.
      retiredIds.forEach(peerId -> messenger.sendToMember(peerId, decree));
      localPost.setRoster(roster);
      hasLinksToClose = !retiredIds.isEmpty();
      if (!hasLinksToClose) {
        applyRoster();
      }
    }
  }

  private void onAcceptance(Decree decree) {
    if (decree.register() != Decree.ROSTER_REGISTER) {
      ingress.onProposal(decree.toGrant());
      dissemination.getLogs().onProposal(decree.toGrant());
    }
  }

  private void applyGrant(Grant grant) {
    host.listener().onGrant(grant);
    host.storage().recordGeneration(grant.generation());
    ownership.onGrant(grant);
    ingress.onGrant();
  }

  private void applyRoster() {
    // A post that has decided its own retirement must tell the others before it halts.
    messenger.flushMessages();
    links.setRoster(localPost.getRoster());
    if (links.setHistoryTag(localHistory.getSessionTag()) && hasStarted) {
      historyExchange.queryAllPeers();
    }
    host.listener().onRoster(localPost.getRoster());
  }

  /** Returns a number that grows with every saved update that this post has applied. */
  private long computeProgress() {
    return IntStream.range(0, settings.getShardCount())
        .mapToLong(dissemination::getWatermark)
        .reduce(0, (sum, index) -> sum + Math.min(Math.max(0, index), Long.MAX_VALUE - sum));
  }

  private void resubmitRequest(Request request) {
    dissemination.getRestorationTracker().recordSubmission();
    ingress.submitRequests(
        List.of(request),
        results -> {
          counters.incrementCounter("resubmitted_requests");
          dissemination.getRestorationTracker().recordResult(clock.getMonotonicMillis());
          if (request instanceof Request.Restoration restoration
              && (results.get(0) instanceof Result.Saved
                  || results.get(0) instanceof Result.Superseded)) {
            dissemination
                .getRestorationTracker()
                .recordAnswer(restoration, clock.getMonotonicMillis());
          }
        });
  }

  private boolean haltIfReplaced() {
    isSettingAsideData = administration.isSetAsideDue();
    halted =
        isSettingAsideData
            || localPost.isSuperseded()
            || localPost.isReplaced()
            || !localPost.getRoster().isMember(localPost.getPostId());
    if (halted) {
      links.runDueTasks();
      host.listener()
          .onHalt(describeHalt(localPost.getRoster().getPost(localPost.getPostId()).name()));
    }
    return halted;
  }

  private String describeHalt(String name) {
    if (isSettingAsideData) {
      return "post " + name + " sets its data aside";
    }
    if (findRestartHistory().isPresent()) {
      return "a peer knows a higher incarnation number of post " + name;
    }
    return localPost.isReplaced()
        ? "a later process runs as post " + name
        : "post " + name + " was retired from the roster";
  }

  /** Returns a view, because a copy of all records could exceed the heap. */
  private static List<byte[]> getPictureRecords(List<byte[]> storedRecords) {
    int[] indexes =
        IntStream.range(0, storedRecords.size())
            .filter(
                index ->
                    new ByteReader(storedRecords.get(index)).readEnum(RECORD_TYPES)
                        == RecordType.PICTURE)
            .toArray();
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        ByteReader reader = new ByteReader(storedRecords.get(indexes[index]));
        reader.readEnum(RECORD_TYPES);
        return reader.readBytes();
      }

      @Override
      public int size() {
        return indexes.length;
      }
    };
  }

  private void restoreRecords(List<byte[]> storedRecords) {
    for (byte[] record : storedRecords) {
      ByteReader reader = new ByteReader(record);
      RecordType type = reader.readEnum(RECORD_TYPES);
      switch (type) {
        case LOG_SNAPSHOT,
            LOG_EPOCH,
            LOG_BATCH,
            LOG_DELETION,
            LEGACY_LOG_SNAPSHOT,
            LEGACY_LOG_BATCH ->
            ownership.restoreRecord(type, reader);
        case OBSERVATION_HISTORY ->
            dissemination.getObservationHistory().addEntries(ByteBuffer.wrap(reader.readBytes()));
        case PENDING_RESTORATIONS -> ownership.restorePendingRestorations(reader);
        case CLEAN_STOPS -> ownership.getCleanStops().restoreRecord(reader);

        case PICTURE, DISK_PROBE, LEGACY_WITNESSED_OPERATIONS, LEGACY_IMPLAUSIBLE_REPORTS -> {}
        default -> consensus.restoreRecord(type, reader);
      }
    }
    consensus.restoreVoterSnapshot();
    Roster configuredRoster = localPost.getRoster();
    localHistory.selectRoster();
    if (!configuredRoster.history().hasSameBase(localPost.getRoster().history())) {
      host.listener().onConflictingRoster(configuredRoster);
    }
    if (!localHistory.isIsolated()) {
      consensus.finishRestoration();
    }
    restored = true;
    applyRoster();
    IntStream.range(0, settings.getShardCount())
        .mapToObj(grants::getGrant)
        .filter(Objects::nonNull)
        .forEach(this::applyGrant);
  }

  private void appendPictureRecords(List<byte[]> records) {
    records.forEach(record -> recordLog.appendRecord(encodePictureRecord(record)));
  }

  private static byte[] encodePictureRecord(byte[] record) {
    return RecordLog.encodeRecord(RecordType.PICTURE, writer -> writer.writeBytes(record));
  }

  private void writeCheckpointIfDue() {
    if (!host.storage().isCheckpointDue()) {
      dissemination.getStoredPicture().cancelCheckpoint();
      return;
    }
    if (recordLog.isEncoding()) {
      return;
    }
    List<Supplier<byte[]>> pictureRecords =
        dissemination
            .getStoredPicture()
            .continueCheckpoint(record -> appendPictureRecords(List.of(record)));
    if (pictureRecords != null) {
      List<Supplier<byte[]>> records = new ArrayList<>(consensus.getCheckpointRecords());
      records.addAll(ownership.getCheckpointRecords());
      byte[] cleanStopsRecord = ownership.getCleanStops().encodeRecord();
      records.add(() -> cleanStopsRecord);
      byte[] observations = dissemination.getObservationHistory().copyEntries().array();
      records.add(
          () ->
              RecordLog.encodeRecord(
                  RecordType.OBSERVATION_HISTORY, writer -> writer.writeBytes(observations)));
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
        messenger.dispatchMessages(peerId, message);
      }
    }

    @Override
    public void onOneWayMessage(int peerId, byte[] message) {
      messenger.dispatchMessages(peerId, message);
    }

    @Override
    public void onForeignDatagram(int peerId) {
      historyExchange.onForeignDatagram(peerId);
    }

    @Override
    public void onForeignMessage(int peerId, byte[] message) {
      if (historyExchange.onForeignMessage(peerId, message)) {
        links.endForeignSession(peerId);
      }
    }

    @Override
    public void onSessionReset(int peerId) {
      messenger.onSessionReset(peerId);
      pictureInbox.removePeer(peerId);
      dissemination.onSessionReset(peerId);
    }
  }
}
