package org.trackpicture.cli.feed;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.trackpicture.server.report.JsonReportReader;
import org.trackpicture.server.report.MalformedInputException;

/** The formats that {@code feed} reads. */
public enum FeedFormat {
  /** An array, an object that continues on the next line, or an envelope. */
  JSON(
      "\\A\\s*(?:\\[\\s*[{\\]]|\\{(?:[^\\r\\n}]*,)?[ \\t]*\\R\\s*\"|\\{[^{\\[]*\"(?:"
          + String.join("|", JsonReportReader.ENVELOPE_KEYS)
          + ")\"\\s*:\\s*\\[)"),
  NDJSON("\\A\\s*\\{"),
  COT("<event\\s"),
  AIS("[!$][A-Z]{2}VD[MO]\\b"),
  SBS("(?m)^\"?MSG\"?[,;\\t] *\"?[1-8]\\b"),
  CSV("");

  private static final int SAMPLE_BYTES = 4_096;

  private final Pattern signature;

  FeedFormat(String signature) {
    this.signature = Pattern.compile(signature);
  }

  /** Recognizes the format from the first bytes, since sensor logs have arbitrary file names. */
  static FeedFormat detectFormat(BufferedInputStream input) throws IOException {
    input.mark(SAMPLE_BYTES);
    String sample =
        new String(input.readNBytes(SAMPLE_BYTES), StandardCharsets.UTF_8).replace("\uFEFF", "");
    input.reset();
    if (sample.isEmpty()) {
      throw new MalformedInputException("the input is empty");
    }
    return Arrays.stream(values())
        .filter(format -> format.signature.matcher(sample).find())
        .findFirst()
        .orElseThrow();
  }
}
