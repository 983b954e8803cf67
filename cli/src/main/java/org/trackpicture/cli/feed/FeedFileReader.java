package org.trackpicture.cli.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.feed.FeedDecoder;
import org.trackpicture.server.feed.FeedProtocol;
import org.trackpicture.server.feed.FeedSink;
import org.trackpicture.server.feed.RadarSite;
import org.trackpicture.server.feed.TakProtobuf;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.CsvReportReader;
import org.trackpicture.server.report.JsonReportReader;
import org.trackpicture.server.report.LineReader;
import org.trackpicture.server.report.MalformedInputException;
import org.trackpicture.server.report.NdjsonReportReader;
import org.trackpicture.server.report.ParsedReport;
import org.trackpicture.server.report.ReportReader;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TimeParser;

/** Reads one input with bounded memory. A null {@code format} is detected. */
public record FeedFileReader(
    @Nullable FeedFormat format,
    Charset charset,
    TimeParser timeParser,
    ColumnMapping mapping,
    Map<String, RadarSite> radarSites) {
  private static final int CHUNK_BYTES = 16 * 1024;

  public FeedFileReader(
      @Nullable FeedFormat format, Charset charset, TimeParser timeParser, ColumnMapping mapping) {
    this(format, charset, timeParser, mapping, Map.of());
  }

  void readInput(InputStream stream, FileSink sink) throws IOException {
    LineReader.checkCharset(charset);
    BufferedInputStream input = new BufferedInputStream(stream);
    switch (format != null ? format : FeedFormat.detectFormat(input, mapping)) {
      case CSV -> readCsv(input, sink);
      case NDJSON ->
          readReports(
              new NdjsonReportReader(input, timeParser, mapping, sink.getOptionalValues()), sink);
      case JSON ->
          readReports(
              new JsonReportReader(input, timeParser, mapping, sink.getOptionalValues()), sink);
      case SBS -> readLines(input, createDecoder(FeedProtocol.SBS), sink);
      case AIS -> readLines(input, createDecoder(FeedProtocol.AIS), sink);
      case ASTERIX -> new AsterixFileReader(radarSites, sink).readInput(input);
      case COT -> readEvents(input, createDecoder(FeedProtocol.COT), sink);
    }
  }

  private void readCsv(InputStream input, FileSink sink) throws IOException {
    CsvReportReader reader =
        new CsvReportReader(input, charset, timeParser, mapping, sink.getOptionalValues());
    try {
      readReports(reader, sink);
    } catch (MalformedInputException exception) {
      throw format != null || reader.hasFoundHeader()
          ? exception
          : new MalformedInputException(
              exception.getMessage()
                  + " (read as CSV because no other format was recognized; see --format. Unpack an archive other than .gz or .zip first)");
    }
  }

  private FeedDecoder createDecoder(FeedProtocol protocol) {
    return protocol.createDecoder(timeParser, "");
  }

  private static void readReports(ReportReader reader, FileSink sink) throws IOException {
    ParsedReport parsed = reader.readReport();
    // The first record decides, so that other tables pay nothing for the check.
    ExportedVersions versions =
        reader.getExportedValues().isVersion() ? new ExportedVersions(sink) : null;
    if (versions == null) {
      sink.onIgnoredNames(reader.getIgnoredNames());
    }
    for (; parsed != null; parsed = reader.readReport()) {
      if (parsed instanceof SensorReport report && versions != null) {
        versions.addVersion(report, reader.getExportedValues());
      } else if (parsed instanceof SensorReport report) {
        if (!reader.hasSignalState()) {
          sink.onSignalStateOmitted(report);
        }
        sink.onRecord(report, report.observedAtMillis() + reader.getPositionAgeMillis());
      } else if (parsed instanceof ParsedReport.Invalid invalid) {
        if (invalid.feedEvent() != null) {
          sink.onEvent(invalid.feedEvent());
        } else {
          sink.onInvalid(invalid.detail());
        }
      }
    }
    if (versions == null) {
      sink.onIgnoredNames(reader.getIgnoredNames());
    } else {
      versions.submitAmendedLabels();
    }
  }

  private void readLines(InputStream input, FeedDecoder decoder, FeedSink sink) throws IOException {
    LineReader lines = new LineReader(input);
    while (lines.readLine()) {
      FeedSink lineSink = new PositionedSink(sink, "line " + lines.getLineNumber());
      if (lines.isTooLong()) {
        lineSink.onInvalid(LineReader.TOO_LONG_MESSAGE);
      } else if (lines.getLine().hasRemaining()) {
        decoder.decodeMessage(
            charset.decode(lines.getLine()).toString().replace("\uFEFF", ""),
            "",
            System.currentTimeMillis(),
            lineSink);
      }
    }
    decoder.finishInput(sink);
  }

  private void readEvents(InputStream input, FeedDecoder decoder, FeedSink sink)
      throws IOException {
    EmbeddedChannel framer = new EmbeddedChannel(FeedProtocol.COT.createFramer());
    byte[] chunk = new byte[CHUNK_BYTES];
    long eventNumber = 0;
    for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
      try {
        framer.writeInbound(Unpooled.copiedBuffer(chunk, 0, length));
      } catch (TooLongFrameException exception) {
        sink.onInvalid("event " + ++eventNumber + ": " + exception.getMessage());
      }
      eventNumber = decodeFrames(framer, eventNumber, decoder, sink);
    }
    framer.finish();
    decodeFrames(framer, eventNumber, decoder, sink);
  }

  private long decodeFrames(
      EmbeddedChannel framer, long lastEventNumber, FeedDecoder decoder, FeedSink sink) {
    long eventNumber = lastEventNumber;
    for (ByteBuf frame = framer.readInbound(); frame != null; frame = framer.readInbound()) {
      FeedSink eventSink = new PositionedSink(sink, "event " + ++eventNumber);
      try {
        if (TakProtobuf.isProtobuf(frame)) {
          decoder.decodeFrame(frame, "", System.currentTimeMillis(), eventSink);
        } else {
          String text = charset.newDecoder().decode(frame.nioBuffer()).toString();
          decoder.decodeMessage(text, "", System.currentTimeMillis(), eventSink);
        }
      } catch (CharacterCodingException exception) {
        eventSink.onInvalid("the text is not valid " + charset + "; set --charset");
      } finally {
        frame.release();
      }
    }
    return eventNumber;
  }
}
