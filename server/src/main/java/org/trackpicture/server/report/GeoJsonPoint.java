package org.trackpicture.server.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The geometry of a GeoJSON feature. NaN is an absent coordinate.
 *
 * @param error why the geometry is not the position of a report
 */
record GeoJsonPoint(double longitude, double latitude, double altitude, @Nullable String error) {
  private static final int AXIS_COUNT = 3;
  private static final Pattern WGS_84_NAME = Pattern.compile(".*(CRS84h?|\\b4326|\\b4979)");

  /** Consumes the object that starts at the parser's current token. */
  static GeoJsonPoint readFrom(JsonParser parser) throws IOException {
    String type = "";
    double[] coordinates = {Double.NaN, Double.NaN, Double.NaN};
    for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY && key.equals("coordinates")) {
        for (int axis = 0; parser.nextToken() != JsonToken.END_ARRAY; axis++) {
          if (axis < AXIS_COUNT && parser.currentToken().isNumeric()) {
            coordinates[axis] = parser.getDoubleValue();
          } else if (axis < AXIS_COUNT && parser.currentToken() == JsonToken.VALUE_STRING) {
            coordinates[axis] = parser.getValueAsDouble(Double.NaN);
          }
          parser.skipChildren();
        }
      } else {
        type = key.equals("type") ? parser.getText() : type;
        parser.skipChildren();
      }
    }
    boolean isPoint = type.equals("Point") && !Double.isNaN(coordinates[0] + coordinates[1]);
    return new GeoJsonPoint(
        coordinates[0],
        coordinates[1],
        coordinates[2],
        isPoint
            ? null
            : "geometry '%s' is not a Point with a longitude and a latitude"
                .formatted(InvalidReportException.abbreviateValue(type)));
  }

  /** Consumes the {@code crs} object of the GeoJSON of 2008, which can name a projection. */
  static void checkReferenceSystem(JsonParser parser) throws IOException {
    int depth = parser.getParsingContext().getNestingDepth();
    while (parser.getParsingContext().getNestingDepth() >= depth) {
      if (parser.nextToken() == JsonToken.VALUE_STRING
          && "name".equals(parser.currentName())
          && !WGS_84_NAME.matcher(parser.getText()).matches()) {
        throw new MalformedInputException(
            "crs '%s' is not WGS 84; export the layer as EPSG:4326"
                .formatted(InvalidReportException.abbreviateValue(parser.getText())));
      }
    }
  }
}
