package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.duplicates.AutoMerger;
import org.trackpicture.server.duplicates.DuplicateDetector;

/**
 * Merges duplicates at the responsible simulated post, as a server with {@code auto_merge} does.
 */
final class SimulatedAutoMerge {
  private record Duty(DuplicateDetector detector, AutoMerger merger) {}

  private final SimulatedCluster cluster;
  private final Map<SimulatedProcess, Duty> dutiesByProcess = new HashMap<>();

  SimulatedAutoMerge(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Schedules its own next call. */
  void scanPictures() {
    List<SimulatedProcess> processes =
        cluster.getMachines().stream()
            .filter(Machine::isRunning)
            .map(Machine::getProcess)
            .filter(process -> AutoMerger.isResponsible(process.getPost().getStatus()))
            .toList();
    dutiesByProcess.keySet().retainAll(processes);
    processes.forEach(this::scanPicture);
    cluster.scheduler.scheduleAfterMillis(
        DuplicateDetector.SCAN_INTERVAL_MILLIS, this::scanPictures);
  }

  private void scanPicture(SimulatedProcess process) {
    Duty duty =
        dutiesByProcess.computeIfAbsent(
            process,
            unused ->
                new Duty(new DuplicateDetector(cluster.settings.precision()), new AutoMerger()));
    long nowMillis = process.getPost().getClusterTimeMillis();
    List<TrackState> tracks =
        process.getPicture().values().stream().filter(track -> !track.dropped()).toList();
    List<Request> requests =
        duty.merger().createRequests(duty.detector().scanPicture(tracks, nowMillis), nowMillis);
    if (!requests.isEmpty())
      process.submitRequests(requests, results -> duty.merger().recordResults(requests, results));
  }
}
