package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.LinkLayer;
import org.trackpicture.core.link.LinkListener;
import org.trackpicture.core.link.LossRecovery;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.testing.ExpectedFailure;

/** Two federated clusters on satellite links. */
@Execution(ExecutionMode.CONCURRENT)
class FederationTest extends FederatedClusters {
  @Override
  ClusterLayout createLayout() {
    return ClusterLayout.of(
        Collections.nCopies(4, LinkClass.SATELLITE), ClusterLayout.DEFAULT_EXPIRY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomFaultsBreakNoInvariant(long seed) {
    assertThat(FederationSimulation.runSeed(seed, null).failure()).isNull();
  }

  @Test
  @ExpectedFailure(bug = "federated-malformed-message", message = "picture_malformed_messages")
  void noPostCountsAMalformedMessage() {
    assertThat(FederationSimulation.runSeed(570_028, null).failure()).isNull();
  }

  @Test
  void trackThatReturnsAfterItsDropIsImportedAgain() {
    assertThat(FederationSimulation.runSeed(100_158, null).failure()).isNull();
  }

  @Test
  void nothingCrossesUntilAFilterSelectsItAndNothingAfterTheRevocation() {
    StringBuilder sent = new StringBuilder();
    federation.observer =
        (sender, datagram) -> sent.append(new String(datagram, StandardCharsets.ISO_8859_1));
    connectClusters(null, Federate.Quota.DEFAULT);
    submitReport(alpha, "plain", FRIEND);
    submitReport(alpha, "marked", FRIEND.withValue(Field.MARKING, "restricted"));
    scheduler.runForMillis(10_000);
    assertThat(sent).doesNotContain("plain", "marked");

    setFilter(TrackFilter.ALL, List.of("other"));
    waitUntil(() -> isShown(bravo, "alpha:plain"));
    scheduler.runForMillis(5_000);
    assertThat(sent).contains("plain").doesNotContain("marked", "restricted");

    setFilter(TrackFilter.ALL, List.of("restricted"));
    waitUntil(() -> isShown(bravo, "alpha:marked"));
    setFilter(TrackFilter.ALL, List.of());
    waitUntil(() -> !isShown(bravo, "alpha:marked"));
    assertThat(isShown(bravo, "alpha:plain")).isTrue();

    bravo.executeAdminCommand(bravo.getMachine(2), new AdminCommand.RevokeFederate("alpha"));
    waitUntil(() -> !isShown(bravo, "alpha:plain") && !getStatus(alpha).isConnected());
    submitReport(alpha, "plain", FRIEND);
    scheduler.runForMillis(10_000);
    assertThat(isShown(bravo, "alpha:plain")).isFalse();
  }

  @Test
  void secondSourcesMarkingRetractsATrackWithItsAlert() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    submitReport(alpha, "unit", FRIEND);
    scheduler.runForMillis(200);
    submitReport(alpha, "unit", new Description(null, null, null, "b-a-o-tbl"));
    waitUntil(() -> isShown(bravo, "alpha:unit") && getAttributes(bravo, "alpha:unit").isAlert());
    Request.Report report = workload.createReport(alpha, "unit", true, FRIEND);
    submitRequest(
        alpha,
        new Request.Report(
            "unit",
            report.observation(),
            "other",
            FRIEND.withValue(Field.MARKING, "restricted"),
            Quality.NONE));
    waitUntil(() -> !isShown(bravo, "alpha:unit"));
  }

  @Test
  void mergedTrackCrossesWithTheAlertOfItsAliasUntilTheirSeparation() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitReport(alpha, "p", FRIEND);
    submitReport(alpha, "q", new Description(null, null, null, "b-a-o-tbl"));
    scheduler.runForMillis(2_000);
    submitRequest(alpha, workload.createWithdrawal("p", false));
    waitUntil(() -> isShown(bravo, "alpha:p") && getAttributes(bravo, "alpha:p").isWithdrawn());

    submitRequest(alpha, new Request.Merge("p", 0, createOrigin(), 0, "q"));
    waitUntil(
        () ->
            !isShown(bravo, "alpha:q")
                && isShown(bravo, "alpha:p")
                && getAttributes(bravo, "alpha:p").isAlert());

    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, ""));
    waitUntil(
        () ->
            isShown(bravo, "alpha:q")
                && getAttributes(bravo, "alpha:q").isAlert()
                && !getAttributes(bravo, "alpha:p").isAlert());
  }

  @Test
  void amendmentReturnsToTheOriginWhereALocalOneOutranksIt() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    submitReport(alpha, "unit", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);
    waitUntil(() -> getAttributes(alpha, "unit").getShownAffiliation() == Affiliation.HOSTILE);
    assertThat(getAttributes(alpha, "unit").getLastAmendment().operator())
        .isEqualTo("federate:bravo/watch");
    amendAffiliation(alpha, "unit", Affiliation.NEUTRAL);
    scheduler.runForMillis(2_000);
    amendAffiliation(bravo, "alpha:unit", Affiliation.SUSPECT);
    scheduler.runForMillis(10_000);
    assertThat(getAttributes(alpha, "unit").getShownAffiliation()).isEqualTo(Affiliation.NEUTRAL);
    assertThat(getAttributes(bravo, "alpha:unit").getShownAffiliation())
        .isEqualTo(Affiliation.SUSPECT);
  }

  @Test
  void aliasesEmergencyAndAmendmentFollowEachMergeAndSeparation() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    submitReport(alpha, "p", FRIEND);
    submitReport(alpha, "q", FRIEND);
    scheduler.runForMillis(2_000);
    submitReport(alpha, "q", new Description(null, null, null, "b-a-o-tbl"));
    amendAffiliation(alpha, "q", Affiliation.HOSTILE);
    waitUntil(() -> isShown(bravo, "alpha:q") && getAttributes(bravo, "alpha:q").isAlert());
    for (int round = 0; round < 2; round++) {
      submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, "p"));
      scheduler.runForMillis(20_000);
      assertThat(getShownIds(bravo)).containsExactly("alpha:p");
      assertThat(getAttributes(bravo, "alpha:p").isAlert()).isTrue();
      assertThat(getAttributes(bravo, "alpha:p").getShownAffiliation())
          .isEqualTo(Affiliation.HOSTILE);
      submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, ""));
      scheduler.runForMillis(20_000);
      assertThat(getShownIds(bravo)).containsExactlyInAnyOrder("alpha:p", "alpha:q");
      assertThat(getAttributes(bravo, "alpha:q").isAlert()).isTrue();
      assertThat(getAttributes(bravo, "alpha:p").isAlert()).isFalse();
      assertThat(getAttributes(bravo, "alpha:p").getShownAffiliation())
          .isEqualTo(Affiliation.FRIEND);
    }
  }

  @Test
  void aliasesAlertsThatAreCancelledOutsideTheFilterNeverShow() {
    cancelAlertsOfAnAliasOutsideTheFilter();

    submitReport(alpha, "q", FRIEND);

    for (int step = 0; step < 100; step++) {
      scheduler.runForMillis(100);
      assertThat(isShown(bravo, "alpha:p") && getAttributes(bravo, "alpha:p").isAlert())
          .as("the federate's alert")
          .isFalse();
    }
  }

  @Test
  void aliasesAlertsThatAreCancelledOutsideTheFilterDoNotLast() {
    cancelAlertsOfAnAliasOutsideTheFilter();

    submitReport(alpha, "q", FRIEND);

    scheduler.runForMillis(20_000);
    assertThat(getAttributes(alpha, "p").isAlert()).isFalse();
    assertThat(getShownIds(bravo)).containsExactly("alpha:p");
    assertThat(getAttributes(bravo, "alpha:p").isAlert()).as("the federate's alert").isFalse();
  }

  @Test
  void importThatIsAnAliasKeepsCrossingUntilItIsRetracted() {
    connectClusters(FederatedWorkload.FILTER, Federate.Quota.DEFAULT);
    submitReport(alpha, "unit", FRIEND);
    submitReport(bravo, "a-twin", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    submitRequest(bravo, new Request.Merge("alpha:unit", 0, createOrigin(), 0, "a-twin"));
    waitUntil(() -> !isShown(bravo, "alpha:unit"));
    submitReport(alpha, "unit", new Description(null, null, null, "b-a-o-tbl"));
    waitUntil(() -> getAttributes(bravo, "a-twin").isAlert());
    scheduler.runForMillis(20_000);
    assertThat(getAttributes(bravo, "a-twin").isAlert()).isTrue();
    assertThat(getShownIds(bravo)).containsExactly("a-twin");
    submitRequest(alpha, workload.createReport(alpha, "unit", false, FRIEND));
    waitUntil(() -> !getAttributes(bravo, "a-twin").isAlert());
  }

  @Test
  void confirmedRelocationAndLaterAmendmentCross() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitPosition("unit", 0, Quality.NONE);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    for (int count = 0; count < 3; count++) submitPosition("unit", 2, Quality.NONE);
    amendAffiliation(alpha, "unit", Affiliation.HOSTILE);

    waitUntil(
        () -> getAttributes(bravo, "alpha:unit").getShownAffiliation() == Affiliation.HOSTILE);
    assertThat(getLatitude(bravo, "alpha:unit")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reusedIdInheritsNeitherAmendmentNorMergeAtTheFederate(boolean isAlias) {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitPosition("unit", 0, Quality.NONE);
    submitReport(bravo, "a-twin", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);
    if (isAlias)
      submitRequest(bravo, new Request.Merge("alpha:unit", 0, createOrigin(), 0, "a-twin"));
    scheduler.runForMillis(5_000);
    submitPosition("unit", 2, Quality.NONE.withNewTrack());
    scheduler.runForMillis(15_000);

    assertThat(getShownIds(bravo)).containsExactlyInAnyOrder("a-twin", "alpha:unit");
    assertThat(getLatitude(bravo, "alpha:unit")).isEqualTo(2);
    assertThat(getAttributes(bravo, "alpha:unit").getShownAffiliation())
        .isEqualTo(Affiliation.FRIEND);
    assertThat(getAttributes(alpha, "unit").getShownAffiliation()).isEqualTo(Affiliation.FRIEND);
  }

  @Test
  void twoIdsThatConvertToOneKeepTheirOwnPositions() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    for (double latitude : new double[] {0, 0.001, 0.002}) {
      submitPosition("icao:1", latitude, Quality.NONE);
      submitPosition("bravo:icao:1", 1 + latitude, Quality.NONE);
    }
    scheduler.runForMillis(5_000);

    assertThat(getShownIds(bravo))
        .extracting(id -> Math.round(1000 * getLatitude(bravo, id)))
        .containsExactlyInAnyOrder(2L, 1002L);
  }

  @Test
  void aliasAtTheImporterLosesAValueThatWasRetractedDuringAnOutage() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitReport(alpha, "unit", FRIEND);
    submitReport(bravo, "a-twin", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    submitRequest(bravo, new Request.Merge("alpha:unit", 0, createOrigin(), 0, "a-twin"));
    waitUntil(() -> !isShown(bravo, "alpha:unit"));
    submitReport(alpha, "unit", FRIEND.withValue(Field.SQUAWK, "1200"));
    waitUntil(() -> getAttributes(bravo, "a-twin").values().getValue(Field.SQUAWK) != null);
    federation.separatedClusters.add(alpha);
    submitReport(alpha, "unit", FRIEND.withValue(Field.SQUAWK, ""));
    bravo.getMachine(getStatus(bravo).gatewayId()).crashProcess();
    scheduler.runForMillis(20_000);
    federation.separatedClusters.clear();

    waitUntil(() -> getAttributes(bravo, "a-twin").values().getValue(Field.SQUAWK) == null);
  }

  @Test
  void importersAmendmentFollowsAMergeAndASeparationAtTheExporter() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitReport(alpha, "p", FRIEND);
    submitReport(alpha, "q", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:q"));
    amendAffiliation(bravo, "alpha:q", Affiliation.HOSTILE);
    scheduler.runForMillis(5_000);
    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, "p"));
    scheduler.runForMillis(20_000);
    assertThat(getShownIds(bravo)).containsExactly("alpha:p");
    assertAffiliationInBothClusters("p", Affiliation.HOSTILE);

    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, ""));
    scheduler.runForMillis(20_000);
    assertAffiliationInBothClusters("p", Affiliation.FRIEND);
    assertAffiliationInBothClusters("q", Affiliation.HOSTILE);
  }

  @Test
  void idPrefixOfAnAliasExportsItsPrimary() {
    int mask = TrackFilter.ANY_VALUE_MASK;
    connectClusters(
        new TrackFilter(0, 0, 200_000, 200_000, mask, mask, "q"), Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitReport(alpha, "p", FRIEND);
    submitReport(alpha, "q", FRIEND);
    scheduler.runForMillis(5_000);
    assertThat(getShownIds(bravo)).containsExactly("alpha:q");
    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, "p"));

    waitUntil(() -> getShownIds(bravo).equals(List.of("alpha:p")));
  }

  @Test
  void clusterThatFederatesWithTheOriginLaterShowsAnEarlierAmendment() {
    SimulatedCluster charlie = addCluster("charlie");
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    federateClusters(bravo, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);
    submitReport(alpha, "unit", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);
    scheduler.runForMillis(5_000);
    federateClusters(alpha, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);

    waitUntil(
        () ->
            isShown(charlie, "alpha:unit")
                && getAttributes(charlie, "alpha:unit").getShownAffiliation()
                    == Affiliation.HOSTILE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritedAmendmentEndsWithAClearingOrARevocation(boolean revokes) {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitReport(alpha, "p", FRIEND);
    submitReport(alpha, "q", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:q"));
    amendAffiliation(bravo, "alpha:q", Affiliation.HOSTILE);
    scheduler.runForMillis(5_000);
    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, "p"));
    scheduler.runForMillis(20_000);
    assertAffiliationInBothClusters("p", Affiliation.HOSTILE);
    if (revokes)
      alpha.executeAdminCommand(alpha.getMachine(2), new AdminCommand.RevokeFederate("bravo"));
    else amendAffiliation(bravo, "alpha:p", null);

    waitUntil(() -> getAttributes(alpha, "p").getShownAffiliation() == Affiliation.FRIEND);
  }

  @Test
  void ownAlertReachesAThirdClusterWhileAFederateMovesItsTrack() {
    SimulatedCluster charlie = addCluster("charlie");
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    submitReport(bravo, "ANDROID-7", new Description(null, null, null, "b-a-o-tbl"));
    scheduler.runForMillis(20_000);
    submitReport(alpha, "ANDROID-7", FRIEND);
    waitUntil(() -> getAttributes(bravo, "ANDROID-7").source().equals("federate:alpha"));
    federateClusters(bravo, charlie, TrackFilter.ALL, Federate.Quota.DEFAULT);

    waitUntil(() -> isShown(charlie, "ANDROID-7") && getAttributes(charlie, "ANDROID-7").isAlert());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void separatedPrimaryReturnsToItsOwnPositionAtTheFederate(boolean isWithdrawn) {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
    submitPosition("p", 0, Quality.NONE);
    submitPosition("q", 0.05, Quality.NONE);
    if (isWithdrawn) submitRequest(alpha, workload.createWithdrawal("p", false));
    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, "p"));
    scheduler.runForMillis(20_000);
    submitPosition("q", 0.05, Quality.NONE);
    waitUntil(
        () ->
            getLatitude(bravo, "alpha:p") == 0.05
                && !getAttributes(bravo, "alpha:p").isWithdrawn());
    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, ""));
    scheduler.runForMillis(15_000);

    assertThat(getLatitude(bravo, "alpha:p")).isZero();
    assertThat(getAttributes(bravo, "alpha:p").isWithdrawn()).isEqualTo(isWithdrawn);
  }

  @Test
  void handedOverTrackStaysOneSymbolAndSurvivesTheFirstClustersDrop() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    for (int second = 0; second < 30; second++) {
      if (second < 20) submitReport(alpha, "icao:4b1908", FRIEND);
      if (second >= 10) submitReport(bravo, "icao:4b1908", FRIEND);
      if (second == 21) submitRequest(alpha, new Request.Drop("icao:4b1908", 0, createOrigin()));
      scheduler.runForMillis(1_000);
      if (second >= 5) assertThat(getShownIds(bravo)).containsExactly("icao:4b1908");
      if (second == 15)
        assertThat(getAttributes(alpha, "icao:4b1908").source()).isEqualTo("sensor");
      if (second == 15)
        assertThat(getAttributes(bravo, "icao:4b1908").source()).isEqualTo("sensor");
    }
    assertThat(getShownIds(alpha)).containsExactly("icao:4b1908");
    assertThat(getAttributes(alpha, "icao:4b1908").source()).isEqualTo("federate:bravo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupGatewayTakesOverAndRetractsWhatHasLeftMeanwhile(boolean killsImporter) {
    connectClusters(FederatedWorkload.FILTER, Federate.Quota.DEFAULT);
    submitReport(alpha, "p3/leaving", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:p3/leaving"));
    (killsImporter ? bravo.getMachine(getStatus(bravo).gatewayId()) : alpha.getMachine(0))
        .crashProcess();
    submitRequest(alpha, workload.createReport(alpha, "p3/leaving", false, FRIEND));
    submitReport(alpha, "p3/new", FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:p3/new") && !isShown(bravo, "alpha:p3/leaving"));
    assertThat(getStatus(bravo).isConnected()).isTrue();
  }

  @Test
  void separatedFederateIsLostAndItsLagGrows() {
    connectClusters(TrackFilter.ALL, Federate.Quota.DEFAULT);
    federation.separatedClusters.add(alpha);
    submitReport(alpha, "unit", FRIEND);
    scheduler.runForMillis(120_000);
    assertThat(getStatus(bravo).isConnected()).isFalse();
    assertThat(getStatus(bravo).lagMillis()).isGreaterThanOrEqualTo(120_000);
    federation.separatedClusters.clear();
    waitUntil(() -> isShown(bravo, "alpha:unit") && getStatus(bravo).lagMillis() < 2_000);
  }

  @Test
  void floodOfTracksStopsAtTheQuotaAndAnAlertStillCrosses() {
    connectClusters(TrackFilter.ALL, new Federate.Quota(100, 50));
    List<Submission> ownReports = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      List<Request> flood = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        flood.add(workload.createReport(alpha, "flood-" + second + "-" + index, true, FRIEND));
        if (second > 0)
          flood.add(workload.createWithdrawal("flood-" + (second - 1) + "-" + index, true));
      }
      alpha.submitRequests(alpha.getMachine(3), flood);
      ownReports.add(submitReport(bravo, "own-" + second, FRIEND));
      scheduler.runForMillis(1_000);
    }
    scheduler.runForMillis(1_000);
    assertThat(ownReports).allMatch(own -> own.result instanceof Result.Saved);
    assertThat(getPicture(bravo).keySet())
        .filteredOn(id -> id.startsWith("alpha:"))
        .hasSizeBetween(50, 200);
    submitReport(alpha, "emergency", new Description(null, null, null, "b-a-o-tbl"));
    waitUntil(() -> isShown(bravo, "alpha:emergency"));
  }

  /** The federate's key holder repeats what a member could send, and then sends random bytes. */
  @Test
  void federatesKeyCanNeitherCommandAPostNorStopIt() {
    connectClusters(null, Federate.Quota.DEFAULT);
    alpha.getMachines().forEach(Machine::crashProcess);
    int rosterVersion = bravo.getRoster().version();
    Machine sender = alpha.getMachine(0);
    List<RosterPost> ends =
        List.of(
            ClusterLayout.createRosterPost(0, LinkClass.SATELLITE, true),
            ClusterLayout.createRosterPost(1, LinkClass.SATELLITE, true));
    SplittableRandom random = new SplittableRandom(1);
    List<Channel> answeredChannels = new ArrayList<>();
    LinkLayer links =
        new LinkLayer(
            new Clock() {
              @Override
              public long getMonotonicMillis() {
                return scheduler.getMillis();
              }

              @Override
              public long getWallMillis() {
                return scheduler.getTrueWallMillis();
              }
            },
            random,
            (peerId, datagram) ->
                federation.sendDatagram(alpha, sender, federation.getKey(bravo, 0), datagram),
            new Counters(),
            new Roster(1, ends, List.of()),
            0,
            10_000,
            new LinkListener() {
              @Override
              public void onMessage(int peerId, Channel channel, byte[] message) {
                answeredChannels.add(channel);
              }

              @Override
              public void onSessionReset(int peerId) {}
            },
            LossRecovery.AUTOMATIC);
    federation.observer =
        (cluster, datagram) -> {
          if (cluster == bravo)
            scheduler.scheduleAfterMillis(1, () -> links.onDatagram(1, datagram));
        };
    bravo.getMachine(1).crashProcess();
    byte[] drainRequest =
        new ByteWriter()
            .writeEnum(MessageType.DRAIN_REQUEST)
            .writeBytes(new byte[] {8, 1})
            .toByteArray();
    for (int step = 0; step < 4_000; step++) {
      if (step % 100 == 0) links.sendMessage(1, Channel.CONTROL, drainRequest);
      byte[] noise = new byte[random.nextInt(1, 100)];
      random.nextBytes(noise);
      if (step > 2_000) federation.sendDatagram(alpha, sender, federation.getKey(bravo, 0), noise);
      if (step == 1_500) links.sendMessage(1, Channel.PICTURE, new byte[1 << 20]);

      links.runDueTasks();
      scheduler.runForMillis(10);
    }
    PostStatus status = bravo.getMachine(0).getProcess().getPost().getStatus();
    assertThat(answeredChannels).containsOnly(Channel.PICTURE);
    assertThat(status.counters().get("federation_invalid_messages")).isPositive();
    assertThat(status.peers()).noneMatch(PostStatus.Peer::draining);
    assertThat(status.roster().version()).isEqualTo(rosterVersion);
    Submission own = submitReport(bravo, "p0/own", FRIEND);
    waitUntil(() -> own.result instanceof Result.Saved);
  }

  private void cancelAlertsOfAnAliasOutsideTheFilter() {
    connectClusters(FederatedWorkload.FILTER, Federate.Quota.DEFAULT);
    submitReport(alpha, "p", FRIEND);
    submitReport(alpha, "q", FRIEND);
    scheduler.runForMillis(2_000);
    submitRequest(alpha, new Request.Merge("q", 0, createOrigin(), 0, "p"));
    for (int count = 0; count < 2; count++) {
      scheduler.runForMillis(5_000);
      submitReport(alpha, "q", new Description(null, null, null, "b-a-o-tbl"));
    }
    scheduler.runForMillis(5_000);
    assertThat(getAttributes(bravo, "alpha:p").isAlert()).isTrue();
    submitRequest(alpha, workload.createReport(alpha, "q", false, FRIEND));
    scheduler.runForMillis(5_000);
    submitRequest(
        alpha,
        new Request.Withdrawal(
            "q",
            workload.createReport(alpha, "q", false, FRIEND).source(),
            scheduler.getTrueWallMillis(),
            false));
    scheduler.runForMillis(5_000);
  }
}
