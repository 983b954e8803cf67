package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.createLinks;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.track.Result;

/** The second standby of a radio's home shard sends lazily. All times are simulated. */
class RadioSecondStandbyTest {
  private static final int SATELLITE_COUNT = 6;

  private final ScriptedCluster script =
      new ScriptedCluster(
          ClusterLayout.of(
                  createLinks(SATELLITE, SATELLITE_COUNT, 1), ClusterLayout.DEFAULT_EXPIRY_MILLIS)
              .withStandbyCount(2),
          1);
  private final Machine radio = script.cluster.getMachine(SATELLITE_COUNT);

  private Grant awaitHomeGrant() {
    script.runForMillis(40_000);
    Grant grant =
        IntStream.range(0, script.cluster.getShardCount())
            .mapToObj(script.cluster::getGrant)
            .filter(candidate -> candidate.owner().postId() == radio.postId)
            .findFirst()
            .orElseThrow();
    assertThat(grant.standbys()).hasSize(2);
    assertThat(grant.standby().postId()).isEqualTo(script.getRelay(radio).postId);
    return grant;
  }

  @Test
  void noticesOfTenBatchesASecondShareTheHeartbeatsOfAHub() {
    Grant grant = awaitHomeGrant();
    int[] datagramCount = {0};
    script.addCut(
        (senderId, receiverId) -> {
          if (senderId == grant.getLastStandby().postId() && receiverId == radio.postId) {
            datagramCount[0]++;
          }
          return false;
        });
    List<Submission> submissions = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      submissions.add(
          script.workload.submitReport(radio, script.workload.getTrackId(grant.shard(), index)));
      script.runForMillis(100);
    }

    assertThat(datagramCount[0]).isBetween(20, 35);
    assertThat(submissions).map(script::awaitResult).hasOnlyElementsOfType(Result.Saved.class);
  }

  @Test
  void radioThatLosesBothStandbysChoosesANearPostBeyondItsShare() {
    List<LinkClass> links = createLinks(LinkClass.LONG_SATELLITE, 7, 0);
    links.addAll(createLinks(new LinkClass("line of sight", 8_000, 30, 0.005), 3, 1));
    LoadedCluster loaded = LoadedClusters.startCluster(links, 500, 1);
    loaded.runForMillis(25_000);
    Grant grant =
        loaded.getGrants().stream()
            .filter(candidate -> candidate.owner().postId() == 10)
            .findFirst()
            .orElseThrow();
    grant.standbys().forEach(lost -> loaded.cluster.getMachine(lost.postId()).crashProcess());

    long stallMillis =
        StallMeter.measureMaxStallMillis(
            loaded.cluster, loaded.cluster.getMachine(10), 6_000, shard -> shard == grant.shard());

    assertThat(stallMillis).isLessThanOrEqualTo(TimeBase.TAKEOVER_BOUND_MILLIS);
    assertThat(loaded.cluster.getGrant(grant.shard()).standby().postId()).isBetween(7, 9);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "12", "02"})
  void shardContinuesInTimeAfterTheLossOfMembers(String memberIndexes) {
    Grant grant = awaitHomeGrant();
    List<Integer> memberIds = grant.getMemberIds();
    memberIndexes
        .chars()
        .forEach(digit -> script.cluster.getMachine(memberIds.get(digit - '0')).crashProcess());
    Machine ingress =
        script.cluster.getMachines().stream()
            .filter(machine -> !memberIds.contains(machine.postId))
            .findFirst()
            .orElseThrow();

    long stallMillis =
        StallMeter.measureMaxStallMillis(
            script.cluster, ingress, 10_000, shard -> shard == grant.shard());

    assertThat(stallMillis).isLessThanOrEqualTo(TimeBase.TAKEOVER_BOUND_MILLIS);
  }
}
