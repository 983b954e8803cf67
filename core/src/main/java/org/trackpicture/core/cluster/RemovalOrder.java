package org.trackpicture.core.cluster;

import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.TrackState;

/** Decides which parts of one history's state outlast the requests of another history. */
final class RemovalOrder {
  private final TrackState state;
  private final TrackState other;
  private final RequestTimes times;
  private final RequestTimes otherTimes;
  private final boolean isPresent;
  private final Precision precision;

  /**
   * @param isPresent whether {@code state} is of the present generation. The requests of an earlier
   *     one can be unsaved.
   */
  RemovalOrder(TrackState state, TrackState other, boolean isPresent, Precision precision) {
    this.state = state;
    this.other = other;
    times = state.attributes().times();
    otherTimes = other.attributes().times();
    this.isPresent = isPresent;
    this.precision = precision;
  }

  /** Returns whether the state has a report other than an alert that keeps the track live. */
  boolean keepsReports() {
    return !state.dropped() && !state.attributes().alert().isStandalone() && !isRemoved();
  }

  boolean keepsAlert() {
    if (!hasAlert(state)) {
      return false;
    }
    // Data format 2 stores no time of an alert.
    if (times.alertedAtMillis() == 0) {
      return hasAlert(other) || (isObservedLater(state, other) && !isRemoved());
    }
    boolean isKnown = otherTimes.alertedAtMillis() >= times.alertedAtMillis();
    long minCancellationMillis =
        times.alertedAtMillis() - (isKnown ? RequestTimes.CLOCK_TOLERANCE_MILLIS : 0);
    if (otherTimes.withdrawal().isAfter(times.withdrawal())
        && otherTimes.withdrawal().decidedAtMillis() >= minCancellationMillis
        && !(isKnown && hasAlert(other))) {
      return false;
    }
    boolean precedesDrop = findMissingDrop().decidedAtMillis() >= times.alertedAtMillis();
    // Later positions can have superseded a drop of an earlier generation.
    return isRemoved() ? !(isKnown || precedesDrop) : isPresent || !precedesDrop;
  }

  boolean keepsStaleMark() {
    Origin withdrawal = times.withdrawal();
    boolean isKnown =
        !withdrawal.equals(Origin.NONE) && !withdrawal.isAfter(otherTimes.withdrawal());
    boolean isEndedByPosition =
        isObservedLater(other, state)
            && other.observation().time() >= precision.toTime(withdrawal.decidedAtMillis());
    // A withdrawal that follows an active alert only cancels it.
    boolean isEndedByAlert =
        otherTimes.alertedAtMillis() > times.alertedAtMillis()
            && (hasAlert(other) || otherTimes.alertedAtMillis() >= withdrawal.decidedAtMillis());
    boolean hasEndedTrack =
        state.dropped()
            && (!withdrawal.isAfter(times.drop())
                || (Attributes.isAlertType(state.attributes().cotType())
                    && state.attributes().decisions().dropOrigin().equals(Origin.NONE)));
    return !hasEndedTrack
        && !findMissingDrop().isAfter(withdrawal)
        && state.attributes().isWithdrawn()
        && (isKnown
            ? other.attributes().isWithdrawn()
                || (isPresent && !isObservedLater(other, state) && !isFollowedByRequest(withdrawal))
            : !isEndedByPosition && !isEndedByAlert && !isDescribedAfter(other, state, withdrawal));
  }

  private boolean isFollowedByRequest(Origin withdrawal) {
    return otherTimes.alertedAtMillis() > times.alertedAtMillis()
        || isDescribedAfter(other, state, withdrawal);
  }

  /** Returns whether the other history has ended the track after every report of the state. */
  private boolean isRemoved() {
    boolean isCovered = other.dropped() && !isObservedLater(state, other);
    Attributes attributes = other.attributes();
    boolean hasDropOrigin = !attributes.decisions().dropOrigin().equals(Origin.NONE);
    boolean isCancelledAlert = attributes.isWithdrawn() && attributes.alert().isStandalone();
    if (isCovered && !hasDropOrigin && !isCancelledAlert) {
      // An alert would have prevented the expiry.
      return !hasAlert(state) || times.alertedAtMillis() <= otherTimes.alertedAtMillis();
    }
    Origin drop = findMissingDrop();
    boolean isAmendedLater =
        (isPresent || isObservedLater(state, other))
            && state.attributes().decisions().getLastAmendment().isAfter(drop);
    return !drop.equals(Origin.NONE)
        && ((isCovered && hasDropOrigin)
            || precision.toTime(drop.decidedAtMillis()) > state.observation().time())
        && !isDescribedAfter(state, other, drop)
        && !isAmendedLater;
  }

  /** Returns the other history's latest drop if the state lacks it, or {@link Origin#NONE}. */
  private Origin findMissingDrop() {
    // Data format 2 stores only the origin.
    Origin origin = other.attributes().decisions().dropOrigin();
    Origin drop = origin.isAfter(otherTimes.drop()) ? origin : otherTimes.drop();
    return drop.isAfter(times.drop()) ? drop : Origin.NONE;
  }

  /**
   * Returns whether {@code described} has a manual entry, or a report without a position, that
   * follows {@code removal} and that the history of {@code removed} lacks.
   */
  private static boolean isDescribedAfter(
      TrackState described, TrackState removed, Origin removal) {
    RequestTimes own = described.attributes().times();
    RequestTimes known = removed.attributes().times();
    return !removal.equals(Origin.NONE)
        && (own.enteredAtMillis() > removal.decidedAtMillis()
            || own.descriptions().stream()
                .anyMatch(
                    report ->
                        report.isAfter(removal)
                            && report.decidedAtMillis()
                                > known.getDescribedAtMillis(report.operator())));
  }

  private static boolean isObservedLater(TrackState first, TrackState second) {
    return first.observation().time() > second.observation().time();
  }

  private static boolean hasAlert(TrackState track) {
    return !track.dropped() && track.attributes().isAlert();
  }
}
