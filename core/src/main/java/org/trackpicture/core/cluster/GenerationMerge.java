package org.trackpicture.core.cluster;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/**
 * Merges a state of an earlier generation into the present one. The owner applies the result, and
 * the post that holds the earlier state submits it until there is none.
 */
public final class GenerationMerge {
  /** A manual entry can correct a position, and an alert without a fix can revive one. */
  private static final Comparator<TrackState> POSITION_ORDER =
      Comparator.<TrackState>comparingLong(state -> state.observation().time())
          .thenComparingLong(state -> state.attributes().times().enteredAtMillis())
          .thenComparingLong(state -> state.attributes().times().alertedAtMillis());

  private GenerationMerge() {}

  /** Returns whether a generation can do without {@code state}, even as a tombstone. */
  public static boolean haveAllVersionsExpired(
      TrackState state, ClusterSettings settings, long clusterTimeMillis) {
    return settings.isExpired(state, clusterTimeMillis)
        && state.attributes().earlierExpiryMillis() < clusterTimeMillis
        && (state.attributes().getLastAmendment() == null
            || settings.isPastRetention(state, clusterTimeMillis));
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
    if (settings.isPastRetention(earlier, clusterTimeMillis)) {
      return null;
    }
    if (isExpired && present.dropped()) {
      Decisions held = present.attributes().decisions();
      Decisions decisions = held.mergeAmendments(earlier.attributes().decisions());
      // A new time keeps the expiry reversible.
      long expiredAtMillis = present.attributes().expiredAtMillis() == 0 ? 0 : clusterTimeMillis;
      return decisions.equals(held) || !isSameObject(present, earlier, settings)
          ? null
          : present.withAttributes(
              present.attributes().withDecisions(decisions).withExpiredAt(expiredAtMillis));
    }
    if (isSubsumed(earlier, present)
        && !lacksReport(present, earlier, settings)
        && !ChangedValueMerge.lacksInitialValue(present.attributes(), earlier.attributes())
        && inheritFix(present, earlier).equals(present)) {
      return null;
    }
    TrackState merged =
        mergeContents(
            inheritFix(earlier, present),
            inheritFix(present, earlier),
            settings,
            clusterTimeMillis);
    // The owner derives earlierExpiryMillis for each version, so it alone is no difference.
    Attributes comparable =
        merged
            .attributes()
            .withEarlierExpiry(present.attributes().earlierExpiryMillis())
            .withTimes(present.attributes().times());
    RequestTimes times = earlier.attributes().times();
    RequestTimes presentTimes = present.attributes().times();
    boolean ordersRepetitions =
        times.alertedAtMillis() > presentTimes.alertedAtMillis()
            || times.withdrawal().isAfter(presentTimes.withdrawal())
            || (merged.dropped() && times.drop().isAfter(presentTimes.drop()));
    return !ordersRepetitions && merged.withAttributes(comparable).equals(present) ? null : merged;
  }

  /**
   * Moves a track that an alert without a fix has created to the position of {@code other}. It
   * keeps its observation time, which must not decrease.
   */
  private static TrackState inheritFix(TrackState state, TrackState other) {
    Observation own = state.observation();
    if (own.latitude() != 0
        || own.longitude() != 0
        || state.attributes().times().alertedAtMillis() == 0) {
      return state;
    }
    Observation fix = other.observation();
    return state.withObservation(
        state.version(),
        new Observation(
            own.time(),
            fix.latitude(),
            fix.longitude(),
            own.altitude(),
            own.speed(),
            own.course()));
  }

  private static TrackState mergeContents(
      TrackState restored, TrackState present, ClusterSettings settings, long clusterTimeMillis) {
    boolean isExpired = settings.isExpired(restored, clusterTimeMillis);
    boolean areBothExpired = isExpired && settings.isExpired(present, clusterTimeMillis);
    boolean replacesPosition = POSITION_ORDER.compare(restored, present) > 0 && !areBothExpired;
    // An expired state still ends a track that only the longer validity of an older position keeps.
    TrackState earlier =
        isExpired && replacesPosition
            ? restored.withContents(restored.observation(), restored.attributes(), true)
            : restored;
    TrackState ahead = replacesPosition ? earlier : present;
    TrackState behind = replacesPosition ? present : earlier;
    RemovalOrder ofEarlier = new RemovalOrder(earlier, present, false, settings.precision());
    RemovalOrder ofPresent = new RemovalOrder(present, earlier, true, settings.precision());

    Attributes attributes = removeAlert(ahead.attributes());
    if (isSameObject(behind, ahead, settings)) {
      boolean mayBeRestated =
          !replacesPosition && present.observation().time() != earlier.observation().time();
      attributes =
          ChangedValueMerge.mergeValues(
                  attributes, removeAlert(behind.attributes()), !replacesPosition, mayBeRestated)
              .withDecisions(
                  attributes.decisions().mergeAmendments(behind.attributes().decisions()));
    }

    boolean replacesAlert =
        getAlertedAtMillis(earlier, settings) > getAlertedAtMillis(present, settings);
    Attributes alerted = (replacesAlert ? earlier : present).attributes();
    boolean hasAlert = (replacesAlert ? ofEarlier : ofPresent).keepsAlert();
    boolean hasReports = (!isExpired && ofEarlier.keepsReports()) || ofPresent.keepsReports();
    // A tombstone keeps the alert, so that TAK clients get its cancellation.
    if (Attributes.isAlertType(alerted.cotType()) && (hasAlert || !hasReports)) {
      boolean isStandalone = !hasReports && (hasAlert || alerted.alert().isStandalone());
      attributes = addAlert(attributes, alerted, ahead.attributes().quality(), isStandalone);
    }

    boolean isDropped = !hasAlert && !hasReports;
    TrackState tombstone = ahead.dropped() ? ahead : behind;
    boolean isWithdrawn =
        isDropped
            ? !tombstone.dropped() || tombstone.attributes().isWithdrawn()
            : !hasAlert && (ofEarlier.keepsStaleMark() || ofPresent.keepsStaleMark());
    Origin dropOrigin = isDropped ? tombstone.attributes().decisions().dropOrigin() : Origin.NONE;
    return present.withContents(
        ahead.observation(),
        attributes
            .withQuality(attributes.quality(), isWithdrawn)
            .withDecisions(attributes.decisions().withDropOrigin(dropOrigin))
            .withTimes(attributes.times().mergeTimes(behind.attributes().times())),
        isDropped);
  }

  /** Data format 2 stores no time of an alert, so that of its position counts. */
  private static long getAlertedAtMillis(TrackState state, ClusterSettings settings) {
    long storedMillis = state.attributes().times().alertedAtMillis();
    return storedMillis == 0 && Attributes.isAlertType(state.attributes().cotType())
        ? settings.precision().toMillis(state.observation().time())
        : storedMillis;
  }

  private static Attributes removeAlert(Attributes attributes) {
    return Attributes.isAlertType(attributes.cotType())
        ? attributes.withoutAlert(attributes.alert())
        : attributes;
  }

  /** Returns {@code base} with the alert of {@code alerted}, at a position of {@code quality}. */
  private static Attributes addAlert(
      Attributes base, Attributes alerted, Quality quality, boolean isStandalone) {
    Alert alert =
        alerted.alert().equals(Alert.NONE)
            ? Alert.NONE
            : new Alert(
                base.cotType(),
                base.sources().cotType(),
                base.quality().validitySeconds(),
                alerted.alert().validUntilMillis(),
                isStandalone);
    return base.withCotType(alerted.cotType(), alerted.sources().cotType(), alert)
        .withQuality(
            new Quality(
                quality.accuracy(),
                quality.validitySeconds(),
                quality.isPressureAltitude(),
                quality.isUndated(),
                alerted.quality().cotDetail()),
            false);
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

  /**
   * Returns whether {@code present} is only an alert, although nothing has ended {@code earlier}.
   */
  private static boolean lacksReport(
      TrackState present, TrackState earlier, ClusterSettings settings) {
    RequestTimes times = present.attributes().times();
    long observedAtMillis = settings.precision().toMillis(earlier.observation().time());
    return present.attributes().alert().isStandalone()
        && !earlier.attributes().alert().isStandalone()
        && !earlier.dropped()
        && !times.drop().isAfter(earlier.attributes().times().drop())
        && times.alertedAtMillis() < observedAtMillis + settings.expiryMillis();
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
}
