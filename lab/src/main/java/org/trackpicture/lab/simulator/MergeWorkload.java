package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;

/**
 * Sensors that report two objects under three ids each, and operators who merge and separate those
 * ids. The ids of the first object state one aircraft address. Each id raises its own kind of
 * alert.
 */
final class MergeWorkload {
  private static final int FIRST_TRACK_INDEX = 90_000;
  private static final int MEAN_INTERVAL_MILLIS = 150;
  private static final List<String> ALERT_TYPES = List.of("b-a-o-tbl", "b-r-f-h-c", "b-a-g");

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<List<String>> idsByObject = new ArrayList<>();
  private final MergesConverge invariant;
  private boolean isConverging;
  private boolean runsAlone;

  MergeWorkload(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.splitRandom();
    for (int object = 0; object < 2; object++) {
      List<String> ids = new ArrayList<>();
      while (ids.size() < ALERT_TYPES.size()) {
        int trackIndex = FIRST_TRACK_INDEX + 10 * object + ids.size();
        ids.add(workload.getTrackId(random.nextInt(cluster.getShardCount()), trackIndex));
      }
      idsByObject.add(ids);
      cluster.history.mergeableIds.addAll(ids);
      ids.forEach(id -> cluster.history.addPossibleDrop(id, Long.MAX_VALUE));
    }
    invariant = new MergesConverge(cluster, idsByObject);
    cluster.invariants.add(invariant);
    scheduleRequest();
  }

  /** The sensors report meanwhile. Otherwise they and the operators run with the ordinary load. */
  void requireConvergence(List<Machine> machines) {
    isConverging = true;
    invariant.requireConvergence(machines);
    isConverging = false;
  }

  /** Runs the sensors and the operators during {@code phase}, which has no ordinary load. */
  void runDuring(Runnable phase) {
    runsAlone = true;
    phase.run();
    runsAlone = false;
  }

  private void scheduleRequest() {
    cluster.scheduler.scheduleAfterMillis(
        random.nextInt(1, 2 * MEAN_INTERVAL_MILLIS),
        () -> {
          Machine machine = cluster.getMachine(random.nextInt(cluster.getPostCount()));
          if (machine.isRunning() && (workload.isRunning() || isConverging || runsAlone))
            submitRequest(machine.getProcess(), createRequest());
          scheduleRequest();
        });
  }

  /** The other invariants expect that a request applies to its own id, so they do not get it. */
  private void submitRequest(SimulatedProcess process, Request request) {
    Submission submission = new Submission(process, request, cluster.scheduler.getMillis());
    cluster.writeTrace("%s receives %s", process, request);
    invariant.addSubmission(submission);
    process.submitRequests(
        List.of(request),
        results -> {
          submission.result = results.get(0);
          cluster.writeTrace("%s answers %s", process, submission);
        });
  }

  private Request createRequest() {
    int object = random.nextInt(idsByObject.size());
    List<String> ids = idsByObject.get(object);
    int index = random.nextInt(ids.size());
    String trackId = ids.get(index);
    int choice = isConverging ? -1 : random.nextInt(24);
    if (choice >= 0 && choice < 4) {
      String otherId = choice < 2 ? "" : ids.get((index + choice - 1) % ids.size());
      return new Request.Merge(
          trackId, Request.NO_OPERATION_ID, workload.createOrigin(), 0, otherId);
    }
    long time = cluster.settings.precision().toTime(cluster.scheduler.getTrueWallMillis());
    return new Request.Report(
        trackId,
        new Observation(time, 500_000 + index, 0, 100, 0, 0),
        "sensor" + index,
        new Description(Domain.AIR, null, trackId, choice == 4 ? ALERT_TYPES.get(index) : null)
            .withValue(Field.ICAO_ADDRESS, object == 0 ? "4B1908" : null),
        new Quality(Accuracy.NONE, 3_600, false));
  }
}
