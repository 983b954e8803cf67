package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON array of reports, or consecutive objects. An object without an id can instead be an
 * envelope, such as {"now": 1799366400, "aircraft": [...]}, whose time applies to each record in
 * it. A syntax error ends the input.
 */
public final class JsonReportReader implements ReportReader {
  /** The keys under which ADS-B services list aircraft that only the envelope dates. */
  private static final List<String> SNAPSHOT_KEYS = List.of("aircraft", "ac", "states");

  /** The keys under which an envelope holds its records. */
  public static final List<String> ENVELOPE_KEYS =
      Stream.concat(Stream.of("reports", "tracks", "features"), SNAPSHOT_KEYS.stream()).toList();

  /** About 10,000 aircraft. */
  private static final int MAX_BUFFERED_TOKEN_COUNT = 1_000_000;

  /** OpenSky's REST API writes each of its "states" as an array of these values. */
  private static final List<String> STATE_VECTOR_KEYS =
      List.of(
          "icao24 callsign origin_country time_position last_contact longitude latitude baro_altitude on_ground velocity true_track vertical_rate sensors geo_altitude squawk spi position_source category"
              .split(" "));

  private final InputStream input;
  private final JsonRecord record;
  private @Nullable JsonParser parser;
  private @Nullable Envelope envelope;
  private long reportNumber;

  /** {@code elements} is the input's parser, or that of a copy of the array. */
  private record Envelope(String key, JsonRecord.@Nullable Member time, JsonParser elements) {}

  public JsonReportReader(InputStream input, TimeParser timeParser) {
    this(input, timeParser, ColumnMapping.NONE);
  }

  public JsonReportReader(InputStream input, TimeParser timeParser, ColumnMapping mapping) {
    this(input, timeParser, mapping, OptionalValues.REFUSING);
  }

  public JsonReportReader(
      InputStream input,
      TimeParser timeParser,
      ColumnMapping mapping,
      OptionalValues optionalValues) {
    this.input = input;
    record = new JsonRecord(new InputContext(timeParser, mapping, optionalValues));
  }

  @Override
  public @Nullable ParsedReport readReport() throws IOException {
    reportNumber++;
    try {
      if (parser == null) {
        parser = JsonReports.FACTORY.createParser(input);
      }
      while ((envelope == null ? parser : envelope.elements()).nextToken() != null) {
        if (envelope == null ? readOuterValue(parser) : readEnvelopeElement(envelope)) {
          return record.buildReport("report", reportNumber);
        }
      }
      return null;
    } catch (JsonProcessingException exception) {
      throw new MalformedInputException(
          "report " + reportNumber + ": " + JsonReports.describeError(exception));
    } catch (CharConversionException exception) {
      throw new MalformedInputException("report " + reportNumber + ": the text is not UTF-8");
    }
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

  /** Returns false if the token only opens or closes the array of reports, or opens an envelope. */
  private boolean readOuterValue(JsonParser tokens) throws IOException {
    if (tokens.hasToken(JsonToken.END_ARRAY)
        || (tokens.isExpectedStartArrayToken()
            && tokens.getParsingContext().getNestingDepth() == 1)) {
      return false;
    }
    if (!tokens.isExpectedStartObjectToken()) {
      record.readObject(tokens);
      return true;
    }
    for (String key = tokens.nextFieldName(); key != null; key = tokens.nextFieldName()) {
      if (tokens.nextToken() == JsonToken.START_ARRAY
          && ENVELOPE_KEYS.contains(key)
          && !record.hasField(ReportField.TRACK_ID)) {
        envelope = openEnvelope(key, tokens);
        return false;
      }
      record.readMember(key, tokens);
    }
    return true;
  }

  /** Copies a snapshot's array if its time is still to come. */
  private Envelope openEnvelope(String arrayKey, JsonParser tokens) throws IOException {
    if (!SNAPSHOT_KEYS.contains(arrayKey) || record.hasField(ReportField.OBSERVED_AT)) {
      return new Envelope(arrayKey, record.endEnvelope(), tokens);
    }
    TokenBuffer copy = new TokenBuffer(tokens);
    copy.writeStartArray();
    int depth = tokens.getParsingContext().getNestingDepth();
    for (int count = 0; tokens.getParsingContext().getNestingDepth() >= depth; count++) {
      if (count == MAX_BUFFERED_TOKEN_COUNT) {
        throw new MalformedInputException(
            "the array '%s' has more than %d JSON tokens, so its time must precede it"
                .formatted(arrayKey, count));
      }
      tokens.nextToken();
      copy.copyCurrentEvent(tokens);
    }
    record.readMembers(tokens);
    return new Envelope(arrayKey, record.endEnvelope(), copy.asParserOnFirstToken());
  }

  /** Returns false at the end of the envelope. */
  private boolean readEnvelopeElement(Envelope current) throws IOException {
    JsonParser tokens = current.elements();
    if (tokens.hasToken(JsonToken.END_ARRAY)) {
      for (String key = tokens.nextFieldName(); key != null; key = tokens.nextFieldName()) {
        tokens.nextToken();
        record.skipMember(key, tokens);
      }
      envelope = null;
      return false;
    }
    if (tokens.isExpectedStartArrayToken() && current.key().equals("states")) {
      for (int index = 0; tokens.nextToken() != JsonToken.END_ARRAY; index++) {
        record.readMember(
            index < STATE_VECTOR_KEYS.size() ? STATE_VECTOR_KEYS.get(index) : "element " + index,
            tokens);
      }
    } else {
      record.readObject(tokens);
    }
    if (current.time() != null) {
      record.inheritTime(current.time());
    }
    return true;
  }
}
