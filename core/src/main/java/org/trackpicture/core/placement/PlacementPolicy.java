package org.trackpicture.core.placement;

import static org.trackpicture.core.placement.Plan.NO_POST;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  /** The share of all reports whose groups can include one post, for each standby of a group. */
  private static final double MAX_INTERRUPTED_SHARE = 1.0 / 3;

  /** Few posts cannot meet {@link #MAX_INTERRUPTED_SHARE}, and may exceed their mean by this. */
  private static final double MAX_SHARE_FACTOR = 1.5;

  /** Headers, results and repairs take up to 30% more, which makes 85%. */
  private static final double MAX_LINK_USE = 0.55;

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

  /** Four partners of a radio weigh as much as a new one. */
  private static final double PARTNER_COUNT_PRICE_MILLIS = RADIO_PARTNER_PRICE_MILLIS / 4;

  /** Spreads the takeover of a lost post's shards over several standbys. */
  private static final double SAME_PARTNER_PRICE_MILLIS = 2;

  /**
   * Above the differences between similar links, so that only a better class of link displaces a
   * shard.
   */
  private static final double DISPLACEMENT_PRICE_MILLIS = 300;

  // The discounts grow with the disturbance: a new epoch, a transfer, a pause of reports, and
  // seconds of a radio's link.
  private static final double MEMBER_DISCOUNT_MILLIS = 10;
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

  /** By shard, the owner and then the standbys. */
  private final int[][] groups;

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
    groups =
        state.shards().stream()
            .map(
                shard ->
                    shard.getGroup().stream()
                        .limit(1 + state.standbyCount())
                        .mapToInt(id -> id)
                        .toArray())
            .toArray(int[][]::new);
    relayIds =
        posts.stream()
            .mapToInt(post -> post.radio() && post.isAvailable() ? post.relayId() : NO_POST)
            .toArray();
    load = new LoadModel(state);
    maxShare =
        Math.max(
            state.standbyCount() * MAX_INTERRUPTED_SHARE, MAX_SHARE_FACTOR * load.getMeanShare());
    IntStream.range(0, groups.length).forEach(shard -> addGroupLoad(shard, 1));
    IntStream.range(0, relayIds.length).forEach(id -> load.addRelay(id, relayIds[id], 1));
  }

  /** A commit waits for every standby, so a group rather lacks a second one than has a slow one. */
  private boolean canBeSecondStandby(int shard, int postId) {
    ShardDemand demand = getShard(shard);
    int ownerId = groups[shard][0];
    int standbyId = groups[shard][1];
    return standbyId != NO_POST
        && postId != standbyId
        && !state.isOnlyMemberOutsideSite(demand, ownerId, standbyId, postId)
        && posts.get(postId).keepsRoles()
        && (posts.get(postId).radio()
            ? needsRadio(groups[shard], 2)
                && load.getLinkUse(postId, load.getRoleKbps(demand, postId, 2)) <= MAX_LINK_USE
            : !state.streamSubscriberIds().contains(postId));
  }

  /**
   * Radios that are a quorum must continue without the fast posts. If each were left alone in its
   * groups, the copies and the votes of all shards would fill their links at once. A shard that is
   * too busy for a radio as its first standby still gets one as its second.
   */
  private boolean needsRadio(int[] groupIds, int roleIndex) {
    boolean hasRadioOwner = posts.get(groupIds[0]).radio();
    return state.radiosAreQuorum()
        && !(hasRadioOwner && (roleIndex == 1 || posts.get(groupIds[1]).radio()));
  }

  /** Returns the same plan for the same {@code state}, on every post. */
  public static Plan computePlan(ClusterState state) {
    return new PlacementPolicy(state).searchPlan();
  }

  /**
   * Returns the best standbys of {@code shard}, while the other shards follow {@code plan}. Each
   * shard of a failing member asks many times a second, which whole searches could not answer.
   */
  public static List<Integer> selectStandbys(ClusterState state, Plan plan, int shard) {
    return new PlacementPolicy(state).searchStandbys(plan, shard);
  }

  private List<Integer> searchStandbys(Plan plan, int shard) {
    int ownerId = groups[shard][0];
    List<Integer> ranking = plan.relayRankings().getOrDefault(ownerId, List.of());
    relayRankings.put(ownerId, ranking.stream().filter(id -> posts.get(id).keepsRoles()).toList());
    LoadModel placedLoad = new LoadModel(state);
    for (int other = 0; other < groups.length; other++) {
      if (other != shard) {
        addGroupLoad(other, -1);
        Arrays.setAll(groups[other], plan.getGroup(other)::get);
        addGroupLoad(other, 1);
        for (int roleIndex = 1; roleIndex < groups[other].length; roleIndex++) {
          placedLoad.addRole(getShard(other), groups[other], roleIndex, 1);
        }
      }
    }
    placeStandbys(shard, placedLoad);
    return IntStream.of(groups[shard]).skip(1).filter(id -> id != NO_POST).boxed().toList();
  }

  private Plan searchPlan() {
    hasMovedRole = true;
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && hasMovedRole; sweep++) {
      hasMovedRole = false;
      sortShards(shard -> getShard(shard).homeId() == NO_POST ? 1 : 0).forEach(this::placeOwner);
      IntStream.of(availableIds).filter(id -> posts.get(id).radio()).forEach(this::placeRelay);
      int[] backupCounts = new int[posts.size()];
      IntStream.of(availableIds).forEach(id -> placeBackup(id, 1, backupCounts));
      IntStream.of(availableIds).forEach(id -> placeBackup(id, 2, backupCounts));
      // Only the roles of earlier shards count towards a fast post's limits, so these displace
      // later ones.
      LoadModel placedLoad = new LoadModel(state);
      sortShards(shard -> -getStandbyPriority(groups[shard][0]))
          .forEach(shard -> placeStandbys(shard, placedLoad));
    }
    return new Plan(listHolders(0), listHolders(1), listHolders(2), relayRankings);
  }

  private List<Integer> listHolders(int roleIndex) {
    return Arrays.stream(groups)
        .map(group -> roleIndex < group.length ? group[roleIndex] : NO_POST)
        .toList();
  }

  /**
   * Among equals a high id wins, because owners and standbys go to the lowest. Each radio starts at
   * another, because radios that start together do not yet know each other.
   */
  private void placeRelay(int radioId) {
    int presentId = relayIds[radioId];
    load.addRelay(radioId, presentId, -1);
    int[] fastIds = IntStream.range(0, posts.size()).filter(id -> !posts.get(id).radio()).toArray();
    long radioIndex = posts.subList(0, radioId).stream().filter(Candidate::radio).count();
    int firstId = fastIds.length == 0 ? 0 : fastIds[Math.floorMod(-1 - radioIndex, fastIds.length)];
    List<Integer> ranking =
        IntStream.of(fastIds)
            .filter(id -> posts.get(id).isAvailable())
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

  /**
   * A backup receives the radio's whole stream, so it has a relay's price. Each choice shifts the
   * later ones, so small differences of delay and load, on which the radios can disagree, do not
   * count. The second backup seldom relays, but sends the state for each new mirror, so it goes to
   * a distant post, which has few roles, even if that is not preferred.
   */
  private void placeBackup(int radioId, int rank, int[] backupCounts) {
    List<Integer> ranking = new ArrayList<>(relayRankings.getOrDefault(radioId, List.of()));
    if (ranking.size() <= rank) {
      return;
    }
    Integer backupId =
        ranking.stream()
            .skip(rank)
            // Among relays each radio starts after its own, so that none is left with only that.
            .sorted(
                Comparator.comparingInt(
                    id ->
                        load.getRelayedRadioCount(id) == 0
                            ? -id
                            : Math.floorMod(ranking.get(0) - id, posts.size())))
            .map(
                id ->
                    new Choice(
                        id,
                        rateRelay(radioId, id, true).violations()
                            - Violation.NOT_PREFERRED.weighIf(
                                rank > 1 && !isPreferred(radioId, id)),
                        2
                                * DISPLACEMENT_PRICE_MILLIS
                                * (rank == 1
                                    ? getDelayClass(id)
                                    : -Integer.signum(getDelayClass(id)))
                            + RELAYED_RADIO_PRICE_MILLIS
                                * (rank * load.getRelayedRadioCount(id) + backupCounts[id])))
            .min(Choice.ORDER)
            .orElseThrow()
            .postId();
    backupCounts[backupId]++;
    ranking.remove(backupId);
    ranking.add(rank == 1 ? 1 : ranking.size(), backupId);
    relayRankings.put(radioId, List.copyOf(ranking));
  }

  private void placeOwner(int shard) {
    ShardDemand demand = getShard(shard);
    if (!demand.ownerFixed()) {
      placeRole(
          shard,
          0,
          () ->
              goesHome(demand)
                  ? demand.homeId()
                  : selectPost(id -> true, id -> rateOwner(shard, id)));
    }
  }

  private void placeStandbys(int shard, LoadModel placedLoad) {
    int[] groupIds = groups[shard];
    for (int index = 1; index < groupIds.length && groupIds[0] != NO_POST; index++) {
      int roleIndex = index;
      IntPredicate isAllowed =
          id -> id != groupIds[0] && (roleIndex == 1 || canBeSecondStandby(shard, id));
      placeRole(
          shard,
          roleIndex,
          () -> selectPost(isAllowed, id -> rateStandby(shard, roleIndex, id, placedLoad)));
      placedLoad.addRole(getShard(shard), groupIds, roleIndex, 1);
    }
  }

  /** If {@code selector} returns another member, the two posts exchange their roles. */
  private void placeRole(int shard, int roleIndex, IntSupplier selector) {
    int[] groupIds = groups[shard];
    int holderId = groupIds[roleIndex];
    addGroupLoad(shard, -1);
    int postId = selector.getAsInt();
    hasMovedRole |= postId != holderId;
    Arrays.setAll(
        groupIds,
        index -> postId != NO_POST && groupIds[index] == postId ? holderId : groupIds[index]);
    groupIds[roleIndex] = postId;
    addGroupLoad(shard, 1);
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
    // Small differences, on which the radios disagree, would put two first choices on one post.
    boolean isFirstChoice = posts.get(radioId).relayId() == NO_POST;
    return new Choice(
        postId,
        findViolations(postId, isHolder || isRadioStarting, linkUse, 0)
            + Violation.WRONG_SITE.weighIf(!canServeSite(posts.get(radioId), postId, isHolder))
            + Violation.NOT_PREFERRED.weighIf(!isPreferred(radioId, postId)),
        RELAYED_RADIO_PRICE_MILLIS * load.getRelayedRadioCount(postId)
            + (isFirstChoice
                ? 2 * DISPLACEMENT_PRICE_MILLIS * getDelayClass(postId)
                : getLatencyCost(postId, minDelayMillis)
                    + getLoadPrice(postId, linkUse, load.getOwnedShare(postId, 0))
                    - (isHolder ? RADIO_DISCOUNT_MILLIS : 0)));
  }

  private Choice rateOwner(int shard, int postId) {
    ShardDemand demand = getShard(shard);
    boolean isHolder = postId == groups[shard][0];
    double share = load.getOwnedShare(postId, demand.getWeight());
    double linkUse = load.getBaseLinkUse(postId, load.getRoleKbps(demand, postId, 0));
    // The standbys are the radios of this relay, and they take all its shards if it is lost.
    boolean burdensRadios = state.radiosAreQuorum() && !posts.get(postId).radio();
    double discountMillis =
        posts.get(postId).radio() || burdensRadios
            ? RADIO_PAIR_DISCOUNT_MILLIS
            : OWNER_DISCOUNT_MILLIS;
    // All posts must agree on a first owner, and they see a post become stable at different times.
    boolean isFirstOwner = demand.ownerId() == NO_POST;
    return new Choice(
        postId,
        findViolations(postId, isHolder || isFirstOwner, linkUse, share)
            + Violation.WRONG_SITE.weighIf(
                isInWrongSite(demand, postId, isHolder || isFirstOwner, false))
            + Violation.LINK_CLASS.weighIf(posts.get(postId).radio()),
        getLatencyCost(postId, minDelayMillis)
            + getLoadPrice(postId, linkUse, groups[shard].length * share)
            + (burdensRadios ? FULL_RADIO_PRICE_MILLIS * share : 0)
            - (isHolder ? discountMillis : 0));
  }

  /** Both standbys send only notices, and a commit waits for both, so they are rated alike. */
  private Choice rateStandby(int shard, int roleIndex, int postId, LoadModel placedLoad) {
    ShardDemand demand = getShard(shard);
    int[] groupIds = groups[shard];
    Candidate owner = posts.get(groupIds[0]);
    Candidate previous = posts.get(groupIds[roleIndex - 1]);
    Candidate post = posts.get(postId);
    boolean isMember = demand.getGroup().contains(postId);
    boolean isHolder = postId == groupIds[roleIndex] || (roleIndex == 2 && isMember);
    double roleKbps = load.getRoleKbps(demand, postId, roleIndex);
    double linkUse = load.getLinkUse(postId, roleKbps);
    // Replacing the survivor of a loss too would take a second copy and a change of source.
    boolean isSurvivor =
        isHolder
            && groupIds.length > 2
            && postId == demand.standbyId()
            && demand.secondStandbyId() == NO_POST;
    double share = isSurvivor ? 0 : load.getShare(postId, demand.getWeight());
    boolean displacesRole =
        share > ADMISSION_FRACTION * maxShare
            || linkUse > ADMISSION_FRACTION * MAX_LINK_USE
            || (!owner.radio() && postId == groupIds[groupIds.length - 1]);
    boolean precedesOthers =
        !post.radio() && !isSurvivor && (isHolder || getStandbyPriority(groupIds[0]) > 0);
    return new Choice(
        postId,
        (precedesOthers
                ? findViolations(
                    postId,
                    isHolder,
                    load.getBaseLinkUse(postId, 0) + placedLoad.getLinkUse(postId, roleKbps),
                    load.getOwnedShare(postId, 0) + placedLoad.getShare(postId, demand.getWeight()))
                : findViolations(postId, isHolder, linkUse, share))
            + Violation.NO_BACKUP_BEARER.weighIf(
                roleIndex == groupIds.length - 1
                    && Stream.of(owner, previous, post)
                        .noneMatch(member -> member.hasBackupBearer() || member.radio()))
            + Violation.NOT_PREFERRED.weighIf(!isPreferred(groupIds[0], postId))
            + Violation.WRONG_SITE.weighIf(
                isInWrongSite(
                    demand,
                    postId,
                    isHolder,
                    post.sharesSiteWith(owner) && post.sharesSiteWith(previous)))
            + Violation.LINK_CLASS.weighIf(post.radio() != needsRadio(groupIds, roleIndex))
            + Violation.SAME_FAILURE_DOMAIN.weighIf(
                post.failureDomain().equals(owner.failureDomain())
                    || post.failureDomain().equals(previous.failureDomain()))
            + Violation.RADIO_WITH_UNKNOWN_RATE.weighIf(
                post.radio() && !isHolder && demand.updatesPerSecond() == ShardDemand.UNKNOWN_RATE),
        getLatencyCost(postId, owner.delayMillis())
            + getLoadPrice(postId, linkUse, share)
            + getPartnerPrice(groupIds, roleIndex, postId)
            + (isHolder
                ? -getStandbyDiscount(owner, post)
                : (displacesRole ? DISPLACEMENT_PRICE_MILLIS : 0)
                    - (isMember ? MEMBER_DISCOUNT_MILLIS : 0)));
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
    boolean lacksLogs = !post.radio() && state.streamSubscriberIds().contains(postId);
    return Violation.EXCESS_LOAD.weighIf(
            isOverloaded || lacksLogs || share > limitFraction * maxShare)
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
    if (standby.radio()) {
      return RADIO_PAIR_DISCOUNT_MILLIS;
    }
    return owner.radio() ? RADIO_DISCOUNT_MILLIS : STANDBY_DISCOUNT_MILLIS;
  }

  /** A radio's backup becomes its next relay, and is then the first standby without a copy. */
  private double getPartnerPrice(int[] groupIds, int roleIndex, int postId) {
    if (busyHubIds.contains(postId)) {
      return FULL_RADIO_PRICE_MILLIS;
    }
    boolean keepsSecondRole = roleIndex == 2 && postId == groupIds[roleIndex];
    List<Integer> relayRanking = relayRankings.getOrDefault(groupIds[0], List.of());
    if (relayRanking.contains(postId)) {
      return keepsSecondRole || relayRanking.indexOf(postId) == roleIndex - 1
          ? 0
          : RADIO_PARTNER_PRICE_MILLIS;
    }
    // A radio that is the partner of every relay would otherwise be the cheapest for all groups.
    double priceMillis =
        state.radiosAreQuorum() && posts.get(postId).radio()
            ? PARTNER_COUNT_PRICE_MILLIS * load.countPartners(postId)
            : 0;
    for (int index = 0; index < roleIndex; index++) {
      int sharedRoleCount = load.getSharedRoleCount(groupIds[index], postId);
      if (posts.get(groupIds[index]).radio() || posts.get(postId).radio()) {
        priceMillis += sharedRoleCount == 0 && !keepsSecondRole ? RADIO_PARTNER_PRICE_MILLIS : 0;
      } else {
        priceMillis += SAME_PARTNER_PRICE_MILLIS * sharedRoleCount;
      }
    }
    return priceMillis;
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
        : getDelayClass(ownerId);
  }

  private int getDelayClass(int postId) {
    return (posts.get(postId).delayMillis() - minDelayMillis) / DELAY_CLASS_MILLIS;
  }

  /** Returns the shards by rank, and the busiest first within a rank. */
  private List<Integer> sortShards(IntFunction<Integer> getRank) {
    return IntStream.range(0, groups.length)
        .boxed()
        .sorted(
            Comparator.<Integer>comparingInt(getRank::apply)
                .thenComparingInt(shard -> -getShard(shard).getWeight()))
        .toList();
  }

  private void addGroupLoad(int shard, int count) {
    for (int roleIndex = 0; roleIndex < groups[shard].length; roleIndex++) {
      load.addRole(getShard(shard), groups[shard], roleIndex, count);
    }
    load.addPartners(groups[shard], count);
  }

  private ShardDemand getShard(int shard) {
    return state.shards().get(shard);
  }
}
