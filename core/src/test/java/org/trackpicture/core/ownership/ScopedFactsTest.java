package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.Amendments;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Request;

/** Facts that were stated in another cluster, or for another id. */
class ScopedFactsTest extends SequencedTrack {
  private static final Scope FEDERATE = new Scope("north", "b");

  @Test
  void federatesDropEndsOnlyItsOwnClaims() {
    TrackFacts facts =
        createFacts(createReport(1, Affiliation.FRIEND, null))
            .joinFacts(createFederatedFacts(createReport(2, null, "REMOTE")));
    assertThat(computeView(facts).values().label()).isEqualTo("REMOTE");

    TrackView view = computeView(facts.joinFacts(createFederatedFacts(createDrop(3))));
    assertThat(view.isLive()).isTrue();
    assertThat(view.values().affiliation()).isEqualTo(Affiliation.FRIEND);
    assertThat(view.values().label()).isNull();
  }

  @Test
  void onlyALocalOperatorsDropEndsAFederatesReports() {
    TrackFacts facts = createFederatedFacts(createReport(1));

    assertThat(
            computeView(facts.joinFacts(createFacts(createWithdrawal(2, SENSOR, true)))).isLive())
        .isTrue();
    assertThat(computeView(facts.joinFacts(createFacts(createDrop(2)))).isLive()).isFalse();
  }

  @Test
  void localAmendmentOutranksAFederatesLaterOne() {
    TrackFacts facts =
        createFacts(createReport(1)).joinFacts(createFederatedFacts(createAmendment(3, "REMOTE")));
    assertThat(computeView(facts).decisions().label()).isEqualTo("REMOTE");

    facts = facts.joinFacts(createFacts(createAmendment(2, "LOCAL")));
    assertThat(computeView(facts).decisions().label()).isEqualTo("LOCAL");
  }

  private static TrackView computeView(TrackFacts facts) {
    return TrackView.computeView(facts, SETTINGS);
  }

  private static TrackFacts createFacts(Request request) {
    return RequestFacts.createFacts(request, SETTINGS);
  }

  private static TrackFacts createFederatedFacts(Request request) {
    TrackFacts facts = createFacts(request);
    return new TrackFacts(
        facts.position(),
        facts.sources().stream()
            .map(
                own ->
                    new SourceFacts(FEDERATE, own.source(), own.lastReportAtMillis(), own.claims()))
            .toList(),
        facts.amendments().stream().map(own -> new Amendments(FEDERATE, own.decisions())).toList(),
        facts.drops().stream()
            .map(own -> new Drop(FEDERATE, own.isByOperator(), own.droppedAtMillis(), own.origin()))
            .toList(),
        List.of(),
        List.of());
  }
}
