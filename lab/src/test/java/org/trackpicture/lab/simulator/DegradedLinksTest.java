package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.simulator.LoadedCluster.ResultCounts;
import org.trackpicture.testing.ExpectedFailure;

/** Clusters under load whose links are, or become, too slow for it. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class DegradedLinksTest {
  private static LoadedCluster startCluster(
      LinkClass linkClass, int postCount, int reportsPerSecond) {
    return startCluster(
        linkClass, postCount, reportsPerSecond, ClusterSettings.DEFAULT_STANDBY_COUNT);
  }

  private static LoadedCluster startCluster(
      LinkClass linkClass, int postCount, int reportsPerSecond, int standbyCount) {
    LoadedCluster loaded =
        new LoadedCluster(
            Collections.nCopies(postCount, linkClass),
            Precision.STANDARD,
            2 * reportsPerSecond,
            reportsPerSecond,
            standbyCount,
            1);
    loaded.runForMillis(12_000);
    return loaded;
  }

  private static boolean isMember(Grant grant, Machine machine) {
    return grant.getMemberIds().contains(machine.postId);
  }

  private static boolean isHomeShard(LoadedCluster loaded, Grant grant) {
    return "p2".equals(loaded.cluster.settings.shardMap().getHomeName(grant.shard()));
  }

  private static int getRelayId(Machine machine) {
    return LoadedCluster.getStatus(machine).picture().relayId();
  }

  private static long measureTakeoverMillis(LoadedCluster loaded) {
    Machine lost = loaded.cluster.getMachine(0);
    return TakeoverTimer.measureMillis(
        loaded.cluster,
        new Workload(loaded.cluster),
        lost,
        loaded.cluster.getMachine(2),
        lost::crashProcess);
  }

  @Test
  void postShedsRolesWhileItsLinkIsSlowAndResumesThemAt1500Kbps() {
    ResultCounts results = checkSlowLink(4_000, List.of("p2", "p2"));
    assertThat(results.acceptedCount).isGreaterThan(results.getTotalCount() * 95 / 100);
  }

  @Test
  void postWithSlowLinkRefusesWhatItCannotCarry() {
    assertThat(checkSlowLink(10_000, List.of()).overloadedCount).isPositive();
  }

  @Test
  void overloadedSlowLinkAcceptsOrRefusesNearlyEveryReport() {
    for (long seed = 1; seed <= 4; seed++) {
      LoadedCluster loaded = startWithOverloadedSlowLink(seed);
      loaded.runForMillis(20_000);
      // The next test measures the first 5 s after the return of a home shard.
      assertThat(
              loaded.cluster.scheduler.runUntil(
                  () -> countSlowPostShards(loaded) == 2, 100, 60_000))
          .isTrue();
      loaded.runForMillis(5_000);

      assertNearlyAllAcceptedOrRefused(loaded, 10_000);
    }
  }

  @Test
  @ExpectedFailure(bug = "slow-link-results-unknown", message = "accepted or refused reports")
  void overloadedSlowLinkAcceptsOrRefusesNearlyEveryReportWhileAHomeShardReturns() {
    LoadedCluster loaded = startWithOverloadedSlowLink(1);
    loaded.runForMillis(8_000);
    BooleanSupplier hasReturned = () -> countSlowPostShards(loaded) > 0;
    assertThat(hasReturned.getAsBoolean()).isFalse();
    assertThat(loaded.cluster.scheduler.runUntil(hasReturned, 100, 30_000)).isTrue();

    assertNearlyAllAcceptedOrRefused(loaded, 5_000);
  }

  /** The copies for the home shards' return start about 5 s before their grants. */
  @Test
  @ExpectedFailure(bug = "slow-link-results-unknown", message = "accepted or refused reports")
  void overloadedSlowLinkAcceptsOrRefusesNearlyEveryReportFrom25SecondsAfterItsFall() {
    for (long seed = 1; seed <= 4; seed++) {
      LoadedCluster loaded = startWithOverloadedSlowLink(seed);
      loaded.runForMillis(25_000);

      assertNearlyAllAcceptedOrRefused(loaded, 5_000);
      assertNearlyAllAcceptedOrRefused(loaded, 10_000);
    }
  }

  private static long countSlowPostShards(LoadedCluster loaded) {
    return loaded.getGrants().stream().filter(grant -> grant.owner().postId() == 2).count();
  }

  private static LoadedCluster startWithOverloadedSlowLink(long seed) {
    LoadedCluster loaded =
        new LoadedCluster(
            Collections.nCopies(4, LinkClass.LONG_SATELLITE),
            Precision.STANDARD,
            20_000,
            10_000,
            seed);
    loaded
        .cluster
        .getMachine(2)
        .setLinkClass(new LinkClass("slow", 256, 300, LinkClass.RADIO.lossProbability));
    return loaded;
  }

  private static void assertNearlyAllAcceptedOrRefused(LoadedCluster loaded, int durationMillis) {
    loaded.startWindow(5_000);
    loaded.runForMillis(durationMillis);

    ResultCounts results = loaded.getResultCounts(loaded.cluster.getMachine(2));
    assertThat(results.acceptedCount + results.overloadedCount)
        .as("accepted or refused reports")
        .isGreaterThan(results.getTotalCount() * 95 / 100);
  }

  /** Returns the results at the slow post, whose home shards return if its link can carry them. */
  private static ResultCounts checkSlowLink(int reportsPerSecond, List<String> expectedHomeNames) {
    LoadedCluster loaded = startCluster(LinkClass.LONG_SATELLITE, 4, reportsPerSecond);
    Machine degraded = loaded.cluster.getMachine(2);
    List<Grant> unaffectedGrants =
        loaded.getGrants().stream().filter(grant -> !isMember(grant, degraded)).toList();

    degraded.setLinkClass(LinkClass.LONG_SATELLITE_AT_256_KBPS);
    loaded.runForMillis(12_000);
    assertThat(getRelayId(degraded)).isNotNegative();
    assertThat(loaded.getGrants())
        .noneMatch(grant -> isMember(grant, degraded) && !isHomeShard(loaded, grant));

    loaded.runForMillis(13_000);
    assertThat(loaded.getGrants().stream().filter(grant -> isMember(grant, degraded)))
        .extracting(grant -> loaded.cluster.settings.shardMap().getHomeName(grant.shard()))
        .isEqualTo(expectedHomeNames);
    loaded.startWindow(5_000);
    loaded.runForMillis(10_000);
    ResultCounts results = loaded.getResultCounts(degraded);
    assertThat(results.acceptedCount).isGreaterThan(results.getTotalCount() / 2);
    assertThat(loaded.lagMeter.getLagMillis(degraded).getMaxValue()).isLessThan(5_000);
    assertThat(loaded.getGrants()).containsAll(unaffectedGrants);

    degraded.setLinkClass(LinkClass.LONG_SATELLITE_AT_1500_KBPS);
    assertThat(loaded.cluster.scheduler.runUntil(() -> getRelayId(degraded) < 0, 500, 20_000))
        .isTrue();
    return results;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void pictureFlowsAgainWithoutTheBacklogOfTheRateDrop(int standbyCount) {
    LoadedCluster loaded = startCluster(LinkClass.LONG_SATELLITE, 8, 6_000, standbyCount);
    Machine degraded = loaded.cluster.getMachine(2);
    loaded.startWindow(10_000);

    degraded.setLinkClass(LinkClass.LONG_SATELLITE_AT_256_KBPS);
    // A vote takes longer than this, so a grant of this second was planned before the fall.
    loaded.runForMillis(1_000);
    List<Grant> keptGrants =
        loaded.getGrants().stream().filter(grant -> !isMember(grant, degraded)).toList();
    loaded.runForMillis(8_000);
    long startUnknownCount = loaded.getResultCounts(degraded).unknownCount;
    long startTotalCount = loaded.getResultCounts(degraded).getTotalCount();
    loaded.runForMillis(8_000);

    assertThat(loaded.lagMeter.getLagMillis(degraded).getMaxValue()).isLessThan(10_000);
    ResultCounts results = loaded.getResultCounts(degraded);
    assertThat(results.unknownCount - startUnknownCount)
        .isLessThan((results.getTotalCount() - startTotalCount) / 5);
    assertThat(loaded.getGrants()).containsAll(keptGrants);
  }

  @Test
  void linkThatIsOnlySlightlyOverloadedIsRecognizedAsSlow() {
    // This load takes 274 kbit/s in each direction.
    LoadedCluster loaded = startCluster(LinkClass.LONG_SATELLITE, 4, 1_400);
    Machine degraded = loaded.cluster.getMachine(2);
    degraded.setLinkClass(LinkClass.LONG_SATELLITE_AT_256_KBPS);
    assertThat(loaded.cluster.scheduler.runUntil(() -> getRelayId(degraded) >= 0, 500, 10_000))
        .isTrue();
  }

  @Test
  void takeoverAtRoundTripOf1200MillisTakesAtMostFiveSeconds() {
    assertThat(measureTakeoverMillis(startCluster(LinkClass.LONG_SATELLITE, 5, 500)))
        .isLessThanOrEqualTo(5_000);
  }

  @Test
  void fiveRadiosAloneCarryLoadAndTakeOver() {
    checkLoadAndTakeoverOfRadios(5);
  }

  @Test
  void twentyFourRadiosAloneCarryLoadAndTakeOver() {
    checkLoadAndTakeoverOfRadios(24);
  }

  private void checkLoadAndTakeoverOfRadios(int postCount) {
    LoadedCluster loaded = startCluster(LinkClass.RADIO, postCount, 500);
    loaded.startWindow(3_000);
    loaded.runForMillis(6_000);
    for (Machine machine : loaded.cluster.getMachines()) {
      ResultCounts results = loaded.getResultCounts(machine);
      assertThat(results.acceptedCount).isPositive().isEqualTo(results.getTotalCount());
      assertThat(loaded.lagMeter.getLagMillis(machine).getValueAtPercentile(99)).isLessThan(2_000);
    }
    List<Integer> standbyIds =
        loaded.getGrants().stream().map(grant -> grant.standby().postId()).toList();
    assertThat(standbyIds.stream().distinct()).hasSize(postCount);
    assertThat(standbyIds)
        .allMatch(
            postId ->
                Collections.frequency(standbyIds, postId) < 2.0 * standbyIds.size() / postCount);
    assertThat(measureTakeoverMillis(loaded))
        .as("takeover among radios")
        .isLessThanOrEqualTo(5_000);
  }
}
