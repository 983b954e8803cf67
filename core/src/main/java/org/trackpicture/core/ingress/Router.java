package org.trackpicture.core.ingress;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathQuality;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Request;

/** Chooses the post to which the requests of a shard go. */
final class Router {
  private static final long HINT_TIMEOUT_MILLIS = 3_000;

  /** Four times the headers of the requests to one owner, so that all take a quarter of a link. */
  private static final int KBPS_PER_OWNER = 32;

  /** A radio itself explains a shorter round trip, so such a relay is no detour. */
  private static final long MIN_DETOUR_ROUND_TRIP_MILLIS = 300;

  /**
   * Where requests go.
   *
   * @param proxy whether {@code target} is the relay of this post or of the owner, and routes them
   *     onwards
   * @param fencesPrevious whether an earlier target has been fenced and will not answer
   */
  record Route(Incarnation target, boolean proxy, boolean fencesPrevious) {}

  private record Hint(Grant proposal, long expiryMillis) {}

  private final Clock clock;
  private final ClusterSettings settings;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final ClusterView view;
  private final Map<Integer, Hint> hintsByShard = new HashMap<>();

  /** The last result of {@link #getRoute}, without and with a proxy, by shard. */
  private final @Nullable Route[][] lastRoutes;

  private boolean hasChangedRoute;
  private long directResumptionMillis;

  Router(
      Clock clock,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      ClusterView view) {
    this.clock = clock;
    this.settings = settings;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    lastRoutes = new Route[2][settings.getShardCount()];
    this.view = view;
  }

  /** Requests follow a proposal at once, so they wait at the new owner when the vote ends. */
  void addHint(Grant proposal) {
    hintsByShard.put(
        proposal.shard(), new Hint(proposal, clock.getMonotonicMillis() + HINT_TIMEOUT_MILLIS));
  }

  /** Returns whether any route has changed since the previous call. */
  boolean refreshRoutes() {
    for (int shard = 0; shard < lastRoutes[0].length; shard++) {
      getRoute(shard, false);
      getRoute(shard, true);
    }
    boolean result = hasChangedRoute;
    hasChangedRoute = false;
    return result;
  }

  /** Returns null if the owner is known to be unreachable. */
  @Nullable Route getRoute(int shard, boolean allowsProxy) {
    Route route = selectRoute(shard, allowsProxy);
    @Nullable Route[] routes = lastRoutes[allowsProxy ? 1 : 0];
    if (!Objects.equals(route, routes[shard])) {
      routes[shard] = route;
      hasChangedRoute = true;
    }
    return route;
  }

  private @Nullable Route selectRoute(int shard, boolean allowsProxy) {
    Grant grant = getExpectedGrant(shard);
    boolean bypassesRelay = grant != null && bypassesRelay(shard);
    int relayId = allowsProxy && grant != null && !bypassesRelay ? selectRelay(grant) : -1;
    if (relayId >= 0) {
      Incarnation relay = new Incarnation(relayId, localPost.getIncarnationNumber(relayId));
      if (isAlive(relay)) {
        return new Route(relay, true, false);
      }
      if (awaitsNextRelay(relayId)) {
        return null;
      }
    }
    return grant != null
            && isAlive(grant.owner())
            && (bypassesRelay || !view.requiresRelayTo(grant.owner().postId()))
        ? new Route(grant.owner(), false, grant.reason() != Grant.Reason.HANDOFF)
        : null;
  }

  /**
   * A radio replaces a lost relay before its shards save again. Each post would meanwhile repeat
   * its requests in a session of its own, and so take a second of the radio's link.
   */
  private boolean awaitsNextRelay(int lostRelayId) {
    return !view.isRadio(localPost.getPostId())
        && clock.getMonotonicMillis() - links.getLastHeardMillis(lostRelayId)
            < TimeBase.VOTE_BOUND_MILLIS;
  }

  /**
   * Three round trips between geostationary posts leave no time for a retransmission. Sessions with
   * many owners would fill a slow link, so then only the home shards go directly.
   */
  private boolean bypassesRelay(int shard) {
    int localId = localPost.getPostId();
    return view.isDegraded(localId)
        && view.getRelayId(localId) >= 0
        && links.getRoundTripMillis(view.getRelayId(localId)) > Ingress.TIMEOUT_MILLIS / 4
        && (localPost.getPeerIds().size() * KBPS_PER_OWNER <= links.getMeasuredKbps()
            || settings.shardMap().isHomeShard(shard, view.getRoster().getPost(localId).name()));
  }

  /**
   * Returns the relay through which requests go to the owner, or -1. A relay's messages share the
   * datagrams of its radio's picture; those of any other post take their own.
   */
  private int selectRelay(Grant grant) {
    int localId = localPost.getPostId();
    if (grant.owner().postId() == localId) {
      return -1;
    }
    if (view.isRadio(localId)) {
      return view.getRelayId(localId);
    }
    int relayId = view.getRelayId(grant.owner().postId());
    if (relayId < 0 || relayId == localId || !isAlive(grant.owner())) {
      return -1;
    }
    // A distant relay beside a near standby is temporary, and its radio has no capacity to spare.
    return isNear(relayId)
            || isNear(grant.standby().postId())
            || !isAlive(grant.standby())
            || view.isBehind(grant.owner().postId())
        ? relayId
        : -1;
  }

  /** A request and its result each cross the link of a relay twice. */
  private boolean isNear(int postId) {
    int delayMillis = view.getLinkDelayMillis(postId);
    return !view.isRadio(postId)
        && delayMillis >= 0
        && 4L * delayMillis < MIN_DETOUR_ROUND_TRIP_MILLIS;
  }

  /** A lost direct copy turns a refusal into an unknown result, and refusals tend to repeat. */
  void suspendDirectCopies() {
    directResumptionMillis = clock.getMonotonicMillis() + Ingress.TIMEOUT_MILLIS;
  }

  /** Sends a {@link DirectCopy} of new reports if that saves time and the uplink has room. */
  void sendDirectCopy(Batch batch, int relayId) {
    Grant grant = view.getGrant(batch.shard);
    if (grant == null
        || !view.isRadio(localPost.getPostId())
        || clock.getMonotonicMillis() < directResumptionMillis
        || grant.owner().postId() == relayId
        || batch.wasRetried
        || batch.hasOpenCopy()
        || !isAlive(grant.owner())
        || !view.hasSessionWith(grant.owner())
        || !view.isAlive(grant.standby())
        || links.getRoundTripMillis(relayId) < MIN_DETOUR_ROUND_TRIP_MILLIS
        || links.getPathQuality(relayId) != PathQuality.GOOD
        || !batch.requests.stream().allMatch(Request.Report.class::isInstance)) {
      return;
    }
    ShardRequests requests =
        new ShardRequests(batch.shard, batch.requests, batch.terms.tag(), false);
    DirectCopy copy =
        new DirectCopy(
            localPost.getIncarnation().number(),
            grant.epoch(),
            new Forward(batch.id, 0, 0, requests));
    if (messenger.trySendOneWayMessage(grant.owner().postId(), copy)) {
      batch.recordDirectCopy();
    }
  }

  /** Returns whether {@code route} leads to a slow owner whose standby is about to take over. */
  boolean awaitsRelief(int shard, Route route) {
    int targetId = route.target().postId();
    Grant grant = view.hasLinkJustFallen(targetId) ? getExpectedGrant(shard) : null;
    return grant != null
        && view.isAlive(grant.standby())
        && !view.isRadio(grant.standby().postId())
        && view.hasQuorumContact()
        && !settings.shardMap().isHomeShard(shard, view.getRoster().getPost(targetId).name());
  }

  boolean isAlive(Incarnation target) {
    return view.isAlive(target)
        && (target.postId() == localPost.getPostId() || !links.isSuspected(target.postId()));
  }

  @Nullable Grant getExpectedGrant(int shard) {
    Grant grant = view.getGrant(shard);
    Hint hint = hintsByShard.get(shard);
    // On a full radio link, the decision can follow its proposal by many seconds.
    if (hint != null
        && (grant == null || hint.proposal().epoch() > grant.epoch())
        && (clock.getMonotonicMillis() < hint.expiryMillis()
            || (grant != null && !view.isAlive(grant.owner())))) {
      return hint.proposal();
    }
    hintsByShard.remove(shard);
    return grant;
  }
}
