package org.trackpicture.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.OutputBuffer;

class TrackDetailsJsonTest {
  @Test
  void alertHasItsOwnTime() {
    OutputBuffer output = new OutputBuffer();
    TrackDetailsJson.writeMembers(
        FakePost.joinRequests(
            null, FakePost.createAlert(FakePost.createTrack("a", 1, 0, false), "device", 1234)),
        FakePost.SETTINGS.precision(),
        List.of(),
        Integer.MAX_VALUE,
        output);
    ByteBuf bytes = output.copyToByteBuf();
    assertThat(bytes.toString(UTF_8)).contains("\"alerted_at\":1234");
    bytes.release();
  }
}
