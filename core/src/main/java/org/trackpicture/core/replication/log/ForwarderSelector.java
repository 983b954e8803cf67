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
import org.trackpicture.core.placement.RoleCosts;

/**
 * Decides, at an owner, which post sends each entry to the followers. Successive entries go to
 * different posts, so the owner sends one more copy however many share the work.
 */
final class ForwarderSelector {
  /** Roles may take this share of an uplink. With headers and requests, repairs then still fit. */
  private static final double UPLINK_SHARE = 0.55;

  /** When all uplinks are full, the fullest decides the lag of every picture. */
  private static final double MAX_RATIO_TO_MEAN_SHARE = 1.03;

  /** A slower log has too few batches for its {@link RoleCosts} to matter. */
  private static final double MIN_ACTIVE_KBPS = 0.5;

  private final ClusterView view;
  private final ClusterSettings settings;
  private final Links links;
  private final LogRates rates;

  /** By shard and post, the bytes by which the post is behind its share. */
  private final Map<Integer, double[]> deficitsByShard = new HashMap<>();

  /** By shard, the post that the loads assume to send its entries. */
  private final int[] senderIds;

  // By post: the share of its entries beyond its budget, the share of the excess of owners that it
  // accepts as their first standby, and the rate that it can forward after that.
  private double[] excessShares = {};
  private double[] acceptedShares = {};
  private double[] spareKbps = {};

  /** The share of the excess beyond the first standbys for which other posts have room. */
  private double forwardedShare;

  private long medianRoundTripMillis;

  ForwarderSelector(ClusterSettings settings, Links links, ClusterView view, LogRates rates) {
    this.settings = settings;
    this.links = links;
    this.rates = rates;
    this.view = view;
    senderIds = new int[settings.getShardCount()];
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
    double[] demandKbps = new double[postCount];
    double[] copyKbps = new double[settings.getShardCount()];
    double[] roleKbps = new double[postCount];
    double logKbps = 0;
    for (int shard = 0; shard < settings.getShardCount(); shard++) {
      Grant grant = view.getGrant(shard);
      logKbps += rates.getKbps(shard);
      if (grant != null && Collections.max(grant.getMemberIds()) < postCount) {
        int ownerId = grant.owner().postId();
        senderIds[shard] = rates.followsLogs(ownerId) ? ownerId : grant.standby().postId();
        copyKbps[shard] =
            rates.getKbps(shard) * Math.max(0, followerIds.length - grant.getMembers().size());
        demandKbps[senderIds[shard]] += copyKbps[shard];
        // The standbys get their own copies, and so does a forwarder.
        roleKbps[ownerId] += rates.getKbps(shard) * grant.getMembers().size();
        if (rates.getKbps(shard) >= MIN_ACTIVE_KBPS) {
          roleKbps[ownerId] += RoleCosts.OWNER_KBPS;
          for (Incarnation standby : grant.standbys()) {
            roleKbps[standby.postId()] +=
                RoleCosts.getNoticeKbps(followerIds.length, view.getLinkKbps(standby.postId()));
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
    double share = Math.max(UPLINK_SHARE, MAX_RATIO_TO_MEAN_SHARE * meanShare);
    double[] budgetKbps = new double[postCount];
    for (int postId : followerIds) {
      // A post that lacks processor time also sends late, which would delay every picture.
      budgetKbps[postId] =
          view.isOverloaded(postId)
              ? 0
              : Math.max(0, share * view.getLinkKbps(postId) - roleKbps[postId]);
    }
    divideExcess(demandKbps, budgetKbps, copyKbps);
  }

  /** Several owners can have the same first standby, whose spare rate they then share. */
  private void divideExcess(double[] demandKbps, double[] budgetKbps, double[] copyKbps) {
    excessShares = new double[demandKbps.length];
    Arrays.setAll(excessShares, id -> 1 - getCoveredShare(budgetKbps[id], demandKbps[id]));
    double[] offeredKbps = new double[demandKbps.length];
    for (int shard = 0; shard < copyKbps.length; shard++) {
      Grant grant = view.getGrant(shard);
      if (grant != null && copyKbps[shard] > 0) {
        offeredKbps[grant.standby().postId()] += copyKbps[shard] * excessShares[senderIds[shard]];
      }
    }
    acceptedShares = new double[demandKbps.length];
    spareKbps = new double[demandKbps.length];
    double remainingKbps = 0;
    for (int postId = 0; postId < demandKbps.length; postId++) {
      double freeKbps = Math.max(0, budgetKbps[postId] - demandKbps[postId]);
      acceptedShares[postId] = getCoveredShare(freeKbps, offeredKbps[postId]);
      spareKbps[postId] = Math.max(0, freeKbps - offeredKbps[postId]);
      remainingKbps += Math.max(0, offeredKbps[postId] - freeKbps);
    }
    forwardedShare = getCoveredShare(Arrays.stream(spareKbps).sum(), remainingKbps);
  }

  private static double getCoveredShare(double availableKbps, double neededKbps) {
    return neededKbps <= availableKbps ? 1 : availableKbps / neededKbps;
  }

  long getMedianRoundTripMillis() {
    return medianRoundTripMillis;
  }

  /**
   * Returns the post that sends the next entry of {@code grant}: this owner, its first standby, or
   * a forwarder.
   */
  int selectSender(Grant grant, int byteCount) {
    int ownerId = view.getLocalPostId();
    // Until the next sample, a new owner would send every entry of a busy shard itself.
    if (ownerId != senderIds[grant.shard()]) {
      updateLoads();
      senderIds[grant.shard()] = ownerId;
    }
    if (Collections.max(grant.getMemberIds()) >= excessShares.length
        || excessShares[ownerId] == 0) {
      return ownerId;
    }
    double[] shares = computeShares(ownerId, grant.standby().postId());
    double[] deficits =
        deficitsByShard.compute(
            grant.shard(),
            (shard, old) ->
                old != null && old.length == shares.length ? old : new double[shares.length]);
    int senderId = ownerId;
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
   * Returns each post's share of the entries. The owner keeps what fits its budget. The first
   * standby is next, because it needs no further copy. Other posts take the rest, by their spare
   * rates.
   */
  private double[] computeShares(int ownerId, int standbyId) {
    double[] weights = new double[spareKbps.length];
    Arrays.setAll(weights, postId -> canForward(postId) ? spareKbps[postId] : 0);
    double totalWeight = Arrays.stream(weights).sum();
    double standbyShare =
        canForward(standbyId) ? excessShares[ownerId] * acceptedShares[standbyId] : 0;
    double otherShare = (excessShares[ownerId] - standbyShare) * forwardedShare;
    double[] shares =
        Arrays.stream(weights)
            .map(kbps -> kbps == 0 ? 0 : otherShare * kbps / totalWeight)
            .toArray();
    shares[standbyId] += standbyShare;
    shares[ownerId] = Math.max(0, 1 - Arrays.stream(shares).sum());
    return shares;
  }

  private boolean canForward(int postId) {
    return postId != view.getLocalPostId()
        && view.isEligible(postId)
        && links.isHeard(postId)
        && !links.isSilent(postId);
  }
}
