package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Request;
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

  private void submitReports(String prefix, int firstIndex, int endIndex) {
    alpha.submitRequests(
        alpha.getMachine(3),
        IntStream.range(firstIndex, endIndex)
            .<Request>mapToObj(
                index -> workload.createReport(alpha, prefix + "unit-" + index, true, FRIEND))
            .toList());
  }
}
