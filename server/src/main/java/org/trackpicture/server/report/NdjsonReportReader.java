package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object per line and skips blank lines. A bad line affects no other. */
public final class NdjsonReportReader implements ReportReader {
  private final LineReader lines;
  private final JsonRecord record;

  public NdjsonReportReader(InputStream input, TimeParser timeParser) {
    this(input, timeParser, ColumnMapping.NONE);
  }

  public NdjsonReportReader(InputStream input, TimeParser timeParser, ColumnMapping mapping) {
    this(input, timeParser, mapping, OptionalValues.REFUSING);
  }

  public NdjsonReportReader(
      InputStream input,
      TimeParser timeParser,
      ColumnMapping mapping,
      OptionalValues optionalValues) {
    record = new JsonRecord(new InputContext(timeParser, mapping, optionalValues));
    lines = new LineReader(input);
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    while (lines.readLine()) {
      ParsedReport report =
          lines.isTooLong()
              ? new ParsedReport.Invalid(
                  null, "line " + lines.getLineNumber() + ": " + LineReader.TOO_LONG_MESSAGE)
              : parseLine(lines.getLine());
      if (report != null) {
        return report;
      }
    }
    return null;
  }

  @Override
  public List<String> getIgnoredNames() {
    return record.getIgnoredNames();
  }

  @Override
  public boolean hasSignalState() {
    return record.hasSignalState();
  }

  @Override
  public long getPositionAgeMillis() {
    return record.getPositionAgeMillis();
  }

  @Override
  public ExportedValues getExportedValues() {
    return record.getExportedValues();
  }

  private @Nullable ParsedReport parseLine(ByteBuffer line) throws IOException {
    try (JsonParser parser =
        JsonReports.FACTORY.createParser(
            line.array(), line.arrayOffset() + line.position(), line.remaining())) {
      if (parser.nextToken() == null) {
        return null;
      }
      if (parser.isExpectedStartArrayToken()) {
        record.addError(
            "the line is a JSON array, not an object; an array of reports needs the type application/json");
      }
      record.readObject(parser);
      if (record.isEnvelope()) {
        record.addError(
            "the line is an object that holds an array of reports, which needs the type application/json (--format)");
      }
      if (parser.nextToken() != null) {
        record.addError("the line has more than one JSON value");
      }
    } catch (JsonProcessingException exception) {
      record.addError(JsonReports.describeError(exception) + describeOtherFormats(line));
    } catch (CharConversionException exception) {
      record.addError("the line is not UTF-8");
    }
    return record.buildReport("line", lines.getLineNumber());
  }

  /** NDJSON is the default type of a body, so a line that is far from a report can be another. */
  private static String describeOtherFormats(ByteBuffer line) {
    String text = StandardCharsets.UTF_8.decode(line).toString().strip();
    return (text.contains("{") && text.length() > 1)
        ? ""
        : "; CSV needs the type text/csv, and JSON that spans lines application/json (--format)";
  }
}
