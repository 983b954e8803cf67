package org.trackpicture.server.api;

import java.util.List;
import java.util.Set;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/** Ends a snapshot of the live picture with the stored tracks of {@code withheldShards}. */
record WithheldTracksEncoder(
    StreamEncoder encoder, Set<Integer> withheldShards, List<TrackState> storedTracks)
    implements StreamEncoder {
  /** A shard that catches up during the snapshot must not list its tracks twice. */
  @Override
  public boolean admitUpdate(Step step, EncodingContext context) {
    return !withheldShards.contains(context.settings().shardMap().getShard(step.track().id()));
  }

  @Override
  public StreamEncoder getSharedEncoder() {
    return encoder.getSharedEncoder();
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    encoder.encodeUpdate(step, context, output);
  }

  @Override
  public void encodeSynced(EncodingContext context, OutputBuffer output) {
    EncodingContext storedContext =
        new EncodingContext(context.settings(), context.status(), context.nowMillis(), true);
    for (TrackState track : storedTracks) {
      encoder.encodeUpdate(new Step(0, track, 0, null), storedContext, output);
    }
    encoder.encodeSynced(context, output);
  }
}
