package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads a JSON array of reports, or consecutive objects. A syntax error ends the input. */
public final class JsonReportReader implements ReportReader {
  private final InputStream input;
  private final TimeParser timeParser;
  private @Nullable JsonParser parser;
  private long reportNumber;

  public JsonReportReader(InputStream input, TimeParser timeParser) {
    this.timeParser = timeParser;
    this.input = input;
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    reportNumber++;
    try {
      if (parser == null) {
        parser = JsonReports.FACTORY.createParser(input);
      }
      JsonToken token = parser.nextToken();
      while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY
              && parser.getParsingContext().getNestingDepth() == 1)) {
        token = parser.nextToken();
      }
      if (token == null) {
        return null;
      }
      ReportBuilder builder = new ReportBuilder();
      JsonReports.readFields(parser, timeParser, builder);
      return builder.buildReport("report", reportNumber);
    } catch (JsonProcessingException exception) {
      throw new MalformedInputException(
          "report " + reportNumber + ": " + JsonReports.describeError(exception));
    } catch (CharConversionException exception) {
      throw new MalformedInputException("report " + reportNumber + ": the text is not UTF-8");
    }
  }
}
