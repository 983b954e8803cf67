package org.trackpicture.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.federation.FederateStatus;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.FederationFile;
import org.trackpicture.server.metrics.AlarmMonitor;
import org.trackpicture.server.report.ReportFields;

/** The JSON of a federate: the body of {@code /v1/admin/federate}, and its entry in the status. */
final class FederateJson {
  static final List<String> KEYS =
      List.of(
          "name",
          "gateways",
          "local_name",
          "local_gateways",
          "global_prefixes",
          "export",
          "markings",
          "max_tracks",
          "max_updates_per_second");
  private static final int MAX_QUOTA = 10_000_000;

  private FederateJson() {}

  static Federate parseFederate(JsonNode body, Precision precision) {
    String localName = JsonBodies.getText(body, "local_name");
    FederationFile remote;
    try {
      FederationFile.checkName(localName);
      remote =
          new FederationFile(
              JsonBodies.getText(body, "name"),
              JsonBodies.getElements(body, "gateways", JsonNode::isObject, "objects").stream()
                  .map(
                      gateway ->
                          new Federate.Gateway(
                              JsonBodies.getText(gateway, "name"),
                              JsonBodies.getText(gateway, "address"),
                              JsonBodies.getText(gateway, "public_key"),
                              AdminEndpoints.getLinkKbps(gateway)))
                  .toList(),
              AdminEndpoints.getStrings(body, "global_prefixes"));
    } catch (IllegalArgumentException | ConfigException exception) {
      throw ProblemException.createBadRequest(String.valueOf(exception.getMessage()));
    }
    if (remote.name().equals(localName)) {
      throw ProblemException.createBadRequest(
          "both clusters have the name "
              + localName
              + "; rename one with `admin write-federation-file`");
    }
    List<String> localGateways = AdminEndpoints.getStrings(body, "local_gateways");
    if (localGateways.isEmpty()) {
      throw ProblemException.createBadRequest("local_gateways is missing");
    }
    JsonNode export = JsonBodies.findValue(body, "export", JsonNode::isObject, "an object");
    return new Federate(
        remote.name(),
        remote.gateways(),
        localName,
        localGateways,
        remote.globalPrefixes(),
        export == null ? null : parseFilter(export, precision),
        AdminEndpoints.getStrings(body, "markings").stream()
            .map(marking -> ReportFields.checkShortText("marking", marking))
            .toList(),
        new Federate.Quota(
            getQuota(body, "max_tracks", Federate.Quota.DEFAULT.maxTrackCount()),
            getQuota(
                body, "max_updates_per_second", Federate.Quota.DEFAULT.maxUpdatesPerSecond())));
  }

  /** An empty value, as of an unset shell variable, must not widen what leaves the cluster. */
  private static TrackFilter parseFilter(JsonNode export, Precision precision) {
    Map<String, List<String>> values = new HashMap<>();
    export
        .fieldNames()
        .forEachRemaining(key -> values.put(key, List.of(JsonBodies.getText(export, key))));
    return FilterParser.parseFilter(
        new Parameters(values, FilterParser.PARAMETER_NAMES), precision);
  }

  private static int getQuota(JsonNode body, String key, int defaultValue) {
    JsonNode value = JsonBodies.findValue(body, key, JsonNode::isInt, "an integer");
    return value == null
        ? defaultValue
        : (int) ReportFields.checkRange(key, value.asInt(), 1, MAX_QUOTA);
  }

  static void addStatuses(PostStatus status, Precision precision, ArrayNode entries) {
    for (FederateStatus federate : status.federates()) {
      ObjectNode entry =
          entries
              .addObject()
              .put("name", federate.name())
              .put("connected", federate.isConnected())
              .put(
                  "gateway",
                  federate.isConnected()
                      ? AlarmMonitor.getPostName(status.roster(), federate.gatewayId())
                      : null)
              .put("lag_ms", federate.lagMillis())
              .put("track_count", federate.importedCount())
              .put("refused_track_count", federate.refusedCount());
      Federate configured = status.roster().findFederate(federate.name());
      if (configured != null && configured.filter() != null) {
        addFilter(configured.filter(), precision, entry.putObject("export"));
        configured.markings().forEach(entry.putArray("markings")::add);
      }
    }
  }

  private static void addFilter(TrackFilter filter, Precision precision, ObjectNode target) {
    if (filter.west() != TrackFilter.ALL.west()) {
      target.put(
          "bbox",
          IntStream.of(filter.west(), filter.south(), filter.east(), filter.north())
              .mapToObj(
                  bound ->
                      BigDecimal.valueOf(precision.toDegrees(bound))
                          .stripTrailingZeros()
                          .toPlainString())
              .collect(Collectors.joining(",")));
    }
    addMask("domain", filter.domainMask(), Domain.values(), target);
    addMask("affiliation", filter.affiliationMask(), Affiliation.values(), target);
    if (!filter.idPrefix().isEmpty()) {
      target.put("id_prefix", filter.idPrefix());
    }
  }

  private static void addMask(String key, int mask, Enum<?>[] values, ObjectNode target) {
    if (mask != TrackFilter.ANY_VALUE_MASK) {
      target.put(
          key,
          Arrays.stream(values)
              .filter(value -> (mask >> value.ordinal() & 1) != 0)
              .map(ReportFields::getPublicName)
              .collect(Collectors.joining(",")));
    }
  }
}
