package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.lab.simulator.LinkClass.LONG_SATELLITE;
import static org.trackpicture.lab.simulator.LinkClass.SATELLITE;
import static org.trackpicture.lab.simulator.LoadedClusters.assertLagsWithinLimit;
import static org.trackpicture.lab.simulator.LoadedClusters.createLinks;
import static org.trackpicture.lab.simulator.LoadedClusters.getRelay;
import static org.trackpicture.lab.simulator.LoadedClusters.startCluster;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.simulator.SimulatedNetwork.Cut;
import org.trackpicture.testing.ExpectedFailure;

/** Every connected post must show a saved update within 2 s. All times are simulated. */
@Execution(ExecutionMode.CONCURRENT)
class LagLimitTest {
  private static long measureMaxLagMillis(
      LoadedCluster loaded, List<Machine> machines, Runnable fault) {
    loaded.startWindow(6_000);
    loaded.runForMillis(1_000);
    fault.run();
    loaded.runForMillis(10_000);
    return machines.stream()
        .filter(Machine::isUp)
        .mapToLong(machine -> loaded.lagMeter.getLagMillis(machine).getMaxValue())
        .max()
        .orElseThrow();
  }

  @Test
  @ExpectedFailure(bug = "busy-radio-lags", message = "lag in ms")
  void relayOfABusyRadioIsLost() {
    assertLagsWithinLimit(
        4,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  createLinks(LONG_SATELLITE, 3, 1), Precision.STANDARD, 24_000, 12_000, seed);
          Machine radio = loaded.cluster.getMachine(3);
          loaded.runForMillis(20_000);
          getRelay(loaded, radio).crashProcess();
          // The window omits the updates that only the relay knew to be saved.
          return measureMaxLagMillis(loaded, List.of(radio), () -> {});
        });
  }

  @Test
  void relayOnlySends() {
    assertLagsWithinLimit(
        4,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(SATELLITE, 5, 2), 300, seed);
          Machine radio = loaded.cluster.getMachine(5);
          int relayId = getRelay(loaded, radio).postId;
          return measureMaxLagMillis(
              loaded,
              List.of(radio),
              () -> loaded.cluster.network.addCut((senderId, receiverId) -> receiverId == relayId));
        });
  }

  @Test
  @ExpectedFailure(bug = "link-rate-fall", message = "lag in ms")
  void linkFallsToTheRateOfARadio() {
    assertLagsWithinLimit(
        1,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 4_000, seed);
          Machine degraded = loaded.cluster.getMachine(2);
          return measureMaxLagMillis(
              loaded,
              List.of(degraded),
              () -> degraded.setLinkClass(LinkClass.LONG_SATELLITE_AT_256_KBPS));
        });
  }

  @Test
  void pathWithALongDelayIsCut() {
    assertLagsWithinLimit(
        10,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 300, seed);
          return measureMaxLagMillis(
              loaded,
              loaded.cluster.getMachines(),
              () -> loaded.cluster.network.addCut(Cut.createBetween(0, 1)));
        });
  }

  @Test
  void ownerWithALongDelayIsCutFromBothStandbys() {
    assertLagsWithinLimit(
        2,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 300, seed);
          List<Integer> memberIds = loaded.cluster.getGrant(0).getMemberIds();
          return measureMaxLagMillis(
              loaded,
              loaded.cluster.getMachines(),
              () ->
                  memberIds.stream()
                      .skip(1)
                      .map(standbyId -> Cut.createBetween(memberIds.get(0), standbyId))
                      .forEach(loaded.cluster.network::addCut));
        });
  }

  @Test
  @ExpectedFailure(bug = "cut-path-delays-picture", message = "lag in ms")
  void twoPostsWithALongDelayChangeAddresses() {
    assertLagsWithinLimit(
        4,
        seed -> {
          LoadedCluster loaded = startCluster(createLinks(LONG_SATELLITE, 5, 0), 300, seed);
          SimulatedNetwork network = loaded.cluster.network;
          Cut oldAddresses = (senderId, receiverId) -> receiverId <= 1;
          return measureMaxLagMillis(
              loaded,
              loaded.cluster.getMachines(),
              () -> {
                network.addCut(Cut.createBetween(0, 1));
                network.addCut(oldAddresses);
                loaded.cluster.scheduler.scheduleAfterMillis(
                    900, () -> network.removeCut(oldAddresses));
              });
        });
  }

  @Test
  void busyRadioLosesDatagrams() {
    assertLagsWithinLimit(
        6,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  createLinks(LONG_SATELLITE, 2, 1), Precision.STANDARD, 24_000, 12_000, seed);
          Machine radio = loaded.cluster.getMachine(2);
          loaded.runForMillis(20_000);
          radio.setLinkClass(new LinkClass("lossy", 256, 120, 0.03));
          return measureMaxLagMillis(loaded, List.of(radio), () -> {});
        });
  }

  @Test
  void watchedTrackIsCurrentAfterAnOutageOfARadio() {
    assertWatchedTrackIsCurrent(false);
  }

  @Test
  @ExpectedFailure(bug = "restarted-radio-lags", message = "lag in ms")
  void watchedTrackIsCurrentAfterARestartOfARadio() {
    assertWatchedTrackIsCurrent(true);
  }

  private static void assertWatchedTrackIsCurrent(boolean isRestart) {
    assertLagsWithinLimit(
        1,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  createLinks(SATELLITE, 2, 1), Precision.STANDARD, 30_000, 3_000, seed);
          Machine radio = loaded.cluster.getMachine(2);
          Workload workload = new Workload(loaded.cluster);
          List<TrackFilter> filters =
              List.of(
                  new TrackFilter(
                      Integer.MIN_VALUE,
                      Integer.MIN_VALUE,
                      Integer.MAX_VALUE,
                      Integer.MAX_VALUE,
                      TrackFilter.ANY_VALUE_MASK,
                      TrackFilter.ANY_VALUE_MASK,
                      "p0/watched"));
          radio.getProcess().getPost().setWatchedFilters(filters);
          loaded.cluster.network.addCut(Cut.createPartition(List.of(radio.postId)));
          if (isRestart) {
            radio.crashProcess();
          }
          loaded.runForMillis(30_000);
          loaded.cluster.network.removeAllCuts();
          radio.startProcess();
          radio.getProcess().getPost().setWatchedFilters(filters);
          loaded.runForMillis(1_000);
          Submission report = workload.submitReport(loaded.cluster.getMachine(0), "p0/watched");
          loaded.cluster.scheduler.runUntil(
              () ->
                  report.result != null
                      && radio.getProcess().getPicture().containsKey("p0/watched"),
              50,
              Limits.CONVERGENCE_MILLIS);
          return loaded.cluster.scheduler.getTrueWallMillis()
              - ((Result.Saved) report.result).savedAtMillis();
        });
  }

  @Test
  void fastLinkCannotCarryTheLogs() {
    assertLagsWithinLimit(
        1,
        seed -> {
          LoadedCluster loaded =
              new LoadedCluster(
                  List.of(SATELLITE, SATELLITE, new LinkClass("narrow", 1_100, 150, 0.005)),
                  Precision.STANDARD,
                  300,
                  100,
                  seed);
          submitRandomLabels(loaded, new SplittableRandom(seed));
          loaded.runForMillis(30_000);
          return measureMaxLagMillis(loaded, List.of(loaded.cluster.getMachine(2)), () -> {});
        });
  }

  @Test
  void fullLinkNearTheRateOfARadioStaysFastAndCompactsWithinTenSeconds() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(measureNarrowLinkLagMillis(1_100, 1, 0, 20_000, seed)).isLessThan(10_000);
    }
  }

  @Test
  void fullLinkOfASecondStandbyCompactsWithinTenSeconds() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(measureNarrowLinkLagMillis(1_100, 2, 0, 30_000, seed)).isLessThan(10_000);
    }
  }

  @Test
  void forwardedEntriesDoNotStarveTheStreamOfANarrowLink() {
    assertThat(measureNarrowLinkLagMillis(1_000, 2, 30_000, 40_000, 1)).isLessThan(10_000);
  }

  @Test
  @ExpectedFailure(bug = "narrow-link-never-compacts", message = "lag in ms")
  void narrowLinkCompactsInTime() {
    assertLagsWithinLimit(1, seed -> measureNarrowLinkLagMillis(1_100, 2, 2_000, 10_000, seed));
  }

  /** Returns the highest stated lag from {@code startMillis} to {@code endMillis} of the load. */
  private static long measureNarrowLinkLagMillis(
      int linkKbps, int standbyCount, int startMillis, int endMillis, long seed) {
    LoadedCluster loaded =
        new LoadedCluster(
            List.of(SATELLITE, SATELLITE, new LinkClass("narrow", linkKbps, 150, 0.005)),
            Precision.STANDARD,
            300,
            100,
            standbyCount,
            seed);
    Machine narrow = loaded.cluster.getMachine(2);
    submitRandomLabels(loaded, new SplittableRandom(seed));
    long maxLagMillis = 0;
    for (int elapsedMillis = 0; elapsedMillis < endMillis; elapsedMillis += 100) {
      loaded.runForMillis(100);
      PostStatus status = LoadedCluster.getStatus(narrow);
      assertThat(status.peers().get(narrow.postId).radio()).as("radio").isFalse();
      if (elapsedMillis >= startMillis) {
        maxLagMillis = Math.max(maxLagMillis, status.picture().lagMillis());
      }
    }
    return maxLagMillis;
  }

  /** Changes the labels of 400 tracks ten times a second. Their newest states take 20 kB. */
  private static void submitRandomLabels(LoadedCluster loaded, SplittableRandom random) {
    long time = Precision.STANDARD.toTime(loaded.cluster.scheduler.getTrueWallMillis());
    List<Request> reports = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      byte[] label = new byte[36];
      random.nextBytes(label);
      reports.add(
          new Request.Report(
              "p0/labelled" + index,
              new Observation(time, index, 0, 0, 0, 0),
              Domain.LAND,
              Affiliation.FRIEND,
              Base64.getEncoder().encodeToString(label)));
    }
    loaded.cluster.getMachine(0).getProcess().submitRequests(reports, results -> {});
    loaded.cluster.scheduler.scheduleAfterMillis(100, () -> submitRandomLabels(loaded, random));
  }
}
