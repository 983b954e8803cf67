package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads one JSON object per line and skips blank lines. A bad line affects no other. */
public final class NdjsonReportReader implements ReportReader {
  private final LineReader lines;
  private final TimeParser timeParser;

  public NdjsonReportReader(InputStream input, TimeParser timeParser) {
    this.timeParser = timeParser;
    lines = new LineReader(input);
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    while (lines.readLine()) {
      ParsedReport report =
          lines.isTooLong() ? lines.describeTooLongLine() : parseLine(lines.getLine());
      if (report != null) {
        return report;
      }
    }
    return null;
  }

  private @Nullable ParsedReport parseLine(ByteBuffer line) throws IOException {
    ReportBuilder builder = new ReportBuilder();
    try (JsonParser parser =
        JsonReports.FACTORY.createParser(
            line.array(), line.arrayOffset() + line.position(), line.remaining())) {
      if (parser.nextToken() == null) {
        return null;
      }
      if (parser.isExpectedStartArrayToken()) {
        builder.addError(
            "the line is a JSON array, not an object; an array of reports needs the type application/json");
      }
      JsonReports.readFields(parser, timeParser, builder);
      if (parser.nextToken() != null) {
        builder.addError("the line has more than one JSON value");
      }
    } catch (JsonProcessingException exception) {
      builder.addError(JsonReports.describeError(exception));
    } catch (CharConversionException exception) {
      builder.addError("the line is not UTF-8");
    }
    return builder.buildReport("line", lines.getLineNumber());
  }
}
