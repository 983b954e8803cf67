package org.trackpicture.core.track;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

class TrackFormatTest {
  private static final TrackState TRACK =
      new TrackState(
          "kestrel/Ø",
          (3L << 40) + 1,
          2,
          5,
          new Observation(18_000_000_000L, -900_000, 1_800_000, -1, 0, Observation.UNKNOWN),
          new Attributes(Domain.SEA, Affiliation.NEUTRAL, "", Affiliation.HOSTILE, "<b>")
              .withUnconfirmed()
              .withEarlierExpiry(10),
          true);

  @Test
  void trackRoundTripsAndEveryTruncationIsRejected() {
    ByteWriter writer = new ByteWriter();
    TRACK.writeTo(writer);
    byte[] bytes = writer.toByteArray();
    assertThat(TrackState.readFrom(new ByteReader(bytes))).isEqualTo(TRACK);
    for (int length = 0; length < bytes.length; length++) {
      ByteReader reader = new ByteReader(Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> TrackState.readFrom(reader))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void roundingKeepsUnknownValuesAndWrapsTheCourse() {
    assertThat(
            Precision.STANDARD.roundObservation(1_999, 54.30004, -18.60006, Double.NaN, 0, 359.7))
        .isEqualTo(new Observation(19, 543_000, -186_001, Observation.UNKNOWN, 0, 0));
  }

  @Test
  void idsWithAHomePrefixGoToThatPostAndOthersToThePool() {
    ShardMap shardMap = new ShardMap(List.of("kestrel", "merlin"), 2, 16);
    assertThat(shardMap.getHomeName(shardMap.getShard("kestrel/4711"))).isEqualTo("kestrel");
    assertThat(shardMap.getHomeName(shardMap.getShard("merlin/a/b"))).isEqualTo("merlin");
    assertThat(shardMap.getHomeName(shardMap.getShard("osprey/1"))).isNull();
    assertThat(shardMap.getHomeName(shardMap.getShard("kestrel"))).isNull();
  }
}
