package org.trackpicture.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.NOW_MILLIS;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.core.post.PostStatus.State;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.storage.SnapshotFile;

class OutageLogTest {
  @Test
  void endedAndOpenOutagesOutlastARestart(@TempDir Path directory) throws Exception {
    OutageLog log = new OutageLog();
    SnapshotFile file = log.openFile(directory);
    try (FakePost post = new FakePost()) {
      long sinceMillis = NOW_MILLIS - 4_000;
      for (State state :
          new State[] {State.RECOVERING, State.CUT_OFF, State.CONNECTED, State.CUT_OFF}) {
        post.state = state;
        post.stateSinceMillis = sinceMillis;
        log.addStatus(post.getStatus());
        log.addStatus(post.getStatus());
        sinceMillis += 1_000;
      }
    }
    file.close();

    OutageLog restarted = new OutageLog();
    restarted.openFile(directory).close();

    assertThat(
            LongStream.of(-3_500, -2_500, -1_500, -500, 1_000)
                .mapToObj(offsetMillis -> restarted.containsTime(NOW_MILLIS + offsetMillis)))
        .containsExactly(false, true, false, true, false);
  }
}
