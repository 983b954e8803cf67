package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackFilter;

/** Clusters whose tracks expire after 20 s. */
@Execution(ExecutionMode.CONCURRENT)
class FederatedExpiryTest extends FederatedClusters {
  @Override
  ClusterLayout createLayout() {
    return createLanLayout(20_000);
  }

  @Test
  void emergencyCrossesWithAPositionThatIsOlderThanTheExpiryTime() {
    connectClusters(TrackFilter.ALL);
    federation.separatedClusters.add(alpha);
    saveReport(alpha, "unit", 1, EMERGENCY);
    scheduler.runForMillis(1_000);
    saveReport(alpha, "unit", 1.001, FRIEND);
    scheduler.runForMillis(25_000);

    federation.separatedClusters.clear();

    waitUntil(() -> showsAlert(bravo, "alpha:unit"));
    assertThat(getLatitude(bravo, "alpha:unit")).isEqualTo(1.001);
  }

  @Test
  void idThatExpiresAndIsReusedDuringAnOutageLosesTheImportersAmendment() {
    connectClusters(TrackFilter.ALL);
    saveReport(alpha, "unit", 0, FRIEND);
    waitUntil(() -> isShown(bravo, "alpha:unit"));
    amendAffiliation(bravo, "alpha:unit", Affiliation.HOSTILE);
    scheduler.runForMillis(2_000);
    federation.separatedClusters.add(alpha);
    waitUntil(() -> !isShown(alpha, "unit") && !isShown(bravo, "alpha:unit"));
    submitPosition("unit", 0.1, Quality.NONE.withNewTrack());

    federation.separatedClusters.clear();

    waitUntil(() -> isShown(bravo, "alpha:unit"));
    assertAffiliationInBothClusters("unit", Affiliation.FRIEND);
  }

  @Test
  void withheldMarkerCrossesOnceTheQuotaHasRoom() {
    connectClusters(TrackFilter.ALL, new Federate.Quota(2, 100));
    saveReport(alpha, "first", 0, FRIEND);
    saveReport(alpha, "second", 0, FRIEND);
    waitUntil(() -> getShownIds(bravo).size() == 2);

    saveReport(alpha, "marker", "sensor", 0, FRIEND, Quality.NONE.withValidity(86_400));

    waitUntil(() -> getStatus(bravo).refusedCount() == 1);
    waitUntil(() -> isShown(bravo, "alpha:marker") && getStatus(bravo).refusedCount() == 0);
  }
}
