package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.post.AdminCommand;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** The simulated clusters alpha and bravo, and requests to them. */
abstract class FederatedClusters {
  static final Description FRIEND = FederatedWorkload.createFriend();

  static final Description EMERGENCY = new Description(null, null, null, "b-a-o-tbl");

  final SimulatedFederation federation = new SimulatedFederation();
  final Scheduler scheduler = federation.scheduler;
  final FederatedWorkload workload = new FederatedWorkload(federation, new SplittableRandom(1));
  final SimulatedCluster alpha = addCluster("alpha");
  final SimulatedCluster bravo = addCluster("bravo");

  void assertAffiliationInBothClusters(String trackId, Affiliation expected) {
    assertThat(getAttributes(alpha, trackId).getShownAffiliation()).isEqualTo(expected);
    assertThat(getAttributes(bravo, "alpha:" + trackId).getShownAffiliation()).isEqualTo(expected);
  }

  /** The other invariants expect that each id has only the effects of its own requests. */
  void keepOnlyOrderInvariant() {
    federation.keepOnlyOrderInvariants();
  }

  void submitPosition(String trackId, double latitude, Quality quality) {
    Observation observation =
        alpha
            .settings
            .precision()
            .roundObservation(
                scheduler.getTrueWallMillis(), latitude, 1, Double.NaN, Double.NaN, Double.NaN);
    submitRequest(alpha, new Request.Report(trackId, observation, "sensor", FRIEND, quality));
    scheduler.runForMillis(1_500);
  }

  static double getLatitude(SimulatedCluster cluster, String trackId) {
    return cluster
        .settings
        .precision()
        .toDegrees(getPicture(cluster).get(trackId).observation().latitude());
  }

  ClusterLayout createLayout() {
    return createLanLayout(ClusterLayout.DEFAULT_EXPIRY_MILLIS);
  }

  static ClusterLayout createLanLayout(long expiryMillis) {
    return new ClusterLayout(Collections.nCopies(4, LinkClass.LAN), 4, 1, 1, expiryMillis, 25, 200);
  }

  SimulatedCluster addCluster(String name) {
    ClusterLayout layout = createLayout();
    return federation.addCluster(
        name, layout, layout.createSettings(), layout.createRoster(), name.hashCode(), null);
  }

  /** Connects alpha and bravo for a test in which requests reach other ids. */
  void connectClusters(TrackFilter filter) {
    connectClusters(filter, Federate.Quota.DEFAULT);
    keepOnlyOrderInvariant();
  }

  void connectClusters(TrackFilter filter, Federate.Quota quota) {
    federation.clusters.forEach(cluster -> cluster.getMachines().forEach(Machine::startProcess));
    scheduler.runForMillis(10_000);
    federateClusters(alpha, bravo, filter, quota);
    assertThat(getStatus(alpha).isConnected() && getStatus(bravo).isConnected()).isTrue();
  }

  void federateClusters(
      SimulatedCluster first, SimulatedCluster second, TrackFilter filter, Federate.Quota quota) {
    federation.setFederate(
        first, federation.createFederate(first, second, filter, List.of(), quota));
    federation.setFederate(
        second, federation.createFederate(second, first, filter, List.of(), quota));
    scheduler.runForMillis(10_000);
  }

  void setFilter(TrackFilter filter, List<String> markings) {
    alpha.executeAdminCommand(
        alpha.getMachine(2),
        new AdminCommand.SetFederate(
            federation.createFederate(alpha, bravo, filter, markings, Federate.Quota.DEFAULT)));
  }

  Submission submitReport(SimulatedCluster cluster, String trackId, Description values) {
    return submitRequest(cluster, workload.createReport(cluster, trackId, true, values));
  }

  void amendAffiliation(SimulatedCluster cluster, String trackId, Affiliation affiliation) {
    submitRequest(
        cluster, new Request.Amendment(trackId, 0, createOrigin(), true, affiliation, false, null));
  }

  Origin createOrigin() {
    return new Origin("watch", scheduler.getTrueWallMillis());
  }

  static Submission submitRequest(SimulatedCluster cluster, Request request) {
    return cluster.submitRequests(cluster.getMachine(3), List.of(request)).get(0);
  }

  /** Post 3 is no gateway. */
  static FederateStatus getStatus(SimulatedCluster cluster) {
    return cluster.getMachine(3).getProcess().getPost().getStatus().federates().get(0);
  }

  static Map<String, TrackState> getPicture(SimulatedCluster cluster) {
    return cluster.getMachine(3).getProcess().getPicture();
  }

  static List<String> getShownIds(SimulatedCluster cluster) {
    return getPicture(cluster).values().stream()
        .filter(track -> !track.dropped())
        .map(TrackState::id)
        .toList();
  }

  static boolean isShown(SimulatedCluster cluster, String trackId) {
    return getShownIds(cluster).contains(trackId);
  }

  static Attributes getAttributes(SimulatedCluster cluster, String trackId) {
    return getPicture(cluster).get(trackId).attributes();
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 100, Convergence.TIMEOUT_MILLIS)).isTrue();
  }

  /** Submits a report of {@code source} at the longitude 1, and waits for its result. */
  Result saveReport(
      SimulatedCluster cluster,
      String trackId,
      String source,
      double latitude,
      Description values,
      Quality quality) {
    Observation observation =
        cluster
            .settings
            .precision()
            .roundObservation(
                scheduler.getTrueWallMillis(), latitude, 1, Double.NaN, Double.NaN, Double.NaN);
    return saveRequest(cluster, new Request.Report(trackId, observation, source, values, quality));
  }

  Result saveReport(SimulatedCluster cluster, String trackId, double latitude, Description values) {
    return saveReport(cluster, trackId, "sensor", latitude, values, Quality.NONE);
  }

  Result saveRequest(SimulatedCluster cluster, Request request) {
    Submission submission = submitRequest(cluster, request);
    waitUntil(() -> submission.result != null);
    return submission.result;
  }

  void cancelAlert(SimulatedCluster cluster, String trackId, AlertKind kind) {
    saveRequest(
        cluster,
        Request.Withdrawal.createCancellation(
            trackId, "sensor", scheduler.getTrueWallMillis(), kind));
  }

  void dropTrack(SimulatedCluster cluster, String trackId) {
    saveRequest(cluster, new Request.Drop(trackId, 0, createOrigin()));
  }

  /** An empty {@code primaryId} separates the alias. */
  void mergeTracks(SimulatedCluster cluster, String aliasId, String primaryId) {
    saveRequest(cluster, new Request.Merge(aliasId, 0, createOrigin(), 0, primaryId));
    scheduler.runForMillis(3_000);
  }

  static boolean showsAlert(SimulatedCluster cluster, String trackId) {
    return isShown(cluster, trackId) && getAttributes(cluster, trackId).isAlert();
  }

  static boolean showsAffiliation(SimulatedCluster cluster, String trackId, Affiliation expected) {
    return isShown(cluster, trackId)
        && getAttributes(cluster, trackId).getShownAffiliation() == expected;
  }
}
