package org.trackpicture.core.ownership;

import static org.trackpicture.core.track.RefusalDetail.Template.LINK_CAPACITY;
import static org.trackpicture.core.track.RefusalDetail.Template.UNSAVED_BACKLOG;
import static org.trackpicture.core.track.RefusalReason.OVERLOADED;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.link.BatchingPolicy;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.ownership.CommitTracker.Commit;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * A shard's owner: sequences requests, syncs them, sends them to the standbys, and answers once all
 * of them have given notice. One instance spans consecutive epochs with the same owner.
 */
final class OwnerRole {
  /** The unsaved backlog may hold about one second of the slowest link of the group. */
  private static final int UNSAVED_UPDATES_PER_KBPS = 8;

  /**
   * A retransmission takes two round trips, and a replacement three. A follower gets that backlog
   * as small log entries.
   */
  private static final int FOLLOWER_UPDATES_PER_KBPS = 16;

  private static final int MAX_UNSAVED_UPDATE_COUNT = 200_000;

  /**
   * The time that a link may need for the unsaved bytes of all shards. Urgent requests may fill
   * twice as much, which still leaves them time for their result.
   */
  private static final long MAX_BACKLOG_MILLIS = 1_500;

  private static final long MAX_EXPIRY_INTERVAL_MILLIS = 10_000;

  private record PendingResults(
      long index, List<Result> results, Consumer<List<Result>> onResults) {}

  private final Clock clock;
  private final ClusterSettings settings;
  private final Links links;
  private final Membership membership;
  private final LogReplication logs;
  private final StoredLog storedLog;
  private final StandbyStream stream;
  private final CandidateCopies copies;
  private final int firstEpoch;

  private final ArrayDeque<PendingResults> pendingResults = new ArrayDeque<>();
  private final Interval flushInterval = new Interval();
  private final Interval expiryInterval = new Interval();
  private final Sequencer sequencer;
  private Grant grant;
  private List<Integer> unflushedTags = new ArrayList<>();
  private long backlogStartIndex;
  private @Nullable Commit lastCommit;
  private long stoppedAtMillis;
  private boolean isReplacingStandby;
  private boolean isExpiryComplete = true;

  OwnerRole(
      Clock clock,
      ClusterSettings settings,
      Links links,
      Membership membership,
      LogReplication logs,
      ObservationHistory history,
      StoredLog storedLog,
      StandbyStream stream,
      CandidateCopies copies,
      Grant grant) {
    this.clock = clock;
    this.settings = settings;
    this.links = links;
    this.membership = membership;
    this.logs = logs;
    this.storedLog = storedLog;
    this.stream = stream;
    this.copies = copies;
    firstEpoch = grant.epoch();
    sequencer =
        new Sequencer(
            settings,
            storedLog.getLog(),
            grant.epoch(),
            membership.getLocalPostId(),
            membership::getAdmissibleTrackCount,
            history);

    backlogStartIndex = storedLog.getLog().getIndex();
    this.grant = grant;
  }

  /** See {@link StandbyStream#sendStart}. The caller has stored the log of {@code newGrant}. */
  void startEpoch(
      Grant newGrant,
      int logEpoch,
      List<Incarnation> standbysAtEnd,
      List<Incarnation> previousStandbys) {
    grant = newGrant;
    stream.sendStart(grant, logEpoch, standbysAtEnd, previousStandbys);
    sequencer.setEpoch(grant.epoch(), grant.clusterVersion());
    sequencer.resendTables();
    stoppedAtMillis = 0;
  }

  void endEpoch() {
    flushChanges();
    stream.endEpoch();
  }

  boolean isInstalled() {
    return lastCommit != null && lastCommit.position().epoch() == grant.epoch();
  }

  boolean isResendingTables() {
    return sequencer.isResendingTables();
  }

  boolean isStopped() {
    return stoppedAtMillis != 0;
  }

  boolean hasPendingResults() {
    return !pendingResults.isEmpty();
  }

  /** Returns the round trip to the most distant standby. */
  long getRoundTripMillis() {
    return grant.standbys().stream()
        .mapToLong(standby -> links.getRoundTripMillis(standby.postId()))
        .max()
        .orElseThrow();
  }

  long getStoppedAtMillis() {
    return stoppedAtMillis;
  }

  /** While a standby is replaced, the owner keeps sequencing, with a larger backlog. */
  void setReplacingStandby(boolean isReplacingStandby) {
    this.isReplacingStandby = isReplacingStandby || (this.isReplacingStandby && !isInstalled());
  }

  boolean isReplacingStandby() {
    return isReplacingStandby;
  }

  /** Sequences nothing more in this epoch. */
  void stopSequencing() {
    if (!isStopped()) {
      flushChanges();
      stoppedAtMillis = clock.getMonotonicMillis();
    }
  }

  void sequenceRequests(ShardRequests submitted, Consumer<List<Result>> onResults) {
    List<Request> requests = submitted.requests();
    long unsavedCount = getUnsavedCount();
    // Reports that were sequenced at a faster link's rate must not keep an alert out.
    if ((unsavedCount > getUnsavedLimit()
            && (unsavedCount > MAX_UNSAVED_UPDATE_COUNT
                || !requests.stream().allMatch(this::isUrgent)))
        || pendingResults.size() > MAX_UNSAVED_UPDATE_COUNT) {
      Result refusal = UNSAVED_BACKLOG.createRefusal(OVERLOADED, grant.shard(), unsavedCount);
      onResults.accept(submitted.repeatResult(refusal));
      return;
    }
    if (logs.isCongested()
        && requests.stream()
            .allMatch(request -> request instanceof Request.Report report && !report.isAlert())) {
      onResults.accept(
          submitted.repeatResult(LINK_CAPACITY.createRefusal(OVERLOADED, grant.shard())));
      return;
    }
    List<Result> results = new ArrayList<>(submitted.getCount());
    if (decideResults(submitted, results)) {
      pendingResults.add(new PendingResults(storedLog.getLog().getIndex(), results, onResults));
      releaseResults();
    } else {
      onResults.accept(results);
    }
  }

  void runDueTasks(long nowMillis) {

    if (sequencer.hasChanges() && flushInterval.isDue(nowMillis, getBatchMillis())) {
      flushChanges();
    }
    if (!isStopped() && isInstalled()) {
      sequencer.runDueTasks(nowMillis);
    }
    // Without a quorum, cluster time is unverified, and reports may be waiting elsewhere.
    if (expiryInterval.isDue(nowMillis, getExpiryIntervalMillis())
        && !isStopped()
        && isInstalled()
        && membership.hasQuorumContact()) {
      flushChanges();
      isExpiryComplete =
          sequencer.expireTracks(membership.getClusterTimeMillis(), membership.getExpiryTime());
    }
  }

  /** A late commit of one of this owner's earlier epochs still counts. */
  void onCommit(Commit commit) {
    LogPosition position = commit.position();
    if (position.epoch() >= firstEpoch
        && position.epoch() <= grant.epoch()
        && (lastCommit == null || position.isAfter(lastCommit.position()))) {
      lastCommit = commit;
      backlogStartIndex = position.index();
      stream.getUnsavedBytes().releaseBatches(position.index());
      releaseResults();
    }
  }

  /** Ends the role. The next owner may or may not have the unacknowledged updates. */
  void resignRole() {
    for (PendingResults pending : pendingResults) {
      pending
          .onResults()
          .accept(Collections.nCopies(pending.results().size(), new Result.Unknown()));
    }
    pendingResults.clear();
    stream.getUnsavedBytes().releaseBatches(Long.MAX_VALUE);
  }

  private void releaseResults() {
    Commit saved = lastCommit;
    while (saved != null
        && !pendingResults.isEmpty()
        && pendingResults.getFirst().index() <= saved.position().index()) {
      PendingResults pending = pendingResults.removeFirst();
      pending
          .results()
          .replaceAll(
              result ->
                  result instanceof Result.Saved update && update.savedAtMillis() == 0
                      ? update.withTime(saved.savedAtMillis())
                      : result);
      pending.onResults().accept(pending.results());
    }
  }

  /** Fills {@code results}, and returns whether they must wait until the log is saved. */
  private boolean decideResults(ShardRequests submitted, List<Result> results) {
    storedLog.getLog().prefetchTracks(submitted.requests());
    // An update is attributed to the tags of its batch, so a copy of it must not join that
    // batch.
    if (submitted.requests().stream().anyMatch(sequencer::repeatsChange)) {
      flushChanges();
    }
    Map<Request, Result.Saved> earlierResults =
        submitted.mayBeSequenced()
            ? storedLog.getRecentUpdates().findResults(submitted, settings.precision())
            : Map.of();
    long clusterTimeMillis = membership.getClusterTimeMillis();
    long startIndex = storedLog.getLog().getIndex();
    long backlogMillis = stream.getUnsavedBytes().getBacklogMillis(grant.getMemberIds());
    boolean mustWait = false;
    for (Request request : submitted.requests()) {
      Result.Saved earlier = earlierResults.isEmpty() ? null : earlierResults.remove(request);
      if (earlier == null && exceedsBacklog(request, backlogMillis)) {
        results.add(UNSAVED_BACKLOG.createRefusal(OVERLOADED, grant.shard(), getUnsavedCount()));
        continue;
      }
      Result result =
          earlier != null ? earlier : sequencer.sequenceRequest(request, clusterTimeMillis);
      // What an earlier epoch has saved need not wait for the first commit of this one.
      boolean isFinal =
          result instanceof Result.Refused || (earlier != null && earlier.savedAtMillis() != 0);
      mustWait |= sequencer.requireConfirmation(request, result) || !isFinal;

      results.add(result);
    }
    if (storedLog.getLog().getIndex() > startIndex) {
      unflushedTags.add(submitted.tag());
    }
    return mustWait;
  }

  private boolean exceedsBacklog(Request request, long backlogMillis) {
    long limitMillis = isReplacingStandby ? 2 * MAX_BACKLOG_MILLIS : MAX_BACKLOG_MILLIS;
    return backlogMillis > limitMillis && (backlogMillis > 2 * limitMillis || !isUrgent(request));
  }

  /** A beacon's repetition of an alert that its track shows is not urgent. */
  private boolean isUrgent(Request request) {
    if (request instanceof Request.Report report) {
      TrackState held = report.isAlert() ? storedLog.getLog().getTrack(report.trackId()) : null;
      return report.isAlert()
          && (held == null
              || held.dropped()
              || held.attributes().alerts().stream()
                  .noneMatch(alert -> alert.cotType().equals(report.description().cotType())));
    }
    return request instanceof Request.Facts submitted
        ? !submitted.facts().events().isEmpty()
        : !(request instanceof Request.Naming);
  }

  void flushChanges() {
    if (sequencer.hasChanges()) {
      List<TrackState> replacedStates = sequencer.getReplacedStates();
      LogBatch batch = sequencer.takeBatch();
      storedLog.storeBatch(batch, replacedStates, unflushedTags);
      long commitIndex = isInstalled() ? backlogStartIndex : -1;
      stream.sendBatch(grant, batch, unflushedTags, copies.getGateIds(), commitIndex);
      unflushedTags = new ArrayList<>();
    }
  }

  /** A mass expiry continues with each batch, as far as it leaves room for requests. */
  private long getExpiryIntervalMillis() {
    return !isExpiryComplete && 2 * getUnsavedCount() < getUnsavedLimit()
        ? getBatchMillis()
        : Math.min(MAX_EXPIRY_INTERVAL_MILLIS, settings.expiryMillis() / 10);
  }

  private long getUnsavedCount() {
    return storedLog.getLog().getIndex() - backlogStartIndex;
  }

  private long getBatchMillis() {
    String ownerName = membership.getRoster().getPost(grant.owner().postId()).name();
    long standbyMillis = links.getRoundTripMillis(grant.standby().postId());
    long followerMillis = Math.max(standbyMillis, logs.getFollowerRoundTripMillis());
    return BatchingPolicy.getBatchIntervalMillis(
        membership.hasRadioEnd(grant.standby().postId()),
        2 * standbyMillis > followerMillis
            && !settings.shardMap().isHomeShard(grant.shard(), ownerName),
        followerMillis,
        BatchingPolicy.scaleReceiverCount(
            membership.getPeerIds().size(), getPathKbps(grant.standby().postId())));
  }

  private long getPathKbps(int peerId) {
    return Math.min(
        membership.getLinkKbps(membership.getLocalPostId()), membership.getLinkKbps(peerId));
  }

  private long getUnsavedLimit() {
    long linkKbps =
        Math.min(
            getPathKbps(grant.standby().postId()), getPathKbps(grant.getLastStandby().postId()));
    return Math.min(
        MAX_UNSAVED_UPDATE_COUNT,
        linkKbps
            * (logs.isFollower(grant.standby().postId()) && logs.isFollowing()
                ? FOLLOWER_UPDATES_PER_KBPS
                : UNSAVED_UPDATES_PER_KBPS));
  }
}
