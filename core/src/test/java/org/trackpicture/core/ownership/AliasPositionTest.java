package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.wire.ByteWriter;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyGetsEachPositionOfAnAliasInAFewBytes(boolean changesFactsFirst) {
    String aliasId = ID + "z";
    String source = Scope.qualifySource("radar", aliasId);
    submitRequest(createReport(1));
    MergeState merge =
        new MergeState(
            aliasId, "", toMillis(2), MergeState.Phase.MERGED, createOrigin(2), false, null);
    submitRequest(new Request.MergeStep(ID, merge, TrackFacts.NONE));
    for (int seconds = 3; seconds < 10; seconds++) {
      submitRequest(createReport(seconds));
      if (changesFactsFirst) {
        submitRequest(createCoarseReport(seconds + 0.2, null).moveTo(ID, "other"));
      }
      Request.Report report = createCoarseReport(seconds + 0.5, null).moveTo(ID, source);
      submitRequest(report);
      List<ShardRecord> records = replicateBatch().records();
      if (seconds > 5) {
        assertThat(ShardRecords.writeRecords(records, new ByteWriter()).toByteArray())
            .hasSizeLessThan(changesFactsFirst ? 70 : 40);
        assertThat(getStandbyFacts()).isEqualTo(getFacts());
        assertThat(getFacts().merges().get(0).aliasPosition().observation())
            .isEqualTo(report.observation());
      }
    }
  }
}
