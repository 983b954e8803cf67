package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** Pauses and losses of gateways, and changes of the quota. */
@Execution(ExecutionMode.CONCURRENT)
class FederatedGatewayTest extends FederatedClusters {
  @Test
  void resumedGatewayRemovesNothingThatTheOtherHasImported() {
    alpha.getMachines().forEach(machine -> machine.setLinkClass(LinkClass.LONG_SATELLITE));
    connectClusters(TrackFilter.ALL);
    Machine gateway = bravo.getMachine(0);
    // Of two importers, the one with the lower id continues.
    bravo.getMachine(1).setPaused(true);
    waitUntil(() -> getStatus(bravo).gatewayId() == 0);
    bravo.getMachine(1).setPaused(false);
    scheduler.runForMillis(8_000);
    assertThat(getStatus(bravo).gatewayId()).isZero();
    for (int step = 0; step < 30; step++) {
      if (step == 0 || step == 15) gateway.setPaused(step == 0);
      submitReports("", 30 * step, 30 * step + 30);
      scheduler.runForMillis(300);
      assertThat(getPicture(bravo).values()).noneMatch(TrackState::dropped);
    }
    waitUntil(() -> getShownIds(bravo).size() == 900);
  }

  @Test
  void failoverAtAFullQuotaKeepsTheSameTracks() {
    connectClusters(TrackFilter.ALL, new Federate.Quota(20, 1_000));
    submitReports("p2/", 0, 20);
    waitUntil(() -> getShownIds(bravo).size() == 20);
    List<String> importedIds = getShownIds(bravo);
    submitReports("", 20, 40);
    scheduler.runForMillis(2_000);

    bravo.getMachine(getStatus(bravo).gatewayId()).crashProcess();
    scheduler.runForMillis(10_000);

    assertThat(getShownIds(bravo)).containsExactlyInAnyOrderElementsOf(importedIds);
  }

  @Test
  void failoverAtAFullQuotaKeepsTracksThatPassedTheFilterFirst() {
    connectClusters(TrackFilter.ALL, new Federate.Quota(20, 1_000));
    saveReport(alpha, "old", 0, FRIEND.withValue(Field.MARKING, "SECRET"));
    scheduler.runForMillis(2_000);
    submitReports("", 0, 20);
    waitUntil(() -> getShownIds(bravo).size() == 20);
    List<String> importedIds = getShownIds(bravo);
    saveReport(alpha, "old", 0, FRIEND.withValue(Field.MARKING, ""));
    scheduler.runForMillis(2_000);
    assertThat(getShownIds(bravo)).containsExactlyInAnyOrderElementsOf(importedIds);

    bravo.getMachine(getStatus(bravo).gatewayId()).crashProcess();
    scheduler.runForMillis(10_000);

    assertThat(getShownIds(bravo))
        .as("imports after the failover")
        .containsExactlyInAnyOrderElementsOf(importedIds);
  }

  @Test
  void lowerQuotaRetractsTheExcessWithoutRejectingTheStream() {
    connectClusters(TrackFilter.ALL);
    submitReports("", 0, 200);
    waitUntil(() -> getShownIds(bravo).size() == 200);

    federation.setFederate(
        bravo,
        federation.createFederate(
            bravo, alpha, TrackFilter.ALL, List.of(), new Federate.Quota(5, 20)));
    for (int second = 0; second < 20; second++) {
      submitReports("", 0, 200);
      scheduler.runForMillis(1_000);
    }

    assertThat(getShownIds(bravo)).hasSize(5);
    for (Machine machine : bravo.getMachines())
      assertThat(
              machine
                  .getProcess()
                  .getPost()
                  .getStatus()
                  .counters()
                  .getOrDefault("federation_invalid_messages", 0L))
          .isZero();
  }

  @Test
  void revocationRemovesTheImportsWithoutAGateway() {
    ClusterLayout layout =
        ClusterLayout.of(
            Collections.nCopies(5, LinkClass.LAN), ClusterLayout.DEFAULT_EXPIRY_MILLIS);
    SimulatedCluster large =
        federation.addCluster(
            "large", layout, layout.createSettings(), layout.createRoster(), 1, null);
    connectClusters(null);
    federateClusters(alpha, large, TrackFilter.ALL, Federate.Quota.DEFAULT);
    submitReport(alpha, "unit", EMERGENCY);
    waitUntil(() -> isShown(large, "alpha:unit"));
    for (int postId = 0; postId < 2; postId++) {
      large.getMachine(postId).crashProcess();
      scheduler.runForMillis(8_000);
    }

    large.executeAdminCommand(large.getMachine(2), new AdminCommand.RevokeFederate("alpha"));

    waitUntil(() -> !isShown(large, "alpha:unit"));
  }

  @Test
  void gatewayWithAnOlderPictureOfAnUnreachableShardRevivesNothing() {
    ClusterLayout layout =
        ClusterLayout.of(
            Collections.nCopies(7, LinkClass.LAN), ClusterLayout.DEFAULT_EXPIRY_MILLIS);
    SimulatedCluster large =
        federation.addCluster(
            "large", layout, layout.createSettings(), layout.createRoster(), 1, null);
    connectClusters(null);
    federateClusters(large, alpha, TrackFilter.ALL, Federate.Quota.DEFAULT);
    String trackId = findTrackId(large, ids -> ids.contains(0) && !ids.contains(1));
    List<Integer> memberIds =
        large.getGrant(large.settings.shardMap().getShard(trackId)).getMemberIds();
    String otherId = findTrackId(large, ids -> !memberIds.containsAll(ids));
    submitReport(large, trackId, FRIEND);
    waitUntil(() -> isShown(alpha, "large:" + trackId));
    large
        .getMachines()
        .forEach(machine -> machine.isDownlinkJammed = !memberIds.contains(machine.postId));
    large.submitRequests(
        large.getMachine(0), List.of(new Request.Drop(trackId, 0, createOrigin())));
    waitUntil(() -> !isShown(alpha, "large:" + trackId));

    memberIds.forEach(postId -> large.getMachine(postId).crashProcess());
    large.getMachines().forEach(machine -> machine.isDownlinkJammed = false);
    scheduler.runForMillis(15_000);
    large.submitRequests(
        large.getMachine(1), List.of(workload.createReport(large, otherId, true, FRIEND)));

    waitUntil(() -> isShown(alpha, "large:" + otherId));
    assertThat(isShown(alpha, "large:" + trackId)).as("the dropped import is shown").isFalse();
    memberIds.forEach(postId -> large.getMachine(postId).startProcess());
    waitUntil(
        () ->
            alpha.getMachine(3).getProcess().getPost().getStatus().federates().stream()
                .allMatch(status -> status.isConnected() && status.lagMillis() < 2_000));
    assertThat(isShown(alpha, "large:" + trackId)).isFalse();
  }

  private static String findTrackId(
      SimulatedCluster cluster, Predicate<List<Integer>> memberFilter) {
    int shard =
        IntStream.range(0, cluster.getShardCount())
            .filter(index -> memberFilter.test(cluster.getGrant(index).getMemberIds()))
            .findFirst()
            .orElseThrow();
    return new Workload(cluster).getTrackId(shard, 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newHistoryExportsNothingToASuspendedFederate(boolean isForcedRoster) {
    connectClusters(TrackFilter.ALL);
    submitReport(bravo, "imported", FRIEND);
    saveReport(alpha, "earlier", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:earlier"));
    List<String> names = List.of("bravo");
    if (isForcedRoster) List.of(1, 2).forEach(postId -> alpha.getMachine(postId).crashProcess());
    scheduler.runForMillis(15_000);

    alpha.executeAdminCommand(
        alpha.getMachine(0),
        isForcedRoster
            ? new AdminCommand.ForceRoster(List.of(), false, names)
            : new AdminCommand.Restore(List.of(), false, names));
    scheduler.runForMillis(20_000);
    assertThat(saveReport(alpha, "later", 0, FRIEND)).isInstanceOf(Result.Saved.class);
    submitReport(bravo, "next", FRIEND);

    waitUntil(() -> isShown(alpha, "bravo:next") && !isShown(bravo, "alpha:earlier"));
    assertThat(getPicture(bravo)).doesNotContainKey("alpha:later");
  }

  @Test
  void gatewaysOnRadiosKeepExchangingAlertsAndSavingLocalReports() {
    connectClusters(TrackFilter.ALL);
    for (int postId = 0; postId < 2; postId++) {
      Machine gateway = alpha.getMachine(postId);
      gateway.crashProcess();
      gateway.setLinkClass(LinkClass.RADIO);
      gateway.configuredLinkClass = LinkClass.RADIO;
      gateway.startProcess();
      scheduler.runForMillis(15_000);
    }

    for (int second = 0; second < 20; second++) {
      for (SimulatedCluster cluster : federation.clusters)
        cluster.submitRequests(
            cluster.getMachine(3),
            IntStream.range(0, 500)
                .<Request>mapToObj(
                    index -> workload.createReport(cluster, "unit-" + index, true, FRIEND))
                .toList());
      if (second == 10)
        federation.clusters.forEach(cluster -> submitReport(cluster, "beacon", EMERGENCY));
      scheduler.runForMillis(1_000);
    }

    assertThat(showsAlert(bravo, "alpha:beacon")).as("exported alert").isTrue();
    assertThat(showsAlert(alpha, "bravo:beacon")).as("imported alert").isTrue();
    assertThat(saveReport(alpha, "last", 0, FRIEND)).isInstanceOf(Result.Saved.class);
    waitUntil(() -> getShownIds(alpha).size() == 1_003 && getShownIds(bravo).size() == 1_003);
  }

  private void submitReports(String prefix, int firstIndex, int endIndex) {
    alpha.submitRequests(
        alpha.getMachine(3),
        IntStream.range(firstIndex, endIndex)
            .<Request>mapToObj(
                index -> workload.createReport(alpha, prefix + "unit-" + index, true, FRIEND))
            .toList());
  }
}
