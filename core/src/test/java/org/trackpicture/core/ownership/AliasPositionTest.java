package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Request;

/** Release 0.4.0 cannot read the position of an alias. */
class AliasPositionTest extends SequencedTrack {
  @ParameterizedTest
  @CsvSource({"7, false", "8, true"})
  void mergeHasTheAliasPositionOnlyFromVersion8(int clusterVersion, boolean hasPosition) {
    getSequencer().setEpoch(1, clusterVersion);
    submitRequest(createReport(1));
    Position position = getFacts().position();
    MergeState merge =
        new MergeState(
            ID + "z",
            "",
            toMillis(2),
            MergeState.Phase.MERGING,
            createOrigin(2),
            false,
            null,
            position);

    submitRequest(new Request.MergeStep(ID, merge, TrackFacts.NONE.withPosition(position)));

    assertThat(getFacts().merges())
        .singleElement()
        .matches(held -> (held.aliasPosition() != null) == hasPosition);
  }
}
