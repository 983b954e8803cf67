package org.trackpicture.server.outbox;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.post.PostHandle;

/**
 * When a post accepted a request before it had caught up. Until other posts have confirmed cluster
 * time, a post has only its own clock, which can be wrong by any amount.
 *
 * @param clusterMillis what the post took for cluster time
 * @param startMillis the post's start, by the same clock
 * @param monotonicMillis null once the process has ended
 */
public record ProvisionalTime(
    long clusterMillis, long startMillis, long wallMillis, @Nullable Long monotonicMillis) {
  /** A smaller difference is the usual one between two posts. */
  private static final long TOLERANCE_MILLIS = 1_000;

  /** Returns null if {@code post} knows cluster time. */
  public static @Nullable ProvisionalTime readTime(PostHandle post) {
    PostStatus status = post.getStatus();
    if (status.state() != PostStatus.State.RECOVERING) {
      return null;
    }
    long nowMillis = post.getClusterTimeMillis();
    return new ProvisionalTime(
        nowMillis,
        status.stateSinceMillis(),
        nowMillis + status.clockSkewMillis(),
        post.getMonotonicMillis());
  }

  /** Returns how much later than {@link #clusterMillis} this time is by today's knowledge, or 0. */
  long computeCorrectionMillis(PostHandle post) {
    long nowMillis = post.getClusterTimeMillis();
    long actualMillis;
    if (monotonicMillis != null) {
      actualMillis = nowMillis - (post.getMonotonicMillis() - monotonicMillis);
    } else {
      // The wall clock can have been set since. One that was behind left a stored lower bound.
      long skewMillis = post.getStatus().clockSkewMillis();
      boolean wasSetForward =
          wallMillis < clusterMillis - TOLERANCE_MILLIS && skewMillis >= -TOLERANCE_MILLIS;
      actualMillis =
          Math.min(nowMillis, Math.max(wasSetForward ? clusterMillis : 0, wallMillis - skewMillis));
    }
    long correctionMillis = actualMillis - clusterMillis;
    return Math.abs(correctionMillis) > TOLERANCE_MILLIS ? correctionMillis : 0;
  }

  /**
   * Returns whether a client has taken {@code statedMillis} from this post's clock, as a console
   * does, and not from a correct one.
   */
  boolean isByWrongClock(long statedMillis, long correctionMillis) {
    return correctionMillis < 0
        ? statedMillis > clusterMillis + correctionMillis + TOLERANCE_MILLIS
        : statedMillis >= startMillis && statedMillis <= clusterMillis + TOLERANCE_MILLIS;
  }

  /** The result follows the monotonic clock of this process, so it is estimated only once. */
  ProvisionalTime applyCorrection(long correctionMillis, PostHandle post) {
    long correctedMillis = clusterMillis + correctionMillis;
    return new ProvisionalTime(
        correctedMillis,
        startMillis + correctionMillis,
        monotonicMillis != null ? wallMillis : correctedMillis + post.getStatus().clockSkewMillis(),
        monotonicMillis != null
            ? monotonicMillis
            : post.getMonotonicMillis() - (post.getClusterTimeMillis() - correctedMillis));
  }

  /** Returns this time as a later process can use it. */
  ProvisionalTime toStoredForm() {
    return new ProvisionalTime(clusterMillis, startMillis, wallMillis, null);
  }
}
