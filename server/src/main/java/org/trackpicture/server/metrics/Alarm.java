package org.trackpicture.server.metrics;

import java.util.List;

/** A condition that needs attention. {@code posts} and {@code shards} name what it affects. */
public record Alarm(
    Kind kind, String detail, List<String> posts, List<Integer> shards, int trackCount) {
  /** The lower-case names are public. */
  public enum Kind {
    RECOVERING,
    CUT_OFF,
    LAGGING,
    PAIR_UNREACHABLE,
    SHARDS_WITHHELD,
    PROTOCOL_MISMATCH,
    RETIRED,
    CERTIFICATE_EXPIRING,
    CLOCK_SKEW,
    STORAGE_STALLED,
    SOURCE_THROTTLED,
    DIGEST_MISMATCH,
    HISTORY_MISMATCH,
    RESUMED_FROM_DISKS,
    FEDERATE_LOST,
    FEDERATE_LAGGING
  }
}
