package org.trackpicture.core.cluster;

import java.util.List;

/**
 * Each forced roster and each restore starts an era, with its own range of roster versions, epochs
 * and generations. The fenced posts can have continued the previous era unseen, and none of their
 * numbers is reused. See {@code journal/force-roster.md}.
 */
public final class Eras {
  /** A version has 13 bits for its generation, of which half are left to the last era. */
  public static final int MAX_ERA = 64;

  /** A shard that changes its pair every 3 s needs a year for this many epochs. */
  private static final int INSTANCES_PER_ERA = 10_000_000;

  private static final int GENERATIONS_PER_ERA = 64;

  /** No process has the number 0. */
  static final Incarnation NO_INCARNATION = new Incarnation(0, 0);

  private Eras() {}

  public static int getEra(int rosterVersionOrEpoch) {
    return rosterVersionOrEpoch / INSTANCES_PER_ERA;
  }

  /** Returns the first roster version of {@code era}, which is also its first epoch. */
  public static int getFirstInstance(int era) {
    return era * INSTANCES_PER_ERA;
  }

  /** Returns the first era that starts over 32 unseen recoveries above {@code generation}. */
  public static int getEraAfterGeneration(int generation) {
    return (generation + GENERATIONS_PER_ERA / 2) / GENERATIONS_PER_ERA + 1;
  }

  /** Returns {@code era}, or throws {@link IllegalArgumentException} if it is above the limit. */
  public static int checkEra(int era) {
    if (era > MAX_ERA) {
      throw new IllegalArgumentException(
          "the cluster has reached its limit of %s forced rosters and restores; nothing was changed"
              .formatted(MAX_ERA));
    }
    return era;
  }

  /** Returns the grant with which {@code era} starts. It ends every role and assigns none. */
  public static Grant createFenceGrant(int shard, int era) {
    return new Grant(
        shard,
        getFirstInstance(era),
        NO_INCARNATION,
        List.of(NO_INCARNATION),
        era * GENERATIONS_PER_ERA,
        Grant.Reason.FORCED_RECOVERY);
  }
}
