package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;

/** The limits and the error messages of JSON input. */
public final class JsonReports {
  public static final int MAX_NESTING_DEPTH = 16;

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          // Python writes a missing number as NaN.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .maxStringLength(LineReader.MAX_LINE_BYTES)
                  .build())
          .build();

  private JsonReports() {}

  /** Returns the cause of a syntax error without Jackson's advice on its own settings. */
  public static String describeError(JsonProcessingException exception) {
    return "invalid JSON: "
        + exception
            .getOriginalMessage()
            .replaceFirst(
                "(?s)(: enable `| \\((for \\w+ starting|start marker) at).*|, from `[^`]*`", "");
  }
}
