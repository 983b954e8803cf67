package org.trackpicture.core.facts;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * Joins a state of an earlier generation with the present one. The owner applies the result, and
 * the post that holds the earlier state submits it until it adds nothing.
 */
public final class Restorations {
  /** The version of {@code contents} has no meaning. */
  record Joined(TrackState contents, TrackFacts facts) {}

  private Restorations() {}

  /** Returns whether a generation can do without {@code state}, even as a tombstone. */
  public static boolean haveAllVersionsExpired(
      TrackState state, ClusterSettings settings, long clusterTimeMillis) {
    return settings.isExpired(state, clusterTimeMillis)
        && state.attributes().earlierExpiryMillis() < clusterTimeMillis
        && state.attributes().facts().explicitFacts().getLastRemovalMillis()
            < clusterTimeMillis - settings.expiryMillis()
        && (state.attributes().getLastAmendment() == null
            || settings.isPastRetention(state, clusterTimeMillis));
  }

  /**
   * Returns the state that restoring {@code earlier} would give, or null if {@code present} would
   * not change. The result's version has no meaning.
   */
  public static @Nullable TrackState mergeStates(
      TrackState earlier,
      @Nullable TrackState present,
      ClusterSettings settings,
      long clusterTimeMillis) {
    Request.Restoration restoration = new Request.Restoration(earlier);
    Joined joined =
        joinStates(
            restoration, present, deriveFacts(present, settings), settings, clusterTimeMillis);
    return joined == null || joined.contents().equals(present) ? null : joined.contents();
  }

  /** Returns whether the owner can lack a part of {@code restoration}. */
  public static boolean isMissing(
      Request.Restoration restoration,
      @Nullable TrackState present,
      ClusterSettings settings,
      long clusterTimeMillis) {
    TrackFacts presentFacts = deriveFacts(present, settings);
    Request.Restoration carried = new Request.Restoration(restoration.state());
    if (joinStates(carried, present, presentFacts, settings, clusterTimeMillis) != null) {
      return true;
    }
    // A version does not carry the times of repetitions, so only their effect can be compared.
    Joined joined =
        restoration.facts() == null
            ? null
            : joinStates(restoration, present, presentFacts, settings, clusterTimeMillis);
    return joined != null
        && (!joined.contents().equals(present) || hasHiddenFacts(restoration, settings));
  }

  /** Returns whether {@code restoration} has facts that its version does not imply. */
  public static boolean hasHiddenFacts(Request.Restoration restoration, ClusterSettings settings) {
    return !MemberState.expandFacts(null, restoration.state(), settings.precision())
        .equals(restoration.facts());
  }

  /**
   * Returns whether {@code earlier} carries a fact that {@code present} does not, even one without
   * an effect on the view.
   */
  public static boolean carriesOtherFacts(
      TrackState earlier, TrackState present, ClusterSettings settings) {
    StoredFacts carried = earlier.attributes().facts();
    if (carried.equals(present.attributes().facts())) {
      return false;
    }
    TrackFacts presentFacts = deriveFacts(present, settings);
    TrackFacts facts =
        ImportAdmission.selectRestorable(carried.facts().withPosition(null), presentFacts);
    return !presentFacts.joinFacts(facts).equals(presentFacts);
  }

  /**
   * Returns whether the position of {@code earlier} is that of an id which has left the track
   * {@code present} since, or of an earlier object with its id.
   */
  public static boolean hasPositionLeft(TrackState earlier, TrackState present) {
    if (!MergedFacts.canStepBack(earlier, present)) {
      return false;
    }
    TrackFacts before = earlier.attributes().facts().explicitFacts();
    TrackFacts after = present.attributes().facts().explicitFacts();
    String aliasId = Scope.getAliasId(earlier.attributes().source());
    Scope scope = Scope.ofSource(earlier.attributes().source());
    return !MergedFacts.isMerged(before.joinFacts(after), aliasId)
        || ImportedMerges.fromFacts(after, scope).steppedBackAtMillis()
            > ImportedMerges.fromFacts(before, scope).steppedBackAtMillis()
        || (MergeTree.hasAliases(before.merges())
            && IdReuse.getEndedAtMillis(after, "") > IdReuse.getEndedAtMillis(before, ""));
  }

  private static TrackFacts deriveFacts(@Nullable TrackState state, ClusterSettings settings) {
    return state == null ? TrackFacts.NONE : TrackFacts.deriveFacts(state, settings);
  }

  private static @Nullable Joined joinStates(
      Request.Restoration restoration,
      @Nullable TrackState present,
      TrackFacts presentFacts,
      ClusterSettings settings,
      long nowMillis) {
    return joinStates(
        restoration, present, presentFacts, settings, nowMillis, /* isLegacy= */ false);
  }

  /**
   * Returns null if {@code restoration} adds nothing.
   *
   * @param isLegacy whether the result must follow {@link LegacyRules}
   */
  static @Nullable Joined joinStates(
      Request.Restoration restoration,
      @Nullable TrackState present,
      TrackFacts presentFacts,
      ClusterSettings settings,
      long nowMillis,
      boolean isLegacy) {
    TrackState earlier = settings.resolveExpiry(restoration.state(), nowMillis);
    TrackFacts restored = RequestFacts.createFacts(restoration, settings);
    boolean isExpired = settings.isExpired(earlier, nowMillis);
    if (present == null) {
      return haveAllVersionsExpired(earlier, settings, nowMillis)
          ? null
          : new Joined(earlier.withDropped(earlier.dropped() || isExpired), restored);
    }
    // Beyond a tombstone's retention, the id can belong to another object.
    if (settings.isPastRetention(earlier, nowMillis)) {
      return null;
    }
    restored = ImportAdmission.selectRestorable(restored, presentFacts);
    Position presentPosition = Objects.requireNonNull(presentFacts.position());
    Position restoredPosition = Objects.requireNonNull(restored.position());
    boolean hasLeft = hasPositionLeft(earlier, present);
    int order = hasLeft ? -1 : Position.TIME_ORDER.compare(restoredPosition, presentPosition);
    boolean isAhead = order > 0 && !(isExpired && settings.isExpired(present, nowMillis));
    if (presentPosition.hasFix()
        && restoredPosition.hasFix()
        && !isSameObject(isAhead ? present : earlier, isAhead ? earlier : present, settings)) {
      restored =
          isAhead
              ? restored.joinFacts(clearAmendments(present))
              : restored.withAmendments(List.of());
    }
    // As in admission, no drop reverses a later amendment.
    long amendedAtMillis =
        present.dropped()
            ? 0
            : present.attributes().decisions().getLastAmendment().decidedAtMillis();
    long reportedAtMillis =
        Math.max(restored.getLastReportMillis(), presentFacts.getLastReportMillis());
    restored =
        restored.deferDrops(
            drop ->
                drop.droppedAtMillis() < amendedAtMillis
                    && drop.droppedAtMillis() >= reportedAtMillis);
    // No post's position may go back in time, even if it had no fix.
    long minTime =
        hasLeft || (order > 0 && !isAhead)
            ? Long.MIN_VALUE
            : Math.max(earlier.observation().time(), present.observation().time());
    TrackFacts confirmed =
        restored.drops().stream().allMatch(presentFacts::isInForce)
            ? presentFacts
            : presentFacts.confirmDrops(presentFacts::isInForce);
    Position position =
        isAhead
            ? inheritValidity(restored, presentPosition)
            : inheritValidity(presentFacts, restoredPosition);
    TrackFacts facts =
        RestoredMerges.joinFacts(
            ImportAdmission.removeReplaced(confirmed, restored),
            expireNewAlerts(restored, presentFacts, nowMillis));
    facts =
        RestoredMerges.returnToOwnPosition(
            facts.withPosition(position.withMinTime(minTime)), presentFacts, restored);
    if (isLegacy) {
      facts = LegacyRules.convertFacts(LegacyRules.keepTime(facts, present));
    }
    facts = FactLimits.limitFacts(facts, settings);
    TrackView view = TrackView.computeView(facts, settings);
    TrackState contents =
        TrackVersions.createContents(present.id(), present, facts, view, settings);
    // An expired state also ends a track that only the longer validity of an older position keeps.
    boolean staysExpired =
        (!isAhead && present.isExpired() && hasNoOtherAlert(view, present))
            || ((isAhead ? isExpired || earlier.isExpired() : order == 0 && earlier.isExpired())
                && hasNoOtherAlert(view, earlier));
    contents = contents.withDropped(contents.dropped() || staysExpired);
    if (present.dropped()
        && contents.dropped()
        && contents.observation().equals(presentPosition.observation())
        && facts.amendments().equals(presentFacts.amendments())
        && facts.merges().equals(presentFacts.merges())
        && contents.attributes().getDroppedAtMillis()
            == present.attributes().getDroppedAtMillis()) {
      contents = present;
    }
    return contents.equals(present) && facts.equals(presentFacts)
        ? null
        : new Joined(contents, facts);
  }

  /**
   * Returns the position of {@code ahead}. An alert that created its track knows no validity for
   * it.
   */
  private static Position inheritValidity(TrackFacts ahead, Position behind) {
    Position position = Objects.requireNonNull(ahead.position());
    return ahead.getLastReportMillis() != 0 || position.quality().validitySeconds() != 0
        ? position
        : position.withObservation(
            position.observation(),
            position.quality().withValidity(behind.quality().validitySeconds()));
  }

  private static TrackFacts expireNewAlerts(
      TrackFacts restored, TrackFacts presentFacts, long nowMillis) {
    TrackFacts added = restored.selectEvents(event -> !presentFacts.containsEvent(event.key()));
    return restored.joinFacts(TrackFacts.NONE.withEvents(added.events()).expireAlerts(nowMillis));
  }

  private static boolean hasNoOtherAlert(TrackView view, TrackState expired) {
    return expired.attributes().alerts().containsAll(view.alerts());
  }

  private static TrackFacts clearAmendments(TrackState state) {
    Decisions decisions = state.attributes().decisions();
    return decisions.affiliation() == null && decisions.label() == null
        ? TrackFacts.NONE
        : TrackFacts.NONE.withAmendments(
            Amendments.fromDecisions(
                Decisions.createCleared(decisions.getLastAmendment().decidedAtMillis() + 1)));
  }

  /**
   * A live track keeps its identity through any relocation. Only an id that returns after its end,
   * at an implausible position, is another object.
   */
  private static boolean isSameObject(
      TrackState behind, TrackState ahead, ClusterSettings settings) {
    long aheadMillis = settings.precision().toMillis(ahead.observation().time());
    return !(behind.dropped() || settings.isExpired(behind, aheadMillis))
        || Kinematics.isReachable(
            behind, ahead.observation(), ahead.attributes().quality(), settings.precision());
  }
}
