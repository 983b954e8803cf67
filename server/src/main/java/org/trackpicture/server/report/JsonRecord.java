package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Collects the members of one JSON record at a time. Their keys together act as a CSV header does,
 * since the meaning of one can depend on the others.
 */
final class JsonRecord {
  private static final int MAX_MEMBER_COUNT = 256;

  /** A cache that reaches this size is cleared. */
  private static final int MAX_CACHE_SIZE = 1_024;

  private static final Map<String, ReportField> API_FIELDS_BY_KEY =
      ReportField.API_FIELDS.stream()
          .collect(Collectors.toMap(field -> field.publicName, field -> field));
  private static final RecordLayout API_LAYOUT =
      RecordLayout.resolveNames(
          List.copyOf(API_FIELDS_BY_KEY.keySet()), RecordLayout.NameKind.KEY, ColumnMapping.NONE);

  /** A JSON null has neither a text nor a number. A number keeps its text if it can be an id. */
  record Member(String key, @Nullable String text, double number) {}

  private final InputContext context;
  private final ReportBuilder apiBuilder;
  private final Map<List<String>, ReportBuilder> buildersByKeys = new HashMap<>();
  private final Map<String, Boolean> isKnownByKey = new HashMap<>();

  /** The members other than those in {@link #apiFields}. */
  private final List<Member> members = new ArrayList<>();

  /**
   * The fields with the API's own key. For speed, their values go straight to {@link #apiBuilder}.
   */
  private final EnumSet<ReportField> apiFields = EnumSet.noneOf(ReportField.class);

  /** The fields that {@link #members} are read as. */
  private final EnumSet<ReportField> memberFields = EnumSet.noneOf(ReportField.class);

  private @Nullable String error;
  private boolean isFeature;
  private @Nullable String featureId;
  private @Nullable GeoJsonPoint geometry;
  private boolean hasSkippedReports;
  private long positionAgeMillis;
  private final Map<String, String> exportedTexts = new HashMap<>();
  private ExportedValues exportedValues = ExportedValues.NONE;

  private boolean hasSignalState;

  JsonRecord(InputContext context) {
    this.context = context;
    apiBuilder = new ReportBuilder(API_LAYOUT, context);
  }

  /** Consumes the value that starts at the parser's current token. */
  void readObject(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      addError(
          "the report "
              + InvalidReportException.abbreviateValue(parser.getText())
              + " is not a JSON object");
      parser.skipChildren();
      return;
    }
    readMembers(parser);
  }

  /** Consumes the remaining members of the current object. */
  void readMembers(JsonParser parser) throws IOException {
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      parser.nextToken();
      readMember(key, parser);
    }
  }

  /** Consumes the value of {@code key}, which starts at the parser's current token. */
  void readMember(String key, JsonParser parser) throws IOException {
    ReportField field = API_FIELDS_BY_KEY.get(key);
    if (field != null && !context.mapping().isEmpty() && context.mapping().containsName(key)) {
      field = null;
    }
    JsonToken token = parser.currentToken();
    if (field == null && readFeatureMember(key, parser)) {
      return;
    }
    ReportField specialField =
        token.isBoolean() || token == JsonToken.START_ARRAY ? findField(key) : null;
    if (token == JsonToken.START_ARRAY && specialField != null && specialField.isKeyList()) {
      addMember(new Member(key, readKeyList(parser), Double.NaN));
      return;
    }
    boolean isReadable =
        !token.isStructStart()
            && (!token.isBoolean() || (specialField != null && specialField.isFlag()));
    if (isReadable && (field != null || isKnownKey(key))) {
      boolean isNumericField = field != null && field.quantity != ReportField.Quantity.TEXT;
      double number = token.isNumeric() ? parser.getDoubleValue() : Double.NaN;
      boolean hasText =
          token.isNumeric()
              ? !isNumericField && !Double.isNaN(number)
              : token != JsonToken.VALUE_NULL;
      String text = hasText ? parser.getText() : null;
      if (field != null && apiFields.add(field)) {
        apiBuilder.getValues().setJsonValue(field, text, number);
      } else {
        addMember(new Member(key, text, number));
      }
      return;
    }
    if (field != null || (!isReadable && context.mapping().findColumn(key) != null)) {
      addError(
          "%s is %s, not a number or a string"
              .formatted(
                  InvalidReportException.abbreviateValue(key),
                  token.isBoolean() ? parser.getText() : "a JSON object or array"));
      parser.skipChildren();
    } else {
      skipMember(key, parser);
    }
  }

  /** Consumes the value of {@code key} and returns true if it is a part of GeoJSON's structure. */
  private boolean readFeatureMember(String key, JsonParser parser) throws IOException {
    if (key.equals("id")
        && parser.currentToken().isScalarValue()
        && isFeature
        && !"properties".equals(parser.getParsingContext().getParent().getCurrentName())) {
      featureId = parser.getValueAsString();
    } else if (key.equals("type") && parser.getText().equals("Feature")) {
      isFeature = true;
    } else if (key.equals("properties") && parser.isExpectedStartObjectToken()) {
      isFeature = true;
      readMembers(parser);
    } else if (key.equals("geometry") && parser.isExpectedStartObjectToken()) {
      geometry = GeoJsonPoint.readFrom(parser);
    } else if (key.equals("crs") && parser.isExpectedStartObjectToken()) {
      GeoJsonPoint.checkReferenceSystem(parser);
    } else {
      return key.equals("type") && parser.getText().equals("FeatureCollection");
    }
    return true;
  }

  /**
   * A GIS that moves a point leaves its properties as they were, so the geometry has precedence.
   */
  private void applyGeometry(GeoJsonPoint point) {
    if (point.error() != null) {
      addError(point.error());
      return;
    }
    setApiNumber(ReportField.LON, point.longitude());
    setApiNumber(ReportField.LAT, point.latitude());
    // Programs write 0 as the third coordinate of a point without a height.
    if (!Double.isNaN(point.altitude())
        && point.altitude() != 0
        && ReportField.ALTITUDES.stream().noneMatch(this::hasField)) {
      setApiNumber(ReportField.ALT_M, point.altitude());
    }
  }

  private void setApiNumber(ReportField field, double number) {
    apiFields.add(field);
    apiBuilder.getValues().setJsonValue(field, null, number);
  }

  /** Returns whether the record has skipped an array of reports, and is no report itself. */
  boolean isEnvelope() {
    return hasSkippedReports && !hasField(ReportField.TRACK_ID);
  }

  void skipMember(String key, JsonParser parser) throws IOException {
    hasSkippedReports |=
        parser.isExpectedStartArrayToken() && JsonReportReader.ENVELOPE_KEYS.contains(key);
    context.ignoredNames().addName(key);
    if (context.optionalValues().refusesReports() || !ExportedValues.NAMES.contains(key)) {
      parser.skipChildren();
      return;
    }
    StringWriter json = new StringWriter();
    if (parser.currentToken().isStructStart()) {
      try (JsonGenerator generator = JsonReports.FACTORY.createGenerator(json)) {
        generator.copyCurrentStructure(parser);
      }
    }
    exportedTexts.put(
        key, parser.currentToken().isStructEnd() ? json.toString() : parser.getText());
  }

  /** Returns those of the last record that was built. */
  ExportedValues getExportedValues() {
    return exportedValues;
  }

  /** Dates the record with the time of its envelope, unless it has a time of its own. */
  void inheritTime(Member time) {
    if (!hasField(ReportField.OBSERVED_AT)) {
      addMember(time);
    }
  }

  private void addMember(Member member) {
    if (members.size() == MAX_MEMBER_COUNT) {
      addError("the object has more than " + MAX_MEMBER_COUNT + " keys for report fields");
    } else {
      members.add(member);
      Column column =
          context.mapping().containsName(member.key())
              ? context.mapping().findColumn(member.key())
              : ColumnNames.findColumn(member.key());
      if (column != null) {
        memberFields.add(column.field());
      }
    }
  }

  void addError(String message) {
    if (error == null) {
      error = message;
    }
  }

  /** Returns whether one of the members so far is read as {@code field}. */
  boolean hasField(ReportField field) {
    return apiFields.contains(field) || memberFields.contains(field);
  }

  /** Ends a record that is an envelope, and returns its time. Its other members are ignored. */
  @Nullable Member endEnvelope() {
    RecordLayout layout = resolveKeys().getLayout();
    Member time =
        layout.hasField(ReportField.OBSERVED_AT)
            ? members.remove(layout.getSource(ReportField.OBSERVED_AT).index())
            : null;
    members.forEach(member -> context.ignoredNames().addName(member.key()));
    clearRecord();
    return time;
  }

  /** Ends the record. {@code positionName} and {@code position} locate it, as in "line 7". */
  ParsedReport buildReport(String positionName, long position) {
    if (geometry != null) {
      applyGeometry(geometry);
    }
    if (featureId != null
        && !apiFields.contains(ReportField.TRACK_ID)
        && members.stream().noneMatch(member -> member.key().equalsIgnoreCase("id"))) {
      addMember(new Member("id", featureId, Double.NaN));
    }
    ReportBuilder builder = apiBuilder;
    // Without another id, the address is the track's id.
    if (!members.isEmpty()
        || (apiFields.contains(ReportField.ICAO_ADDRESS)
            && !apiFields.contains(ReportField.TRACK_ID))) {
      builder = resolveKeys();
      for (RecordLayout.Source source : builder.getLayout().getSources()) {
        Member member = members.get(source.index());
        builder.getValues().setJsonValue(source.column().field(), member.text(), member.number());
      }
    }
    builder.addError(error);
    exportedValues =
        exportedTexts.isEmpty()
            ? ExportedValues.NONE
            : new ExportedValues(Map.copyOf(exportedTexts));
    clearRecord();
    ParsedReport report = builder.buildReport(positionName, position);
    positionAgeMillis = builder.getPositionAgeMillis();
    hasSignalState = builder.hasSignalState();
    return report;
  }

  List<String> getIgnoredNames() {
    return context.ignoredNames().getNames();
  }

  long getPositionAgeMillis() {
    return positionAgeMillis;
  }

  boolean hasSignalState() {
    return hasSignalState;
  }

  private void clearRecord() {
    members.clear();
    exportedTexts.clear();
    memberFields.clear();
    apiFields.clear();
    error = null;
    hasSkippedReports = false;
    isFeature = false;
    featureId = null;
    geometry = null;
  }

  /** Moves the API's fields to {@link #members}, and returns the builder for all their keys. */
  private ReportBuilder resolveKeys() {
    RecordValues values = apiBuilder.getValues();
    for (ReportField field : apiFields) {
      members.add(new Member(field.publicName, values.getText(field), values.getNumber(field)));
    }
    apiFields.clear();
    values.clearValues();
    List<String> keys = new ArrayList<>(members.size());
    members.forEach(member -> keys.add(member.key()));
    return limitSize(buildersByKeys)
        .computeIfAbsent(
            keys,
            names ->
                new ReportBuilder(
                    RecordLayout.resolveNames(names, RecordLayout.NameKind.KEY, context.mapping()),
                    context));
  }

  private boolean isKnownKey(String key) {
    return limitSize(isKnownByKey)
        .computeIfAbsent(
            key,
            name ->
                context.mapping().containsName(name)
                    || ColumnNames.findColumn(name) != null
                    || ColumnNames.canIdentifyObject(name)
                    || Dialect.usesName(name));
  }

  /** Returns the field that {@code key} can be read as, in any dialect. */
  private @Nullable ReportField findField(String key) {
    if (!isKnownKey(key)) {
      return null;
    }
    Column column =
        context.mapping().containsName(key)
            ? context.mapping().findColumn(key)
            : ColumnNames.findColumn(key);
    Column meaning = column != null ? column : Dialect.findAnyColumn(key);
    return meaning == null ? null : meaning.field();
  }

  /** Consumes an array, and returns its texts separated by commas. */
  private static String readKeyList(JsonParser parser) throws IOException {
    StringBuilder keys = new StringBuilder();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (keys.length() < LineReader.MAX_LINE_BYTES) {
        keys.append(parser.getText()).append(',');
      }
      parser.skipChildren();
    }
    return keys.toString();
  }

  private static <K, V> Map<K, V> limitSize(Map<K, V> cache) {
    if (cache.size() == MAX_CACHE_SIZE) {
      cache.clear();
    }
    return cache;
  }
}
