package org.trackpicture.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.ClockLeads;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergeState.Phase;
import org.trackpicture.core.facts.StoredFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.host.ManualClock;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RefusalReason;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * The id b was merged into a from 10 s to 20 s. An amendment of a is saved as version 2 at 60 s.
 */
class LateDecisionsTest {
  private static final long DEADLINE_MILLIS = 4_500;
  private static final Result SAVED = new Result.Saved(2, 1, 1, 60_000);

  private final Map<String, TrackState> tracks = new HashMap<>();
  private final LateDecisions decisions =
      new LateDecisions(
          new MergeIndex(new ManualClock(), () -> 0, null, tracks::get),
          new ClockLeads(Precision.STANDARD));
  private final List<Request> copies = new ArrayList<>();
  private final List<Result> results = new ArrayList<>();

  @Test
  void resultWaitsForAPictureWithItsVersion() {
    showMerge(1, Phase.MERGED);
    completeAmendment(15_000, 0, SAVED);
    assertThat(results).isEmpty();

    showMerge(2, Phase.SEPARATED);
    decisions.runDueTasks(1);

    assertThat(copies).extracting(Request::trackId).containsExactly("b");
    assertThat(results).containsExactly(SAVED);
  }

  @Test
  void resultIsUnknownIfThePictureLagsUntilTheDeadline() {
    showMerge(1, Phase.MERGED);
    completeAmendment(15_000, 0, SAVED);

    decisions.runDueTasks(DEADLINE_MILLIS);

    assertThat(copies).isEmpty();
    assertThat(results).singleElement().isInstanceOf(Result.Unknown.class);
  }

  @Test
  void resultIsUnknownIfACopyIsRefusedForNow() {
    showMerge(2, Phase.SEPARATED);

    completeAmendment(15_000, 0, new Result.Refused(RefusalReason.OVERLOADED, "full"));

    assertThat(results).singleElement().isInstanceOf(Result.Unknown.class);
  }

  @Test
  void decisionThatCanHaveFollowedTheSeparationIsNotCopied() {
    showMerge(2, Phase.SEPARATED);

    completeAmendment(15_000, 6_000, SAVED);

    assertThat(copies).isEmpty();
    assertThat(results).containsExactly(SAVED);
  }

  private void completeAmendment(long decidedAtMillis, long uncertaintyMillis, Result copyResult) {
    Origin origin = new Origin("watch", decidedAtMillis);
    decisions.completeRequests(
        List.of(new Request.Amendment("a", 7, origin, uncertaintyMillis, false, null, true, "X")),
        List.of(SAVED),
        DEADLINE_MILLIS,
        (requests, onResults) -> {
          copies.addAll(requests);
          onResults.accept(List.of(copyResult));
        },
        results::addAll);
    decisions.runDueTasks(0);
  }

  private void showMerge(long version, Phase phase) {
    Origin origin = phase == Phase.MERGED ? Origin.NONE : new Origin("watch", 20_000);
    for (String trackId : List.of("a", "b")) {
      MergeState merge = new MergeState("a", 10_000, phase, origin, false).moveMerge("b", trackId);
      Attributes attributes =
          Attributes.NONE.withFacts(StoredFacts.of(TrackFacts.NONE.joinMerge(merge), 0));
      tracks.put(
          trackId,
          new TrackState(
              trackId, version, 1, 1, new Observation(0, 0, 0, 0, 0, 0), attributes, false));
    }
  }
}
