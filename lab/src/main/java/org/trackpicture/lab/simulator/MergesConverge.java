package org.trackpicture.lab.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * A track lists only greater ids of its own object. Once the faults and decisions end, every post
 * shows each id in exactly one track, with its label and its saved alerts and with no other id's.
 * The last decision about an alias holds, and the ids of one address are one track unless an
 * operator has separated one.
 */
final class MergesConverge implements Invariant {
  private final SimulatedCluster cluster;
  private final List<List<String>> idsByObject;
  private final List<Submission> submissions = new ArrayList<>();
  private long convergingSinceMillis;

  /** The labels that each post has shown during the present wait for convergence. */
  private final Map<Machine, Set<String>> shownLabelsByMachine = new HashMap<>();

  MergesConverge(SimulatedCluster cluster, List<List<String>> idsByObject) {
    this.cluster = cluster;
    this.idsByObject = idsByObject;
  }

  void addSubmission(Submission submission) {
    if (!(submission.request instanceof Request.Report report) || report.isAlert())
      submissions.add(submission);
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    for (String aliasId : track.attributes().getMergedIds()) {
      if (aliasId.compareTo(track.id()) <= 0
          || idsByObject.stream().noneMatch(ids -> ids.containsAll(List.of(aliasId, track.id()))))
        throw createViolation(process + " shows " + aliasId + " as an alias of " + track);
    }
  }

  void requireConvergence(List<Machine> machines) {
    convergingSinceMillis = cluster.scheduler.getTrueWallMillis();
    // The last decisions get their results first.
    cluster.scheduler.runForMillis(5_000);
    shownLabelsByMachine.clear();
    if (!cluster.scheduler.runUntil(
        () -> findObstacle(machines) == null, 250, Convergence.TIMEOUT_MILLIS))
      throw createViolation(Objects.requireNonNull(findObstacle(machines)));
  }

  private @Nullable String findObstacle(List<Machine> machines) {
    machines.forEach(Machine::startProcess);
    machines.forEach(this::recordShownLabels);
    for (Machine machine : machines) {
      Map<String, TrackState> tracksById = new HashMap<>();
      for (String id : cluster.history.mergeableIds) {
        TrackState track = machine.getProcess().getPicture().get(id);
        for (String shownId :
            track == null || track.dropped() ? List.<String>of() : getIds(track)) {
          if (tracksById.put(shownId, track) != null)
            return machine + " shows " + shownId + " twice";
        }
      }
      for (String id : cluster.history.mergeableIds) {
        if (!tracksById.containsKey(id)) return machine + " does not show " + id;
        if (!shownLabelsByMachine.getOrDefault(machine, Set.of()).contains(id))
          return machine + " has never shown the label of " + id + " in " + tracksById.get(id);
      }
      for (TrackState track : tracksById.values()) {
        if (!getLabels(track).equals(getIds(track).stream().sorted().toList()))
          return machine + " shows the labels " + getLabels(track) + " in " + track;
      }
      for (Submission submission : submissions) {
        if (isSaved(submission) && !isShown(submission, tracksById))
          return machine
              + " shows "
              + tracksById.get(submission.request.trackId())
              + " after "
              + submission;
      }
      List<String> twinIds = idsByObject.get(0);
      if (twinIds.stream().noneMatch(this::canBeSeparated)
          && twinIds.stream().map(tracksById::get).distinct().count() > 1)
        return machine + " has not merged " + twinIds;
    }
    return null;
  }

  private static List<String> getIds(TrackState track) {
    List<String> ids = new ArrayList<>(track.attributes().getMergedIds());
    ids.add(track.id());
    return ids;
  }

  private void recordShownLabels(Machine machine) {
    cluster.history.mergeableIds.stream()
        .flatMap(id -> Stream.ofNullable(machine.getProcess().getPicture().get(id)))
        .filter(track -> !track.dropped())
        .flatMap(MergesConverge::listShownLabels)
        .forEach(shownLabelsByMachine.computeIfAbsent(machine, unused -> new HashSet<>())::add);
  }

  private static Stream<String> listShownLabels(TrackState track) {
    return Stream.concat(
        Stream.of(track.attributes().label()),
        track.attributes().getShownConflicts().stream()
            .map(conflict -> Objects.requireNonNullElse(conflict.description().label(), "")));
  }

  /** Each id is reported with itself as its label. */
  private List<String> getLabels(TrackState track) {
    return Stream.concat(listShownLabels(track), listLapsedLabels(track)).sorted().toList();
  }

  /** With a short expiry time, a label lapses between two reports of a sensor that still arrive. */
  private Stream<String> listLapsedLabels(TrackState track) {
    TrackFacts facts = TrackFacts.deriveFacts(track, cluster.settings);
    long lapsedBeforeMillis =
        facts.getLastActiveMillis() - cluster.settings.getSupportTimeoutMillis();
    return facts.sources().stream()
        .flatMap(
            source ->
                source.claims().stream()
                    .filter(claim -> claim.field() == Field.LABEL)
                    .filter(
                        claim -> {
                          long activeMillis =
                              Math.max(claim.statedAtMillis(), source.lastReportAtMillis());
                          return convergingSinceMillis < activeMillis
                              && activeMillis < lapsedBeforeMillis;
                        }))
        .map(claim -> (String) claim.value());
  }

  private boolean isSaved(Submission submission) {
    if (!(submission.result instanceof Result.Saved saved)) return false;
    int generation = Generations.getGeneration(saved.version());
    // A forced recovery of any shard of the object can lose what has moved there.
    return cluster.history.mergeableIds.stream()
        .allMatch(
            id -> cluster.history.isProtected(id, Generations.moveToGeneration(1, generation)));
  }

  private boolean isShown(Submission submission, Map<String, TrackState> tracksById) {
    TrackState track = Objects.requireNonNull(tracksById.get(submission.request.trackId()));
    if (submission.request instanceof Request.Report alert) {
      AlertKind kind = AlertKind.fromCotType(Objects.requireNonNull(alert.description().cotType()));
      return tracksById.values().stream()
          .filter(
              other ->
                  idsByObject.stream()
                      .anyMatch(ids -> ids.containsAll(List.of(other.id(), track.id()))))
          .allMatch(
              other ->
                  other.equals(track)
                      == other.attributes().alerts().stream()
                          .anyMatch(shown -> shown.kind() == kind));
    }
    Request.Merge merge = (Request.Merge) submission.request;
    boolean canBeReplaced =
        submissions.stream()
            .anyMatch(
                other ->
                    other.request instanceof Request.Merge later
                        && later.separates() != merge.separates()
                        && !(other.result instanceof Result.Refused)
                        && other.submittedAtMillis
                            >= submission.submittedAtMillis - (merge.separates() ? 0 : 5_000));
    return canBeReplaced
        || (merge.separates()
            ? track.id().equals(merge.trackId())
            : track.equals(tracksById.get(merge.otherId())));
  }

  private boolean canBeSeparated(String trackId) {
    return submissions.stream()
        .anyMatch(
            submission ->
                submission.request instanceof Request.Merge merge
                    && merge.separates()
                    && merge.trackId().equals(trackId)
                    && !(submission.result instanceof Result.Refused));
  }
}
