package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Promise 2: a version of a track has one value at every post and in every result. */
final class SingleValuePerVersion implements Invariant {
  private record VersionKey(String trackId, long version) {}

  private final Map<VersionKey, TrackState> shownStates = new HashMap<>();
  private final Map<VersionKey, List<Submission>> submissionsAwaitingState = new HashMap<>();

  private final Map<String, NavigableSet<Long>> withdrawalTimes = new HashMap<>();
  private final Map<String, NavigableSet<Long>> coarseReportTimes = new HashMap<>();
  private final Precision precision;

  SingleValuePerVersion(Precision precision) {
    this.precision = precision;
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    VersionKey key = new VersionKey(track.id(), track.version());
    TrackState known = shownStates.putIfAbsent(key, track);
    if (known == null) {
      submissionsAwaitingState
          .getOrDefault(key, List.of())
          .forEach(submission -> checkResult(submission, track));
      submissionsAwaitingState.remove(key);
    } else if (!known.equals(track) && !(known.dropped() && track.dropped())) {
      // A post that missed a collected tombstone makes its own, so only the drop itself is
      // compared.
      throw createViolation(process + " shows " + track + ", another post showed " + known);
    }
  }

  @Override
  public void onSubmitted(Submission submission) {
    if (submission.request instanceof Request.Report report && Workload.isCoarse(report))
      getCoarseReportTimes(report.trackId()).add(precision.toMillis(report.observation().time()));
    if (submission.request instanceof Request.Withdrawal withdrawal && !withdrawal.drops())
      getWithdrawalTimes(withdrawal.trackId()).add(withdrawal.timeMillis());
  }

  private NavigableSet<Long> getCoarseReportTimes(String trackId) {
    return coarseReportTimes.computeIfAbsent(trackId, unused -> new TreeSet<>(List.of(0L)));
  }

  private NavigableSet<Long> getWithdrawalTimes(String trackId) {
    return withdrawalTimes.computeIfAbsent(trackId, unused -> new TreeSet<>(List.of(0L)));
  }

  @Override
  public void onAnswered(Submission submission) {
    long version = SavedHistory.getNamedVersion(submission);
    if (version == 0) return;
    VersionKey key = new VersionKey(submission.request.trackId(), version);
    TrackState track = shownStates.get(key);
    if (track == null)
      submissionsAwaitingState.computeIfAbsent(key, unused -> new ArrayList<>()).add(submission);
    else checkResult(submission, track);
  }

  private void checkResult(Submission submission, TrackState track) {
    boolean matches =
        submission.result instanceof Result.Saved saved
            ? hasEffect(submission.request, track)
                || (saved.omitsPosition() && hasDescription(submission.request, track))
            : isSupersededBy(submission.request, track);
    if (!matches) throw createViolation(submission + " does not match " + track);
  }

  private boolean hasDescription(Request request, TrackState track) {
    return request instanceof Request.Report report
        && !report.isAlert()
        && !track.dropped()
        && track.attributes().times().getDescribedAtMillis(report.source())
            == report.getTimeMillis(precision);
  }

  private boolean isSupersededBy(Request request, TrackState track) {
    RequestTimes times = track.attributes().times();
    long droppedAtMillis = times.drop().decidedAtMillis();
    long removedAtMillis = Math.max(droppedAtMillis, times.withdrawal().decidedAtMillis());
    // A coarse report before the latest name changes nothing, but supersedes an earlier removal.
    long unchangedAtMillis =
        Objects.requireNonNull(getCoarseReportTimes(track.id()).floor(times.namedAtMillis()));
    long observedAtMillis =
        times.descriptions().stream()
            .mapToLong(Origin::decidedAtMillis)
            .reduce(
                Math.max(unchangedAtMillis, precision.toMillis(track.observation().time())),
                Math::max);
    long changedAtMillis =
        Math.max(Math.max(removedAtMillis, observedAtMillis), times.enteredAtMillis());
    // A withdrawal that was itself superseded still cancels an alert that arrives after it.
    long cancelledAtMillis =
        Math.max(
            removedAtMillis,
            Objects.requireNonNull(getWithdrawalTimes(track.id()).floor(changedAtMillis)));
    if (request instanceof Request.Report report && report.isAlert() && !track.dropped())
      return report.observation().time()
          <= precision.toTime(Math.max(times.alertedAtMillis(), cancelledAtMillis));
    if (request instanceof Request.Withdrawal withdrawal
        && !withdrawal.drops()
        && !track.dropped()
        && track.attributes().isAlert())
      return precision.toTime(withdrawal.timeMillis()) <= precision.toTime(times.alertedAtMillis());
    if (request instanceof Request.Report report)
      return track.dropped()
          || precision.toMillis(report.observation().time())
              <= Math.max(changedAtMillis, Workload.isCoarse(report) ? times.namedAtMillis() : 0);
    if (request instanceof Request.ManualEntry entry)
      return track.dropped() || entry.origin().decidedAtMillis() <= changedAtMillis;
    if (request instanceof Request.Withdrawal withdrawal)
      return track.dropped()
          || withdrawal.timeMillis() <= changedAtMillis
          || (withdrawal.drops()
              && withdrawal.timeMillis()
                  < Math.max(
                      times.alertedAtMillis(),
                      track.attributes().decisions().getLastAmendment().decidedAtMillis()));
    if (request instanceof Request.Naming naming)
      return hasEffect(request, track)
          || naming.origin().decidedAtMillis()
              <= Math.max(
                  Math.max(times.namedAtMillis(), droppedAtMillis), observedAtMillis - 5000);
    return hasEffect(request, track)
        || (request instanceof Request.Decision decision
            && track.attributes().decisions().getLastAmendment().isAfter(decision.origin()))
        || (request instanceof Request.Drop drop
            && (drop.origin().decidedAtMillis()
                    <= Math.max(droppedAtMillis, times.enteredAtMillis())
                || times.alertedAtMillis() > drop.origin().decidedAtMillis() + 5000
                || observedAtMillis
                    > precision.toMillis(
                        precision.toTime(drop.origin().decidedAtMillis() + 5000))));
  }

  private boolean hasEffect(Request request, TrackState track) {
    if (request instanceof Request.ManualEntry entry) return hasEffect(entry.report(), track);
    if (request instanceof Request.Withdrawal withdrawal && !withdrawal.drops())
      return track.dropped()
          || (!track.attributes().isAlert()
              && track.attributes().times().withdrawal().decidedAtMillis()
                  >= withdrawal.timeMillis());
    if (request instanceof Request.Report report && report.isAlert())
      return !track.dropped()
          && track.attributes().isAlert()
          && (report.hasFix()
              ? report.observation().time() <= track.observation().time()
              : report.getTimeMillis(precision) == track.attributes().times().alertedAtMillis());
    if (request instanceof Request.Report report)
      return !track.dropped()
          && (report.observation().equals(track.observation())
              || (Workload.isCoarse(report)
                  && track.attributes().times().getDescribedAtMillis(report.source())
                      >= precision.toMillis(report.observation().time())));
    if (request instanceof Request.Amendment amendment)
      return Objects.equals(amendment.label(), track.attributes().operatorLabel());
    if (request instanceof Request.Naming naming)
      return naming.label().equals(track.attributes().label());
    return track.dropped();
  }
}
