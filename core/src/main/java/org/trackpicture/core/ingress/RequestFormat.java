package org.trackpicture.core.ingress;

import java.util.List;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The wire form of a list of requests. A report omits a source or quality that equals the previous
 * report's.
 */
final class RequestFormat {
  // A request's header byte is one of these kinds. A report is below NAMING, and holds two flags.
  private static final int REPORT_HAS_SOURCE = 1;
  private static final int REPORT_HAS_QUALITY = 2;
  private static final int NAMING = 4;
  private static final int WITHDRAWAL = 5;
  private static final int AMENDMENT = 6;
  private static final int DROP = 7;
  private static final int RESTORATION = 8;

  private String source = "";
  private Quality quality = Quality.NONE;

  private RequestFormat() {}

  static void writeRequests(List<Request> requests, ByteWriter writer) {
    writer.writeList(requests, new RequestFormat()::writeRequest);
  }

  static List<Request> readRequests(ByteReader reader) {
    return reader.readList(new RequestFormat()::readRequest);
  }

  private void writeRequest(Request request, ByteWriter writer) {
    if (request instanceof Request.Report report) {
      writeReport(report, writer);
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

  private void writeReport(Request.Report report, ByteWriter writer) {
    boolean hasSource = !report.source().equals(source);
    boolean hasQuality = !report.quality().equals(quality);
    source = report.source();
    quality = report.quality();
    writer.writeByte((hasSource ? REPORT_HAS_SOURCE : 0) | (hasQuality ? REPORT_HAS_QUALITY : 0));
    if (hasSource) {
      writer.writeString(source);
    }
    if (hasQuality) {
      quality.writeTo(writer);
    }
    report.observation().writeTo(writer.writeString(report.trackId()));
    report.description().writeTo(writer);
  }

  private Request readRequest(ByteReader reader) {
    int header = reader.readByte();
    if (header < NAMING) {
      return readReport(header, reader);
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

  private Request.Report readReport(int header, ByteReader reader) {
    if ((header & REPORT_HAS_SOURCE) != 0) {
      source = reader.readString().intern();
    }
    if ((header & REPORT_HAS_QUALITY) != 0) {
      quality = Quality.readFrom(reader);
    }
    return new Request.Report(
        reader.readString(),
        Observation.readFrom(reader),
        source,
        Description.readFrom(reader),
        quality);
  }
}
