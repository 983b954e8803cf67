package org.trackpicture.core.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one post currently knows about the cluster. Every method is cheap enough to poll. */
public interface ClusterView {
  int getLocalPostId();

  Roster getRoster();

  /** Returns the newest decided grant that this post knows, or null before the shard's first. */
  @Nullable Grant getGrant(int shard);

  /**
   * Returns whether {@link #getGrant} is at least as new as every grant that was chosen before this
   * process started. Once true, it stays true.
   */
  boolean isGrantCurrent(int shard);

  /**
   * Returns the monotonic time up to which the owner has confirmed this post as the standby of
   * {@code shard}.
   */
  long getConfirmedUntilMillis(int shard);

  /** Returns whether this post, or a post that it hears, currently hears {@code postId}. */
  boolean isReachable(int postId);

  /** Returns whether {@code observerId} is known to monitor {@code postId} and not to hear it. */
  boolean isSuspectedBy(int postId, int observerId);

  /** Returns whether {@code incarnation} is reachable and no later run of its post is known. */
  boolean isAlive(Incarnation incarnation);

  /**
   * Returns whether {@code postId} is reachable, has caught up, makes progress and accepts roles.
   */
  boolean isEligible(int postId);

  /**
   * Returns whether {@code postId} makes no progress, by its own account or as the only explanation
   * of its failing path.
   */
  default boolean isImpaired(int postId) {
    return false;
  }

  /**
   * Returns the link rate that {@code postId} advertises: measured, at most its configured rate.
   */
  int getLinkKbps(int postId);

  /** Returns the one-way delay of the access link of {@code postId}, or -1 if it is unknown. */
  default int getLinkDelayMillis(int postId) {
    return Measurements.UNKNOWN_DELAY;
  }

  /** Returns whether the link of {@code postId} is slow enough to need a relay. */
  boolean isRadio(int postId);

  /** Returns whether {@code postId} has announced that its inputs wait for the processor. */
  default boolean isOverloaded(int postId) {
    return false;
  }

  /** Returns whether {@code postId} has announced that its link cannot carry the logs. */
  default boolean takesStreams(int postId) {
    return false;
  }

  /** Returns whether {@code postId} has announced that its picture is several seconds old. */
  default boolean isBehind(int postId) {
    return false;
  }

  /** Returns whether the link of {@code postId} is fast in the roster, but slow at present. */
  default boolean isDegraded(int postId) {
    return isRadio(postId) && !Announcements.isRadioRate(getRoster().getPost(postId).linkKbps());
  }

  /**
   * Returns whether {@code postId} has become a radio so recently that its roles are still moving,
   * and its link may soon recover.
   */
  default boolean hasLinkJustFallen(int postId) {
    return isDegraded(postId);
  }

  /**
   * Returns whether this post is a radio and {@code postId} is not. A radio that reaches one fast
   * post gets a relay, and waits for it: sessions with all of them would fill its link.
   */
  default boolean requiresRelayTo(int postId) {
    return isRadio(getLocalPostId()) && !isRadio(postId);
  }

  /**
   * Returns whether {@code incarnation} is the newest, and has announced itself in the present
   * session.
   */
  default boolean hasSessionWith(Incarnation incarnation) {
    return isAlive(incarnation);
  }

  /** Returns the relay that {@code postId} advertises, or -1. */
  int getRelayId(int postId);

  /**
   * Returns the available fast posts, with the best relay for this radio first. An eligible relay
   * stays first until another has been clearly better for some time.
   */
  List<Integer> getRelayRanking();

  boolean hasQuorumContact();

  /** Returns false if this post is a radio, and only radios are left. */
  default boolean hearsFastPost() {
    return true;
  }

  /**
   * Returns whether the posts that are left after the loss of all fast ones still replace those.
   */
  default boolean isMassTakeoverRunning() {
    return false;
  }

  /** Returns whether {@code postId} needs its link for such takeovers. */
  default boolean isBusyWithMassTakeover(int postId) {
    return false;
  }

  /** Returns the median of the reachable posts' clocks, in Unix milliseconds. */
  long getClusterTimeMillis();

  /** Returns the present {@link ExpiryTime}, which is 0 until other clocks confirm this post's. */
  default ExpiryTime getExpiryTime() {
    long nowMillis = getClusterTimeMillis();
    return state -> nowMillis;
  }

  /** Returns the rate of the slower of this post's link and that of {@code peerId}. */
  default int getPathBytesPerSecond(int peerId) {
    return Math.max(1, Math.min(getLinkKbps(peerId), getLinkKbps(getLocalPostId())))
        * (1000 / Byte.SIZE);
  }

  default boolean hasRadioEnd(int peerId) {
    return isRadio(peerId) || isRadio(getLocalPostId());
  }

  /** Returns {@code standbyId}, or the relay of a standby that is a radio. */
  default int getPreferredSource(int standbyId) {
    int relayId = isRadio(standbyId) ? getRelayId(standbyId) : -1;
    return relayId >= 0
            && relayId != getLocalPostId()
            && standbyId != getLocalPostId()
            && isReachable(relayId)
        ? relayId
        : standbyId;
  }
}
