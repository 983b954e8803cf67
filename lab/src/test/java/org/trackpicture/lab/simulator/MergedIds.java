package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Claim;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** A primary and an alias in different shards of three simulated posts. */
abstract class MergedIds {
  static final long EXPIRY_MILLIS = 30_000;
  static final int LATITUDE = 500_000;
  static final int FAR_LATITUDE = 900_000;
  static final Description AIRCRAFT = new Description(Domain.AIR, null, null, null);
  static final Description ADDRESSED = AIRCRAFT.withValue(Field.ICAO_ADDRESS, "4B1908");
  static final Description EMERGENCY = AIRCRAFT.withValue(Field.COT_TYPE, "b-a-o-tbl");

  final ScriptedCluster script =
      new ScriptedCluster(
          List.of(LinkClass.LAN, LinkClass.LAN, LinkClass.SATELLITE), EXPIRY_MILLIS, 1);
  final SimulatedCluster cluster = script.cluster;
  final Machine distantPost = cluster.getMachine(2);
  String primaryId = addId(script.workload.getTrackId(1, 100));
  String aliasId = addId(script.workload.getTrackId(2, 100));

  void amendAtFederate(String trackId) {
    String source = Scope.FEDERATE_PREFIX + "bravo";
    Scope scope = Scope.ofSource(source);
    Decisions decisions =
        new Decisions(null, Origin.NONE, "BANDIT", script.workload.createOrigin(), Origin.NONE);
    List<Claim> claims = List.of(Claim.createClaim(Field.DOMAIN, Domain.UNKNOWN, getTimeMillis()));
    submitRequest(
        new Request.Facts(
            trackId,
            TrackFacts.NONE
                .withSources(List.of(new SourceFacts(scope, source, 0, claims)))
                .withAmendments(List.of(new Amendments(scope, decisions)))));
    assertThat(getAttributes(trackId).operatorLabel()).isEqualTo("BANDIT");
  }

  Request createCancellation(AlertKind kind, String source) {
    return Request.Withdrawal.createCancellation(primaryId, source, getTimeMillis(), kind);
  }

  /** They exceed a track's limit of events. */
  void submitManyCancellations() {
    for (int index = 0; index < 50; index++) {
      submitAt(cluster.getMachine(0), createCancellation(AlertKind.BREACH, "fence" + index));
    }
  }

  Request.Report createSkewedReport(String trackId, long leadMillis) {
    return createReport(trackId, AIRCRAFT)
        .withTime(getTimeMillis() + leadMillis, cluster.settings.precision());
  }

  /** Its label is also its marking. */
  Request createEntry(String trackId, String label) {
    Request.Report report =
        createReport(
                trackId, AIRCRAFT.withValue(Field.LABEL, label).withValue(Field.MARKING, label))
            .withQuality(Quality.NONE.withUnlimitedReach())
            .moveTo(trackId, TrackFacts.MANUAL_ENTRY);
    return new Request.ManualEntry(0, script.workload.createOrigin(), 0, report);
  }

  void useTrackNumbers() {
    primaryId = addId(TrackState.TRACK_NUMBER_PREFIX + "1:17");
    aliasId = addId(TrackState.TRACK_NUMBER_PREFIX + "2:17");
  }

  String addId(String trackId) {
    cluster.history.mergeableIds.add(trackId);
    cluster.history.addPossibleDrop(trackId, Long.MAX_VALUE);
    return trackId;
  }

  void mergeAmendedTracks() {
    reportBoth(AIRCRAFT);
    mergeTracks();
    amendLabel(primaryId, "BANDIT");
  }

  void mergeTracks() {
    assertThat(submitDecision(aliasId, primaryId)).isInstanceOf(Result.Saved.class);
    waitForAliases(1);
  }

  void waitForAliases(int aliasCount) {
    script.runUntil(
        "the primary lists its aliases",
        () -> getAttributes(primaryId).getMergedIds().size() == aliasCount);
  }

  void assertSeparated() {
    script.runForMillis(5_000);
    assertThat(getAttributes(primaryId).getMergedIds()).isEmpty();
    assertThat(getTrack(aliasId).dropped()).isFalse();
  }

  /** The alias's sensor is less accurate. */
  void runForExpiry(List<String> reportedIds) {
    Quality coarse = new Quality(new Accuracy(200, Double.NaN, Double.NaN, Double.NaN), 0, false);
    long endMillis = getTimeMillis() + EXPIRY_MILLIS + 10_000;
    while (getTimeMillis() < endMillis) {
      submitAll(
          reportedIds.stream()
              .<Request>map(
                  id ->
                      createReport(id, AIRCRAFT)
                          .withQuality(id.equals(aliasId) ? coarse : Quality.NONE))
              .toList());
    }
  }

  void reportBoth(Description description) {
    submitAll(List.of(createReport(primaryId, description), createReport(aliasId, description)));
  }

  void amendLabel(String trackId, String label) {
    submitRequest(createAmendment(trackId, label));
  }

  Request createAmendment(String trackId, String label) {
    return new Request.Amendment(
        trackId, 0, script.workload.createOrigin(), false, null, true, label);
  }

  Result submitDecision(String trackId, String otherId) {
    return submitRequest(createDecision(trackId, otherId));
  }

  Request createDecision(String trackId, String otherId) {
    return new Request.Merge(trackId, 0, script.workload.createOrigin(), 0, otherId);
  }

  /** Returns once every post shows the effect. */
  Result submitRequest(Request request) {
    Result result = submitAt(cluster.getMachine(0), request);
    script.runForMillis(2_000);
    return result;
  }

  void submitAll(List<Request> requests) {
    requests.forEach(
        request ->
            cluster.getMachine(0).getProcess().submitRequests(List.of(request), results -> {}));
    script.runForMillis(2_000);
  }

  /** Returns once the owner has {@code request}, and before any post shows it. */
  void submitAhead(Request request) {
    cluster.getMachine(0).getProcess().submitRequests(List.of(request), results -> {});
    script.runForMillis(100);
  }

  Result submitAt(Machine machine, Request request) {
    Submission submission = new Submission(machine.getProcess(), request, 0);
    machine
        .getProcess()
        .submitRequests(List.of(request), results -> submission.result = results.get(0));
    return script.awaitResult(submission);
  }

  TrackState getTrack(String trackId) {
    return distantPost.getProcess().getPicture().get(trackId);
  }

  /** Fails unless the track is live. */
  Attributes getAttributes(String trackId) {
    assertThat(getTrack(trackId).dropped()).as("%s is dropped", trackId).isFalse();
    return getTrack(trackId).attributes();
  }

  Request.Report createReport(String trackId, Description description) {
    return createReport(trackId, description, LATITUDE);
  }

  Request.Report createReport(String trackId, Description description, int latitude) {
    long time = cluster.settings.precision().toTime(getTimeMillis());
    return new Request.Report(
        trackId,
        new Observation(time, latitude, 100_000, 100, 0, 0),
        "sensor of " + trackId,
        description,
        Quality.NONE);
  }

  long getTimeMillis() {
    return cluster.scheduler.getTrueWallMillis();
  }
}
