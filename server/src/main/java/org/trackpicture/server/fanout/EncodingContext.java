package org.trackpicture.server.fanout;

import java.util.List;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackState;

/**
 * The values that all messages of one fan-out cycle share.
 *
 * @param nowMillis cluster time
 * @param unconfirmed whether the tracks come from the stored picture
 */
public record EncodingContext(
    ClusterSettings settings, PostStatus status, long nowMillis, boolean unconfirmed) {
  public boolean isStale(TrackState track) {
    return track.attributes().isWithdrawn()
        || (unconfirmed && isTimeUnknown())
        || getAgeMillis(track) > track.attributes().getStaleAfterMillis();
  }

  /** A post that starts with its clock behind may know only a lower bound of {@code nowMillis}. */
  boolean isTimeUnknown() {
    return status.state() == PostStatus.State.RECOVERING
        && status.clockSkewMillis() < -ClusterSettings.MAX_FUTURE_MILLIS;
  }

  /**
   * Returns whether a client that missed the drop of {@code tombstone} can still show the track.
   */
  public boolean canStillBeShown(TrackState tombstone) {
    return hadAlert(tombstone)
        ? !settings.isPastRetention(tombstone, nowMillis)
        : !settings.isExpired(tombstone, nowMillis)
            || tombstone.attributes().earlierExpiryMillis() >= nowMillis;
  }

  static boolean hadAlert(TrackState track) {
    return track.attributes().getLastAlertEvent() != null || hasLostAlias(track);
  }

  /** A separated alias takes its alerts along, so that {@code track} has no record of them. */
  public static boolean hasLostAlias(TrackState track) {
    List<MergeState> merges = track.attributes().getMerges();
    return !merges.isEmpty()
        && merges.stream().anyMatch(merge -> !merge.aliasId().isEmpty() && !merge.isActive());
  }

  /**
   * Returns whether this post or a forced recovery can have lost a later state of {@code track}.
   */
  public boolean isUnconfirmed(TrackState track) {
    return unconfirmed || track.attributes().isUnconfirmed();
  }

  /**
   * Returns the time up to which {@code tombstone} ends its track's reports. That is the last
   * observation if the track has expired, or has ended with its alert.
   */
  public long getDroppedAtMillis(TrackState tombstone) {
    long droppedAtMillis = tombstone.attributes().getDroppedAtMillis();
    long retractedAtMillis =
        FederatedFacts.getLastDropMillis(tombstone.attributes().facts().explicitFacts());
    if (retractedAtMillis > droppedAtMillis) {
      droppedAtMillis = Math.max(retractedAtMillis, getObservedAtMillis(tombstone));
    }
    return droppedAtMillis == 0
            || tombstone.isExpired()
            || tombstone.attributes().findPrimaryId() != null
        ? getObservedAtMillis(tombstone)
        : droppedAtMillis;
  }

  public long getObservedAtMillis(TrackState track) {
    return settings.precision().toMillis(track.observation().time());
  }

  public long getAgeMillis(TrackState track) {
    return Math.max(0, nowMillis - getObservedAtMillis(track));
  }
}
