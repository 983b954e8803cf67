package org.trackpicture.core.ingress;

import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** The wire form of a request. */
final class RequestFormat {
  // The first byte of every request except a report.
  private static final int NAMING = ReportFormat.HEADER_LIMIT;
  private static final int WITHDRAWAL = NAMING + 1;
  private static final int AMENDMENT = NAMING + 2;
  private static final int DROP = NAMING + 3;
  private static final int RESTORATION = NAMING + 4;

  private final ReportFormat reportFormat;

  RequestFormat(ReportFormat reportFormat) {
    this.reportFormat = reportFormat;
  }

  void writeRequest(Request request, long nowMillis, ByteWriter writer) {
    if (request instanceof Request.Report report) {
      reportFormat.writeReport(report, nowMillis, writer);
    } else if (request instanceof Request.Naming naming) {
      writer
          .writeByte(NAMING)
          .writeString(naming.trackId())
          .writeString(naming.source())
          .writeString(naming.label());
    } else if (request instanceof Request.Withdrawal withdrawal) {
      writer
          .writeByte(WITHDRAWAL)
          .writeString(withdrawal.trackId())
          .writeSigned(withdrawal.timeMillis())
          .writeBoolean(withdrawal.drops());
    } else if (request instanceof Request.Amendment amendment) {
      writeDecision(amendment, writer.writeByte(AMENDMENT));
      writer
          .writeBoolean(amendment.setsAffiliation())
          .writeNullable(amendment.affiliation(), (value, output) -> output.writeEnum(value))
          .writeBoolean(amendment.setsLabel())
          .writeNullable(amendment.label(), (value, output) -> output.writeString(value));
    } else if (request instanceof Request.Drop drop) {
      writeDecision(drop, writer.writeByte(DROP));
    } else {
      ((Request.Restoration) request).state().writeTo(writer.writeByte(RESTORATION));
    }
  }

  private static void writeDecision(Request.Decision decision, ByteWriter writer) {
    decision
        .origin()
        .writeTo(writer.writeString(decision.trackId()).writeUnsigned(decision.operationId()));
  }

  Request readRequest(ByteReader reader) {
    int header = reader.readByte();
    if (header < NAMING) {
      return reportFormat.readReport(header, reader);
    }
    return switch (header) {
      case NAMING ->
          new Request.Naming(reader.readString(), reader.readString(), reader.readString());
      case WITHDRAWAL ->
          new Request.Withdrawal(reader.readString(), reader.readSigned(), reader.readBoolean());
      case AMENDMENT ->
          new Request.Amendment(
              reader.readString(),
              reader.readUnsigned(),
              Origin.readFrom(reader),
              reader.readBoolean(),
              reader.readNullable(input -> input.readEnum(Affiliation.values())),
              reader.readBoolean(),
              reader.readNullable(ByteReader::readString));
      case DROP ->
          new Request.Drop(reader.readString(), reader.readUnsigned(), Origin.readFrom(reader));
      case RESTORATION -> new Request.Restoration(TrackState.readFrom(reader));
      default -> throw new MalformedDataException("header " + header + " is no kind of request");
    };
  }
}
