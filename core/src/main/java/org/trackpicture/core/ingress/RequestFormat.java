package org.trackpicture.core.ingress;

import java.util.List;
import java.util.Set;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Receipt;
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
  private static final int MANUAL_ENTRY = NAMING + 5;
  private static final int FACTS = NAMING + 6;
  private static final int MERGE = NAMING + 7;
  private static final int MERGE_STEP = NAMING + 8;

  private final ReportFormat reportFormat;

  RequestFormat(ReportFormat reportFormat) {
    this.reportFormat = reportFormat;
  }

  void writeRequest(Request request, long nowMillis, ByteWriter writer) {
    if (request instanceof Request.Report report) {
      reportFormat.writeReport(report, nowMillis, writer);
    } else if (request instanceof Request.Naming naming) {
      writeDecision(naming, writer.writeByte(NAMING));
      writer.writeString(naming.label());
    } else if (request instanceof Request.ManualEntry entry) {
      writeTiming(entry, writer.writeByte(MANUAL_ENTRY));
      reportFormat.writeReport(entry.report(), nowMillis, writer);
    } else if (request instanceof Request.Withdrawal withdrawal) {
      writer
          .writeByte(WITHDRAWAL)
          .writeString(withdrawal.trackId())
          .writeString(withdrawal.source())
          .writeSigned(withdrawal.timeMillis())
          .writeEnum(withdrawal.effect())
          .writeNullable(withdrawal.alertKind(), (kind, output) -> output.writeEnum(kind));
      withdrawal.receipt().writeTo(writer);
      writer.writeString(withdrawal.exclusiveSource());
    } else if (request instanceof Request.Amendment amendment) {
      writeDecision(amendment, writer.writeByte(AMENDMENT));
      writer
          .writeBoolean(amendment.setsAffiliation())
          .writeNullable(amendment.affiliation(), (value, output) -> output.writeEnum(value))
          .writeBoolean(amendment.setsLabel())
          .writeNullable(amendment.label(), (value, output) -> output.writeString(value));
    } else if (request instanceof Request.Drop drop) {
      writeDecision(drop, writer.writeByte(DROP));
      writer.writeList(
          drop.shownAlerts().stream().sorted().toList(), (kind, output) -> output.writeEnum(kind));
    } else if (request instanceof Request.Facts submitted) {
      submitted.facts().writeTo(writer.writeByte(FACTS).writeString(submitted.trackId()));
      writer.writeBoolean(submitted.canBeEcho());
    } else if (request instanceof Request.Merge merge) {
      writeDecision(merge, writer.writeByte(MERGE));
      merge.aliasFacts().writeTo(writer.writeString(merge.otherId()));
    } else if (request instanceof Request.MergeStep step) {
      TrackFacts.NONE
          .withMerges(List.of(step.merge()))
          .writeTo(writer.writeByte(MERGE_STEP).writeString(step.trackId()));
      step.facts().writeTo(writer);
    } else {
      Request.Restoration restoration = (Request.Restoration) request;
      restoration.state().writeTo(writer.writeByte(RESTORATION));
      writer
          .writeBoolean(restoration.isSpurious())
          .writeNullable(restoration.facts(), TrackFacts::writeTo);
    }
  }

  private static void writeDecision(Request.Dated request, ByteWriter writer) {
    writeTiming(request, writer.writeString(request.trackId()));
  }

  private static void writeTiming(Request.Dated request, ByteWriter writer) {
    request.origin().writeTo(writer.writeUnsigned(request.operationId()));
    writer.writeUnsigned(request.uncertaintyMillis());
  }

  Request readRequest(ByteReader reader) {
    int header = reader.readByte();
    if (header < NAMING) {
      return reportFormat.readReport(header, reader);
    }
    return switch (header) {
      case NAMING ->
          new Request.Naming(
              reader.readString(),
              reader.readUnsigned(),
              Origin.readFrom(reader),
              reader.readUnsigned(),
              reader.readString());
      case MANUAL_ENTRY ->
          new Request.ManualEntry(
              reader.readUnsigned(),
              Origin.readFrom(reader),
              reader.readUnsigned(),
              reportFormat.readReport(reader.readByte(), reader));
      case WITHDRAWAL ->
          new Request.Withdrawal(
              reader.readString(),
              reader.readString(),
              reader.readSigned(),
              reader.readEnum(Request.Withdrawal.Effect.values()),
              reader.readNullable(input -> input.readEnum(AlertKind.values())),
              Receipt.readFrom(reader),
              reader.readString());
      case AMENDMENT ->
          new Request.Amendment(
              reader.readString(),
              reader.readUnsigned(),
              Origin.readFrom(reader),
              reader.readUnsigned(),
              reader.readBoolean(),
              reader.readNullable(input -> input.readEnum(Affiliation.values())),
              reader.readBoolean(),
              reader.readNullable(ByteReader::readString));
      case DROP ->
          new Request.Drop(
              reader.readString(),
              reader.readUnsigned(),
              Origin.readFrom(reader),
              reader.readUnsigned(),
              Set.copyOf(reader.readList(input -> input.readEnum(AlertKind.values()))));
      case RESTORATION ->
          new Request.Restoration(
              TrackState.readFrom(reader),
              reader.readBoolean(),
              reader.readNullable(TrackFacts::readFrom));
      case FACTS ->
          new Request.Facts(reader.readString(), TrackFacts.readFrom(reader), reader.readBoolean());
      case MERGE ->
          new Request.Merge(
              reader.readString(),
              reader.readUnsigned(),
              Origin.readFrom(reader),
              reader.readUnsigned(),
              reader.readString(),
              TrackFacts.readFrom(reader));
      case MERGE_STEP ->
          new Request.MergeStep(
              reader.readString(),
              TrackFacts.readFrom(reader).merges().stream()
                  .findFirst()
                  .orElseThrow(() -> new MalformedDataException("a step has no merge")),
              TrackFacts.readFrom(reader));
      default -> throw new MalformedDataException("header " + header + " is no kind of request");
    };
  }
}
