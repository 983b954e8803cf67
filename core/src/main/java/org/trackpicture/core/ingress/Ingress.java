package org.trackpicture.core.ingress;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.ingress.Router.Route;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.RefusalDetail;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/**
 * Forwards clients' requests to their owners, and retries them across a takeover until their
 * deadline. A request is refused only if no copy of it can ever be sequenced.
 */
public final class Ingress {
  /** Leaves the server half a second of the 5 s within which every result arrives. */
  public static final long TIMEOUT_MILLIS = 4_500;

  /** Three bytes on the wire. A tag only tells apart submissions that hold an identical report. */
  private static final int TAG_COUNT = 1 << 21;

  private static final String REPEATING_CLIENT_ID = "repetitions";

  private static final long RETRY_DELAY_MILLIS = 100;

  /** Awaits the announcement in which a peer that has reset its session reports a slow link. */
  private static final long RESET_DELAY_MILLIS = 400;

  /** Requests wait this long for the takeover from an owner whose link has become slow. */
  private static final long MAX_RELIEF_MILLIS = 1_000;

  /** Requests wait for a takeover; after this long without an owner they are refused at once. */
  private static final long MAX_OWNERLESS_MILLIS = 4_000;

  private static final int MAX_PENDING_REQUEST_COUNT = 300_000;

  /** Bounds the delay that the requests which waited for a takeover add to heartbeats and votes. */
  private static final int MAX_SENT_REQUESTS_PER_STEP = 2_000;

  private final Clock clock;
  private final RandomGenerator random;
  private final ClusterSettings settings;
  private final Links links;
  private final LocalPost localPost;
  private final ClusterView view;
  private final Router router;
  private final Admission admission;
  private final ForwardSessions sessions;
  private final Map<Long, Batch> batches = new LinkedHashMap<>();
  private final TreeSet<Batch> unsentBatches =
      new TreeSet<>(
          Comparator.<Batch>comparingLong(batch -> batch.rank)
              .thenComparingLong(batch -> batch.id));
  private final AlertPriority alertPriority = new AlertPriority();
  private final FairOrder fairOrder = new FairOrder();
  private final TrackLimitMonitor trackLimitMonitor = new TrackLimitMonitor();
  private final long[] lastRoutableMillis;
  private final Interval checkInterval = new Interval();

  /** They wait for the next poll, by which the post shows what they have saved. */
  private final ArrayDeque<ForwardAnswer> localAnswers = new ArrayDeque<>();

  private BiConsumer<ShardRequests, Consumer<List<Result>>> localOwner =
      (requests, onResults) -> {};
  private IntToLongFunction localHistoryMillis = shard -> 0;

  private long nextBatchId;
  private int pendingRequestCount;
  private long earliestDeadlineMillis = Long.MAX_VALUE;
  private boolean hasOutdatedRoute;
  private boolean routesChanged;

  public Ingress(
      Clock clock,
      RandomGenerator random,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      ClusterView view) {
    this.clock = clock;
    this.random = random;
    this.settings = settings;
    this.links = links;
    this.localPost = localPost;
    this.view = view;
    router = new Router(clock, settings, links, messenger, localPost, view);
    admission = new Admission(links, view);
    sessions = new ForwardSessions(clock, messenger);
    lastRoutableMillis = new long[settings.getShardCount()];
    Arrays.fill(lastRoutableMillis, clock.getMonotonicMillis());
    sessions.registerAnswerHandler(this::onAnswer);
    messenger.registerHandler(DirectCopy.Refusal.class, this::onDirectRefusal);
    messenger.subscribeToSessionResets(this::onSessionReset);
  }

  /** {@code localOwner} takes the requests of this post's shards, which are never encoded. */
  void setLocalOwner(
      BiConsumer<ShardRequests, Consumer<List<Result>>> localOwner,
      IntToLongFunction localHistoryMillis) {
    this.localOwner = localOwner;
    this.localHistoryMillis = localHistoryMillis;
  }

  private void onDirectRefusal(int senderId, DirectCopy.Refusal refusal) {
    Batch batch = batches.get(refusal.batchId());
    if (batch != null) {
      batch.directIndexes.andNot(refusal.indexes());
    }
  }

  private void onSessionReset(int peerId) {
    for (Batch batch : batches.values()) {
      if (batch.route != null && batch.route.target().postId() == peerId) {
        batch.nextSendMillis = clock.getMonotonicMillis() + RESET_DELAY_MILLIS;
        requeueBatch(batch);
      }
    }
  }

  public void submitRequests(List<Request> requests, Consumer<List<Result>> onResults) {
    submitRequests("", TIMEOUT_MILLIS, requests, onResults);
  }

  public TrackLimitMonitor getTrackLimitMonitor() {
    return trackLimitMonitor;
  }

  /**
   * Clients share a congested link equally. {@code timeoutMillis} is at most {@link
   * #TIMEOUT_MILLIS}.
   */
  public void submitRequests(
      String clientId,
      long timeoutMillis,
      List<Request> requests,
      Consumer<List<Result>> onResults) {
    submitRequests(
        stampEvents(requests, TIMEOUT_MILLIS - timeoutMillis),
        new Batch.Terms(clientId, timeoutMillis, true, random.nextInt(TAG_COUNT), false),
        onResults);
  }

  /** Gives the alerts and withdrawals that no feed has stamped their time of receipt. */
  private List<Request> stampEvents(List<Request> requests, long elapsedMillis) {
    if (requests.stream().noneMatch(Receipt::isMissing)) {
      return requests;
    }
    Receipt receipt = new Receipt(Receipt.Channel.API, view.getClusterTimeMillis() - elapsedMillis);
    return requests.stream()
        .map(request -> Receipt.isMissing(request) ? receipt.stampRequest(request) : request)
        .toList();
  }

  void submitRequests(List<Request> requests, Batch.Terms terms, Consumer<List<Result>> onResults) {
    Result refusal = checkSubmission(requests);
    if (refusal != null) {
      onResults.accept(Collections.nCopies(requests.size(), refusal));
      return;
    }
    pendingRequestCount += requests.size();
    Submission submission = new Submission(requests.size(), onResults);
    int maxBatchRequestCount = admission.getMaxBatchRequestCount();
    List<Batch> newBatches = new ArrayList<>();
    Map<Integer, Batch> ordinaryByShard = new HashMap<>();
    Map<Integer, Batch> alertsByShard = new HashMap<>();
    Set<String> alertIds = alertPriority.selectTrackIds(requests, clock.getMonotonicMillis());
    for (int index = 0; index < requests.size(); index++) {
      int shard = settings.shardMap().getShard(requests.get(index).trackId());
      boolean isAlert = !alertIds.isEmpty() && alertIds.contains(requests.get(index).trackId());
      Map<Integer, Batch> batchesByShard = isAlert ? alertsByShard : ordinaryByShard;
      Batch batch = batchesByShard.get(shard);
      if (batch == null || batch.requests.size() == maxBatchRequestCount) {
        Grant grant = view.getGrant(shard);
        int generation = grant == null ? 0 : grant.generation();
        Batch.Terms batchTerms = batch == null ? terms : batch.terms.withNextTag();
        batch = new Batch(nextBatchId++, shard, generation, submission, clock, batchTerms);
        batch.rank = isAlert ? FairOrder.DECISION_RANK : 0;
        batchesByShard.put(shard, batch);
        batches.put(batch.id, batch);
        earliestDeadlineMillis = Math.min(earliestDeadlineMillis, batch.deadlineMillis);
        newBatches.add(batch);
      }
      batch.addRequest(requests.get(index), index);
    }
    for (Batch batch : newBatches) {
      if (!batch.isUrgent()) {
        batch.rank = fairOrder.assignRank(terms.clientId(), batch.requests);
      }
      unsentBatches.add(batch);
    }
  }

  private @Nullable Result checkSubmission(List<Request> requests) {
    if (requests.isEmpty() || !localPost.hasMergedState()) {
      return new Result.Refused(
          RefusalReason.RECOVERING, "the post has not yet read the grants from a quorum");
    }
    if (pendingRequestCount + requests.size() <= MAX_PENDING_REQUEST_COUNT
        || FairOrder.areDecisions(requests)) {
      return null;
    }
    return new Result.Refused(
        RefusalReason.OVERLOADED,
        "the post would exceed its limit of " + MAX_PENDING_REQUEST_COUNT + " pending requests");
  }

  /** Reports a grant that the local voter has accepted, and that is not yet decided. */
  public void onProposal(Grant proposal) {
    router.addHint(proposal);
    routesChanged = true;
  }

  public void onGrant() {
    routesChanged = true;
  }

  public void runDueTasks() {
    long nowMillis = clock.getMonotonicMillis();
    admission.addCredit(nowMillis);
    while (!localAnswers.isEmpty()) {
      onAnswer(localPost.getPostId(), localAnswers.remove());
    }
    if (checkInterval.isDue(nowMillis, TimeBase.REFRESH_INTERVAL_MILLIS) || routesChanged) {
      routesChanged = false;
      recordRoutableShards(nowMillis);

      if (router.refreshRoutes() || hasOutdatedRoute || nowMillis >= earliestDeadlineMillis) {
        checkBatches(nowMillis);
      }
    }
    if (unsentBatches.isEmpty()) {
      fairOrder.onIdle();
      return;
    }
    int sentRequestCount = 0;
    int waitingRoom = admission.getMaxWaitingCount();
    for (Batch batch : List.copyOf(unsentBatches)) {
      sendBatch(batch, nowMillis);
      if (batch.route == null && !batch.isUrgent() && !batch.isFinished) {
        if (waitingRoom <= 0) {
          batch.refusal = createCapacityRefusal(batch.shard);
          refuseBatch(batch);
        }
        waitingRoom -= batch.requests.size();
      }
      sentRequestCount += batch.route == null ? 0 : batch.requests.size();
      if (sentRequestCount >= MAX_SENT_REQUESTS_PER_STEP) {
        return;
      }
    }
  }

  /** A post that has just changed to a backup bearer needs a round trip to hear its peers again. */
  private boolean isCutOff() {
    return !view.hasQuorumContact() && !links.isFailingOver();
  }

  private void recordRoutableShards(long nowMillis) {
    for (int shard = 0; shard < lastRoutableMillis.length; shard++) {
      Grant grant = view.getGrant(shard);
      if (grant == null || view.isAlive(grant.owner())) {
        lastRoutableMillis[shard] = nowMillis;
      }
    }
  }

  private void checkBatches(long nowMillis) {
    earliestDeadlineMillis = Long.MAX_VALUE;
    hasOutdatedRoute = false;
    for (Batch batch : List.copyOf(batches.values())) {
      if (nowMillis >= batch.deadlineMillis) {
        refuseBatch(batch);
        continue;
      }
      earliestDeadlineMillis = Math.min(earliestDeadlineMillis, batch.deadlineMillis);
      Route sentRoute = batch.route;
      Route route = router.getRoute(batch.shard, batch.terms.allowsProxy());
      if (sentRoute != null && route != null && !route.target().equals(sentRoute.target())) {
        if (!sentRoute.proxy() && view.requiresRelayTo(sentRoute.target().postId())) {
          // The link has become slow. Repeating a second of the fast rate must not hold up new
          // requests.
          batch.rank =
              batch.isUrgent()
                  ? batch.rank
                  : fairOrder.assignRank(REPEATING_CLIENT_ID, batch.requests);
          requeueBatch(batch);
        } else if (route.fencesPrevious() || !router.isAlive(sentRoute.target())) {
          requeueBatch(batch);
        } else {
          hasOutdatedRoute = true;
        }
      }
    }
  }

  private void sendBatch(Batch batch, long nowMillis) {
    if (nowMillis < batch.nextSendMillis) {
      return;
    }
    Route route = router.getRoute(batch.shard, batch.terms.allowsProxy());
    if (route == null) {
      batch.refusal = null;
      if (!batch.hasOpenCopy() && (isCutOff() || !expectsOwner(batch, nowMillis))) {
        refuseBatch(batch);
      }
      return;
    }
    if (router.awaitsRelief(batch.shard, route)
        && nowMillis - Math.max(batch.createdMillis, batch.nextSendMillis) < MAX_RELIEF_MILLIS) {
      return;
    }
    int targetId = route.target().postId();
    boolean isRemote = targetId != localPost.getPostId();
    long roundTripMillis = isRemote ? links.getRoundTripMillis(targetId) : 0;
    long remainingMillis = batch.deadlineMillis - nowMillis;
    // A copy that cannot be answered in time would turn a refusal into an unknown result.
    if (!batch.hasOpenCopy()
        && nowMillis - batch.createdMillis > RETRY_DELAY_MILLIS
        && remainingMillis < 2 * roundTripMillis + RETRY_DELAY_MILLIS) {
      refuseBatch(batch);
    } else if (!admission.hasCapacity(batch, targetId)) {
      batch.refusal = createCapacityRefusal(batch.shard);
      batch.blockedAtMillis = Math.min(batch.blockedAtMillis, nowMillis);
      if (!batch.hasOpenCopy()
          && !batch.isUrgent()
          && admission.shouldRefuse(targetId, nowMillis - batch.blockedAtMillis, remainingMillis)) {
        refuseBatch(batch);
      }
    } else {
      batch.blockedAtMillis = Long.MAX_VALUE;
      unsentBatches.remove(batch);
      batch.route = route;
      if (!isRemote) {
        admission.consumeCredit(batch, targetId, 0);
        submitLocally(batch.id, batch.openCopy(route.target()));
        return;
      }
      if (route.proxy()) {
        router.sendDirectCopy(batch, targetId);
      }
      long proxyTimeoutMillis =
          route.proxy() ? Math.max(1, remainingMillis - roundTripMillis - RETRY_DELAY_MILLIS) : 0;
      Forward forward =
          new Forward(
              batch.id, batch.baseMillis, proxyTimeoutMillis, batch.openCopy(route.target()));
      fairOrder.onServed(batch.rank);
      admission.consumeCredit(
          batch, targetId, sessions.sendForward(targetId, forward, batch.isUrgent()));
    }
  }

  /** A radio that takes over many shards at once needs longer for the last ones. */
  private boolean expectsOwner(Batch batch, long nowMillis) {
    Grant grant = view.getGrant(batch.shard);
    return nowMillis - lastRoutableMillis[batch.shard] <= MAX_OWNERLESS_MILLIS
        || (batch.isUrgent() && grant != null && grant.standbys().stream().anyMatch(view::isAlive));
  }

  private void submitLocally(long batchId, ShardRequests requests) {
    long number = localPost.getIncarnation().number();
    localOwner.accept(
        requests,
        results ->
            localAnswers.add(
                ForwardAnswer.create(
                    batchId,
                    requests,
                    number,
                    results,
                    localHistoryMillis.applyAsLong(requests.shard()))));
  }

  private void onAnswer(int senderId, ForwardAnswer answer) {
    Batch batch = batches.get(answer.batchId());
    if (batch == null) {
      return;
    }
    List<Result> results =
        answer.resolveDoubts(batch.requests, batch.getMaxAgeMillis(clock)).results();
    Route route = batch.route;
    boolean isNewestCopy = route != null && route.target().postId() == senderId;
    if (batch.wasRetried
        && !answer.answersRetry()
        && results.stream().anyMatch(Result.Superseded.class::isInstance)) {
      // A later copy may be what superseded this one. Only its own answer tells.
      return;
    }
    if (results.stream().noneMatch(Result.Unknown.class::isInstance)) {
      // The first datagram of a session can reach two runs of a post, and only one of them refuses.
      batch.openCopyTargets.remove(new Incarnation(senderId, answer.refuserNumber()));
    }
    boolean isFinalFromRelay = route != null && isNewestCopy && route.proxy();
    if (isFinalFromRelay || !results.stream().allMatch(Ingress::isRetryable)) {
      boolean isLocal = senderId == localPost.getPostId();
      finishBatch(batch, isLocal ? results : ForwardAnswer.shiftTimes(results, batch.baseMillis));
    } else if (isNewestCopy) {
      batch.refusal = results.get(0) instanceof Result.Refused refused ? refused : null;
      batch.nextSendMillis = clock.getMonotonicMillis() + RETRY_DELAY_MILLIS;
      requeueBatch(batch);
      if (!batch.hasOpenCopy() && isCutOff()) {
        refuseBatch(batch);
      }
    }
  }

  private static boolean isRetryable(Result result) {
    return result instanceof Result.Unknown
        || (result instanceof Result.Refused refused
            && (refused.reason() == RefusalReason.OWNER_UNREACHABLE
                || refused.reason() == RefusalReason.STANDBY_UNREACHABLE));
  }

  private void requeueBatch(Batch batch) {
    batch.route = null;
    unsentBatches.add(batch);
  }

  private void refuseBatch(Batch batch) {
    Result refusal = batch.refusal != null ? batch.refusal : createOwnerRefusal(batch.shard);
    finishBatch(batch, Collections.nCopies(batch.requests.size(), refusal));
  }

  private static Result.Refused createCapacityRefusal(int shard) {
    return RefusalDetail.Template.LINK_CAPACITY.createRefusal(RefusalReason.OVERLOADED, shard);
  }

  private Result createOwnerRefusal(int shard) {
    Grant grant = view.getGrant(shard);
    if (grant == null) {
      return new Result.Refused(RefusalReason.RECOVERING, "shard " + shard + " has no owner yet");
    }
    String name = view.getRoster().getPost(grant.owner().postId()).name();
    return new Result.Refused(
        RefusalReason.OWNER_UNREACHABLE,
        "owner " + name + " of shard " + shard + " is unreachable");
  }

  private void finishBatch(Batch batch, List<Result> results) {
    batch.isFinished = true;
    batches.remove(batch.id);
    unsentBatches.remove(batch);
    pendingRequestCount -= batch.requests.size();
    trackLimitMonitor.recordResults(batch.requests, results, clock.getMonotonicMillis());
    if (results.stream().anyMatch(Result.Refused.class::isInstance)) {
      router.suspendDirectCopies();
    }
    Grant expected = router.getExpectedGrant(batch.shard);
    batch.completeRequests(
        results,
        expected == null ? 0 : expected.generation(),
        batch.getTimeWithSuspensionMillis(clock));
  }
}
