package org.trackpicture.core.replication.log;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.placement.ForwarderShares;
import org.trackpicture.core.placement.RoleCosts;

/**
 * Decides, at an owner, which post sends each entry to the followers. Successive entries go to
 * different posts, so the owner sends one more copy however many share the work.
 */
final class ForwarderSelector {
  /** Roles may take this share of an uplink. Headers, requests and repairs need about 30% more. */
  private static final double UPLINK_SHARE = 0.5;

  /** When all uplinks are full, forwarding helps only a standby that is well above the others. */
  private static final double MAX_RATIO_TO_MEAN_SHARE = 1.2;

  /** A slower log has too few batches for its {@link RoleCosts} to matter. */
  private static final double MIN_ACTIVE_KBPS = 0.5;

  private final ClusterView view;
  private final ClusterSettings settings;
  private final Links links;
  private final LogRates rates;

  /** By shard and post, the bytes by which the post is behind its share. */
  private final Map<Integer, double[]> deficitsByShard = new HashMap<>();

  /** By shard, the standby that the loads assume. */
  private final int[] standbyIds;

  // By post: what it would send without forwarders, and what it may send.
  private double[] demandKbps = {};
  private double[] budgetKbps = {};

  private long medianRoundTripMillis;

  ForwarderSelector(ClusterSettings settings, Links links, ClusterView view, LogRates rates) {
    this.settings = settings;
    this.links = links;
    this.rates = rates;
    this.view = view;
    standbyIds = new int[settings.getShardCount()];
  }

  /** Every owner follows every log, so all of them compute about the same loads. */
  void updateLoads() {
    int postCount = view.getRoster().posts().size();
    int[] followerIds =
        IntStream.range(0, postCount)
            .filter(postId -> view.isReachable(postId) && rates.followsLogs(postId))
            .toArray();
    long[] roundTripsMillis =
        IntStream.of(followerIds)
            .filter(postId -> postId != view.getLocalPostId() && links.isHeard(postId))
            .mapToLong(links::getRoundTripMillis)
            .sorted()
            .toArray();
    medianRoundTripMillis =
        roundTripsMillis.length == 0 ? 0 : roundTripsMillis[roundTripsMillis.length / 2];
    demandKbps = new double[postCount];
    budgetKbps = new double[postCount];
    double[] roleKbps = new double[postCount];
    double logKbps = 0;
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      Grant grant = view.getGrant(shard);
      logKbps += rates.getKbps(shard);
      if (grant != null && Collections.max(grant.getMemberIds()) < postCount) {
        standbyIds[shard] = grant.standby().postId();
        demandKbps[grant.standby().postId()] +=
            rates.getKbps(shard) * Math.max(0, followerIds.length - 2);
        demandKbps[grant.owner().postId()] += rates.getKbps(shard) * (1 + grant.standbys().size());
        if (rates.getKbps(shard) >= MIN_ACTIVE_KBPS) {
          roleKbps[grant.owner().postId()] += RoleCosts.OWNER_KBPS;
          for (Incarnation standby : grant.standbys()) {
            roleKbps[standby.postId()] += RoleCosts.getNoticeKbps(followerIds.length);
          }
        }
      }
    }
    for (int postId = 0; postId < postCount; postId++) {
      int relayId = view.isRadio(postId) ? view.getRelayId(postId) : -1;
      if (relayId >= 0 && relayId < postCount) {
        roleKbps[relayId] += RoleCosts.getRelayKbps(view.getLinkKbps(postId), logKbps);
      }
    }
    double meanShare =
        (Arrays.stream(demandKbps).sum() + Arrays.stream(roleKbps).sum())
            / Math.max(1, IntStream.of(followerIds).mapToDouble(view::getLinkKbps).sum());
    for (int postId : followerIds) {
      double share = Math.max(UPLINK_SHARE, MAX_RATIO_TO_MEAN_SHARE * meanShare);
      budgetKbps[postId] = Math.max(0, share * view.getLinkKbps(postId) - roleKbps[postId]);
    }
  }

  long getMedianRoundTripMillis() {
    return medianRoundTripMillis;
  }

  /** Returns the post that sends the next entry of {@code grant}: its standby, or a forwarder. */
  int selectSender(Grant grant, int byteCount) {
    int standbyId = grant.standby().postId();
    // Until the next sample, a new standby would get every entry of a busy shard.
    if (standbyId != standbyIds[grant.shard()]) {
      updateLoads();
    }
    if (!rates.followsLogs(view.getLocalPostId())
        || view.isRadio(standbyId)
        || standbyId >= demandKbps.length
        || (demandKbps[standbyId] <= budgetKbps[standbyId] && !links.isSilent(standbyId))) {
      return standbyId;
    }
    double[] shares = computeShares(standbyId);
    double[] deficits =
        deficitsByShard.compute(
            grant.shard(),
            (shard, old) ->
                old != null && old.length == shares.length ? old : new double[shares.length]);
    int senderId = standbyId;
    double maxDeficit = Double.NEGATIVE_INFINITY;
    for (int postId = 0; postId < shares.length; postId++) {
      deficits[postId] += shares[postId] * byteCount;
      if (shares[postId] > 0 && deficits[postId] > maxDeficit) {
        senderId = postId;
        maxDeficit = deficits[postId];
      }
    }
    deficits[senderId] -= byteCount;
    return senderId;
  }

  /**
   * Returns each post's share of the entries. The standby keeps what fits its budget, or nothing
   * while it is overdue: its successor then has only a commit to send. Other posts take the rest.
   */
  private double[] computeShares(int standbyId) {
    double[] spareKbps = new double[demandKbps.length];
    Arrays.setAll(
        spareKbps,
        postId ->
            postId != standbyId && canForward(postId)
                ? Math.max(0, budgetKbps[postId] - demandKbps[postId])
                : 0);
    double totalSpareKbps = Arrays.stream(spareKbps).sum();
    double standbyShare =
        totalSpareKbps == 0
            ? 1
            : links.isSilent(standbyId) ? 0 : budgetKbps[standbyId] / demandKbps[standbyId];
    long[] delaysMillis = new long[spareKbps.length];
    Arrays.setAll(delaysMillis, postId -> links.getRoundTripMillis(postId) / 2);
    double[] shares =
        ForwarderShares.divideExcess(
            (1 - standbyShare) * demandKbps[standbyId], spareKbps, delaysMillis);
    Arrays.setAll(shares, postId -> (1 - standbyShare) * shares[postId]);
    shares[standbyId] = standbyShare;
    return shares;
  }

  private boolean canForward(int postId) {
    return postId != view.getLocalPostId()
        && view.isEligible(postId)
        && links.isHeard(postId)
        && !links.isSilent(postId);
  }
}
