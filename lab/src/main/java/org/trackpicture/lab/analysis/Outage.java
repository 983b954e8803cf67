package org.trackpicture.lab.analysis;

/**
 * The time during which one fault affected one post.
 *
 * @param startMillis when the injection began
 * @param inForceMillis when the injection was complete
 * @param endMillis when the undo began, or {@link #NEVER}
 * @param fault the text of the fault
 * @param emptyDisk whether the post returned with an empty disk
 */
public record Outage(
    int postIndex,
    Kind kind,
    int startMillis,
    int inForceMillis,
    int endMillis,
    String fault,
    boolean emptyDisk) {
  public static final int NEVER = Integer.MAX_VALUE;

  /** How the post was affected. */
  public enum Kind {
    STOPPED,
    PAUSED,
    ISOLATED,
    PARTITIONED,
    /** It flaps, reaches only radios, or can only receive. */
    PARTLY_CONNECTED,
    /** Its processor time is limited. */
    THROTTLED,
    LINK_CHANGED,
    /** Its link drops large packets, which excuses nothing. */
    MTU_REDUCED,
    PATH_CUT,
    RELOCATED,
    CLOCK_SKEWED;

    /** Returns whether the other posts lose this post entirely. */
    boolean losesPost() {
      return compareTo(ISOLATED) <= 0;
    }

    /** Returns whether the post is exempt from the latency figures until it has converged. */
    boolean interruptsPicture() {
      return compareTo(LINK_CHANGED) <= 0;
    }
  }

  boolean overlaps(long fromMillis, long toMillis) {
    return startMillis <= toMillis && endMillis >= fromMillis;
  }

  boolean covers(int fromMillis, int toMillis) {
    return inForceMillis < fromMillis && endMillis > toMillis;
  }
}
