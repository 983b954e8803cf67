package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads one JSON value as a report. Keys that are not report fields are ignored. */
public final class JsonReports {
  public static final int MAX_NESTING_DEPTH = 16;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .maxStringLength(LineReader.MAX_LINE_BYTES)
                  .build())
          .build();

  private static final Map<String, ReportField> FIELDS_BY_KEY =
      Arrays.stream(ReportField.values())
          .collect(Collectors.toMap(field -> field.publicName, field -> field));

  private JsonReports() {}

  /** Consumes the value that starts at the parser's current token. */
  static void readFields(JsonParser parser, TimeParser timeParser, ReportBuilder builder)
      throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      builder.addError(
          "the report "
              + InvalidReportException.abbreviateValue(parser.getText())
              + " is not a JSON object");
      parser.skipChildren();
      return;
    }
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      ReportField field = FIELDS_BY_KEY.get(key);
      if (parser.nextToken() != JsonToken.VALUE_NULL && field != null) {
        try {
          readValue(parser, field, timeParser, builder);
        } catch (InvalidReportException exception) {
          builder.addError(exception.getMessage());
        }
      }
      parser.skipChildren();
    }
  }

  /** Returns the cause of a syntax error without Jackson's advice on its own settings. */
  public static String describeError(JsonProcessingException exception) {
    return "invalid JSON: "
        + exception
            .getOriginalMessage()
            .replaceFirst(
                "(?s)(: enable `| \\((for \\w+ starting|start marker) at).*|, from `[^`]*`", "");
  }

  private static void readValue(
      JsonParser parser, ReportField field, TimeParser timeParser, ReportBuilder builder)
      throws IOException {
    boolean isString = parser.hasToken(JsonToken.VALUE_STRING);
    if (field.isText() && isString) {
      builder.setText(field, parser.getText());
    } else if (!field.isText() && parser.currentToken().isNumeric()) {
      builder.setNumber(field, parser.getDoubleValue());
    } else if (field == ReportField.OBSERVED_AT && isString) {
      builder.setNumber(field, (double) timeParser.parseMillis(parser.getText()));
    } else {
      throw new InvalidReportException(
          field.publicName,
          parser.getText(),
          field.isText() ? "is not a JSON string" : "is not a JSON number");
    }
  }
}
