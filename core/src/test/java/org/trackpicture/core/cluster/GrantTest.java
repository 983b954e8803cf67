package org.trackpicture.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

class GrantTest {
  private static ByteWriter writeNumbers(int... numbers) {
    ByteWriter writer = new ByteWriter();
    IntStream.of(numbers).forEach(writer::writeUnsigned);
    return writer;
  }

  private static Grant decodeGrant(ByteWriter writer) {
    ByteReader reader = new ByteReader(writer.toByteArray());
    Grant grant = Grant.readFrom(reader);
    assertThat(reader.hasRemaining()).isFalse();
    return grant;
  }

  @Test
  void groupOfShardZeroIsDecodedUnchanged() {
    Grant grant =
        new Grant(
            0,
            1,
            new Incarnation(0, 5),
            List.of(new Incarnation(2, 6), new Incarnation(1, 7)),
            0,
            Grant.Reason.BOOTSTRAP);
    ByteWriter writer = new ByteWriter();
    grant.writeTo(writer);
    assertThat(decodeGrant(writer)).isEqualTo(grant);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pairOfAnEarlierFormatNamesThePostsOfItsPredecessors(boolean isFormat3) {
    // The shard, the epoch, the owner, the standby and the generation.
    ByteWriter writer = writeNumbers(3, 9, 1, 50, 2, 60, 4);
    if (isFormat3) {
      writer.writeByte(0x7F).writeUnsigned(2);
    }
    writer.writeEnum(Grant.Reason.TAKEOVER);
    IntStream.of(2, 8, 5, 40, 1, 50, 7, 6, 30, 5, 40).forEach(writer::writeUnsigned);

    Grant grant = decodeGrant(writer);

    assertThat(grant)
        .isEqualTo(
            new Grant(
                3,
                9,
                new Incarnation(1, 50),
                List.of(new Incarnation(2, 60)),
                4,
                Grant.Reason.TAKEOVER,
                isFormat3 ? 2 : 0,
                ClusterVersions.FIRST,
                false,
                new Grant.FormerHolders(7, List.of(1, 5, 6))));
    ByteWriter rewritten = new ByteWriter();
    grant.writeTo(rewritten);
    assertThat(decodeGrant(rewritten)).isEqualTo(grant);
  }
}
