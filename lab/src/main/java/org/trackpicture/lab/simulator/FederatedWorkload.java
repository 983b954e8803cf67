package org.trackpicture.lab.simulator;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackFilter;

/**
 * The sensors and operators of federated clusters. Objects cross the border of the exported area,
 * and change their values. An id's prefix tells what happens to it.
 */
final class FederatedWorkload {
  /** Only its own cluster acts on it. */
  static final String OWN = "own-";

  /** The other clusters' operators name it. */
  static final String AMENDED = "amended-";

  /** It is reported for a few seconds, and then dropped for good. */
  static final String ENDED = "ended-";

  /** One of its sources claims a marking that no filter names. */
  static final String SECRET = "secret-";

  /** It is always outside the area. */
  static final String REMOTE = "remote-";

  /** Every cluster reports it. */
  static final String GLOBAL = "icao:";

  static final int TRACKS_PER_KIND = 3;
  static final String PERMITTED_MARKING = "releasable";

  /** Every cluster exports the friends and hostiles north of the equator. */
  static final TrackFilter FILTER =
      new TrackFilter(
          Integer.MIN_VALUE,
          1,
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          TrackFilter.ANY_VALUE_MASK,
          1 << Affiliation.FRIEND.ordinal() | 1 << Affiliation.HOSTILE.ordinal(),
          "");

  private static final List<Affiliation> AFFILIATIONS =
      List.of(Affiliation.FRIEND, Affiliation.FRIEND, Affiliation.HOSTILE, Affiliation.NEUTRAL);
  private static final String SENSOR = "sensor";

  private final SimulatedFederation federation;
  private final RandomGenerator random;
  private int serialNumber;
  private boolean isRunning;

  FederatedWorkload(SimulatedFederation federation, RandomGenerator random) {
    this.federation = federation;
    this.random = random;
  }

  void startLoad() {
    isRunning = true;
    federation.clusters.forEach(this::submitRandomRequest);
  }

  void stopLoad() {
    isRunning = false;
  }

  private void submitRandomRequest(SimulatedCluster cluster) {
    if (!isRunning) return;
    int index = random.nextInt(TRACKS_PER_KIND);
    SimulatedCluster other = federation.clusters.get(random.nextInt(federation.clusters.size()));
    switch (random.nextInt(16)) {
      case 0 ->
          submitRequest(cluster, createReport(cluster, REMOTE + index, false, createValues()));
      case 1 ->
          submitRequest(
              cluster,
              createReport(
                  cluster,
                  SECRET + index,
                  true,
                  createValues().withValue(Field.MARKING, "secret")));
      case 2 ->
          submitRequest(cluster, createReport(cluster, AMENDED + index, true, createFriend()));
      case 3 -> {
        if (other != cluster)
          submitRequest(
              cluster, createAmendment(federation.getName(other) + ":" + AMENDED + index));
      }
      case 4 -> {
        String trackId = ENDED + ++serialNumber;
        submitRequest(cluster, createReport(cluster, trackId, true, createFriend()));
        federation.scheduler.scheduleAfterMillis(
            random.nextInt(1, 5000), () -> submitRequest(cluster, createDrop(trackId)));
      }
      case 5, 6, 7, 8, 9 -> submitRequest(cluster, createAnyRequest(cluster, GLOBAL + index));
      default -> submitRequest(cluster, createAnyRequest(cluster, OWN + index));
    }
    federation.scheduler.scheduleAfterMillis(
        random.nextInt(1, 150), () -> submitRandomRequest(cluster));
  }

  private Request createAnyRequest(SimulatedCluster cluster, String trackId) {
    return switch (random.nextInt(20)) {
      case 0 -> createAmendment(trackId);
      case 1 -> createDrop(trackId);
      case 2, 3 -> createWithdrawal(trackId, random.nextInt(3) == 0);
      case 4 ->
          createReport(cluster, trackId, true, new Description(null, null, null, "b-a-o-tbl"));
      case 5 ->
          new Request.Naming(
              trackId, SENSOR, "name" + ++serialNumber, federation.scheduler.getTrueWallMillis());
      case 6, 7, 8, 9, 10 -> createReport(cluster, trackId, random.nextInt(5) != 0, createValues());
      default -> createReport(cluster, trackId, random.nextInt(5) != 0, Description.NONE);
    };
  }

  private Description createValues() {
    return new Description(
            Domain.AIR,
            AFFILIATIONS.get(random.nextInt(AFFILIATIONS.size())),
            random.nextBoolean() ? "" : "label" + random.nextInt(2),
            null)
        .withValue(Field.MARKING, random.nextBoolean() ? "" : PERMITTED_MARKING);
  }

  static Description createFriend() {
    return new Description(Domain.AIR, Affiliation.FRIEND, "", null);
  }

  Request.Report createReport(
      SimulatedCluster cluster, String trackId, boolean isInArea, Description values) {
    double latitude = (isInArea ? 1 : -1) * random.nextDouble(0.001, 0.01);
    Observation observation =
        cluster
            .settings
            .precision()
            .roundObservation(
                federation.scheduler.getTrueWallMillis(),
                latitude,
                1,
                Double.NaN,
                Double.NaN,
                Double.NaN);
    return new Request.Report(trackId, observation, SENSOR, values, Quality.NONE);
  }

  Request createWithdrawal(String trackId, boolean drops) {
    return new Request.Withdrawal(trackId, SENSOR, federation.scheduler.getTrueWallMillis(), drops);
  }

  private Request createAmendment(String trackId) {
    return new Request.Amendment(
        trackId,
        Request.NO_OPERATION_ID,
        createOrigin(),
        false,
        null,
        true,
        random.nextInt(4) == 0 ? null : "operator" + ++serialNumber);
  }

  private Request createDrop(String trackId) {
    return new Request.Drop(trackId, Request.NO_OPERATION_ID, createOrigin());
  }

  private Origin createOrigin() {
    return new Origin("operator", federation.scheduler.getTrueWallMillis());
  }

  /** Returns null if the drawn post does not run. */
  @Nullable Submission submitRequest(SimulatedCluster cluster, Request request) {
    Machine machine = cluster.getMachine(random.nextInt(cluster.getPostCount()));
    return machine.isRunning() ? cluster.submitRequests(machine, List.of(request)).get(0) : null;
  }
}
