package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.History;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Result;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.report.ReportFields;

/** Writes the result of a report, an amendment or a drop as one line of JSON. */
final class ResultJson {
  private static final byte[] NULL = encodeText("null");
  private static final byte[] SAVED = encodeText(",\"status\":\"saved\"");
  private static final byte[] SUPERSEDED = encodeText(",\"status\":\"superseded\"");
  private static final byte[] REFUSED = encodeText(",\"status\":\"refused\",\"reason\":");
  private static final byte[] UNKNOWN = encodeText(",\"status\":\"unknown\"");
  private static final byte[] LOCAL = encodeText(",\"status\":\"local\"");
  private static final byte[] SAVED_AT = encodeText(",\"saved_at\":");
  private static final byte[] POSITION_NOT_APPLIED = encodeText(",\"position_applied\":false");
  private static final byte[] DECIDED_AT = encodeText(",\"decided_at\":");
  private static final byte[] DETAIL = encodeText(",\"detail\":");

  /** The member {@code history_id}, which nearly all consecutive results share. */
  private record HistoryMember(UUID id, byte[] bytes) {}

  private static volatile HistoryMember lastHistoryMember =
      new HistoryMember(History.NONE.id(), new byte[0]);

  private ResultJson() {}

  /** Writes the result without its closing brace, so that further members can follow. */
  static void startObject(
      @Nullable String trackId, Result result, Roster roster, OutputBuffer output) {
    output.putByte('{').putBytes(TrackJson.TRACK_ID);
    if (trackId == null) {
      output.putBytes(NULL);
    } else {
      output.putJsonString(trackId);
    }
    if (result instanceof Result.Saved saved) {
      writeVersion(
          saved.version(),
          saved.epoch(),
          AlarmMonitor.getPostName(roster, saved.ownerId()),
          output.putBytes(SAVED));
      writeHistoryId(roster, saved.epoch(), output);
      output.putBytes(SAVED_AT).putInteger(saved.savedAtMillis());
      if (saved.omitsPosition()) {
        output.putBytes(POSITION_NOT_APPLIED);
      }
    } else if (result instanceof Result.Superseded superseded) {
      writeVersion(
          superseded.version(),
          superseded.epoch(),
          AlarmMonitor.getPostName(roster, superseded.ownerId()),
          output.putBytes(SUPERSEDED));
      writeHistoryId(roster, superseded.epoch(), output);
    } else if (result instanceof Result.Refused refused) {
      output.putBytes(REFUSED).putJsonString(ReportFields.getPublicName(refused.reason()));
      output.putBytes(DETAIL).putJsonString(refused.detail());
    } else {
      output.putBytes(result instanceof Result.Local ? LOCAL : UNKNOWN);
    }
    TrackDetailsJson.writeText(TrackDetailsJson.MERGED_INTO, result.primaryId(), output);
  }

  static void writeDecisionTime(long decidedAtMillis, OutputBuffer output) {
    output.putBytes(DECIDED_AT).putInteger(decidedAtMillis);
  }

  static void writeIgnoredNames(List<String> names, OutputBuffer output) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    names.forEach(array::add);
    output.putBytes(encodeText(",\"ignored\":" + array));
  }

  /** Closes the object in {@code output}, and sends it as the response. */
  static void sendObject(OutputBuffer output, Exchange exchange) {
    exchange.sendResponse(
        HttpResponseStatus.OK, MediaTypes.JSON, output.putByte('}').putByte('\n').copyToByteBuf());
  }

  private static void writeVersion(long version, int epoch, String owner, OutputBuffer output) {
    output
        .putBytes(TrackJson.VERSION)
        .putInteger(version)
        .putBytes(TrackJson.EPOCH)
        .putInteger(epoch)
        .putBytes(TrackJson.OWNER)
        .putJsonString(owner);
  }

  private static void writeHistoryId(Roster roster, int epoch, OutputBuffer output) {
    UUID id = roster.history().getIdOfEpoch(epoch);
    if (id.equals(History.NONE.id())) {
      return;
    }
    HistoryMember member = lastHistoryMember;
    if (!member.id().equals(id)) {
      member = new HistoryMember(id, encodeText(",\"history_id\":\"" + History.formatId(id) + '"'));
      lastHistoryMember = member;
    }
    output.putBytes(member.bytes());
  }
}
