package org.trackpicture.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Alert;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.RequestTimes;
import org.trackpicture.server.fanout.OutputBuffer;

class TrackDetailsJsonTest {
  @Test
  void alertHasItsOwnTime() {
    OutputBuffer output = new OutputBuffer();
    TrackDetailsJson.writeMembers(
        Attributes.NONE
            .withCotType("b-a-o-tbl", "device", Alert.NONE)
            .withTimes(RequestTimes.NONE.withAlert(1234)),
        output);
    ByteBuf bytes = output.copyToByteBuf();
    assertThat(bytes.toString(UTF_8)).contains("\"alerted_at\":1234");
    bytes.release();
  }
}
