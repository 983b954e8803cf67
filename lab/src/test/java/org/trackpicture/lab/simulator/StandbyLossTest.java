package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;

/** The work that the loss of one of 16 satellite posts causes. All times are simulated. */
class StandbyLossTest {
  private final ScriptedCluster script = ScriptedCluster.createPairs(16, 1);
  private final Machine lost = script.standby;

  private List<Grant> getGrants() {
    return IntStream.range(0, script.cluster.getShardCount())
        .mapToObj(script.cluster::getGrant)
        .toList();
  }

  private long countSourceChanges() {
    return script.others.stream()
        .mapToLong(
            machine -> ScriptedCluster.getStatus(machine).counters().get("picture_source_changes"))
        .sum();
  }

  @Test
  void subscribersAwaitTheNewStandbyInsteadOfTryingOtherReplicas() {
    long changeCount = countSourceChanges();
    // No vote can complete. A disk counts as stalled only after 2 s.
    lost.crashProcess();
    script.runForMillis(600);
    script.others.forEach(other -> other.disk.setStalled(true));

    script.runForMillis(1_900);

    assertThat(countSourceChanges()).isEqualTo(changeCount);
  }

  @Test
  void ownersChooseDifferentStandbys() {
    List<Integer> shards =
        getGrants().stream()
            .filter(
                grant ->
                    grant.owner().postId() == lost.postId
                        || grant.standby().postId() == lost.postId)
            .map(Grant::shard)
            .toList();

    lost.crashProcess();
    script.runForMillis(4_000);

    List<Grant> grants = shards.stream().map(script.cluster::getGrant).toList();
    assertThat(grants)
        .hasSizeGreaterThan(1)
        .map(grant -> grant.standby().postId())
        .doesNotContain(lost.postId)
        .doesNotHaveDuplicates();
  }
}
