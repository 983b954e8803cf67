package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;

/** All posts learn the same grant for an epoch of a shard, and the same roster for a version. */
final class SingleDecision implements Invariant {
  private final Map<List<Integer>, Grant> grantsByShardAndEpoch = new HashMap<>();
  private final Map<Integer, Roster> rostersByVersion = new HashMap<>();

  @Override
  public void onGrant(Grant grant) {
    requireEqual(grantsByShardAndEpoch.put(List.of(grant.shard(), grant.epoch()), grant), grant);
  }

  @Override
  public void onRoster(Roster roster) {
    // A bootstrap adds the history to the configured roster, and keeps its version.
    if (!roster.history().isNone())
      requireEqual(rostersByVersion.put(roster.version(), roster), roster);
  }

  private <T> void requireEqual(@Nullable T earlier, T later) {
    if (earlier != null && !earlier.equals(later))
      throw createViolation("both " + earlier + " and " + later + " were decided");
  }
}
