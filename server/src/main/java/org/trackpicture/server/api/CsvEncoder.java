package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/** Encodes one snapshot as RFC 4180 rows of JSON members. Each response needs its own instance. */
public final class CsvEncoder implements StreamEncoder {
  public static final List<String> COLUMNS =
      List.of(
          "track_id",
          "observed_at",
          "lat",
          "lon",
          "alt_m",
          "speed_mps",
          "course_deg",
          "domain",
          "affiliation",
          "label",
          "cot_type",
          "accuracy_m",
          "alt_accuracy_m",
          "speed_accuracy_mps",
          "course_accuracy_deg",
          "valid_s",
          "alt_reference",
          "exercise",
          "marking",
          "squawk",
          "icao_address",
          "team",
          "role",
          "undated",
          "version",
          "stale",
          "unconfirmed");

  /** Only {@code alerts} has the less severe alerts, and whether an alert's order is uncertain. */
  private static final List<String> PICTURE_COLUMNS =
      Stream.concat(COLUMNS.stream(), Stream.of("merge_uncertain", "alerts")).toList();

  /**
   * A spreadsheet evaluates such a cell. An apostrophe is escaped too, so a reader can undo this.
   */
  private static final Pattern FORMULA_START = Pattern.compile("[=+\\-@\t\r']");

  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final OutputBuffer json = new OutputBuffer();
  private boolean hasHeader;

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    writeTrack(step.track(), context, output);
  }

  @Override
  public void encodeSynced(EncodingContext context, OutputBuffer output) {
    writeHeader(output);
  }

  void writeTrack(TrackState track, EncodingContext context, OutputBuffer output) {
    writeHeader(output);
    json.clear();
    TrackJson.writeObject(track, context, json);
    JsonNode members;
    try {
      members = MAPPER.readTree(json.copyToArray());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    writeRow(formatRow(PICTURE_COLUMNS, members), output);
  }

  /**
   * Returns the values of {@code columns} in the JSON object {@code members}, without a line end.
   */
  public static String formatRow(List<String> columns, JsonNode members) {
    return columns.stream()
        .map(column -> formatCell(column, members.path(column)))
        .collect(Collectors.joining(","));
  }

  private void writeHeader(OutputBuffer output) {
    if (!hasHeader) {
      hasHeader = true;
      writeRow(String.join(",", PICTURE_COLUMNS), output);
    }
  }

  private static void writeRow(String row, OutputBuffer output) {
    output.putBytes(OutputBuffer.encodeText(row + "\r\n"));
  }

  /** A spreadsheet would round a time in Unix milliseconds to six digits. */
  private static String formatCell(String column, JsonNode value) {
    if (column.endsWith("_at") && value.isNumber()) {
      return Instant.ofEpochMilli(value.asLong()).toString();
    }
    if (value.isTextual() || value.isContainerNode()) {
      String text = value.isTextual() ? value.asText() : value.toString();
      String prefix = FORMULA_START.matcher(text).lookingAt() ? "'" : "";
      return '"' + prefix + text.replace("\"", "\"\"") + '"';
    }
    return value.isNumber()
        ? value.decimalValue().stripTrailingZeros().toPlainString()
        : value.asText();
  }
}
