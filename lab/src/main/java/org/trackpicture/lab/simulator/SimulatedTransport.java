package org.trackpicture.lab.simulator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.lab.agent.Answer;
import org.trackpicture.lab.agent.Sensors;
import org.trackpicture.lab.agent.UrgentRequests;
import org.trackpicture.lab.history.Outcome;

/** Carries the sensors' batches to simulated posts. */
final class SimulatedTransport implements Sensors.Transport, UrgentRequests.Transport {
  private record Call(Sensors.Batch batch, SimulatedProcess process, int sentMillis) {}

  private final SimulatedCluster cluster;
  private final long startMillis;
  private final Set<Call> openCalls = new LinkedHashSet<>();

  /** {@code startMillis} is the Unix time at which the run starts. */
  SimulatedTransport(SimulatedCluster cluster, long startMillis) {
    this.cluster = cluster;
    this.startMillis = startMillis;
  }

  @Override
  public void sendBatch(Sensors.Batch batch) {
    Machine machine = cluster.getMachine(batch.postIndex);
    if (!machine.isUp()) {
      batch.returnUnsent();
      return;
    }
    Call call =
        new Call(
            batch,
            machine.getProcess(),
            (int) (cluster.scheduler.getTrueWallMillis() - startMillis));
    openCalls.add(call);
    scheduleTask(Sensors.RESPONSE_TIMEOUT_MILLIS, () -> abortCall(call));
    call.process()
        .submitRequests(
            batch.getReports().stream()
                .<Request>map(report -> report.toRequest(cluster.settings.precision(), startMillis))
                .toList(),
            results -> {
              if (openCalls.remove(call))
                batch.recordAnswers(
                    call.sentMillis(), results.stream().map(this::toAnswer).toList());
            });
  }

  @Override
  public void submitUrgentRequest(
      UrgentRequests.Submission submission, Consumer<Boolean> onResult) {
    Machine machine = cluster.getMachine(submission.postIndex());
    if (machine.isUp()) {
      machine
          .getProcess()
          .submitRequests(
              List.of(createRequest(submission)),
              results -> onResult.accept(results.get(0) instanceof Result.Saved));
    }
  }

  private Request createRequest(UrgentRequests.Submission submission) {
    Request.Report report =
        new Request.Report(
            submission.trackId(),
            cluster
                .settings
                .precision()
                .roundObservation(
                    submission.timeMillis(),
                    UrgentRequests.LATITUDE_DEGREES,
                    UrgentRequests.LONGITUDE_DEGREES,
                    Double.NaN,
                    Double.NaN,
                    Double.NaN),
            submission.isAlert() ? "" : TrackFacts.MANUAL_ENTRY,
            new Description(
                null, null, null, submission.isAlert() ? UrgentRequests.ALERT_TYPE : null),
            Quality.NONE);
    return submission.isAlert()
        ? report
        : new Request.ManualEntry(
            Request.NO_OPERATION_ID, new Origin("lab", submission.timeMillis()), 0, report);
  }

  @Override
  public void scheduleTask(int delayMillis, Runnable task) {
    cluster.scheduler.scheduleAfterMillis(delayMillis, task);
  }

  /** Ends the calls whose process has been killed, as its closed connections would. */
  void abortBrokenCalls() {
    openCalls.stream()
        .filter(call -> !call.process().machine.isUp())
        .toList()
        .forEach(this::abortCall);
  }

  private void abortCall(Call call) {
    if (openCalls.remove(call)) call.batch().recordFailure(call.sentMillis(), Outcome.UNANSWERED);
  }

  private Answer toAnswer(Result result) {
    if (result instanceof Result.Saved saved)
      return new Answer(
          Outcome.SAVED,
          "",
          saved.omitsPosition(),
          saved.version(),
          saved.epoch(),
          saved.ownerId(),
          (int) (saved.savedAtMillis() - startMillis),
          result.primaryId());
    if (result instanceof Result.Superseded superseded)
      return new Answer(
          Outcome.SUPERSEDED,
          "",
          false,
          superseded.version(),
          superseded.epoch(),
          superseded.ownerId(),
          0,
          result.primaryId());
    return result instanceof Result.Refused refused
        ? Answer.createRefusal(refused.reason().name().toLowerCase(Locale.ROOT))
        : Answer.createFailure(Outcome.UNKNOWN);
  }
}
