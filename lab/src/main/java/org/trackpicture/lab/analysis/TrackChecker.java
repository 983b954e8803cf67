package org.trackpicture.lab.analysis;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Generations;
import org.trackpicture.lab.history.IdentityCodes;
import org.trackpicture.lab.history.Limits;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;
import org.trackpicture.lab.history.ViolationKind;

/**
 * Checks one track's results and shown values against each other, and derives its saved versions.
 */
final class TrackChecker {
  private static final Set<Outcome> UNAPPLIED_OUTCOMES =
      EnumSet.of(Outcome.REFUSED, Outcome.REJECTED, Outcome.SUPERSEDED);

  // A report does not replace a position that is this many times as accurate. A finer or unstated
  // accuracy counts as GOOD_ACCURACY_METRES.
  private static final double COARSE_ACCURACY_RATIO = 5;
  private static final double GOOD_ACCURACY_METRES = 10;

  private final CheckContext context;
  private final TrackHistory track;
  private final RoundingRule rounding;
  private final Separations separations;
  private final NavigableMap<Long, SavedUpdate> updatesByVersion = new TreeMap<>();
  private int unchangedVersionCount;

  private TrackChecker(CheckContext context, TrackHistory track) {
    this.context = context;
    this.track = track;
    rounding = new RoundingRule(context.getRun().lab().precision());
    separations = new Separations(context, track, rounding);
  }

  /** Returns the track's saved updates in order of version. */
  static List<SavedUpdate> checkTrack(CheckContext context, TrackHistory track) {
    TrackChecker checker = new TrackChecker(context, track);
    track.updates().forEach(checker::addShownUpdate);
    track.submissions().stream()
        .filter(submission -> submission.outcome() == Outcome.SAVED)
        .forEach(checker::addSavedResult);
    checker.checkSequence();
    checker.checkOrigins();
    track.submissions().forEach(checker::checkResult);
    return List.copyOf(checker.updatesByVersion.values());
  }

  private void addShownUpdate(ShownUpdate shown) {
    SavedUpdate known =
        updatesByVersion.putIfAbsent(
            shown.version(), new SavedUpdate(shown.version(), shown.shownMillis(), shown, null));
    ShownUpdate other = known == null ? null : known.shown();
    if (other != null
        && (!other.hasSameValue(shown)
            || other.epoch() != shown.epoch()
            || other.ownerIndex() != shown.ownerIndex())) {
      addViolation(
          Math.max(shown.shownMillis(), other.shownMillis()),
          ViolationKind.CONFLICTING_VALUES,
          () -> describeUpdate(other) + " and " + describeUpdate(shown));
    }
  }

  private void addSavedResult(Submission result) {
    SavedUpdate known = updatesByVersion.get(result.version());
    ShownUpdate shown = known == null ? null : known.shown();
    Submission other = known == null ? null : known.submission();
    if (shown != null && (shown.dropped() || !showsResult(shown, result))) {
      addViolation(
          result.resultMillis(),
          ViolationKind.CONFLICTING_VALUES,
          () -> describeUpdate(result) + " and " + describeUpdate(shown));
    } else if (other != null) {
      addViolation(
          result.resultMillis(),
          other.observation().equals(result.observation())
              ? ViolationKind.DUPLICATE_UPDATE
              : ViolationKind.CONFLICTING_VALUES,
          () -> describeUpdate(result) + " and " + describeUpdate(other));
    }
    int savedMillis =
        Math.min(
            result.getBoundedSavedMillis(),
            known == null ? Integer.MAX_VALUE : known.savedMillis());
    updatesByVersion.put(
        result.version(), new SavedUpdate(result.version(), savedMillis, shown, result));
  }

  /**
   * A report that was saved without its position must show each value of its identity, unless a
   * later report that was sequenced first states the shown value. All sources state the same
   * identity.
   */
  private boolean showsResult(ShownUpdate shown, Submission result) {
    if (!result.omitsPosition()) {
      return rounding.matches(result, shown.observation());
    }
    return IdentityCodes.findDifferingFields(result.identityCode(), shown.identityCode())
        .allMatch(
            mask ->
                track.submissions().stream()
                    .anyMatch(
                        other ->
                            other.observedMillis() > result.observedMillis()
                                && canPrecede(other, result)
                                && (other.identityCode() & mask) == (shown.identityCode() & mask)));
  }

  private boolean canPrecede(Submission report, Submission saved) {
    return report.outcome().isInDoubt()
        ? report.sentMillis() - context.clockErrorMillis() <= saved.resultMillis()
        : report.version() > 0 && report.version() < saved.version();
  }

  private void checkSequence() {
    SavedUpdate previous = null;
    for (SavedUpdate update : updatesByVersion.values()) {
      if (update.isDrop() && previous != null) {
        checkDrop(previous, update);
      } else if (update.hasKnownPosition()) {
        if (previous != null) {
          checkStep(previous, update);
        }
        previous = update;
      }
    }
  }

  /** The loads request no drop. A version that nobody saw can only have delayed the expiry. */
  private void checkDrop(SavedUpdate previous, SavedUpdate drop) {
    long ageMillis =
        (long) drop.savedMillis() + context.clockErrorMillis() - previous.getObservedMillis();
    if (ageMillis < context.getRun().lab().expiryMillis()
        && !context.aliasTombstones().isAlias(track, drop.version())) {
      addViolation(
          drop.savedMillis(),
          ViolationKind.UNEXPLAINED_DROP,
          () -> describeUpdate(previous) + " precedes " + describeUpdate(drop));
    }
  }

  private void checkStep(SavedUpdate previous, SavedUpdate update) {
    Supplier<String> detail =
        () -> describeUpdate(previous) + " precedes " + describeUpdate(update);
    boolean sameGeneration =
        Generations.getGeneration(previous.version())
            == Generations.getGeneration(update.version());
    if (update.getObservedMillis() < previous.getObservedMillis()) {
      if (!separations.explainsFall(updatesByVersion.headMap(update.version()).values(), update)) {
        addViolation(update.savedMillis(), ViolationKind.OBSERVATION_WENT_BACK, detail);
      }
    } else if (update.getObservedMillis() == previous.getObservedMillis()
        && sameGeneration
        && !changesAttributes(previous, update)
        && !canBeMerge(update)) {
      addViolation(update.savedMillis(), ViolationKind.DUPLICATE_UPDATE, detail);
    }
    if (update.getEpoch() < previous.getEpoch()) {
      addViolation(update.savedMillis(), ViolationKind.STALE_EPOCH_ACCEPTED, detail);
    }
  }

  /** The steps of a merge change nothing that the recorded stream shows. */
  private boolean canBeMerge(SavedUpdate update) {
    return update.submission() == null
        && (separations.claimStep(update.savedMillis())
            || ++unchangedVersionCount
                <= Separations.MERGE_VERSION_COUNT
                    * context.merges().listPossibleAliases(track.id()).count());
  }

  private static boolean changesAttributes(SavedUpdate previous, SavedUpdate update) {
    ShownUpdate previousShown = previous.shown();
    ShownUpdate shown = update.shown();
    return (previousShown != null && shown != null)
        ? previousShown.attributesHash() != shown.attributesHash()
        : (update.getPositionReport() == null
            && previous.getIdentityCode() != update.getIdentityCode());
  }

  /**
   * Every shown observation must be one that a sensor sent and that was neither refused nor
   * superseded.
   */
  private void checkOrigins() {
    List<ShownUpdate> unexplained =
        updatesByVersion.values().stream()
            .filter(update -> update.getPositionReport() == null && !update.isDrop())
            .map(SavedUpdate::shown)
            .filter(Objects::nonNull)
            .toList();
    if (unexplained.isEmpty()) {
      return;
    }
    Map<Integer, List<Submission>> submissionsByTime =
        Stream.concat(Stream.of(track), context.merges().listPossibleAliases(track.id()))
            .flatMap(origin -> origin.submissions().stream())
            .collect(Collectors.groupingBy(Submission::observedMillis));
    for (ShownUpdate shown : unexplained) {
      List<Submission> candidates =
          submissionsByTime.getOrDefault(shown.observedMillis(), List.of()).stream()
              .filter(
                  submission ->
                      !submission.omitsPosition()
                          && rounding.matches(submission, shown.observation()))
              .toList();
      Set<Outcome> outcomes =
          candidates.stream().map(Submission::outcome).collect(Collectors.toSet());
      if (candidates.isEmpty() && context.history().isComplete()) {
        addViolation(
            shown.shownMillis(),
            ViolationKind.UNSUBMITTED_VALUE_SHOWN,
            () -> describeUpdate(shown));
      } else if (!candidates.isEmpty()
          && UNAPPLIED_OUTCOMES.containsAll(outcomes)
          && !(outcomes.contains(Outcome.SUPERSEDED) && followsSeparation(shown))
          // An agent that crashed can have sent the copy that was saved.
          && (context.history().isComplete() || !outcomes.contains(Outcome.SUPERSEDED))) {
        addViolation(
            shown.shownMillis(),
            outcomes.contains(Outcome.SUPERSEDED)
                ? ViolationKind.WRONG_SUPERSEDED_RESULT
                : ViolationKind.REFUSED_REPORT_APPLIED,
            () -> describeUpdate(candidates.get(0)) + " and " + describeUpdate(shown));
      }
    }
  }

  /** A separated id shows its latest report, even if that had not moved the merged track. */
  private boolean followsSeparation(ShownUpdate shown) {
    SavedUpdate first = Objects.requireNonNull(updatesByVersion.get(shown.version()));
    for (SavedUpdate update :
        updatesByVersion.headMap(shown.version(), true).descendingMap().values()) {
      if (update.isDrop()) {
        return context.aliasTombstones().isAlias(track, update.version());
      }
      if (update.hasKnownPosition()) {
        if (update.getObservedMillis() != shown.observedMillis()) {
          return update.getObservedMillis() > shown.observedMillis()
              && separations.explainsFall(List.of(update), first);
        }
        first = update;
      }
    }
    return false;
  }

  private void checkResult(Submission result) {
    if (result.outcome() == Outcome.SUPERSEDED) {
      checkSuperseded(result);
    } else if (result.outcome() == Outcome.SAVED) {
      checkOwnerReachable(result);
    }
    boolean isLate = result.resultMillis() - result.sentMillis() > Limits.RESULT_MILLIS;
    if ((isLate || result.outcome() == Outcome.UNANSWERED)
        && context
            .faults()
            .getOutages(result.postIndex())
            .noneMatch(
                outage ->
                    stopsProcess(outage)
                        && outage.overlaps(
                            result.sentMillis() - context.clockErrorMillis(),
                            (long) result.resultMillis() + context.clockErrorMillis()))) {
      addViolation(
          result.resultMillis(), ViolationKind.MISSING_RESULT, () -> describeUpdate(result));
    }
  }

  private static boolean stopsProcess(Outage outage) {
    return outage.kind() == Outage.Kind.STOPPED || outage.kind() == Outage.Kind.PAUSED;
  }

  /**
   * The named version, or if it is not known a later one, must hold the same or a later
   * observation, a much more accurate one, or a recent one of another source.
   */
  private void checkSuperseded(Submission result) {
    Map.Entry<Long, SavedUpdate> named = updatesByVersion.ceilingEntry(result.version());
    if (named == null
        ? context.history().isComplete() && !context.faults().endsPartitioned()
        : named.getValue().hasKnownPosition()
            && named.getValue().getObservedMillis() < result.observedMillis()
            && !isMuchCoarser(result, named.getValue().getPositionReport())
            && !yieldsToReportingSource(result, named.getValue())) {
      addViolation(
          result.resultMillis(),
          ViolationKind.WRONG_SUPERSEDED_RESULT,
          () ->
              describeUpdate(result)
                  + ", but "
                  + (named == null
                      ? "no client saw that version or a later one"
                      : describeUpdate(named.getValue())));
    }
  }

  /** Another source keeps a track for up to half of its stale time. */
  private boolean yieldsToReportingSource(Submission report, SavedUpdate held) {
    Submission heldReport = held.getPositionReport();
    Domain domain = IdentityCodes.decodeDomain(report.identityCode());
    return context.getRun().objectCount() > 0
        && (heldReport == null || heldReport.sensorIndex() != report.sensorIndex())
        && report.observedMillis() - held.getObservedMillis() < domain.getStaleAfterMillis() / 2;
  }

  private static boolean isMuchCoarser(Submission report, @Nullable Submission held) {
    double heldMetres =
        held != null && held.accuracy().horizontalMetres() > GOOD_ACCURACY_METRES
            ? held.accuracy().horizontalMetres()
            : GOOD_ACCURACY_METRES;
    return report.accuracy().horizontalMetres() >= COARSE_ACCURACY_RATIO * heldMetres;
  }

  /** An owner that was lost from the report's submission to its result cannot have saved it. */
  private void checkOwnerReachable(Submission result) {
    for (Outage outage : context.faults().getOutages()) {
      boolean concernsResult =
          outage.postIndex() == result.ownerIndex()
              || (outage.postIndex() == result.postIndex()
                  && outage.kind() == Outage.Kind.ISOLATED);
      if (concernsResult
          && outage.kind().losesPost()
          && outage.covers(
              result.sentMillis() - context.clockErrorMillis(),
              result.resultMillis() + context.clockErrorMillis())) {
        addViolation(
            result.resultMillis(),
            ViolationKind.SAVED_BY_UNREACHABLE_OWNER,
            () -> describeUpdate(result) + " during '" + outage.fault() + "'");
      }
    }
  }

  private String describeUpdate(SavedUpdate update) {
    return update.shown() != null
        ? describeUpdate(update.shown())
        : describeUpdate(Objects.requireNonNull(update.submission()));
  }

  private String describeUpdate(ShownUpdate shown) {
    String value =
        shown.dropped()
            ? "dropped"
            : "epoch "
                + shown.epoch()
                + ", owner "
                + context.getPostName(shown.ownerIndex())
                + ", observed at "
                + shown.observedMillis()
                + " ms, value "
                + shown.observation()
                + "/"
                + Integer.toHexString(shown.attributesHash());
    return "version "
        + shown.version()
        + " ["
        + value
        + "] shown at "
        + context.getPostName(shown.postIndex())
        + " at "
        + shown.shownMillis()
        + " ms";
  }

  private String describeUpdate(Submission result) {
    return "report [observed at "
        + result.observedMillis()
        + " ms, value "
        + result.observation()
        + "] sent to "
        + context.getPostName(result.postIndex())
        + " at "
        + result.sentMillis()
        + " ms, "
        + result.outcome()
        + " at "
        + result.resultMillis()
        + " ms"
        + (result.version() == 0
            ? ""
            : " as version "
                + result.version()
                + " of epoch "
                + result.epoch()
                + ", owner "
                + context.getPostName(result.ownerIndex()));
  }

  private void addViolation(int atMillis, ViolationKind kind, Supplier<String> detail) {
    context
        .violations()
        .addViolation(
            atMillis, kind, () -> track.id() + " (shard " + track.shard() + "): " + detail.get());
  }
}
