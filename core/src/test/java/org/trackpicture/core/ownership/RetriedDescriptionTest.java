package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

class RetriedDescriptionTest extends SequencedTrack {
  private final RecentUpdates updates = new RecentUpdates(0);
  private long monotonicMillis;

  @Test
  void copyOfADropLearnsThatItsTrackIsLive() {
    Request drop = createDrop(10);
    sequenceBatch(1, createReport(1), createAlert(20, SENSOR), drop);

    assertThat(findResults(1, drop).get(drop).omitsPosition()).isTrue();
  }

  @Test
  void copyIsNotCreditedWithAVersionThatOnlyInheritsItsDescription() {
    Request report = createCoarseReport(2, Affiliation.HOSTILE);
    sequenceBatch(1, createReport(1), report);
    sequenceBatch(2, createName(3, "NAME"), report);

    assertThat(findResults(1, report).get(report).version()).isEqualTo(2);
    assertThat(findResults(2, report)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"position", "description", "alert"})
  void copyIsNotCreditedAfterItsOwnVersionWasEvicted(String kind) {
    Request report =
        switch (kind) {
          case "position" -> createReport(2);
          case "description" -> createCoarseReport(2, Affiliation.HOSTILE);
          default -> createAlert(2, SENSOR);
        };
    sequenceBatch(1, createReport(1), report);
    assertThat(findResults(1, report).get(report).version()).isEqualTo(2);
    monotonicMillis += 60_000;
    sequenceBatch(2, createName(3, "NAME"), report);

    assertThat(getState().version()).isEqualTo(3);
    assertThat(findResults(2, report)).isEmpty();
  }

  private void sequenceBatch(int tag, Request... requests) {
    List.of(requests).forEach(this::submitRequest);
    List<TrackState> replacedStates = getSequencer().getReplacedStates();
    updates.addBatch(getSequencer().takeBatch(), replacedStates, List.of(tag), monotonicMillis);
  }

  private Map<Request, Result.Saved> findResults(int tag, Request request) {
    return updates.findResults(
        new ShardRequests(0, List.of(request), tag, true), Precision.STANDARD);
  }
}
