package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.placement.Candidate.Health;

/**
 * Chooses every relay, owner and standby. Each post computes the whole {@link Plan} from the same
 * announcements and makes only its own moves, so simultaneous choices do not pile on one post. A
 * disagreement costs only a vote.
 *
 * <p>The search starts from the present roles, and gives one role at a time to the post with the
 * least {@link Violation}s and then the least cost. The cost is in milliseconds: a report's
 * expected way to the consoles, plus prices for the post's load. The present holder gets a
 * discount, so a role moves only for a clear gain. Owners and relays do not react to the standbys'
 * load, which rules out cycles and leaves the balancing to the cheapest move. journal/placement.md
 * has the reasons for the prices.
 */
public final class PlacementPolicy {
  private static final double MAX_INTERRUPTED_SHARE = 1.0 / 3;

  /** Few posts cannot meet {@link #MAX_INTERRUPTED_SHARE}, and may exceed their mean by this. */
  private static final double MAX_SHARE_FACTOR = 1.5;

  /** Headers, results and repairs take up to 30% more, which makes 85%. */
  private static final double MAX_LINK_USE = 0.55;

  /** Second standbys are placed last, and may take this much more. */
  private static final double NOTICE_LINK_USE = 0.07;

  /** The usual size of a report of a track that its path has carried before. */
  private static final double KBITS_PER_FORWARDED_REPORT = 0.1;

  /**
   * A post gains a role only within this fraction of a limit, and sheds one only above the limit.
   */
  private static final double ADMISSION_FRACTION = 0.96;

  private static final double MEAN_SHARE_PRICE_MILLIS = 120;
  private static final double FULL_LINK_PRICE_MILLIS = 400;
  private static final double FULL_RADIO_PRICE_MILLIS = 4_000;
  private static final double RELAYED_RADIO_PRICE_MILLIS = 150;

  /** The heartbeats and acknowledgements of each partner take up to 10% of a radio's link. */
  private static final double RADIO_PARTNER_PRICE_MILLIS = 400;

  /** A radio that is a second standby publishes the shard once the fast posts are lost. */
  private static final double RADIO_ROLE_PRICE_MILLIS = 150;

  /** Spreads the takeover of a lost post's shards over several standbys. */
  private static final double SAME_PARTNER_PRICE_MILLIS = 2;

  /**
   * Above the differences between similar links, so that only a better class of link displaces a
   * shard.
   */
  private static final double DISPLACEMENT_PRICE_MILLIS = 300;

  // The discounts grow with the disturbance: a change of source, a transfer, a pause of reports,
  // seconds of a radio's
  // link.
  private static final double PUBLISHER_DISCOUNT_MILLIS = 10;
  private static final double STANDBY_DISCOUNT_MILLIS = 60;
  private static final double OWNER_DISCOUNT_MILLIS = 100;
  private static final double RADIO_DISCOUNT_MILLIS = 250;
  private static final double RADIO_PAIR_DISCOUNT_MILLIS = 1_200;

  /** Owners whose delays differ by less have the same claim to low-delay standbys. */
  public static final int DELAY_CLASS_MILLIS = 150;

  /** With one hub, the loss of a radio's relay would also cut it off. */
  public static final int HUB_COUNT = 2;

  /** A hub of this many radios fills its uplink when they all begin to monitor it. */
  private static final int MIN_BUSY_HUB_RADIO_COUNT = 12;

  private static final int MAX_SWEEP_COUNT = 4;

  private record Choice(int postId, int violations, double costMillis) {
    static final Comparator<Choice> ORDER =
        Comparator.comparingInt(Choice::violations).thenComparingDouble(Choice::costMillis);

    Choice addCost(double extraMillis) {
      return new Choice(postId, violations, costMillis + extraMillis);
    }
  }

  private final ClusterState state;
  private final List<Candidate> posts;
  private final int[] availableIds;

  /** The first radios replace lost fast posts as hubs, which delays their other answers. */
  private final List<Integer> busyHubIds;

  private final LoadModel load;
  private final double maxShare;
  private final double typicalDelayMillis;
  private final int minDelayMillis;
  private final int[] ownerIds;
  private final int[] standbyIds;
  private final int[] relayIds;
  private final Map<Integer, List<Integer>> relayRankings = new HashMap<>();
  private boolean hasMovedRole;

  private PlacementPolicy(ClusterState state) {
    this.state = state;
    posts = state.posts();
    availableIds =
        IntStream.range(0, posts.size()).filter(id -> posts.get(id).isAvailable()).toArray();
    List<Integer> radioIds =
        IntStream.range(0, posts.size()).filter(id -> posts.get(id).radio()).boxed().toList();
    busyHubIds =
        radioIds.size() > MIN_BUSY_HUB_RADIO_COUNT && radioIds.size() < posts.size()
            ? radioIds.subList(0, HUB_COUNT)
            : List.of();
    var delaysMillis =
        posts.stream()
            .filter(post -> post.keepsRoles() && !post.radio())
            .mapToInt(Candidate::delayMillis)
            .summaryStatistics();
    typicalDelayMillis = delaysMillis.getAverage();
    minDelayMillis = delaysMillis.getCount() == 0 ? 0 : delaysMillis.getMin();
    ownerIds = state.shards().stream().mapToInt(ShardDemand::ownerId).toArray();
    standbyIds =
        state.shards().stream()
            .mapToInt(shard -> isIncomplete(shard) ? NO_POST : shard.standbyId())
            .toArray();
    relayIds =
        posts.stream()
            .mapToInt(post -> post.radio() && post.isAvailable() ? post.relayId() : NO_POST)
            .toArray();
    load = new LoadModel(state);
    maxShare = Math.max(MAX_INTERRUPTED_SHARE, MAX_SHARE_FACTOR * load.getMeanShare());
    IntStream.range(0, ownerIds.length).forEach(shard -> addPairLoad(shard, 1));
    IntStream.range(0, relayIds.length).forEach(id -> load.addRelay(id, relayIds[id], 1));
  }

  /**
   * Returns whether the group of {@code shard} is about to gain a member. Its standby can then as
   * well be the second, so this shard takes the uneven load that a loss has left, and no other
   * moves.
   */
  private boolean isIncomplete(ShardDemand shard) {
    return state.standbyCount() > 1
        && shard.standbyId() != NO_POST
        && shard.secondStandbyId() == NO_POST
        && !posts.get(shard.ownerId()).radio()
        && !posts.get(shard.standbyId()).radio()
        && IntStream.of(availableIds)
            .anyMatch(id -> canBeSecondStandby(shard, shard.ownerId(), shard.standbyId(), id));
  }

  private boolean canBeSecondStandby(ShardDemand shard, int ownerId, int standbyId, int postId) {
    return postId != ownerId
        && postId != standbyId
        && !state.isOnlyMemberOutsideSite(shard, ownerId, standbyId, postId)
        && posts.get(postId).keepsRoles()
        && (posts.get(postId).radio()
            ? needsSecondRadio(ownerId, standbyId)
                && load.getSecondLinkUse(postId, shard) <= MAX_LINK_USE
            : !state.streamSubscriberIds().contains(postId));
  }

  /**
   * Radios that are a quorum must continue without the fast posts. If each were left alone in its
   * groups, the copies and the votes of all shards would fill their links at once.
   */
  private boolean needsSecondRadio(int ownerId, int standbyId) {
    return state.radiosAreQuorum() && posts.get(ownerId).radio() != posts.get(standbyId).radio();
  }

  /** Returns the same plan for the same {@code state}, on every post. */
  public static Plan computePlan(ClusterState state) {
    return new PlacementPolicy(state).searchPlan();
  }

  private Plan searchPlan() {
    hasMovedRole = true;
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && hasMovedRole; sweep++) {
      hasMovedRole = false;
      sortShards(shard -> getShard(shard).homeId() == NO_POST ? 1 : 0).forEach(this::placeOwner);
      IntStream.of(availableIds).filter(id -> posts.get(id).radio()).forEach(this::placeRelay);
      // Only the roles of earlier shards count towards a post's limit, so these displace later
      // ones.
      long[] placedWeights = new long[posts.size()];
      sortShards(shard -> -getStandbyPriority(ownerIds[shard]))
          .forEach(shard -> placeStandby(shard, placedWeights));
    }
    int[] backupCounts = new int[posts.size()];
    IntStream.of(availableIds).forEach(id -> placeBackup(id, backupCounts));
    return new Plan(
        Arrays.stream(ownerIds).boxed().toList(),
        Arrays.stream(standbyIds).boxed().toList(),
        placeSecondStandbys(),
        relayRankings);
  }

  /**
   * Among equals a high id wins, because owners and standbys go to the lowest. Each radio starts at
   * another, because radios that start together do not yet know each other.
   */
  private void placeRelay(int radioId) {
    int presentId = relayIds[radioId];
    load.addRelay(radioId, presentId, -1);
    int[] fastIds = IntStream.of(availableIds).filter(id -> !posts.get(id).radio()).toArray();
    long radioIndex = posts.subList(0, radioId).stream().filter(Candidate::radio).count();
    int firstId = fastIds.length == 0 ? 0 : fastIds[Math.floorMod(-1 - radioIndex, fastIds.length)];
    List<Integer> ranking =
        IntStream.of(fastIds)
            .mapToObj(id -> rateRelay(radioId, id, false))
            .sorted(
                Choice.ORDER.thenComparingInt(
                    choice -> Math.floorMod(firstId - choice.postId(), posts.size())))
            .map(Choice::postId)
            .toList();
    relayRankings.put(radioId, ranking);
    relayIds[radioId] = ranking.isEmpty() ? NO_POST : ranking.get(0);
    load.addRelay(radioId, relayIds[radioId], 1);
    hasMovedRole |= relayIds[radioId] != presentId;
  }

  /** A backup receives and decodes the radio's whole stream, so it has a relay's price. */
  private void placeBackup(int radioId, int[] backupCounts) {
    List<Integer> ranking = new ArrayList<>(relayRankings.getOrDefault(radioId, List.of()));
    if (ranking.size() < 2) {
      return;
    }
    Integer backupId =
        ranking.stream()
            .skip(1)
            .map(
                id ->
                    rateRelay(radioId, id, true)
                        .addCost(RELAYED_RADIO_PRICE_MILLIS * backupCounts[id]))
            .min(Choice.ORDER)
            .orElseThrow()
            .postId();
    backupCounts[backupId]++;
    ranking.remove(backupId);
    ranking.add(1, backupId);
    relayRankings.put(radioId, List.copyOf(ranking));
  }

  private void placeOwner(int shard) {
    ShardDemand demand = getShard(shard);
    if (demand.ownerFixed()) {
      return;
    }
    addPairLoad(shard, -1);
    int ownerId =
        goesHome(demand) ? demand.homeId() : selectPost(id -> true, id -> rateOwner(shard, id));
    hasMovedRole |= ownerId != ownerIds[shard];
    standbyIds[shard] = ownerId == standbyIds[shard] ? ownerIds[shard] : standbyIds[shard];
    ownerIds[shard] = ownerId;
    addPairLoad(shard, 1);
  }

  private void placeStandby(int shard, long[] placedWeights) {
    if (ownerIds[shard] == NO_POST) {
      return;
    }
    addPairLoad(shard, -1);
    int standbyId =
        selectPost(id -> id != ownerIds[shard], id -> rateStandby(shard, id, placedWeights[id]));
    hasMovedRole |= standbyId != standbyIds[shard];
    standbyIds[shard] = standbyId;
    addPairLoad(shard, 1);
    if (standbyId != NO_POST) {
      placedWeights[standbyId] += getShard(shard).getWeight();
    }
  }

  /**
   * A second standby sends only notices, so it moves no other role. A commit waits for it, so it
   * must be a fast post, and as near as the first, but a far nearer one would waste a scarce link.
   * Its share of the reports has no limit, which would send it to a distant post and delay every
   * commit.
   */
  private List<Integer> placeSecondStandbys() {
    List<Integer> secondIds = new ArrayList<>(Collections.nCopies(ownerIds.length, NO_POST));
    for (int shard : sortShards(shard -> -getStandbyPriority(ownerIds[shard]))) {
      if (state.standbyCount() > 1 && standbyIds[shard] != NO_POST) {
        int postId =
            selectPost(
                id -> canBeSecondStandby(getShard(shard), ownerIds[shard], standbyIds[shard], id),
                id -> rateSecondStandby(shard, id));
        secondIds.set(shard, postId);
        load.addSecondStandby(getShard(shard), ownerIds[shard], standbyIds[shard], postId);
      }
    }
    return List.copyOf(secondIds);
  }

  private Choice rateSecondStandby(int shard, int postId) {
    ShardDemand demand = getShard(shard);
    int ownerId = ownerIds[shard];
    Candidate owner = posts.get(ownerId);
    Candidate post = posts.get(postId);
    boolean isHolder = demand.getGroup().contains(postId);
    // A radio's backup becomes its next relay, and is then the first standby without a copy.
    boolean isBackup = relayRankings.getOrDefault(ownerId, List.of()).indexOf(postId) == 1;
    // A third of the roles are those of second standbys.
    double share = load.getShare(postId, load.getSecondWeight(postId) + demand.getWeight()) * 2 / 3;
    return new Choice(
        postId,
        findViolations(
                postId,
                isHolder,
                post.radio() ? 0 : load.getNoticeLinkUse(postId) - NOTICE_LINK_USE,
                0)
            + Violation.WRONG_SITE.weighIf(
                isInWrongSite(
                    demand,
                    postId,
                    isHolder,
                    post.sharesSiteWith(owner)
                        && post.sharesSiteWith(posts.get(standbyIds[shard]))))
            + Violation.NOT_PREFERRED.weighIf(!isPreferred(ownerId, postId))
            + Violation.LINK_CLASS.weighIf(
                post.radio() != needsSecondRadio(ownerId, standbyIds[shard]))
            + Violation.SAME_FAILURE_DOMAIN.weighIf(
                post.failureDomain().equals(owner.failureDomain())
                    || post.failureDomain().equals(posts.get(standbyIds[shard]).failureDomain())),
        (posts.get(standbyIds[shard]).delayMillis() - post.delayMillis() >= DELAY_CLASS_MILLIS
                ? getLatencyCost(standbyIds[shard], owner.delayMillis()) + DISPLACEMENT_PRICE_MILLIS
                : getLatencyCost(postId, owner.delayMillis()))
            + (isHolder
                ? -getStandbyDiscount(owner, post)
                : getLoadPrice(postId, 0, share) + getPartnerPrice(standbyIds[shard], postId))
            + getPartnerPrice(ownerId, postId)
            + (post.radio() && !isHolder ? RADIO_ROLE_PRICE_MILLIS * load.getRoleCount(postId) : 0)
            - (isBackup ? RADIO_PARTNER_PRICE_MILLIS : 0));
  }

  private boolean goesHome(ShardDemand demand) {
    if (demand.homeId() == NO_POST) {
      return false;
    }
    Candidate home = posts.get(demand.homeId());
    boolean isElsewhere = demand.ownerId() != NO_POST && demand.ownerId() != demand.homeId();
    return isElsewhere
        ? home.health() == Health.STABLE && canReceiveHomeReports(demand.homeId())
        : home.keepsRoles();
  }

  /**
   * A radio forwards less than this limit, so the reports of home shards that exceed it come from
   * other posts, and would all have to cross its link.
   */
  private boolean canReceiveHomeReports(int homeId) {
    Candidate home = posts.get(homeId);
    return !home.radio()
        || KBITS_PER_FORWARDED_REPORT
                * state.shards().stream()
                    .filter(shard -> shard.homeId() == homeId && shard.ownerId() != homeId)
                    .mapToLong(ShardDemand::getWeight)
                    .sum()
            <= MAX_LINK_USE * home.linkKbps();
  }

  private boolean areFewPostsStable() {
    return 2
            * IntStream.of(availableIds)
                .filter(id -> posts.get(id).health() == Health.STABLE)
                .count()
        < availableIds.length;
  }

  private Choice rateRelay(int radioId, int postId, boolean isBackup) {
    boolean isHolder = postId == relayIds[radioId];
    // In a cold start, all radios would otherwise choose the post that has caught up first.
    boolean isRadioStarting =
        posts.get(radioId).health() == Health.CATCHING_UP || (isBackup && areFewPostsStable());
    double linkUse = load.getBaseLinkUse(postId, load.getRelayKbps(radioId));
    return new Choice(
        postId,
        findViolations(postId, isHolder || isRadioStarting, linkUse, 0)
            + Violation.WRONG_SITE.weighIf(!canServeSite(posts.get(radioId), postId, isHolder))
            + Violation.NOT_PREFERRED.weighIf(!isPreferred(radioId, postId)),
        getLatencyCost(postId, minDelayMillis)
            + getLoadPrice(postId, linkUse, load.getOwnedShare(postId, 0))
            + RELAYED_RADIO_PRICE_MILLIS * load.getRelayedRadioCount(postId)
            - (isHolder ? RADIO_DISCOUNT_MILLIS : 0));
  }

  private Choice rateOwner(int shard, int postId) {
    ShardDemand demand = getShard(shard);
    boolean isHolder = postId == ownerIds[shard];
    double share = load.getOwnedShare(postId, demand.getWeight());
    double linkUse = load.getBaseLinkUse(postId, load.getOwnerKbps(demand, postId));
    double discountMillis =
        posts.get(postId).radio() ? RADIO_PAIR_DISCOUNT_MILLIS : OWNER_DISCOUNT_MILLIS;
    // All posts must agree on a first owner, and they see a post become stable at different times.
    boolean isFirstOwner = demand.ownerId() == NO_POST;
    return new Choice(
        postId,
        findViolations(postId, isHolder || isFirstOwner, linkUse, share)
            + Violation.WRONG_SITE.weighIf(
                isInWrongSite(demand, postId, isHolder || isFirstOwner, false))
            + Violation.LINK_CLASS.weighIf(posts.get(postId).radio()),
        getLatencyCost(postId, minDelayMillis)
            // Owners have half of all roles.
            + getLoadPrice(postId, linkUse, 2 * share)
            - (isHolder ? discountMillis : 0));
  }

  private Choice rateStandby(int shard, int postId, long placedWeight) {
    ShardDemand demand = getShard(shard);
    int ownerId = ownerIds[shard];
    Candidate owner = posts.get(ownerId);
    Candidate post = posts.get(postId);
    boolean isHolder = postId == standbyIds[shard];
    boolean needsRadio = state.radiosAreQuorum() && !owner.radio();

    double linkUse = load.getLinkUse(postId, load.getStandbyKbps(demand, postId));
    double share = load.getOwnedShare(postId, placedWeight + demand.getWeight());
    double discountMillis = getStandbyDiscount(owner, post);
    double totalShare = load.getShare(postId, demand.getWeight());
    return new Choice(
        postId,
        findViolations(postId, isHolder, linkUse, share)
            + Violation.NOT_PREFERRED.weighIf(!isPreferred(ownerId, postId))
            + Violation.WRONG_SITE.weighIf(
                isInWrongSite(demand, postId, isHolder, post.sharesSiteWith(owner)))
            + Violation.LINK_CLASS.weighIf(post.radio() != needsRadio)
            + Violation.SAME_FAILURE_DOMAIN.weighIf(
                post.failureDomain().equals(owner.failureDomain()))
            + Violation.RADIO_WITH_UNKNOWN_RATE.weighIf(
                post.radio() && !isHolder && demand.updatesPerSecond() == ShardDemand.UNKNOWN_RATE),
        getLatencyCost(postId, owner.delayMillis())
            + getLoadPrice(postId, linkUse, totalShare)
            + (!isHolder && totalShare > ADMISSION_FRACTION * maxShare
                ? DISPLACEMENT_PRICE_MILLIS
                : 0)
            + getPartnerPrice(ownerId, postId)
            - (isHolder
                ? discountMillis
                : postId == demand.standbyId() ? PUBLISHER_DISCOUNT_MILLIS : 0));
  }

  /**
   * The group of a shard with a home site belongs inside that site, and any other group spans
   * sites.
   *
   * @param isGroupInOneSite whether {@code postId} has the site of all members that precede it
   */
  private boolean isInWrongSite(
      ShardDemand demand, int postId, boolean isHolder, boolean isGroupInOneSite) {
    return state.hasHomeSite(demand)
        ? !canServeSite(posts.get(demand.homeId()), postId, isHolder)
        : isGroupInOneSite;
  }

  /** A stalled shard must not wait for a post of its site that is silent or still catching up. */
  private boolean canServeSite(Candidate home, int postId, boolean isHolder) {
    Candidate post = posts.get(postId);
    return home.sharesSiteWith(post) && (isHolder || post.health() != Health.CATCHING_UP);
  }

  /** Returns the violations that do not depend on the kind of role. */
  private int findViolations(int postId, boolean isHolder, double linkUse, double share) {
    Candidate post = posts.get(postId);
    double limitFraction = isHolder ? 1 : ADMISSION_FRACTION;

    boolean isOverloaded = linkUse > limitFraction * MAX_LINK_USE;
    return Violation.EXCESS_LOAD.weighIf(isOverloaded || share > limitFraction * maxShare)
        + Violation.UNSTABLE.weighIf(!isHolder && post.health() == Health.UNSTABLE)
        + Violation.CATCHING_UP.weighIf(!isHolder && post.health() == Health.CATCHING_UP)
        + Violation.IMPAIRED.weighIf(post.health() == Health.IMPAIRED)
        + Violation.OVERLOADED_RADIO.weighIf(isOverloaded && post.radio())
        + Violation.DRAINING.weighIf(post.health() == Health.DRAINING);
  }

  /** A report comes from a typical post, enters and leaves two posts, and goes to a typical one. */
  private double getLatencyCost(int postId, int otherDelayMillis) {
    double latencyMillis =
        2 * (typicalDelayMillis + posts.get(postId).getExpectedDelayMillis() + otherDelayMillis);
    // The cost of a latency doubles at this value, so that the slowest shards improve first.
    return latencyMillis * (1 + latencyMillis / TimeBase.LAG_BOUND_MILLIS);
  }

  private double getLoadPrice(int postId, double linkUse, double share) {
    return (posts.get(postId).radio() ? FULL_RADIO_PRICE_MILLIS : FULL_LINK_PRICE_MILLIS) * linkUse
        + MEAN_SHARE_PRICE_MILLIS * share / load.getMeanShare();
  }

  private static double getStandbyDiscount(Candidate owner, Candidate standby) {
    if (owner.radio() != standby.radio()) {
      return RADIO_DISCOUNT_MILLIS;
    }
    return owner.radio() ? RADIO_PAIR_DISCOUNT_MILLIS : STANDBY_DISCOUNT_MILLIS;
  }

  private double getPartnerPrice(int ownerId, int standbyId) {
    int sharedRoleCount = load.getSharedRoleCount(ownerId, standbyId);
    if (busyHubIds.contains(standbyId)) {
      return FULL_RADIO_PRICE_MILLIS;
    }
    if (posts.get(ownerId).radio() || posts.get(standbyId).radio()) {
      return sharedRoleCount == 0 ? RADIO_PARTNER_PRICE_MILLIS : 0;
    }
    return SAME_PARTNER_PRICE_MILLIS * sharedRoleCount;
  }

  private int selectPost(IntPredicate isAllowed, IntFunction<Choice> ratePost) {
    return IntStream.of(availableIds)
        .filter(isAllowed)
        .mapToObj(ratePost)
        .min(Choice.ORDER)
        .map(Choice::postId)
        .orElse(NO_POST);
  }

  private boolean isPreferred(int chooserId, int postId) {
    return posts.get(chooserId).preferredIds().isEmpty()
        || posts.get(chooserId).preferredIds().contains(postId);
  }

  /** A radio needs its relay as its standby, and a distant owner needs a near one. */
  private int getStandbyPriority(int ownerId) {
    return (ownerId == NO_POST || posts.get(ownerId).radio())
        ? Integer.MAX_VALUE
        : (posts.get(ownerId).delayMillis() - minDelayMillis) / DELAY_CLASS_MILLIS;
  }

  /** Returns the shards by rank, and the busiest first within a rank. */
  private List<Integer> sortShards(IntFunction<Integer> getRank) {
    return IntStream.range(0, ownerIds.length)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingInt(getRank::apply)
                .thenComparingInt(shard -> -getShard(shard).getWeight()))
        .toList();
  }

  private void addPairLoad(int shard, int count) {
    load.addPair(getShard(shard), ownerIds[shard], standbyIds[shard], count);
  }

  private ShardDemand getShard(int shard) {
    return state.shards().get(shard);
  }
}
