package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.history.IdentityCodes;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.load.LoadReport;

/**
 * The behaviour of all sensors, on real and on simulated posts: it sends each report to the post
 * that the router selects, records the answer, and retries a report that is in doubt. Thread-safe.
 */
public final class Sensors {
  /** Reports wait up to this long for their batch, and the wait counts towards their latency. */
  public static final int BATCH_INTERVAL_MILLIS = 20;

  /** A batch without a response after this time is unanswered. */
  public static final int RESPONSE_TIMEOUT_MILLIS = 10_000;

  // The defaults of the Java client.
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int RETRY_DELAY_MILLIS = 200;

  /** The way to the posts. */
  public interface Transport {
    /** Must lead to one call of a method that ends {@code batch}. */
    void sendBatch(Batch batch);

    void scheduleTask(int delayMillis, Runnable task);
  }

  /** The attempts of one request to one post. */
  public final class Batch {
    public final int postIndex;
    private final List<Attempt> attempts;

    private Batch(int postIndex, List<Attempt> attempts) {
      this.postIndex = postIndex;
      this.attempts = new ArrayList<>(attempts);
    }

    /** Every report of a batch has the same sensor, whose credential submits it. */
    int getSensorIndex() {
      return attempts.get(0).report().sensorIndex();
    }

    public List<LoadReport> getReports() {
      return attempts.stream().map(Attempt::report).toList();
    }

    /** Ends the batch with one answer per report. */
    public void recordAnswers(int sentMillis, List<Answer> answers) {
      int nowMillis = clock.getAsInt();
      List<Attempt> retries = new ArrayList<>();
      for (int index = 0; index < attempts.size(); index++) {
        Attempt attempt = attempts.get(index);
        if (recordSubmission(attempt, answers.get(index), sentMillis, nowMillis).isRetried()) {
          retries.add(new Attempt(attempt.report(), attempt.index() + 1));
        }
      }
      retries.stream()
          .collect(Collectors.groupingBy(Attempt::index))
          .forEach(
              (index, group) ->
                  transport.scheduleTask(
                      RETRY_DELAY_MILLIS * index,
                      () ->
                          transport.sendBatch(
                              new Batch(router.selectOtherPost(postIndex), group))));
      pendingReportCount.addAndGet(retries.size() - attempts.size());
    }

    /** Ends the batch with the same outcome for every report. */
    public void recordFailure(int sentMillis, Outcome outcome) {
      recordAnswers(
          sentMillis, Collections.nCopies(attempts.size(), Answer.createFailure(outcome)));
    }

    /** Ends the batch because its post accepts no connection. Another post gets the reports. */
    public void returnUnsent() {
      router.onPostState(postIndex, "");
      dispatchAttempts(attempts);
    }

    /** Ends {@code other}, whose reports this batch then carries. */
    void addAll(Batch other) {
      attempts.addAll(other.attempts);
    }

    private Submission recordSubmission(
        Attempt attempt, Answer answer, int sentMillis, int nowMillis) {
      LoadReport report = attempt.report();
      Precision precision = recorder.run.lab().precision();
      Observation observation = report.toObservation(precision, recorder.run.startMillis());
      Submission submission =
          new Submission(
              postIndex,
              report.sensorIndex(),
              (int) report.submitMillis(),
              sentMillis,
              nowMillis,
              attempt.index() > 0,
              retriesReports
                  && answer.outcome().isInDoubt()
                  && attempt.index() + 1 < MAX_ATTEMPT_COUNT,
              (int) (precision.toMillis(observation.time()) - recorder.run.startMillis()),
              observation,
              report.accuracy(),
              IdentityCodes.encodeIdentity(
                  report.domain().ordinal(), report.affiliation().ordinal(), report.label()),
              answer.outcome(),
              answer.omitsPosition(),
              answer.version(),
              answer.epoch(),
              answer.ownerIndex(),
              answer.savedMillis());
      recorder.addSubmission(
          recorder.resolveMerge(report.trackId(), answer.primaryId(), nowMillis), submission);
      if (answer.reason().equals(Answer.IMPLAUSIBLE_REASON) && recorder.run.traceFile() == null) {
        recorder.writer.addViolation(
            nowMillis,
            ViolationKind.PLAUSIBLE_REPORT_REFUSED,
            () -> recorder.run.getPostName(postIndex) + " refused " + report);
      }
      return submission;
    }
  }

  private final Recorder recorder;
  private final IntSupplier clock;
  private final SensorRouter router;
  private final boolean retriesReports;
  private final Transport transport;
  private final AtomicInteger pendingReportCount = new AtomicInteger();

  /** {@code clock} gives the milliseconds since the start of the run. */
  public Sensors(
      Recorder recorder,
      IntSupplier clock,
      SensorRouter router,
      boolean retriesReports,
      Transport transport) {
    this.recorder = recorder;
    this.clock = clock;
    this.router = router;
    this.retriesReports = retriesReports;
    this.transport = transport;
  }

  public void submitReports(List<LoadReport> reports) {
    pendingReportCount.addAndGet(reports.size());
    dispatchAttempts(reports.stream().map(report -> new Attempt(report, 0)).toList());
  }

  /** Returns whether a report awaits an answer or a retry. */
  public boolean hasPendingReport() {
    return pendingReportCount.get() > 0;
  }

  private void dispatchAttempts(List<Attempt> attempts) {
    attempts.stream()
        .collect(Collectors.groupingBy(attempt -> router.selectPost(attempt.report().postIndex())))
        .forEach(
            (postIndex, group) -> {
              if (postIndex >= 0) {
                group.stream()
                    .collect(Collectors.groupingBy(attempt -> attempt.report().sensorIndex()))
                    .values()
                    .forEach(ofSensor -> transport.sendBatch(new Batch(postIndex, ofSensor)));
              } else {
                new Batch(group.get(0).report().postIndex(), group)
                    .recordFailure(clock.getAsInt(), Outcome.REFUSED);
              }
            });
  }
}
