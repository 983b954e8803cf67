package org.trackpicture.server.report;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assigns the columns of a CSV header, or the keys of a JSON object, to report fields. */
final class RecordLayout {
  private static final int MAPPED_RANK = -2;

  /** JSON keys are exact, so the API's own key is read even if another spelling is present. */
  private static final int API_KEY_RANK = -1;

  private static final Comparator<Column> PREFERENCE =
      Comparator.comparing(Column::lacksUnit).thenComparingInt(Column::rank);

  /** What a format calls its names. */
  enum NameKind {
    COLUMN,
    KEY
  }

  /** The name from which a field is read, and its index in the record. */
  record Source(int index, String name, Column column) {}

  private final NameKind nameKind;
  private final Dialect dialect;
  private final List<Source> candidates;
  private final @Nullable Source[] sourcesByField = new Source[ReportField.COUNT];
  private final List<Source> sources;
  private final List<String> ignoredNames;
  private final @Nullable String ambiguityError;

  private RecordLayout(
      List<String> names, NameKind nameKind, ColumnMapping mapping, Dialect dialect) {
    this.nameKind = nameKind;
    this.dialect = dialect;
    candidates =
        IntStream.range(0, names.size())
            .mapToObj(index -> findSource(index, names.get(index), nameKind, mapping, dialect))
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(Source::column, PREFERENCE))
            .toList();
    for (Source candidate : candidates) {
      if (isNeeded(candidate.column())) {
        sourcesByField[candidate.column().field().ordinal()] = candidate;
      } else if (ColumnNames.isIcaoAddress(candidate.name())
          && candidate.column().field() == ReportField.TRACK_ID
          && !hasField(ReportField.ICAO_ADDRESS)) {
        sourcesByField[ReportField.ICAO_ADDRESS.ordinal()] =
            new Source(
                candidate.index(),
                candidate.name(),
                candidate.column().withField(ReportField.ICAO_ADDRESS));
      }
    }
    if (hasField(ReportField.LAT) || hasField(ReportField.LON)) {
      sourcesByField[ReportField.LAT_LON.ordinal()] = null;
    }
    selectTime();
    sources = Arrays.stream(sourcesByField).filter(Objects::nonNull).toList();
    ignoredNames =
        IntStream.range(0, names.size())
            .filter(index -> sources.stream().noneMatch(source -> source.index() == index))
            .mapToObj(names::get)
            .filter(name -> !name.isEmpty())
            .toList();
    String duplicate = findDuplicate();
    ambiguityError = duplicate != null ? duplicate : findObjectIdName(mapping);
  }

  static RecordLayout resolveNames(List<String> names, NameKind nameKind, ColumnMapping mapping) {
    RecordLayout generic = new RecordLayout(names, nameKind, mapping, Dialect.GENERIC);
    Source id = generic.sourcesByField[ReportField.TRACK_ID.ordinal()];
    Dialect dialect = Dialect.detectDialect(names, id == null ? null : id.column().convention());
    return dialect == Dialect.GENERIC
        ? generic
        : new RecordLayout(names, nameKind, mapping, dialect);
  }

  Dialect getDialect() {
    return dialect;
  }

  boolean isHeader() {
    return nameKind == NameKind.COLUMN;
  }

  List<Source> getSources() {
    return sources;
  }

  boolean hasField(ReportField field) {
    return sourcesByField[field.ordinal()] != null;
  }

  Source getSource(ReportField field) {
    return Objects.requireNonNull(sourcesByField[field.ordinal()]);
  }

  boolean readsColumn(int index) {
    return sources.stream().anyMatch(source -> source.index() == index);
  }

  /** Returns the names that no field is read from. */
  List<String> getIgnoredNames() {
    return ignoredNames;
  }

  List<ReportField> getMissingFields() {
    return ReportField.REQUIRED.stream()
        .filter(field -> !hasField(field))
        .filter(field -> !field.isCoordinate() || !hasField(ReportField.LAT_LON))
        .toList();
  }

  /** Returns an error message if two names have the same claim to one field. */
  @Nullable String getAmbiguityError() {
    return ambiguityError;
  }

  /** A database export numbers its rows in "id", and identifies the object in another column. */
  private @Nullable String findObjectIdName(ColumnMapping mapping) {
    Source id = sourcesByField[ReportField.TRACK_ID.ordinal()];
    if (id == null
        || id.column().rank() == MAPPED_RANK
        || !ColumnNames.normalizeName(id.name()).equals("id")) {
      return null;
    }
    return ignoredNames.stream()
        .filter(name -> ColumnNames.canIdentifyObject(name) && !mapping.containsName(name))
        .findFirst()
        .map(
            name ->
                "%s can number the records while '%s' identifies the object; %s, or to '%s=track_id'"
                    .formatted(
                        describeSource(id),
                        InvalidReportException.abbreviateValue(name),
                        ColumnMapping.describeOption(name, "track_id"),
                        InvalidReportException.abbreviateValue(id.name())))
        .orElse(null);
  }

  private @Nullable String findDuplicate() {
    for (Source other : candidates) {
      Column column = other.column();
      Source source = sourcesByField[column.field().ordinal()];
      if (source != null
          && source.index() != other.index()
          && source.column().rank() == column.rank()
          && (source.column().unit() == column.unit() || column.rank() == MAPPED_RANK)) {
        return "%s occurs twice: '%s' and '%s' are two %ss for %1$s; %s"
            .formatted(
                column.field().publicName,
                InvalidReportException.abbreviateValue(source.name()),
                InvalidReportException.abbreviateValue(other.name()),
                ReportFields.getPublicName(nameKind),
                ColumnMapping.describeOption(nameKind.name(), "ignore"));
      }
    }
    return null;
  }

  /** Ignoring such a name would lose its values, and reading it would guess a unit. */
  String describeMissingUnit(Source source) {
    ReportField field = source.column().field();
    String stem = field.publicName.replaceFirst("_[a-z]+$", "") + "_";
    return describeSource(source)
        + " states no unit that is known; rename it, or "
        + ColumnMapping.describeOption(source.name(), "FIELD")
        + ", where FIELD is "
        + Arrays.stream(Unit.values())
            .filter(unit -> unit.quantity == field.quantity)
            .map(unit -> stem + unit.getSpellings().get(0))
            .collect(Collectors.joining(", "))
        + " or ignore";
  }

  String describeSource(Source source) {
    return "the %s '%s'"
        .formatted(
            ReportFields.getPublicName(nameKind),
            InvalidReportException.abbreviateValue(source.name()));
  }

  private boolean isNeeded(Column column) {
    return (column.lacksUnit() && ReportField.ALTITUDES.contains(column.field()))
        ? ReportField.ALTITUDES.stream().noneMatch(this::hasField)
        : !hasField(column.field());
  }

  /** The API's observed_at is the position's time. Without a time, a date column must hold it. */
  private void selectTime() {
    for (ReportField field : List.of(ReportField.POSITION_TIME, ReportField.DATE)) {
      if (!hasField(ReportField.OBSERVED_AT) && hasField(field)) {
        Source source = getSource(field);
        sourcesByField[field.ordinal()] = null;
        sourcesByField[ReportField.OBSERVED_AT.ordinal()] =
            new Source(
                source.index(), source.name(), source.column().withField(ReportField.OBSERVED_AT));
      }
    }
    if (hasField(ReportField.OBSERVED_AT)
        && getSource(ReportField.OBSERVED_AT).column().convention() == Column.Convention.API_TIME) {
      sourcesByField[ReportField.POSITION_TIME.ordinal()] = null;
      sourcesByField[ReportField.POSITION_AGE_S.ordinal()] = null;
    }
  }

  private static @Nullable Source findSource(
      int index, String name, NameKind nameKind, ColumnMapping mapping, Dialect dialect) {
    if (mapping.containsName(name)) {
      Column mapped = mapping.findColumn(name);
      return mapped == null ? null : new Source(index, name, mapped.withRank(MAPPED_RANK));
    }
    Column column =
        dialect.mapping.containsName(name)
            ? dialect.mapping.findColumn(name)
            : ColumnNames.findColumn(name);
    if (column == null) {
      return null;
    }
    boolean isApiKey = nameKind == NameKind.KEY && name.equals(column.field().publicName);
    return new Source(index, name, isApiKey ? column.withRank(API_KEY_RANK) : column);
  }
}
