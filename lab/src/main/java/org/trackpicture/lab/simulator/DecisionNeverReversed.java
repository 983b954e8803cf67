package org.trackpicture.lab.simulator;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.track.Decisions;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.TrackState;

/**
 * No post replaces an operator's decision with an earlier one or with none, before the track can
 * expire. That holds for each id of a merged track, which shows the latest value that one of its
 * ids still has.
 */
final class DecisionNeverReversed implements Invariant {
  /** The decision about one field. A null {@code value} is a clearing. */
  private record Decision(@Nullable Object value, Origin origin) {}

  private static final Decision NONE = new Decision(null, Origin.NONE);
  private static final Comparator<Decision> TIME_ORDER = Comparator.comparing(Decision::origin);
  private static final List<Function<Decisions, Decision>> FIELDS =
      List.of(
          decisions -> new Decision(decisions.affiliation(), decisions.affiliationOrigin()),
          decisions -> new Decision(decisions.label(), decisions.labelOrigin()));

  private final SavedHistory history;

  DecisionNeverReversed(SavedHistory history) {
    this.history = history;
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (previous != null
        && !track.dropped()
        && FIELDS.stream().anyMatch(field -> isReversed(field, previous, track))
        && !history.canBeExpired(previous.observation().time())) {
      throw createViolation(process + " shows " + track + " after " + previous);
    }
  }

  private static boolean isReversed(
      Function<Decisions, Decision> field, TrackState previous, TrackState track) {
    Decision shown = field.apply(track.attributes().decisions());
    if (!field.apply(previous.attributes().decisions()).origin().isAfter(shown.origin()))
      return false;
    if (previous.attributes().getMerges().isEmpty() && track.attributes().getMerges().isEmpty())
      return true;
    TrackMembers before = TrackMembers.fromVersion(previous);
    TrackMembers after = TrackMembers.fromVersion(track);
    Decision expected = NONE;
    for (String trackId : after.pathsById().keySet()) {
      Decision decision = findDecision(field, track, after, trackId);
      if (before.isKeptIn(trackId, after)
          && findDecision(field, previous, before, trackId).origin().isAfter(decision.origin()))
        return true;
      if (decision.value() != null && TIME_ORDER.compare(decision, expected) > 0)
        expected = decision;
    }
    return !Objects.equals(shown.value(), expected.value());
  }

  /** An operator's decision also concerns the aliases that its id had then, unlike an owner's. */
  private static Decision findDecision(
      Function<Decisions, Decision> field, TrackState track, TrackMembers members, String trackId) {
    Decision latest = NONE;
    for (Amendments amendments : track.attributes().facts().explicitFacts().amendments()) {
      String decidedId = amendments.scope().trackId();
      Decision decision = field.apply(amendments.decisions());
      boolean isShared =
          !decision.origin().operator().isEmpty()
              && decision.origin().decidedAtMillis()
                  >= members.getMergedAtMillis(trackId, decidedId);
      if ((decidedId.equals(trackId) || isShared) && TIME_ORDER.compare(decision, latest) > 0)
        latest = decision;
    }
    return latest;
  }
}
