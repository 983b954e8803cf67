package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;

/** The JSON messages that every stream format shares. Only the fan-out thread uses an instance. */
final class StreamMessages {
  static final byte[] CONTACTS_SYNCED = encodeText("{\"type\":\"local_synced\"}");
  private static final byte[] CONTACT_START = encodeText("{\"type\":\"local\",");
  private static final byte[] CONTACT_END_START = encodeText("{\"type\":\"local_end\",");

  private final StatusDocument statusDocument;
  private @Nullable PostStatus cachedStatus;
  private ObjectNode cachedMessage = JsonNodeFactory.instance.objectNode();

  StreamMessages(StatusDocument statusDocument) {
    this.statusDocument = statusDocument;
  }

  static byte[] encodeSynced(EncodingContext context) {
    return encodeText(
        context.unconfirmed()
            ? "{\"type\":\"synced\",\"unconfirmed\":true}"
            : "{\"type\":\"synced\"}");
  }

  static void writeContact(LocalContact contact, EncodingContext context, OutputBuffer output) {
    TrackJson.writeContactMembers(contact, context, output.putBytes(CONTACT_START));
    output.putByte('}');
  }

  static void writeContactEnd(String trackId, OutputBuffer output) {
    output
        .putBytes(CONTACT_END_START)
        .putBytes(TrackJson.TRACK_ID)
        .putJsonString(trackId)
        .putByte('}');
  }

  static byte[] encodeMerge(String aliasId, String primaryId) {
    return encodeText(
        JsonNodeFactory.instance
            .objectNode()
            .put("type", "merge")
            .put("track_id", aliasId)
            .put("merged_into", primaryId)
            .toString());
  }

  static byte[] encodeError(@Nullable String detail) {
    return encodeText(
        JsonNodeFactory.instance
            .objectNode()
            .put("type", "error")
            .put("detail", detail)
            .toString());
  }

  @SuppressWarnings("ReferenceEquality") // A snapshot is immutable, and comparing it is costly.
  byte[] encodeStatus(int backlogCount, EncodingContext context) {
    if (context.status() != cachedStatus) {
      cachedStatus = context.status();
      cachedMessage = statusDocument.buildStreamStatus(context.status());
    }
    // Clients subtract the lag from the time, which is later than the snapshot.
    long ageMillis = Math.max(0, context.nowMillis() - context.status().clusterTimeMillis());
    cachedMessage
        .put("lag_ms", context.status().picture().lagMillis() + ageMillis)
        .put("watched_lag_ms", context.status().picture().watchedLagMillis() + ageMillis);
    return encodeText(
        cachedMessage.put("time", context.nowMillis()).put("backlog", backlogCount).toString());
  }
}
