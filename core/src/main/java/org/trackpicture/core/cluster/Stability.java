package org.trackpicture.core.cluster;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.host.TimeBase;

/** Decides when a post has been eligible long enough to receive a planned role. */
final class Stability {
  private static final long BASE_DELAY_MILLIS = 2_000;
  private static final int MAX_DOUBLING_COUNT = 6;

  /** A post that stays eligible this long loses its flap count. */
  private static final long FLAP_MEMORY_MILLIS = 180_000;

  private static final class History {
    private boolean eligible;
    private long changedAtMillis;
    private int flapCount;
  }

  private final Map<Integer, History> histories = new HashMap<>();
  private long lastQuorumLossMillis;

  void recordQuorumLoss(long nowMillis) {
    lastQuorumLossMillis = nowMillis;
  }

  void recordEligibility(int postId, boolean eligible, long nowMillis) {
    History history = histories.computeIfAbsent(postId, unused -> new History());
    if (history.eligible == eligible) {
      return;
    }
    if (!eligible && nowMillis - history.changedAtMillis > FLAP_MEMORY_MILLIS) {
      history.flapCount = 0;
    }
    // An outage during which this post itself lacked a quorum says nothing about the other post.
    if (eligible && history.changedAtMillis > lastQuorumLossMillis) {
      history.flapCount = Math.min(history.flapCount + 1, MAX_DOUBLING_COUNT);
    }
    history.eligible = eligible;
    history.changedAtMillis = nowMillis;
  }

  /** A post that is behind for longer is overloaded. */
  boolean hasJustReturned(int postId, long nowMillis) {
    History history = histories.get(postId);
    return history != null
        && nowMillis - history.changedAtMillis < TimeBase.CONVERGENCE_BOUND_MILLIS;
  }

  boolean isStable(int postId, long nowMillis) {
    History history = histories.get(postId);
    return history != null
        && history.eligible
        && nowMillis - history.changedAtMillis >= BASE_DELAY_MILLIS << history.flapCount;
  }
}
