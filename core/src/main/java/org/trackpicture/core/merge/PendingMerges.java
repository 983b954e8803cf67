package org.trackpicture.core.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeChecks;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Withholds the result of an operator's merge or separation, which the alias's owner has saved,
 * until the post's picture shows whether the primary has accepted it.
 */
final class PendingMerges {
  private record Pending(
      Request.Merge request, Result.Saved saved, long deadlineMillis, Consumer<Result> onResult) {}

  private final ClusterSettings settings;
  private final MergeIndex index;
  private List<Pending> pendingMerges = new ArrayList<>();

  PendingMerges(ClusterSettings settings, MergeIndex index) {
    this.settings = settings;
    this.index = index;
  }

  /** Returns the refusal that the picture predicts for {@code request}, or null. */
  Result.@Nullable Refused checkMerge(Request.Merge request) {
    TrackState primary = index.findTrack(index.resolveId(request.otherId()));
    TrackState alias = index.findTrack(index.resolveId(request.trackId()));
    String detail = null;
    if (primary == null || (primary.dropped() && primary.attributes().findPrimaryId() == null)) {
      detail = "the picture has no track " + request.otherId();
    } else if (alias != null && !alias.dropped() && !alias.id().equals(primary.id())) {
      boolean isReversed = alias.id().compareTo(primary.id()) < 0;
      detail = findObstacle(isReversed ? primary : alias, isReversed ? alias : primary, request);
    }
    return detail == null ? null : new Result.Refused(RefusalReason.INVALID, detail);
  }

  private @Nullable String findObstacle(
      TrackState alias, TrackState primary, Request.Merge request) {
    MergeState merge =
        new MergeState(
            primary.id(),
            request.origin().decidedAtMillis(),
            MergeState.Phase.MERGING,
            request.origin(),
            false);
    return MergeChecks.findObstacle(
        TrackFacts.deriveFacts(primary, settings),
        MergedFacts.createTransfer(alias, merge, primary.id(), settings),
        settings);
  }

  /** Calls {@code onResult} by the monotonic {@code deadlineMillis}. */
  void awaitAcceptance(
      Request.Merge request, Result.Saved saved, long deadlineMillis, Consumer<Result> onResult) {
    pendingMerges.add(new Pending(request, saved, deadlineMillis, onResult));
  }

  void runDueTasks(long nowMillis) {
    if (pendingMerges.isEmpty()) {
      return;
    }
    List<Pending> checked = pendingMerges;
    pendingMerges = new ArrayList<>();
    for (Pending pending : checked) {
      Result result = findResult(pending);
      if (result == null && nowMillis < pending.deadlineMillis()) {
        pendingMerges.add(pending);
      } else {
        pending.onResult().accept(Objects.requireNonNullElseGet(result, Result.Unknown::new));
      }
    }
  }

  /** Until it learns of a separation, the primary applies its decisions to the alias too. */
  private boolean awaitsPrimary(TrackState alias, MergeState merge) {
    if (!merge.aliasId().isEmpty() || merge.phase() != MergeState.Phase.SEPARATING) {
      return false;
    }
    MergeState copy = MergeIndex.findCopy(index.findPrimary(merge), alias.id(), merge);
    return copy == null || copy.isActive() || copy.startedAtMillis() < merge.startedAtMillis();
  }

  private @Nullable Result findResult(Pending pending) {
    Request.Merge request = pending.request();
    TrackState alias = index.findTrack(request.trackId());
    if (alias == null || alias.version() < pending.saved().version()) {
      return null;
    }
    if (request.separates()) {
      return alias.attributes().getMerges().stream().anyMatch(own -> awaitsPrimary(alias, own))
          ? null
          : pending.saved();
    }
    MergeState merge =
        alias.attributes().getMerges().stream()
            .filter(own -> own.aliasId().isEmpty() && own.primaryId().equals(request.otherId()))
            .findAny()
            .orElse(null);
    if (merge == null) {
      return null;
    }
    MergeState copy = MergeIndex.findCopy(index.findPrimary(merge), alias.id(), merge);
    if (merge.phase() == MergeState.Phase.MERGED
        || (copy != null && copy.startedAtMillis() == merge.startedAtMillis())
        || merge.origin().isAfter(request.origin())) {
      return pending.saved();
    }
    return merge.isActive()
        ? null
        : Objects.requireNonNullElse(
            checkMerge(request),
            new Result.Refused(
                RefusalReason.INVALID,
                "track_id "
                    + request.otherId()
                    + " has changed, and has not accepted "
                    + alias.id()));
  }
}
