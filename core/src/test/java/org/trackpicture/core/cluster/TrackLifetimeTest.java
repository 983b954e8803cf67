package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

class TrackLifetimeTest {
  @ParameterizedTest
  @CsvSource({"AIR, 0, 30", "LAND, 0, 60", "SEA, 0, 400", "SEA, 5, 30", "SEA, 50, 50"})
  void trackOutlivesItsValidityAndTheExpiryTime(
      Domain domain, int validitySeconds, long expectedSeconds) {
    ClusterSettings settings =
        new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 30_000, 10);
    Attributes attributes =
        new Attributes(domain, Affiliation.UNKNOWN, "", null, null)
            .withQuality(new Quality(Accuracy.NONE, validitySeconds, false));
    TrackState track =
        new TrackState("a", 1, 1, 1, new Observation(0, 0, 0, 0, 0, 0), attributes, false);
    assertThat(settings.isExpired(track, expectedSeconds * 1000)).isFalse();
    assertThat(settings.isExpired(track, expectedSeconds * 1000 + 100)).isTrue();
  }
}
