package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Promise 2: a version of a track has one value at every post and in every result. */
final class SingleValuePerVersion implements Invariant {
  private record VersionKey(String trackId, long version) {}

  private final Map<VersionKey, TrackState> shownStates = new HashMap<>();
  private final Map<VersionKey, List<Submission>> submissionsAwaitingState = new HashMap<>();

  private final ClusterSettings settings;

  SingleValuePerVersion(ClusterSettings settings) {
    this.settings = settings;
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
            ? hasEffect(submission.request, saved, track)
            : isSupersededBy(submission.request, track);
    if (!matches) throw createViolation(submission + " does not match " + track);
  }

  /** {@link LaterRequestNeverReversed} checks all of a superseded request but its position. */
  private boolean isSupersededBy(Request request, TrackState track) {
    Request.Report report = findReport(request);
    return report == null
        || track.dropped()
        || Workload.isCoarse(report)
        || !report.hasFix()
        || report.observation().time() <= track.observation().time()
        || (track.attributes().revivedAtMillis() != 0
            && repeatsRemovedRequest(request, track.attributes().facts().explicitFacts()));
  }

  /** A repetition changes nothing, even if an alert has revived the track since its first copy. */
  private boolean repeatsRemovedRequest(Request request, TrackFacts facts) {
    TrackFacts stated = RequestFacts.createFacts(request, settings);
    if (!stated.events().isEmpty())
      return stated.events().stream()
          .filter(copy -> copy.getStatedAtMillis() <= facts.getLastRemovalMillis())
          .anyMatch(copy -> facts.events().stream().anyMatch(held -> standsFor(held, copy)));
    long time = settings.precision().toTime(stated.getLastReportMillis());
    return time <= settings.precision().toTime(facts.getDroppedAtMillis(Scope.OWN));
  }

  /** A version carries only each source's newest alert of a kind. */
  private static boolean standsFor(Event held, Event alert) {
    return held.isAlert()
        && held.key().kind() == alert.key().kind()
        && held.sources().containsAll(alert.sources())
        && held.getStatedAtMillis() >= alert.getStatedAtMillis();
  }

  private static Request.@Nullable Report findReport(Request request) {
    if (request instanceof Request.ManualEntry entry) return entry.report();
    return request instanceof Request.Report report ? report : null;
  }

  /** A saved clearing removes the local label, and so shows a federate's later one. */
  private static boolean isClearedBeforeFederatesLabel(
      Request.Amendment amendment, TrackState track) {
    Origin shown = track.attributes().decisions().labelOrigin();
    return amendment.label() == null
        && Scope.isFederateSource(shown.operator())
        && shown.isAfter(amendment.origin())
        && track.attributes().facts().facts().amendments().stream()
            .anyMatch(held -> held.decisions().labelOrigin().equals(amendment.origin()));
  }

  /**
   * A saved request has moved the track, or changed its view, with which a version gets all facts.
   */
  private boolean hasEffect(Request request, Result.Saved saved, TrackState track) {
    Request.Report report = findReport(request);
    if (report != null && !saved.omitsPosition())
      return !track.dropped() && report.observation().equals(track.observation());
    if (request instanceof Request.Amendment amendment)
      return Objects.equals(amendment.label(), track.attributes().operatorLabel())
          || isClearedBeforeFederatesLabel(amendment, track);
    // A federate's claim can be senior to a saved name.
    if (request instanceof Request.Naming naming
        && !FederatedFacts.hasFederate(track.attributes().facts().facts()))
      return naming.label().equals(track.attributes().label());
    TrackFacts carried = TrackFacts.deriveFacts(track, settings);
    TrackFacts stated = RequestFacts.createFacts(request, settings);
    TrackFacts joined = carried.joinFacts(stated);
    return joined.sources().equals(carried.sources())
        && joined.drops().equals(carried.drops())
        && stated.events().stream()
            .allMatch(
                event ->
                    carried.events().stream()
                        .anyMatch(
                            held ->
                                held.key().type() == event.key().type()
                                    && held.getStatedAtMillis() >= event.getStatedAtMillis()));
  }
}
