package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/**
 * Encodes a stream as JSON messages between a prefix and a suffix: NDJSON or server-sent events.
 */
final class JsonStreamEncoder implements StreamEncoder {
  private static final byte[] UPDATE = encodeText("{\"type\":\"update\",");
  private static final byte[] LEAVE = encodeText("{\"type\":\"leave\",");
  private static final byte[] DROP = encodeText("{\"type\":\"drop\",");
  private static final byte[] PREVIOUS_VERSION = encodeText(",\"previous_version\":");
  private static final byte[] SHARD = encodeText(",\"shard\":");
  static final byte[] EXPIRED = encodeText(",\"expired\":true");
  static final byte[] COMPACTED = encodeText(",\"compacted\":true");

  private final byte[] prefix;
  private final byte[] suffix;
  private final StreamMessages messages;

  JsonStreamEncoder(String prefix, String suffix, StreamMessages messages) {
    this.prefix = encodeText(prefix);
    this.suffix = encodeText(suffix);
    this.messages = messages;
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    TrackJson.writeMembers(step.track(), context, output.putBytes(prefix).putBytes(UPDATE));
    if (step.previousVersion() == 0) {
      output.putBytes(SHARD).putInteger(context.settings().shardMap().getShard(step.track().id()));
    }
    finishStep(step, output);
  }

  @Override
  public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    output.putBytes(prefix).putBytes(step.track().dropped() ? DROP : LEAVE);
    output.putBytes(TrackJson.TRACK_ID).putJsonString(step.track().id());
    output.putBytes(TrackJson.VERSION).putInteger(step.track().version());
    if (step.track().dropped()) {
      output
          .putBytes(TrackDetailsJson.DROPPED_AT)
          .putInteger(context.getDroppedAtMillis(step.track()));
      String primaryId = TrackDetailsJson.getPrimaryId(step.track().attributes());
      TrackDetailsJson.writeText(TrackDetailsJson.MERGED_INTO, primaryId, output);
      TrackDetailsJson.writeUnsharingFederate(step.track().attributes(), output);
    }
    if (step.track().isExpired()) {
      output.putBytes(EXPIRED);
    }
    finishStep(step, output);
  }

  @Override
  public void encodeSynced(EncodingContext context, OutputBuffer output) {
    output.putBytes(prefix).putBytes(StreamMessages.encodeSynced(context)).putBytes(suffix);
  }

  @Override
  public void encodeContact(
      LocalContact contact,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {
    StreamMessages.writeContact(contact, context, output.putBytes(prefix));
    output.putBytes(suffix);
  }

  @Override
  public void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {
    StreamMessages.writeContactEnd(trackId, output.putBytes(prefix));
    output.putBytes(suffix);
  }

  @Override
  public void encodeContactsSynced(EncodingContext context, OutputBuffer output) {
    output.putBytes(prefix).putBytes(StreamMessages.CONTACTS_SYNCED).putBytes(suffix);
  }

  @Override
  public void encodeStatus(int backlogCount, EncodingContext context, OutputBuffer output) {
    output.putBytes(prefix).putBytes(messages.encodeStatus(backlogCount, context)).putBytes(suffix);
  }

  private void finishStep(Step step, OutputBuffer output) {
    output.putBytes(PREVIOUS_VERSION).putInteger(step.previousVersion());
    // A removal after a change of filter is at the version that the console holds.
    if (step.isCompacted() && step.track().version() != step.previousVersion()) {
      output.putBytes(COMPACTED);
    }
    output.putByte('}').putBytes(suffix);
  }
}
