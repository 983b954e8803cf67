package org.trackpicture.core.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.ingress.Ingress;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Completes the merges and separations of the aliases that this post owns, and merges ids that
 * state one aircraft address. It compares the saved copies of a merge at the alias and at the
 * primary, and submits a step to the one that is behind. A step is harmless to repeat, so the next
 * owner continues without any state of this one.
 */
public final class MergeCoordinator {
  /** A failed step is repeated, and a new owner finds its merges, within this time. */
  private static final long REFRESH_INTERVAL_MILLIS = 2_000;

  /** An automatic merge of two ids starts at most this often. */
  private static final long AUTOMATIC_INTERVAL_MILLIS = 30_000;

  /** The steps of operators' merges and separations are exempt. */
  private static final int MAX_PENDING_COUNT = 1_000;

  /** Gives those steps their own share of an overloaded link. No credential's name has a colon. */
  private static final String OPERATOR_CLIENT_ID = "merges:operators";

  private final ClusterSettings settings;
  private final ClusterView view;
  private final MergeIndex index;
  private final Ingress ingress;
  private final IntPredicate isOwnShard;
  private final Interval refreshInterval = new Interval();

  /** An alias has one step at a time, so that none is decided from an outdated phase. */
  private final Set<String> pendingIds = new HashSet<>();

  /** The pending ids that have changed meanwhile. */
  private final Set<String> changedIds = new HashSet<>();

  /** The ids whose next automatic step waits for room among the pending requests, oldest first. */
  private final Set<String> waitingIds = new LinkedHashSet<>();

  public MergeCoordinator(
      ClusterSettings settings,
      ClusterView view,
      MergeIndex index,
      Ingress ingress,
      IntPredicate isOwnShard) {
    this.settings = settings;
    this.view = view;
    this.index = index;
    this.ingress = ingress;
    this.isOwnShard = isOwnShard;
  }

  /** {@code nowMillis} is monotonic. */
  public void runDueTasks(long nowMillis) {
    if (refreshInterval.isDue(nowMillis, REFRESH_INTERVAL_MILLIS)) {
      index.refreshCandidates();
    }
    List<Request> operatorSteps = new ArrayList<>();
    for (String trackId : index.takeChangedIds()) {
      TrackState track = findOwnTrack(trackId);
      if (track != null && hasOperatorDecision(track)) {
        addNextRequest(track, operatorSteps);
      } else if (track != null) {
        waitingIds.add(trackId);
      }
    }
    submitRequests(OPERATOR_CLIENT_ID, operatorSteps);
    List<Request> requests = new ArrayList<>();
    Iterator<String> waiting = waitingIds.iterator();
    while (waiting.hasNext() && pendingIds.size() < MAX_PENDING_COUNT) {
      addNextRequest(findOwnTrack(waiting.next()), requests);
      waiting.remove();
    }
    submitRequests("", requests);
  }

  private @Nullable TrackState findOwnTrack(String trackId) {
    return isOwnShard.test(settings.shardMap().getShard(trackId)) ? index.findTrack(trackId) : null;
  }

  private static boolean hasOperatorDecision(TrackState track) {
    return track.attributes().getMerges().stream()
        .anyMatch(merge -> merge.aliasId().isEmpty() && !merge.origin().operator().isEmpty());
  }

  private void addNextRequest(@Nullable TrackState track, List<Request> requests) {
    Request request = track == null ? null : findNextRequest(track);
    if (track == null || request == null) {
      return;
    }
    if (pendingIds.add(track.id())) {
      requests.add(request);
    } else {
      changedIds.add(track.id());
    }
  }

  private void submitRequests(String clientId, List<Request> requests) {
    if (!requests.isEmpty()) {
      ingress.submitRequests(
          clientId, Ingress.TIMEOUT_MILLIS, requests, results -> onResults(requests, results));
    }
  }

  /** A merge ends if its primary does not exist or does not accept the alias. */
  private void onResults(List<Request> requests, List<Result> results) {
    for (int position = 0; position < requests.size(); position++) {
      Request request = requests.get(position);
      if (!(request instanceof Request.MergeStep step) || step.merge().aliasId().isEmpty()) {
        onStepDone(request.trackId());
      } else if (results.get(position) instanceof Result.Refused refused
          && refused.reason() == RefusalReason.INVALID
          && refused.findRedirection() == null) {
        String aliasId = step.merge().aliasId();
        MergeState merge = step.merge().moveMerge(step.trackId(), aliasId);
        TrackFacts facts =
            index.findTrack(step.trackId()) == null
                ? expireAlerts(aliasId, merge)
                : TrackFacts.NONE;
        submitRequests(
            OPERATOR_CLIENT_ID,
            List.of(new Request.MergeStep(aliasId, merge.withPhase(Phase.SEPARATED), facts)));
      } else {
        onStepDone(step.merge().aliasId());
      }
    }
  }

  private void onStepDone(String aliasId) {
    pendingIds.remove(aliasId);
    if (changedIds.remove(aliasId)) {
      index.markChanged(aliasId);
    }
  }

  /**
   * Returns what ends the alerts in the tombstone of an alias whose primary has expired, or has let
   * the alias expire without returning its facts. A lasting alert would have prevented either.
   */
  private TrackFacts expireAlerts(String aliasId, MergeState merge) {
    TrackState alias = index.findTrack(aliasId);
    return alias == null || merge.phase() != Phase.MERGED
        ? TrackFacts.NONE
        : TrackFacts.NONE.withEvents(alias.attributes().getEvents()).expireAlerts(Long.MAX_VALUE);
  }

  private @Nullable Request findNextRequest(TrackState track) {
    for (MergeState merge : track.attributes().getMerges()) {
      Request step = merge.aliasId().isEmpty() ? findNextStep(track, merge) : null;
      if (step != null) {
        return step;
      }
    }
    if (canMergeAutomatically(track)) {
      for (String otherId : index.findSmallerTwins(track.id())) {
        TrackState other = index.findTrack(otherId);
        if (other != null && canMergeAutomatically(other) && isSameAircraft(track, other)) {
          return Request.Merge.createAutomatic(track.id(), otherId, view.getClusterTimeMillis());
        }
      }
    }
    return null;
  }

  /** A restoration does that, if it brings further facts of the alias to its former primary. */
  private static boolean isRestartedSeparation(MergeState copy, MergeState merge) {
    return copy.phase() == Phase.SEPARATING && copy.startedAtMillis() > merge.startedAtMillis();
  }

  private @Nullable Request findNextStep(TrackState alias, MergeState merge) {
    TrackState primary = index.findPrimary(merge);
    String primaryId = primary == null ? index.resolveId(merge.primaryId()) : primary.id();
    MergeState copy = MergeIndex.findCopy(primary, alias.id(), merge);
    if (primary != null
        && copy != null
        && !copy.isActive()
        && (copy.startedAtMillis() == merge.startedAtMillis()
            ? merge.phase() != Phase.SEPARATED && copy.includesMerge(merge)
            : isRestartedSeparation(copy, merge))) {
      // Such a primary first fetches the facts of its aliases from its own former primary.
      if (MergedFacts.isSeparating(primary.attributes().facts().explicitFacts())) {
        return null;
      }
      long endMillis = copy.getEndMillis(merge);
      MergeState ended = endMillis == 0 ? merge : merge.withOrigin(new Origin("", endMillis));
      return new Request.MergeStep(
          alias.id(),
          ended.withStart(copy.startedAtMillis(), Phase.SEPARATED),
          copy.phase() == Phase.SEPARATED
              ? expireAlerts(alias.id(), merge)
              : MergedFacts.extractAliasFacts(primary, alias.id(), settings));
    }
    if (copy == null ? merge.phase() != Phase.SEPARATED : !copy.includesMerge(merge)) {
      return MergedFacts.createTransfer(alias, merge, primaryId, settings);
    }
    if (primary != null
        && merge.phase() == Phase.MERGING
        && !MergedFacts.isSeparating(alias.attributes().facts().explicitFacts())) {
      TrackFacts alerts =
          alias.attributes().isAlert()
              ? TrackFacts.NONE.withEvents(
                  MergedFacts.extractAliasFacts(primary, alias.id(), settings).events())
              : TrackFacts.NONE;
      return MergedFacts.coversAlerts(alerts, alias)
          ? new Request.MergeStep(alias.id(), merge.withPhase(Phase.MERGED), alerts)
          : MergedFacts.createTransfer(alias, merge, primaryId, settings);
    }
    // A repeated step renews the retention of the alias's tombstone.
    return merge.phase() == Phase.MERGED
            && settings.getLastExpiryMillis(alias) < view.getClusterTimeMillis()
        ? new Request.MergeStep(alias.id(), merge.withPhase(Phase.MERGED), TrackFacts.NONE)
        : null;
  }

  /**
   * A track that its sensor has ended takes over a live one only to keep an operator's amendment.
   */
  private static boolean canMergeAutomatically(TrackState track) {
    return !track.dropped()
        && (!track.attributes().isWithdrawn() || track.attributes().getLastAmendment() != null)
        && track.attributes().getMerges().stream()
            .noneMatch(
                merge ->
                    merge.phase() == Phase.SEPARATING
                        || (merge.aliasId().isEmpty() && merge.isActive()));
  }

  private boolean isSameAircraft(TrackState alias, TrackState primary) {
    long minStartMillis = view.getClusterTimeMillis() - AUTOMATIC_INTERVAL_MILLIS;
    Attributes first = alias.attributes();
    Attributes second = primary.attributes();
    for (MergeState merge : first.getMerges()) {
      boolean isRecent =
          merge.primaryId().equals(primary.id()) && merge.startedAtMillis() > minStartMillis;
      if (merge.aliasId().isEmpty() && (merge.isSeparatedByOperator() || isRecent)) {
        return false;
      }
    }
    return (first.getShownAffiliation() == second.getShownAffiliation()
            || first.getShownAffiliation() == Affiliation.UNKNOWN
            || second.getShownAffiliation() == Affiliation.UNKNOWN)
        && first.isExercise() == second.isExercise()
        && Kinematics.isReachable(
            alias, Domain.AIR, primary.observation(), second.quality(), settings.precision());
  }
}
