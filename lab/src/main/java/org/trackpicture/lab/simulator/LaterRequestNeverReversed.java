package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * In whichever order requests arrive, each version shows what their times imply. A request that was
 * saved or superseded holds from the version that its result names, until a request with a later
 * time replaces it. The check reads only what a client sees, and uses neither the join nor the
 * view.
 */
final class LaterRequestNeverReversed implements Invariant {
  private record Answer(Submission submission, long version) {}

  /** The latest times among the requests that were submitted for one track. */
  private static final class Track {
    final List<Answer> answers = new ArrayList<>();
    final NavigableMap<Long, TrackState> statesByVersion = new TreeMap<>();
    final Map<String, Long> timesByLabel = new HashMap<>();
    long reportMillis;
    long amendmentMillis;
    long dropMillis;
    long withdrawalMillis;
  }

  private final SavedHistory history;
  private final Precision precision;
  private final Map<String, Track> tracksById = new HashMap<>();

  LaterRequestNeverReversed(SavedHistory history, Precision precision) {
    this.history = history;
    this.precision = precision;
  }

  private Track getTrack(String trackId) {
    return tracksById.computeIfAbsent(trackId, unused -> new Track());
  }

  @Override
  public void onSubmitted(Submission submission) {
    Request request = submission.request;
    if (request instanceof Request.Restoration) return;
    Track track = getTrack(request.trackId());
    long timeMillis = getTimeMillis(request);
    String label = findLabel(request);
    if (label != null) track.timesByLabel.merge(label, timeMillis, Math::max);
    if (isReport(request)) track.reportMillis = Math.max(track.reportMillis, timeMillis);
    if (isDrop(request)) track.dropMillis = Math.max(track.dropMillis, timeMillis);
    if (request instanceof Request.Amendment)
      track.amendmentMillis = Math.max(track.amendmentMillis, timeMillis);
    if (request instanceof Request.Withdrawal)
      track.withdrawalMillis = Math.max(track.withdrawalMillis, timeMillis);
  }

  @Override
  public void onAnswered(Submission submission) {
    long version = SavedHistory.getNamedVersion(submission);
    if (version == 0 || submission.request instanceof Request.Restoration) return;
    Track track = getTrack(submission.request.trackId());
    Answer answer = new Answer(submission, version);
    // A report without a label is implied by a later one that an earlier version holds.
    if (isReport(submission.request))
      track.answers.removeIf(
          other ->
              isReport(other.submission().request)
                  && findLabel(other.submission().request) == null
                  && getTimeMillis(other.submission().request) <= getTimeMillis(submission.request)
                  && track.statesByVersion.containsKey(other.version()));
    track.answers.add(answer);
    track
        .statesByVersion
        .tailMap(version)
        .values()
        .forEach(state -> checkState(track, answer, state));
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState state) {
    Track track = getTrack(state.id());
    if (track.statesByVersion.putIfAbsent(state.version(), state) == null) {
      track.answers.stream()
          .filter(answer -> answer.version() <= state.version())
          .forEach(answer -> checkState(track, answer, state));
    }
  }

  private void checkState(Track track, Answer answer, TrackState state) {
    Request request = answer.submission().request;
    boolean canBeLost =
        Generations.getGeneration(answer.version()) != Generations.getGeneration(state.version())
            && history.hasForgottenKeys(state.id(), answer.version());
    // Only a position delays the expiry of its track, and a coarse report is saved without its own.
    TrackState answered = track.statesByVersion.get(answer.version());
    long time = precision.toTime(getTimeMillis(request));
    if (answered != null
        && (request instanceof Request.Naming
            || request instanceof Request.Amendment
            || isReport(request))) {
      time = Math.min(time, answered.observation().time());
    }
    // An amendment or a name outlasts the expiry time on a track that has never ended.
    boolean hasStayedLive =
        (request instanceof Request.Naming || request instanceof Request.Amendment)
            && answered != null
            && !answered.dropped()
            && !state.dropped()
            && answered.attributes().revivedAtMillis() == state.attributes().revivedAtMillis()
            && Generations.getGeneration(answer.version())
                == Generations.getGeneration(state.version());
    // A later amendment supersedes a drop, and a recovery lets it outrank a saved one.
    boolean isOutranked =
        isDrop(request)
            && track.amendmentMillis > getTimeMillis(request)
            && !(answer.submission().result instanceof Result.Saved
                && Generations.getGeneration(answer.version())
                    == Generations.getGeneration(state.version()));
    if (!canBeLost
        && !isOutranked
        && (hasStayedLive || !history.canBeExpired(time))
        && isReversed(track, request, state)) {
      throw createViolation(state + " reverses " + answer.submission());
    }
  }

  private boolean isReversed(Track track, Request request, TrackState state) {
    long timeMillis = getTimeMillis(request);
    Attributes shown = state.attributes();
    // A drop also covers the reports that another clock dates up to 5 s after it.
    boolean canBeDropped = track.dropMillis + ClusterSettings.MAX_FUTURE_MILLIS >= timeMillis;
    if (request instanceof Request.Report report && report.isAlert()) {
      boolean isShown =
          !state.dropped()
              && shown.alerts().stream().anyMatch(alert -> alert.statedAtMillis() >= timeMillis);
      return !isShown
          && track.withdrawalMillis < timeMillis
          && track.dropMillis + SavedHistory.CLOCK_TOLERANCE_MILLIS < timeMillis;
    }
    if (state.dropped()) {
      return isReport(request)
          && !canBeDropped
          && !history.canBeExpired(state.observation().time());
    }
    if (request instanceof Request.Amendment) {
      return shown.decisions().getLastAmendment().decidedAtMillis() < timeMillis;
    }
    if (findLabel(request) != null) {
      return shown.label().isEmpty()
          ? !canBeDropped && shown.revivedAtMillis() <= timeMillis
          : track.timesByLabel.getOrDefault(shown.label(), 0L) < timeMillis;
    }
    boolean keepsEarlierAlert =
        (request instanceof Request.Drop || request instanceof Request.Withdrawal)
            && shown.alerts().stream()
                .anyMatch(
                    alert ->
                        alert.statedAtMillis() <= timeMillis
                            && !(request instanceof Request.Drop && alert.isOrderUncertain()));
    return keepsEarlierAlert
        || (isDrop(request) && !shown.isAlert() && track.reportMillis <= timeMillis);
  }

  private long getTimeMillis(Request request) {
    if (request instanceof Request.Report report) return report.getTimeMillis(precision);
    return request instanceof Request.Withdrawal withdrawal
        ? withdrawal.timeMillis()
        : ((Request.Dated) request).origin().decidedAtMillis();
  }

  private static @Nullable String findLabel(Request request) {
    if (request instanceof Request.Naming naming) return naming.label();
    return request instanceof Request.Report report ? report.label() : null;
  }

  private static boolean isReport(Request request) {
    return request instanceof Request.ManualEntry
        || (request instanceof Request.Report report && !report.isAlert());
  }

  private static boolean isDrop(Request request) {
    return request instanceof Request.Drop
        || (request instanceof Request.Withdrawal withdrawal && withdrawal.drops());
  }
}
