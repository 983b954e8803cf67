package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Promise 5: every shown observation and label comes from a submission that was neither refused nor
 * superseded, an amendment takes effect once, and a track is dropped only on request or after its
 * expiry time. The workload gives each report and each label a unique value.
 */
final class OnlyAcceptedRequestsApplied implements Invariant {
  private static final long MAX_FUTURE_MILLIS = 5000 + SavedHistory.CLOCK_TOLERANCE_MILLIS;

  /** An observation, a label, a version or {@link #DROPPED} of one track. */
  private record Effect(String trackId, Object value) {}

  private static final String DROPPED = "dropped";

  private final SavedHistory history;
  private final Map<Effect, Integer> unrefusedCounts = new HashMap<>();
  private final Map<Effect, Result.Superseded> supersededResults = new HashMap<>();
  private final Map<String, Object> observationsByReportedLabel = new HashMap<>();
  private final Set<Effect> shownEffects = new HashSet<>();
  private final Set<Effect> shownClaims = new HashSet<>();
  private final Map<Request, Long> savedVersionsByOperation = new HashMap<>();

  OnlyAcceptedRequestsApplied(SavedHistory history) {
    this.history = history;
  }

  @Override
  public void onSubmitted(Submission submission) {
    unrefusedCounts.merge(getEffect(submission.request), 1, Integer::sum);
    if (submission.request instanceof Request.Report report && report.label() != null)
      observationsByReportedLabel.put(report.label(), report.observation());
  }

  @Override
  public void onAnswered(Submission submission) {
    Effect effect = getEffect(submission.request);
    boolean isDeclaredUnapplied =
        submission.result instanceof Result.Refused
            || (submission.result instanceof Result.Superseded
                && (submission.request instanceof Request.Report
                    || submission.request instanceof Request.Decision));
    if (submission.result instanceof Result.Superseded superseded) {
      supersededResults.put(effect, superseded);
    }
    if (isDeclaredUnapplied
        && unrefusedCounts.merge(effect, -1, Integer::sum) == 0
        && (shownEffects.contains(effect)
            || (shownClaims.contains(effect) && !supersededResults.containsKey(effect)))) {
      throw createViolation(submission + " was declared unapplied after it was shown");
    }
    if (submission.result instanceof Result.Saved saved
        && ((submission.request instanceof Request.Dated dated && dated.uncertaintyMillis() > 0)
            || submission.request instanceof Request.Withdrawal)) {
      Long earlierVersion = savedVersionsByOperation.put(submission.request, saved.version());
      if (earlierVersion != null
          && earlierVersion != saved.version()
          && !history.hasForgottenKeys(
              submission.request.trackId(), Math.min(earlierVersion, saved.version()))) {
        throw createViolation(submission + " was already applied as version " + earlierVersion);
      }
    }
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (history.mergeableIds.contains(track.id())) return;
    if (track.dropped()) {
      if (!history.canBeExpired(track.observation().time()))
        requireSubmitted(process, track, DROPPED);
      return;
    }
    if (history.getAgeMillis(track.observation().time()) < -MAX_FUTURE_MILLIS)
      throw createViolation(process + " shows " + track + ", which is dated in the future");
    requireSubmitted(process, track, getReportedObservation(track));
    String label = track.attributes().label();
    // A superseded claim is saved too, and an alert that revives its track can show it.
    Effect claim = new Effect(track.id(), observationsByReportedLabel.getOrDefault(label, label));
    if (!label.isEmpty() && !supersededResults.containsKey(claim)) {
      if (unrefusedCounts.getOrDefault(claim, 0) == 0)
        requireSubmitted(process, track, claim.value());
      shownClaims.add(claim);
    }

    if (track.attributes().operatorLabel() != null)
      requireSubmitted(process, track, track.attributes().operatorLabel());
  }

  /**
   * A track that an alert without a fix has created takes an earlier position, but keeps its time.
   */
  private Observation getReportedObservation(TrackState track) {
    Observation shown = track.observation();
    if (unrefusedCounts.containsKey(new Effect(track.id(), shown))) return shown;
    List<Observation> reported =
        unrefusedCounts.keySet().stream()
            .filter(
                effect ->
                    effect.trackId().equals(track.id()) && effect.value() instanceof Observation)
            .map(effect -> (Observation) effect.value())
            .toList();
    boolean hasTimeOfAlert =
        reported.stream().anyMatch(other -> other.time() == shown.time() && other.latitude() == 0);
    return reported.stream()
        .filter(other -> hasTimeOfAlert && other.withTime(shown.time()).equals(shown))
        .findAny()
        .orElse(shown);
  }

  private void requireSubmitted(SimulatedProcess process, TrackState track, Object value) {
    Effect effect = new Effect(track.id(), value);
    // A surviving deposed owner cannot tell which updates of its log its fenced successor lacked.
    Result.Superseded superseded = supersededResults.get(effect);
    boolean isResultLost =
        superseded != null
            && history.isFenced(superseded.ownerId())
            && Eras.getEra(superseded.epoch()) < Eras.getEra(track.epoch());
    if (unrefusedCounts.getOrDefault(effect, 0) == 0 && !isResultLost) {
      throw createViolation(
          process + " shows " + track + ", but no accepted request has the effect " + value);
    }
    shownEffects.add(effect);
  }

  private static Effect getEffect(Request request) {
    if (request instanceof Request.ManualEntry entry) return getEffect(entry.report());
    if (request instanceof Request.Report report)
      return new Effect(request.trackId(), report.observation());
    if (request instanceof Request.Naming naming)
      return new Effect(request.trackId(), naming.label());
    if (request instanceof Request.Amendment amendment)
      return new Effect(request.trackId(), String.valueOf(amendment.label()));
    return new Effect(request.trackId(), DROPPED);
  }
}
