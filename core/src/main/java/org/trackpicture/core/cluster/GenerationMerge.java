package org.trackpicture.core.cluster;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.DescriptionMerge;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

/**
 * Merges a state of an earlier generation into the present one. The owner applies the result, and
 * the post that holds the earlier state submits it until there is none.
 */
public final class GenerationMerge {
  private GenerationMerge() {}

  /**
   * Returns the later position with the later decisions, or null if {@code earlier} adds nothing to
   * {@code present}. The result's version has no meaning.
   */
  public static @Nullable TrackState mergeStates(
      TrackState earlier,
      @Nullable TrackState present,
      ClusterSettings settings,
      long clusterTimeMillis) {
    boolean isExpired = settings.isExpired(earlier, clusterTimeMillis);
    if (present == null) {
      return isExpired ? null : earlier;
    }
    // Beyond a tombstone's retention, the id can belong to another object.
    if (settings.isPastRetention(earlier, clusterTimeMillis) || (isExpired && present.dropped())) {
      return null;
    }
    boolean replacesPosition = !isExpired && isAhead(earlier, present);
    TrackState ahead = replacesPosition ? earlier : present;
    TrackState behind = replacesPosition ? present : earlier;
    Attributes attributes = ahead.attributes();
    if (isSameObject(behind, ahead, settings)) {
      attributes =
          attributes.withDecisions(
              attributes.decisions().mergeAmendments(behind.attributes().decisions()));
      // With a later observation, a drop can have removed the label.
      if (ahead.observation().equals(behind.observation())
          && attributes.label().isEmpty()
          && !behind.attributes().label().isEmpty()) {
        attributes =
            DescriptionMerge.mergeDescription(
                attributes,
                behind.attributes().sources().label(),
                Description.ofLabel(behind.attributes().label()),
                false);
      }
    }
    TrackState merged = present.withContents(ahead.observation(), attributes, ahead.dropped());
    return merged.equals(present) ? null : merged;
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
   * At one observation, a withdrawal is ahead, and so is a drop unless an operator amended the
   * track later.
   */
  private static boolean isAhead(TrackState state, TrackState other) {
    if (state.observation().time() != other.observation().time()) {
      return state.observation().time() > other.observation().time();
    }
    if (other.dropped()) {
      return false;
    }
    if (!state.dropped()) {
      return state.attributes().isWithdrawn() && !other.attributes().isWithdrawn();
    }
    Origin dropOrigin = state.attributes().decisions().dropOrigin();
    return dropOrigin.equals(Origin.NONE)
        || !other.attributes().decisions().getLastAmendment().isAfter(dropOrigin);
  }
}
