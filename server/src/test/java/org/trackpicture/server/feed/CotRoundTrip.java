package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.function.BiConsumer;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/** Turns CoT events into track states, and those into the text that a TAK client receives. */
final class CotRoundTrip {
  private CotRoundTrip() {}

  static Request.Report decodeReport(String event, String source) {
    RecordingSink sink = new RecordingSink(FeedProtocol.COT);
    sink.decodeAt(0, event);
    assertThat(sink.reports).as("%s", sink.others).hasSize(1);
    return sink.reports.get(0).toRequest(Precision.STANDARD, source);
  }

  static TrackState createTrack(Request.Report report) {
    Attributes attributes = FakePost.joinRequests(null, report).attributes();
    return new TrackState(report.trackId(), 2, 1, 0, report.observation(), attributes, false);
  }

  static String encodeUpdate(StreamEncoder encoder, TrackState track, long ageMillis) {
    Step step = new Step(0, track, 1, null);
    return captureOutput(
        ageMillis,
        (context, output) -> {
          if (encoder.admitUpdate(step, context)) {
            encoder.getSharedEncoder().encodeUpdate(step, context, output);
          }
        });
  }

  static String encodeDrop(StreamEncoder encoder, TrackState track, long ageMillis) {
    Step step =
        new Step(0, track.withContents(track.observation(), track.attributes(), true), 1, null);
    return captureOutput(
        ageMillis, (context, output) -> encoder.encodeRemoval(step, context, output));
  }

  static String captureOutput(long ageMillis, BiConsumer<EncodingContext, OutputBuffer> encoding) {
    try (FakePost post = new FakePost()) {
      OutputBuffer output = new OutputBuffer();
      encoding.accept(
          new EncodingContext(
              FakePost.SETTINGS, post.getStatus(), FakePost.NOW_MILLIS + ageMillis, false),
          output);
      ByteBuf bytes = output.copyToByteBuf();
      String text = bytes.toString(StandardCharsets.UTF_8);
      bytes.release();
      return text.replace('"', '\'');
    }
  }
}
