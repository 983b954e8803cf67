package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Splits every short sequence of requests between two owners, as a forced recovery does, and
 * compares the merge of their states with the state of one owner that has saved all of them.
 */
class MergedHistoriesTest {
  private enum Step {
    POSITION,
    FRIEND,
    HOSTILE_FROM_OTHER_SOURCE,
    ALERT,
    ALERT_WITHOUT_FIX,
    WITHDRAWAL,
    DROP,
    AMENDMENT,
    CORRECTION
  }

  private record Outcome(
      List<Step> common,
      List<Step> first,
      List<Step> second,
      boolean restoresFirst,
      TrackState expected,
      TrackState merged,
      TrackFacts mergedFacts) {
    boolean differsWhileLive(Function<TrackState, Object> getValue) {
      return !expected.dropped()
          && !merged.dropped()
          && !Objects.equals(getValue.apply(expected), getValue.apply(merged));
    }

    long countSteps(Step step) {
      return Stream.of(common, first, second).flatMap(List::stream).filter(step::equals).count();
    }

    @Override
    public String toString() {
      return common + " " + first + " " + second + (restoresFirst ? " first" : " second");
    }
  }

  private static final int MAX_STEP_COUNT = 5;
  private static final List<Outcome> OUTCOMES = mergeAllHistories();

  @Test
  void liveTrackIsKept() {
    assertNoOutcome(outcome -> !outcome.expected.dropped() && outcome.merged.dropped());
  }

  /** No drop reverses a later amendment. */
  @Test
  void droppedTrackStaysDropped() {
    assertNoOutcome(
        outcome ->
            outcome.expected.dropped()
                && !outcome.merged.dropped()
                && !(outcome.first.contains(Step.DROP)
                    && outcome.second.equals(List.of(Step.AMENDMENT, Step.WITHDRAWAL))));
  }

  @Test
  void alertIsKept() {
    assertNoOutcome(
        outcome ->
            SequencedTrack.hasAlert(outcome.expected) && !SequencedTrack.hasAlert(outcome.merged));
  }

  @Test
  void restoredDropEndsAnAlertDespiteALaterReport() {
    assertNoOutcome(
        outcome ->
            !SequencedTrack.hasAlert(outcome.expected) && SequencedTrack.hasAlert(outcome.merged));
  }

  @Test
  void trackWithOwnReportsOutlastsItsAlert() {
    assertNoOutcome(
        outcome ->
            SequencedTrack.hasAlert(outcome.expected)
                && hasReports(TrackFacts.deriveFacts(outcome.expected, SequencedTrack.SETTINGS))
                && !hasReports(outcome.mergedFacts));
  }

  /** Which of two sources is the reporting source depends on the history. */
  @Test
  void positionIsTheLatest() {
    assertNoOutcome(
        outcome ->
            outcome.differsWhileLive(TrackState::observation)
                && !(outcome.countSteps(Step.HOSTILE_FROM_OTHER_SOURCE) > 0
                    && outcome.differsWhileLive(state -> state.attributes().source())));
  }

  @Test
  void staleMarkIsTheLatest() {
    assertNoOutcome(outcome -> outcome.differsWhileLive(state -> state.attributes().isWithdrawn()));
  }

  @Test
  void amendmentIsTheLatest() {
    assertNoOutcome(
        outcome -> outcome.differsWhileLive(state -> state.attributes().operatorLabel()));
  }

  @Test
  void trackThatWasNeverDroppedDoesNotBecomeUnknown() {
    assertNoOutcome(
        outcome ->
            outcome.countSteps(Step.DROP) == 0
                && outcome.differsWhileLive(
                    state -> state.attributes().affiliation() == Affiliation.UNKNOWN));
  }

  private static boolean hasReports(TrackFacts facts) {
    return facts.getLastReportMillis() > facts.getDroppedAtMillis(Scope.OWN);
  }

  private static void assertNoOutcome(Predicate<Outcome> isWrong) {
    assertThat(OUTCOMES).hasSizeGreaterThan(50_000);
    assertThat(OUTCOMES.stream().filter(isWrong).limit(10)).isEmpty();
  }

  private static List<Outcome> mergeAllHistories() {
    List<Outcome> outcomes = new ArrayList<>();
    List<List<Step>> sequences = new ArrayList<>(List.of(List.of()));
    for (Step step : Step.values()) {
      sequences.add(List.of(step));
      for (Step next : Step.values()) {
        sequences.add(List.of(step, next));
      }
    }
    for (List<Step> common : sequences) {
      if (!common.isEmpty() && List.of(Step.POSITION, Step.ALERT).contains(common.get(0))) {
        for (List<Step> first : sequences) {
          TrackState ofFirst = saveSteps(List.of(common, first));
          if (ofFirst != null) {
            sequences.stream()
                .filter(second -> common.size() + first.size() + second.size() <= MAX_STEP_COUNT)
                .forEach(second -> mergeHistories(common, first, ofFirst, second, outcomes));
          }
        }
      }
    }
    return outcomes;
  }

  private static void mergeHistories(
      List<Step> common,
      List<Step> first,
      TrackState ofFirst,
      List<Step> second,
      List<Outcome> outcomes) {
    TrackState ofSecond = saveSteps(List.of(common, List.of(), second));
    TrackState expected = saveSteps(List.of(common, first, second));
    if (ofSecond == null || expected == null) {
      return;
    }
    for (boolean restoresFirst : List.of(true, false)) {
      SequencedTrack track = new SequencedTrack();
      track.recoverFromReplica(restoresFirst ? ofSecond : ofFirst);
      Request restoration = new Request.Restoration(restoresFirst ? ofFirst : ofSecond);
      track.submitRequest(restoration);
      Outcome outcome =
          new Outcome(
              common, first, second, restoresFirst, expected, track.getState(), track.getFacts());
      assertThat(track.submitRequest(restoration))
          .as(outcome::toString)
          .isInstanceOf(Result.Superseded.class);
      outcomes.add(outcome);
    }
  }

  /** Returns null unless every step is saved. A step's time depends only on its indexes. */
  private static TrackState saveSteps(List<List<Step>> phases) {
    SequencedTrack track = new SequencedTrack();
    for (int phase = 0; phase < phases.size(); phase++) {
      int seconds = phase * 20;
      for (Step step : phases.get(phase)) {
        if (!(track.submitRequest(createRequest(track, step, seconds)) instanceof Result.Saved)) {
          return null;
        }
        seconds += 10;
      }
    }
    return track.getState();
  }

  private static Request createRequest(SequencedTrack track, Step step, int seconds) {
    return switch (step) {
      case POSITION ->
          track.createReport(seconds, SequencedTrack.SENSOR, Description.NONE, Quality.NONE);
      case FRIEND -> track.createReport(seconds, Affiliation.FRIEND, null);
      case HOSTILE_FROM_OTHER_SOURCE ->
          track.createReportWithCourse(
              seconds, "other", new Description(null, Affiliation.HOSTILE, "BANDIT", null));
      case ALERT -> track.createAlert(seconds, SequencedTrack.SENSOR);
      case ALERT_WITHOUT_FIX ->
          moveReport(track.createAlert(seconds, SequencedTrack.SENSOR), seconds, 0, 0);
      case WITHDRAWAL -> track.createWithdrawal(seconds, SequencedTrack.SENSOR, false);
      case DROP ->
          new Request.Drop(SequencedTrack.ID, seconds, SequencedTrack.createOrigin(seconds));
      case AMENDMENT ->
          new Request.Amendment(
              SequencedTrack.ID,
              seconds,
              SequencedTrack.createOrigin(seconds),
              false,
              null,
              true,
              "L" + seconds);
      case CORRECTION ->
          new Request.ManualEntry(
              seconds,
              SequencedTrack.createOrigin(seconds),
              0,
              moveReport(track.createEntry(seconds).report(), 0, 54, 18 + seconds / 1_000.0));
    };
  }

  private static Request.Report moveReport(
      Request.Report report, int seconds, double latitude, double longitude) {
    return new Request.Report(
        report.trackId(),
        Precision.STANDARD.roundObservation(
            SequencedTrack.toMillis(seconds),
            latitude,
            longitude,
            Double.NaN,
            Double.NaN,
            Double.NaN),
        report.source(),
        report.description(),
        report.quality());
  }
}
