package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.post.Post;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.testing.ExpectedFailure;

/** Of seven satellite posts, the pair of shard 0 and two others have a second bearer. */
class BearerTest {
  private ScriptedCluster script;
  private Machine jammed;
  private List<Machine> equipped;
  private int trackIndex;

  BearerTest() {
    createCluster(1);
  }

  private void createCluster(long seed) {
    script = ScriptedCluster.createSatellites(7, seed);
    jammed = script.owner;
    equipped = List.of(script.owner, script.standby, script.others.get(0), script.others.get(1));
    trackIndex = 0;
  }

  @ParameterizedTest
  @CsvSource({
    "'', true, true",
    "'', true, false",
    "'', false, true",
    "vhf, true, true",
    "vhf, true, false",
    "vhf, false, true"
  })
  void jammedPostSavesOverItsRadioAndReturnsAndNoOtherPostMoves(
      String network, boolean jamsUplink, boolean jamsDownlink) {
    addBearers(LinkClass.RADIO, network);
    script.workload.startLoad(100);

    jammed.isUplinkJammed = jamsUplink;
    jammed.isDownlinkJammed = jamsDownlink;
    runUntil("the post is on its radio", 5_000, () -> getPeer(jammed, jammed).radio());
    script.runForMillis(15_000);

    long version = script.saveReport(jammed).version();
    runUntil("the post shows its report", 2_000, () -> script.getShownVersion(jammed) >= version);
    assertThat(ScriptedCluster.getStatus(jammed).state()).isEqualTo(PostStatus.State.CONNECTED);
    assertThat(script.cluster.getMachines())
        .allMatch(machine -> getPeer(machine, jammed).bearers().current() == 1);
    for (Machine machine : script.cluster.getMachines()) {
      for (Machine peer : script.cluster.getMachines()) {
        if (machine != jammed && peer != jammed && peer != machine) {
          assertThat(getPeer(machine, peer).bearers().path()).isEqualTo(BearerPair.PRIMARY);
          assertThat(getCount(machine, "link_bearer_changes")).isZero();
        }
      }
    }

    jammed.setJammed(false);
    runUntil("the post is fast again", 7_000, () -> !getPeer(jammed, jammed).radio());
    script.healAndConverge();
    assertThat(getCount(jammed, "link_bearer_changes")).isEqualTo(2);
  }

  /** The result depends on which datagrams are lost, so one seed can pass by chance. */
  @Test
  @ExpectedFailure(bug = "slow-bearer-failover", message = "lag in ms")
  void watchedTracksLagLessThanThreeSecondsInAFailoverUnderLoad() {
    for (long seed = 1; seed <= 10; seed++) {
      createCluster(seed);
      jamUnderLoad();
      submitReportsForMillis(500);
      assertThat(measureMaxWatchedLagMillis(6_500)).as("lag in ms").isLessThan(3_000);
    }
  }

  @Test
  void failoverUnderLoadSendsNoFingerprints() {
    jamUnderLoad();
    submitReportsForMillis(500);
    long startBytes = getCount(jammed, "link_sent_picture_bytes");

    submitReportsForMillis(6_500);

    assertThat(getCount(jammed, "link_sent_picture_bytes") - startBytes).isLessThan(2_000);
    assertThat(getPeer(jammed, jammed).radio()).isTrue();
  }

  @Test
  @ExpectedFailure(bug = "slow-bearer-failover", message = "lag in ms")
  void watchedTracksLagLessThanThreeSecondsWhenEverySatelliteFails() {
    jamUnderLoad();
    script.cluster.getMachines().forEach(machine -> machine.setJammed(true));
    assertThat(measureMaxWatchedLagMillis(6_000)).as("lag in ms").isLessThan(3_000);
  }

  @Test
  void alertsAreSavedAndExcessReportsAreRefusedWhileEverySatelliteFails() {
    jamUnderLoad();
    script.cluster.getMachines().forEach(machine -> machine.setJammed(true));
    submitReportsForMillis(1_000);

    List<Result> alertResults = new ArrayList<>();
    List<Result> reportResults = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      Post post = equipped.get(step % equipped.size()).getProcess().getPost();
      post.submitRequests("sensor", 0, createReports(), reportResults::addAll);
      Request.Report report = script.workload.createReport("alert:" + step, 0);
      Request alert =
          new Request.Report(
              report.trackId(),
              report.observation(),
              "",
              new Description(null, null, null, "b-a-o-tbl"),
              report.quality());
      post.submitRequests("sensor", 0, List.of(alert), alertResults::addAll);
      script.runForMillis(100);
    }
    script.runForMillis(5_000);

    assertThat(alertResults).hasSize(100).allMatch(Result.Saved.class::isInstance);
    assertThat(reportResults.stream().filter(Result.Saved.class::isInstance).count())
        .isGreaterThan(2_000);
    assertThat(reportResults.stream().filter(Result.Unknown.class::isInstance).count())
        .isLessThan(reportResults.size() / 100);

    script.cluster.getMachines().forEach(machine -> machine.setJammed(false));
    runUntil(
        "the posts have returned",
        3_000,
        () ->
            equipped.stream()
                .allMatch(machine -> getPeer(machine, machine).bearers().current() == 0));
  }

  @Test
  void watchedTracksAreCurrentFourSecondsAfterAJam() {
    jamUnderLoad();
    submitReportsForMillis(4_000);
    assertThat(measureMaxWatchedLagMillis(3_000)).as("lag in ms").isLessThan(2_000);
  }

  private void jamUnderLoad() {
    addBearers(LinkClass.RADIO, "");
    // The reports bypass the simulator's record of submissions, which these invariants need.
    script.cluster.invariants.removeIf(invariant -> !(invariant instanceof MonotonicPicture));
    jammed
        .getProcess()
        .getPost()
        .setWatchedFilters(
            List.of(
                new TrackFilter(
                    Integer.MIN_VALUE,
                    Integer.MIN_VALUE,
                    Integer.MAX_VALUE,
                    Integer.MAX_VALUE,
                    TrackFilter.ANY_VALUE_MASK,
                    TrackFilter.ANY_VALUE_MASK,
                    "pool:99")));
    submitReportsForMillis(8_000);

    jammed.setJammed(true);
  }

  private long measureMaxWatchedLagMillis(int durationMillis) {
    long maxLagMillis = 0;
    for (int millis = 0; millis < durationMillis; millis += 100) {
      submitReportsForMillis(100);
      maxLagMillis =
          Math.max(maxLagMillis, ScriptedCluster.getStatus(jammed).picture().watchedLagMillis());
    }
    return maxLagMillis;
  }

  /** Reports each of 30,000 tracks every 6 s at another post. */
  private void submitReportsForMillis(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 100) {
      script
          .others
          .get(2)
          .getProcess()
          .getPost()
          .submitRequests("sensor", 0, createReports(), results -> {});
      script.runForMillis(100);
    }
  }

  private List<Request> createReports() {
    return IntStream.range(0, 500)
        .<Request>mapToObj(
            unused -> script.workload.createReport("pool:" + trackIndex++ % 30_000, 0))
        .toList();
  }

  @Test
  void reportsAtAPostAreSavedThroughoutItsFailover() {
    addBearers(LinkClass.RADIO, "");
    List<Submission> submissions = new ArrayList<>();

    jammed.setJammed(true);
    for (int step = 0; step < 40; step++) {
      for (int shard = 0; shard < script.cluster.getShardCount(); shard++)
        submissions.add(
            script.workload.submitReport(jammed, script.workload.getTrackId(shard, 100 + step)));
      script.runForMillis(100);
    }
    script.runForMillis(5_000);

    assertThat(submissions).allMatch(submission -> submission.result instanceof Result.Saved);
  }

  @Test
  void onlyTheRelayGetsASessionInTheFirstSecondsOfAFailover() {
    addBearers(LinkClass.RADIO, "");
    long startCount = getCount(jammed, "link_session_resets");

    jammed.setJammed(true);
    script.runForMillis(3_000);
    assertThat(getCount(jammed, "link_session_resets") - startCount).isEqualTo(1);

    script.runForMillis(4_000);
    assertThat(getCount(jammed, "link_session_resets") - startCount).isEqualTo(6);
  }

  @Test
  void fastBackupKeepsEverySessionAndRole() {
    // The bootstrap has replaced the first sessions.
    List<Long> initialResetCounts = getResetCounts();
    addBearers(LinkClass.SATELLITE, "");
    script.workload.startLoad(100);

    jammed.setJammed(true);
    script.runForMillis(10_000);
    assertThat(getPeer(jammed, jammed).bearers().current()).isEqualTo(1);
    script.saveReport(jammed);
    jammed.setJammed(false);
    script.runForMillis(10_000);

    assertThat(getPeer(jammed, jammed).bearers().current()).isZero();
    assertThat(script.getGrant().epoch()).isEqualTo(script.initialEpoch);
    assertThat(getResetCounts()).isEqualTo(initialResetCounts);
    script.healAndConverge();
  }

  private List<Long> getResetCounts() {
    return script.cluster.getMachines().stream()
        .map(machine -> getCount(machine, "link_session_resets"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "vhf"})
  void quorumOfRadiosKeepsSavingWhenEverySatelliteFails(String network) {
    addBearers(LinkClass.RADIO, network);

    script.cluster.getMachines().forEach(machine -> machine.setJammed(true));
    script.runForMillis(5_000);

    for (Machine machine : equipped) {
      assertThat(getPeer(machine, machine).bearers().current()).isEqualTo(1);
      script.saveReport(machine);
    }
    script.healAndConverge();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 700, 1_500, 4_000})
  void pausesRestartsAndOutagesOfAllBearersMoveNoTraffic(int durationMillis) {
    addBearers(LinkClass.RADIO, "");

    jammed.setPaused(true);
    script.runForMillis(durationMillis);
    jammed.setPaused(false);
    script.runForMillis(5_000);
    script.isolateForMillis(jammed, durationMillis);
    script.runForMillis(5_000);
    script.standby.crashProcess();
    script.runForMillis(durationMillis);
    script.standby.startProcess();
    script.runForMillis(10_000);

    assertThat(script.cluster.getMachines())
        .allMatch(machine -> getCount(machine, "link_path_changes") == 0);
  }

  @Test
  void postThatStartsWhileJammedCatchesUp() {
    addBearers(LinkClass.RADIO, "");
    long version = script.saveReport(script.standby).version();
    jammed.crashProcess();
    jammed.setJammed(true);
    script.runForMillis(5_000);

    jammed.startProcess();

    runUntil("the post shows the track", 20_000, () -> script.getShownVersion(jammed) >= version);
  }

  @Test
  void postLeavesItsJammedBearerWhenItHearsOnlyOneBusyRadio() {
    addBearers(LinkClass.RADIO, "");
    script.standby.setJammed(true);
    script.runForMillis(10_000);
    script.isolateMachines(jammed, script.standby);
    script.runForMillis(10_000);
    jammed.setJammed(true);

    runUntil(
        "the post is on its radio", 6_000, () -> getPeer(jammed, jammed).bearers().current() == 1);
  }

  @Test
  void postStaysConnectedThroughoutItsFailover() {
    addBearers(LinkClass.RADIO, "");
    jammed.setJammed(true);

    assertThat(
            script.cluster.scheduler.runUntil(
                () -> ScriptedCluster.getStatus(jammed).state() != PostStatus.State.CONNECTED,
                10,
                8_000))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.6})
  void lossyBearerIsNotUsedUntilItsLossEnds(double lossProbability) {
    addBearers(LinkClass.RADIO, "");
    jammed.setImpairment(new AccessLink.Impairment(lossProbability, 0, 0));
    runUntil(
        "the post is on its radio", 10_000, () -> getPeer(jammed, jammed).bearers().current() == 1);
    script.runForMillis(40_000);
    assertThat(getCount(jammed, "link_bearer_changes")).isEqualTo(1);

    jammed.clearFaults();

    runUntil(
        "the post has returned", 15_000, () -> getPeer(jammed, jammed).bearers().current() == 0);
  }

  @Test
  void flappingBearerIsNotUsedUntilItIsStable() {
    addBearers(LinkClass.RADIO, "");

    jammed.setFlapPeriodMillis(6_000);
    script.runForMillis(60_000);

    assertThat(getCount(jammed, "link_bearer_changes")).isEqualTo(1);
  }

  @Test
  void removedBearerIsNoLongerUsed() {
    addBearers(LinkClass.RADIO, "");
    jammed.setJammed(true);
    script.runForMillis(10_000);
    jammed.setJammed(false);

    script.cluster.executeAdminCommand(
        script.standby, new AdminCommand.SetBearer(jammed.toString(), "backup", null));
    script.healAndConverge();
    script.runForMillis(3_000);

    assertThat(getPeer(jammed, jammed).bearers().heardBearers()).containsExactly(0);
    assertThat(getPeer(jammed, jammed).radio()).isFalse();
  }

  private void addBearers(LinkClass linkClass, String network) {
    for (Machine machine : equipped)
      script.cluster.executeAdminCommand(
          script.standby, machine.addBackupBearer(linkClass, network));
    script.runForMillis(15_000);
    assertThat(equipped)
        .allMatch(machine -> getPeer(machine, machine).bearers().heardBearers().size() == 2);
  }

  private void runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    assertThat(script.cluster.scheduler.runUntil(condition, 10, timeoutMillis))
        .as(description)
        .isTrue();
  }

  private static PostStatus.Peer getPeer(Machine observer, Machine subject) {
    return ScriptedCluster.getStatus(observer).peers().get(subject.postId);
  }

  private static long getCount(Machine machine, String counterName) {
    return ScriptedCluster.getStatus(machine).counters().get(counterName);
  }
}
