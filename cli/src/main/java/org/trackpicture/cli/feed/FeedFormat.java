package org.trackpicture.cli.feed;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.CsvReportReader;
import org.trackpicture.server.report.JsonReportReader;
import org.trackpicture.server.report.MalformedInputException;

/** The formats that {@code feed} reads. */
public enum FeedFormat {
  /** An array, an object that continues on the next line, or an envelope. */
  JSON(
      "\\A\\s*(?:\\[\\s*[{\\]]|\\{(?:[^\\r\\n}]*,)?[ \\t]*\\R\\s*\"|\\{[^{\\[]*\"(?:"
          + String.join("|", JsonReportReader.ENVELOPE_KEYS)
          + ")\"\\s*:\\s*\\[|\\{\\s*\"type\"\\s*:\\s*\"FeatureCollection\")"),
  /** AIS-catcher's lines are JSON too, but only their sentences always hold the position. */
  NDJSON("\\A\\s*\\{(?!.*\"nmea\": ?\\[ ?\"!)"),
  COT("<event\\s"),
  AIS("[!$][A-Z]{2}VD[MO]\\b"),
  SBS("(?m)^\"?(?:MSG|MLAT)\"?[,;\\t] *\"?[1-8]\\b"),
  /** It is binary, and recognized before any text format. */
  ASTERIX("(?!)"),
  CSV("");

  private static final int SAMPLE_BYTES = 4_096;

  private static final Map<Pattern, String> ERRORS_BY_SIGNATURE =
      Map.of(
          Pattern.compile("\\A\\x1F\\x{FFFD}\\x08"),
              "the input is compressed with gzip; unpack it, or end its name with .gz",
          Pattern.compile("\\APK\\x03\\x04"),
              "the input is a ZIP archive or a workbook; end an archive's name with .zip, and save a workbook as CSV",
          Pattern.compile("\\A\\s*\\{[^{\\[]*\"trace\"\\s*:\\s*\\[\\s*\\["),
              "the input is a trace file of readsb or ADS-B Exchange, which is not supported; use their aircraft.json snapshots");

  private static final Pattern COMMENTED_JSON =
      Pattern.compile("\\A\\s*+(?:(?:#|//|/\\*).*+\\s++){1,100}+(?:\\[\\s*)?\\{\\s*\"");

  private final Pattern signature;

  FeedFormat(String signature) {
    this.signature = Pattern.compile(signature);
  }

  /** Recognizes the format from the first bytes, since sensor logs have arbitrary file names. */
  static FeedFormat detectFormat(BufferedInputStream input, ColumnMapping mapping)
      throws IOException {
    if (AsterixFileReader.hasSignature(input)) {
      return ASTERIX;
    }
    input.mark(SAMPLE_BYTES);
    String sample = readSample(input, mapping);
    input.reset();
    if (sample.isEmpty()) {
      throw new MalformedInputException("the input is empty");
    }
    for (Map.Entry<Pattern, String> error : ERRORS_BY_SIGNATURE.entrySet()) {
      if (error.getKey().matcher(sample).find()) {
        throw new MalformedInputException(error.getValue());
      }
    }
    FeedFormat format = matchSignature(sample);
    // A table can have any lines above its header.
    if (format == CSV && COMMENTED_JSON.matcher(sample).find() && !isConclusive(sample, mapping)) {
      throw new MalformedInputException(
          "line 1: JSON has no comments; remove the lines before the first [ or {");
    }
    return format;
  }

  /** A pipe can be a quiet live source, so this waits for no more bytes than decide the format. */
  private static String readSample(BufferedInputStream input, ColumnMapping mapping)
      throws IOException {
    byte[] bytes = new byte[SAMPLE_BYTES];
    String sample = "";
    for (int length = 0; length < SAMPLE_BYTES && !isConclusive(sample, mapping); ) {
      int readCount = input.read(bytes, length, SAMPLE_BYTES - length);
      if (readCount < 0) {
        break;
      }
      length += readCount;
      sample = new String(bytes, 0, length, StandardCharsets.UTF_8).replace("\uFEFF", "");
    }
    return sample;
  }

  private static boolean isConclusive(String sample, ColumnMapping mapping) {
    return switch (matchSignature(sample)) {
      case NDJSON -> sample.contains("}\n") || sample.contains("}\r");
      case CSV -> sample.lines().anyMatch(line -> CsvReportReader.isHeader(line, mapping));
      default -> true;
    };
  }

  private static FeedFormat matchSignature(String sample) {
    return Arrays.stream(values())
        .filter(format -> format.signature.matcher(sample).find())
        .findFirst()
        .orElseThrow();
  }
}
