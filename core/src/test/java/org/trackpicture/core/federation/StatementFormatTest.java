package org.trackpicture.core.federation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/** Release 0.4.0 has written the expected bytes. */
class StatementFormatTest {
  private static final Drop DROP =
      new Drop(new Scope("north", ""), false, 1_000, new Origin("watch", 900));

  @Test
  void dropWithoutImportedMergesHasTheReleasedBytes() {
    assertThat(formatRecord(DROP)).isEqualTo("0d0101056e6f727468d40f0301057761746368c701");
  }

  @Test
  void statementWithoutLinksHasTheReleasedBytes() {
    Statement statement =
        new Statement(true, true, false, Description.ofLabel("A"), TrackFacts.NONE.joinDrop(DROP));

    assertThat(formatRecord(statement))
        .isEqualTo("1b010104014108150d0101056e6f727468d40f0301057761746368c701");
  }

  private static String formatRecord(Record value) {
    return HexFormat.of().formatHex(ByteWriter.encode(writer -> PackedCodec.write(value, writer)));
  }
}
