package org.trackpicture.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;

class LocalAdmissionTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 1_800_000, 1000);

  private final LocalAdmission admission = new LocalAdmission(SETTINGS, 100_000);

  /** The count of a relocation's reports is part of the state that the capacity bounds. */
  @ParameterizedTest
  @CsvSource({"10, true", "1000, false"})
  void forgetsItsStateOnlyAtItsCapacity(int otherIdCount, boolean isRelocated) {
    TrackFacts held = RequestFacts.createFacts(createReport("a", 9, 54), SETTINGS);
    admitReport(createReport("a", 3, 58), held);
    admitReport(createReport("a", 2, 58), held);
    for (int index = 0; index < otherIdCount; index++) {
      admitReport(createReport("t" + index, 0, 54), TrackFacts.NONE);
    }

    assertThat(admitReport(createReport("a", 1, 58), held)).isEqualTo(isRelocated);
  }

  private boolean admitReport(Request report, TrackFacts held) {
    return admission.admitRequest(
            report, TrackVersions.createState(report.trackId(), held, SETTINGS), held, NOW_MILLIS)
        != null;
  }

  private static Request createReport(String trackId, int ageSeconds, double latitude) {
    return new Request.Report(
        trackId,
        SETTINGS
            .precision()
            .roundObservation(NOW_MILLIS - ageSeconds * 1_000L, latitude, 18, 0, 0, 0),
        Domain.LAND,
        null,
        null);
  }
}
