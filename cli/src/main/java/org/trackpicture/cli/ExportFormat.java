package org.trackpicture.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trackpicture.client.Json;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackVersion;
import org.trackpicture.server.api.CsvEncoder;
import org.trackpicture.server.report.CotXml;

/** The file formats of {@code export}. Each has one row, feature or placemark per version. */
enum ExportFormat {
  CSV,
  GEOJSON,
  KML;

  private static final List<String> CSV_COLUMNS =
      Stream.concat(
              CsvEncoder.COLUMNS.stream(),
              Stream.of(
                  "source",
                  "amended_by",
                  "alert",
                  "shown_at",
                  "dropped",
                  "expired",
                  "compacted",
                  "after_gap",
                  "leave",
                  "no_fix",
                  "withdrawn",
                  "alerts",
                  "amended",
                  "amended_at",
                  "earlier_amendment",
                  "reported_affiliation",
                  "reported_label",
                  "conflicts",
                  "merged_ids",
                  "merged_into",
                  "dropped_at",
                  "revived_at",
                  "origin",
                  "merge_uncertain"))
          .toList();

  String getStart() {
    return switch (this) {
      case CSV -> String.join(",", CSV_COLUMNS) + "\r\n";
      case GEOJSON -> "{\"type\":\"FeatureCollection\",\"features\":[\n";
      case KML ->
          "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<kml xmlns=\"http://www.opengis.net/kml/2.2\"><Document>\n";
    };
  }

  String getEnd() {
    return switch (this) {
      case CSV -> "";
      case GEOJSON -> "\n]}\n";
      case KML -> "</Document></kml>\n";
    };
  }

  String formatVersion(TrackVersion version, boolean isFirst) {
    Track track = version.track();
    ObjectNode members = Json.convertToTree(track).setAll((ObjectNode) version.members());
    members
        .put("dropped", version.dropped())
        .put("expired", version.expired())
        .put("compacted", version.compacted())
        .put("after_gap", version.afterGap());
    return switch (this) {
      case CSV -> CsvEncoder.formatRow(CSV_COLUMNS, members) + "\r\n";
      case GEOJSON -> (isFirst ? "" : ",\n") + createFeature(track, members);
      case KML -> formatPlacemark(track, members);
    };
  }

  private static ObjectNode createFeature(Track track, ObjectNode members) {
    ObjectNode feature = JsonNodeFactory.instance.objectNode().put("type", "Feature");
    if (members.has("no_fix")) {
      feature.putNull("geometry");
    } else {
      ObjectNode geometry = feature.putObject("geometry").put("type", "Point");
      geometry.putArray("coordinates").add(track.lon()).add(track.lat());
    }
    return feature.set("properties", members);
  }

  private static String formatPlacemark(Track track, ObjectNode members) {
    String data =
        members
            .propertyStream()
            .map(
                member ->
                    "<Data name=\"%s\"><value>%s</value></Data>"
                        .formatted(
                            member.getKey(),
                            CotXml.escapeText(
                                member.getValue().isValueNode()
                                    ? member.getValue().asText()
                                    : member.getValue().toString())))
            .collect(Collectors.joining());
    String point =
        "<Point><coordinates>%s,%s</coordinates></Point>"
            .formatted(
                BigDecimal.valueOf(track.lon()).toPlainString(),
                BigDecimal.valueOf(track.lat()).toPlainString());
    return "<Placemark><name>%s</name><TimeStamp><when>%s</when></TimeStamp><ExtendedData>%s</ExtendedData>%s</Placemark>\n"
        .formatted(
            CotXml.escapeText(Objects.requireNonNullElse(track.label(), track.trackId())),
            Instant.ofEpochMilli(track.observedAt()),
            data,
            members.has("no_fix") ? "" : point);
  }
}
