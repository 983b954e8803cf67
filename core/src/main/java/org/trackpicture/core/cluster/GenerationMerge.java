package org.trackpicture.core.cluster;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/**
 * Merges a state of an earlier generation into the present one. The owner applies the result, and
 * the post that holds the earlier state submits it until there is none.
 */
public final class GenerationMerge {
  private GenerationMerge() {}

  /** Returns whether a generation can do without {@code state}, even as a tombstone. */
  public static boolean haveAllVersionsExpired(
      TrackState state, ClusterSettings settings, long clusterTimeMillis) {
    return settings.isExpired(state, clusterTimeMillis)
        && state.attributes().earlierExpiryMillis() < clusterTimeMillis;
  }

  /**
   * Returns the later position with the later decisions, or null if {@code earlier} adds nothing to
   * {@code present}. The result's version has no meaning.
   */
  public static @Nullable TrackState mergeStates(
      TrackState earlier,
      @Nullable TrackState present,
      ClusterSettings settings,
      long clusterTimeMillis) {
    if (earlier.attributes().expiredAtMillis() != 0) {
      return mergeStates(
          settings.resolveExpiry(earlier, clusterTimeMillis), present, settings, clusterTimeMillis);
    }
    boolean isExpired = settings.isExpired(earlier, clusterTimeMillis);
    if (present == null) {
      return haveAllVersionsExpired(earlier, settings, clusterTimeMillis)
          ? null
          : earlier.withContents(
              earlier.observation(), earlier.attributes(), earlier.dropped() || isExpired);
    }
    // Beyond a tombstone's retention, the id can belong to another object.
    if (settings.isPastRetention(earlier, clusterTimeMillis) || (isExpired && present.dropped())) {
      return null;
    }
    if (isSubsumed(earlier, present)) {
      return null;
    }
    // An expired state still ends a track that only the longer validity of an older position keeps.
    boolean replacesPosition =
        isAhead(earlier, present) && !(isExpired && settings.isExpired(present, clusterTimeMillis));
    TrackState ahead = replacesPosition ? earlier : present;
    TrackState behind = replacesPosition ? present : earlier;
    Attributes attributes = ahead.attributes();
    if (isSameObject(behind, ahead, settings)) {
      boolean mayBeRestated =
          !replacesPosition && present.observation().time() != earlier.observation().time();
      Attributes values =
          ChangedValueMerge.mergeValues(attributes, behind.attributes(), mayBeRestated);
      if (replacesPosition || !values.equals(attributes)) {
        attributes = values.withTimes(attributes.times().mergeTimes(behind.attributes().times()));
      }
      attributes =
          attributes.withDecisions(
              attributes.decisions().mergeAmendments(behind.attributes().decisions()));
    }
    boolean isDropped = ahead.dropped() || (replacesPosition && isExpired);
    if (!isDropped && isDroppedAfter(behind, ahead, settings)) {
      isDropped = true;
      attributes =
          attributes
              .withDecisions(
                  attributes
                      .decisions()
                      .withDropOrigin(behind.attributes().decisions().dropOrigin()))
              .withTimes(attributes.times().withDrop(behind.attributes().times().drop()));
    }
    TrackState merged = present.withContents(ahead.observation(), attributes, isDropped);
    if (!isDropped && attributes.isAlert()) {
      merged = applyCancellation(merged, earlier, present);
    }
    if (!merged.dropped()
        && !merged.attributes().isAlert()
        && isWithdrawnAfter(behind, ahead, settings)) {
      attributes = merged.attributes();
      merged =
          merged.withAttributes(
              attributes
                  .withQuality(attributes.quality(), true)
                  .withTimes(
                      attributes.times().withWithdrawal(behind.attributes().times().withdrawal())));
    }
    // The owner derives earlierExpiryMillis for each version, so it alone is no difference.
    Attributes comparable =
        merged.attributes().withEarlierExpiry(present.attributes().earlierExpiryMillis());
    return merged.withAttributes(comparable).equals(present) ? null : merged;
  }

  /**
   * Returns whether {@code present} has a request of each kind that is at least as late as that of
   * {@code earlier}, and a later one of some kind, as a descendant of {@code earlier} has.
   */
  private static boolean isSubsumed(TrackState earlier, TrackState present) {
    Attributes attributes = earlier.attributes();
    RequestTimes times = attributes.times();
    // Data format 2 stores no time of an alert or a withdrawal.
    boolean hasUndatedRequest =
        (attributes.isAlert() && times.alertedAtMillis() == 0)
            || (attributes.isWithdrawn()
                && times.getRemovals().stream().allMatch(Origin.NONE::equals));
    return !hasUndatedRequest
        && !hasLaterRequest(earlier, present)
        && hasLaterRequest(present, earlier);
  }

  private static boolean hasLaterRequest(TrackState state, TrackState other) {
    Decisions decisions = state.attributes().decisions();
    Decisions otherDecisions = other.attributes().decisions();
    return state.observation().time() > other.observation().time()
        || state.attributes().times().hasLaterTime(other.attributes().times())
        || !otherDecisions.mergeAmendments(decisions).equals(otherDecisions)
        || (decisions.dropOrigin().isAfter(otherDecisions.dropOrigin())
            && decisions.dropOrigin().isAfter(other.attributes().times().drop()));
  }

  /**
   * Ends the alert of {@code merged} if the other history has ended it later. A drop in {@code
   * earlier} does not count, because later positions can have superseded it.
   */
  private static TrackState applyCancellation(
      TrackState merged, TrackState earlier, TrackState present) {
    Attributes attributes = merged.attributes();
    boolean isPresentAlert =
        !present.dropped()
            && present.attributes().isAlert()
            && present.attributes().alert().equals(attributes.alert());
    RequestTimes own = (isPresentAlert ? present : earlier).attributes().times();
    RequestTimes other = (isPresentAlert ? earlier : present).attributes().times();
    long endedAtMillis =
        Math.max(
            other.withdrawal().isAfter(own.withdrawal()) ? other.withdrawal().decidedAtMillis() : 0,
            !isPresentAlert && other.drop().isAfter(own.drop())
                ? other.drop().decidedAtMillis()
                : 0);
    long alertedAtMillis = Math.max(own.alertedAtMillis(), other.alertedAtMillis());
    if (alertedAtMillis == 0 || endedAtMillis <= alertedAtMillis) {
      return merged;
    }
    boolean isStandalone =
        attributes.alert().isStandalone() && (isPresentAlert ? earlier : present).dropped();
    Attributes ended =
        isStandalone
            ? attributes.withQuality(attributes.quality(), true)
            : attributes.withoutAlert(attributes.alert());
    return merged.withContents(
        merged.observation(), ended.withTimes(ended.times().mergeTimes(other)), isStandalone);
  }

  /**
   * Returns whether {@code state} has a stale mark that follows all of {@code other}, which lacks
   * it.
   */
  private static boolean isWithdrawnAfter(
      TrackState state, TrackState other, ClusterSettings settings) {
    Origin withdrawal = state.attributes().times().withdrawal();
    RequestTimes times = other.attributes().times();
    return !state.dropped()
        && state.attributes().isWithdrawn()
        && withdrawal.isAfter(times.withdrawal())
        && settings.precision().toTime(withdrawal.decidedAtMillis()) > other.observation().time()
        && !isDescribedAfter(other, state, withdrawal);
  }

  /**
   * Returns whether {@code state} has a manual entry, or a report without a position, that follows
   * {@code removal} and that the history of {@code removed} lacks.
   */
  private static boolean isDescribedAfter(TrackState state, TrackState removed, Origin removal) {
    RequestTimes times = state.attributes().times();
    return !removal.equals(Origin.NONE)
        && (times.enteredAtMillis() > removal.decidedAtMillis()
            || times.descriptions().stream()
                .anyMatch(
                    report ->
                        report.isAfter(removal)
                            && report.decidedAtMillis()
                                > removed
                                    .attributes()
                                    .times()
                                    .getDescribedAtMillis(report.operator())));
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
            settings.precision(),
            behind.attributes().domain(),
            behind.observation(),
            behind.attributes().quality(),
            ahead.observation(),
            ahead.attributes().quality());
  }

  /**
   * Returns whether {@code state} has a drop that follows all of {@code other} and that it lacks.
   */
  private static boolean isDroppedAfter(
      TrackState state, TrackState other, ClusterSettings settings) {
    long droppedAtMillis = state.attributes().decisions().dropOrigin().decidedAtMillis();
    RequestTimes times = other.attributes().times();
    return state.dropped()
        && settings.precision().toTime(droppedAtMillis) > other.observation().time()
        && droppedAtMillis > times.drop().decidedAtMillis()
        && droppedAtMillis >= times.alertedAtMillis()
        && !isDescribedAfter(other, state, state.attributes().decisions().dropOrigin())
        && droppedAtMillis >= other.attributes().decisions().getLastAmendment().decidedAtMillis();
  }

  /** Returns whether {@code times} has an alert that ends the stale mark of {@code withdrawn}. */
  private static boolean isAlertedAfterWithdrawal(RequestTimes times, RequestTimes withdrawn) {
    return times.alertedAtMillis() > withdrawn.alertedAtMillis()
        && (times.alertedAtMillis() >= withdrawn.withdrawal().decidedAtMillis()
            || !withdrawn.withdrawal().isAfter(times.withdrawal()));
  }

  /**
   * At one observation, a withdrawal or a drop is ahead unless the other history has a later
   * request.
   */
  private static boolean isAhead(TrackState state, TrackState other) {
    if (state.observation().time() != other.observation().time()) {
      return state.observation().time() > other.observation().time();
    }
    if (other.dropped()) {
      return !state.dropped()
          && isDescribedAfter(state, other, other.attributes().decisions().dropOrigin());
    }
    if (!state.dropped()) {
      return state.attributes().isWithdrawn()
          && !other.attributes().isWithdrawn()
          && !isAlertedAfterWithdrawal(other.attributes().times(), state.attributes().times())
          && !isDescribedAfter(other, state, state.attributes().times().withdrawal());
    }
    // An alert without a fix leaves the observation as it was.
    if (other.attributes().isAlert()
        && other.attributes().times().alertedAtMillis()
            > state.attributes().times().alertedAtMillis()) {
      return false;
    }
    Origin dropOrigin = state.attributes().decisions().dropOrigin();
    return dropOrigin.equals(Origin.NONE)
        || !(other.attributes().decisions().getLastAmendment().isAfter(dropOrigin)
            || isDescribedAfter(other, state, dropOrigin));
  }
}
