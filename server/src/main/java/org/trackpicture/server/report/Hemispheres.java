package org.trackpicture.server.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hemispheres that a table states in columns of their own, as GPS loggers write them. */
final class Hemispheres {
  private static final Map<String, Integer> LATITUDE_SIGNS =
      Map.of("N", 1, "NORTH", 1, "S", -1, "SOUTH", -1);
  private static final Map<String, Integer> LONGITUDE_SIGNS =
      Map.of("E", 1, "EAST", 1, "W", -1, "WEST", -1);

  private Hemispheres() {}

  /** Reads the latitude or the longitude with the sign of its hemisphere, if the record has one. */
  static double readCoordinate(RecordValues values, ReportField field) {
    double degrees = values.readCoordinate(field);
    ReportField hemisphere = getHemisphereField(field);
    String text = values.getText(hemisphere);
    if (text != null && isMinusSign(text)) {
      if (degrees > 0 && !canHaveOtherMeaning(values, field)) {
        throw new InvalidReportException(
            hemisphere.publicName,
            text,
            "can be a sign or an empty cell; write "
                + (field == ReportField.LAT ? "N or S" : "E or W"));
      }
      return degrees;
    }
    if (text == null || getSign(field, text) == 0) {
      if (text != null && canBeHemisphere(values, text)) {
        throw new InvalidReportException(
            hemisphere.publicName,
            text,
            field == ReportField.LAT ? "is not N or S" : "is not E or W");
      }
      values.ignoreValue(hemisphere);
      return degrees;
    }
    if (degrees < 0 && getSign(field, text) > 0) {
      throw new InvalidReportException(
          hemisphere.publicName, text, "contradicts " + field.publicName + " " + degrees);
    }
    return getSign(field, text) * Math.abs(degrees);
  }

  /** Also returns true for U+2212 and the en dash, which word processors substitute. */
  static boolean isMinusSign(String text) {
    return text.equals("-") || text.equals("\u2212") || text.equals("\u2013");
  }

  private static ReportField getHemisphereField(ReportField coordinate) {
    return coordinate == ReportField.LAT ? ReportField.LAT_HEMISPHERE : ReportField.LON_HEMISPHERE;
  }

  /**
   * Returns whether the hemisphere column of {@code field} is named only ns or ew, and the other
   * coordinate has no such column or an unrelated value in it.
   */
  private static boolean canHaveOtherMeaning(RecordValues values, ReportField field) {
    String name = values.getSourceName(getHemisphereField(field));
    if (!"ns".equalsIgnoreCase(name) && !"ew".equalsIgnoreCase(name)) {
      return false;
    }
    ReportField otherField = field == ReportField.LAT ? ReportField.LON : ReportField.LAT;
    String otherText = values.getText(getHemisphereField(otherField));
    return otherText == null
        ? values.getSourceName(getHemisphereField(otherField)) == null
        : !isMinusSign(otherText) && getSign(otherField, otherText) == 0;
  }

  /** A lone name such as ns can have another meaning. O is east in German and west in Spanish. */
  private static boolean canBeHemisphere(RecordValues values, String text) {
    return isWord(text)
        && (text.strip().matches("[Oo]\\.?|\\+")
            || (isWord(values.getText(ReportField.LAT_HEMISPHERE))
                && isWord(values.getText(ReportField.LON_HEMISPHERE))));
  }

  private static boolean isWord(@Nullable String text) {
    return text != null && !NumberParser.isPlaceholder(text) && !NumberParser.isNumber(text);
  }

  /** Returns an error if unread cells beside both coordinates would change the sign of one. */
  static @Nullable String describeUnreadColumns(List<String> cells, CsvHeader header) {
    RecordLayout layout = header.getLayout();
    if (!layout.hasField(ReportField.LAT) || !layout.hasField(ReportField.LON)) {
      return null;
    }
    boolean areAdjacent =
        Math.abs(
                layout.getSource(ReportField.LAT).index()
                    - layout.getSource(ReportField.LON).index())
            == 1;
    for (int offset : areAdjacent ? new int[] {2} : new int[] {-1, 1}) {
      int latitudeIndex = layout.getSource(ReportField.LAT).index() + offset;
      int longitudeIndex = layout.getSource(ReportField.LON).index() + offset;
      if (Math.min(latitudeIndex, longitudeIndex) < 0
          || Math.max(latitudeIndex, longitudeIndex) >= cells.size()) {
        continue;
      }
      int latitudeSign = getSign(ReportField.LAT, cells.get(latitudeIndex));
      int longitudeSign = getSign(ReportField.LON, cells.get(longitudeIndex));
      if (latitudeSign * longitudeSign != 0
          && !header.isMapped(latitudeIndex)
          && !header.isMapped(longitudeIndex)
          && !(areAdjacent
              && (layout.readsColumn(latitudeIndex) || layout.readsColumn(longitudeIndex)))
          && ((latitudeSign < 0 && !layout.hasField(ReportField.LAT_HEMISPHERE))
              || (longitudeSign < 0 && !layout.hasField(ReportField.LON_HEMISPHERE)))) {
        return "columns %d and %d hold the coordinates' hemispheres; name them lat_hemisphere and lon_hemisphere, or %s"
            .formatted(
                latitudeIndex + 1,
                longitudeIndex + 1,
                ColumnMapping.describeOption(CsvHeader.getNumberedName(latitudeIndex), "ignore"));
      }
    }
    return describeUnreadPartner(cells, header);
  }

  /** A table that names one hemisphere has the other too, under a name that is not recognized. */
  private static @Nullable String describeUnreadPartner(List<String> cells, CsvHeader header) {
    RecordLayout layout = header.getLayout();
    boolean hasLatitudeSign = layout.hasField(ReportField.LAT_HEMISPHERE);
    if (hasLatitudeSign == layout.hasField(ReportField.LON_HEMISPHERE)) {
      return null;
    }
    int knownIndex =
        layout
            .getSource(hasLatitudeSign ? ReportField.LAT_HEMISPHERE : ReportField.LON_HEMISPHERE)
            .index();
    ReportField field = hasLatitudeSign ? ReportField.LON : ReportField.LAT;
    for (int index : new int[] {knownIndex - 1, knownIndex + 1}) {
      if (index >= 0
          && index < cells.size()
          && getSign(field, cells.get(index)) < 0
          && !layout.readsColumn(index)
          && !header.isMapped(index)) {
        return "column %d holds a hemisphere; name it %s_hemisphere, or %s"
            .formatted(
                index + 1,
                field.publicName,
                ColumnMapping.describeOption(CsvHeader.getNumberedName(index), "ignore"));
      }
    }
    return null;
  }

  /** Returns 0 if {@code text} is no hemisphere of {@code field}. */
  private static int getSign(ReportField field, String text) {
    return (field == ReportField.LAT ? LATITUDE_SIGNS : LONGITUDE_SIGNS)
        .getOrDefault(text.replace(".", "").strip().toUpperCase(Locale.ROOT), 0);
  }
}
