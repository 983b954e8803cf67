package org.trackpicture.server.feed;

import java.util.Collections;
import java.util.List;
import org.trackpicture.core.wire.RecordCodec;

/** Runs the histories of its superclass with a restart of the feed before each block. */
class AsterixRestartTest extends AsterixIdentityTest {
  @Override
  AsterixDecoder selectNextDecoder(AsterixDecoder previous) {
    AsterixDecoder restarted =
        new AsterixDecoder(RadarSite.parseTable(List.of("25:12=45,22.5,100")));
    restarted.restoreState(RecordCodec.encode(previous.copyState(1)));
    return restarted;
  }

  /** A restarted feed raises a continuing signal once more. */
  @Override
  List<String> listExpectedAlertIds(String trackId, int signalRecordCount) {
    return Collections.nCopies(signalRecordCount, trackId);
  }
}
