package org.trackpicture.cli;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.Filter;
import picocli.CommandLine.Option;

/** The options that select tracks. */
final class FilterOptions {
  @Option(
      names = "--bbox",
      paramLabel = "W,S,E,N",
      description = "Only tracks in this area, in degrees.")
  private @Nullable String boundingBox;

  @Option(names = "--domain", paramLabel = "LIST", description = "Any of air, land, sea, unknown.")
  private @Nullable String domains;

  @Option(
      names = "--affiliation",
      paramLabel = "LIST",
      description =
          "Any of friend, assumed_friend, hostile, suspect, neutral, unknown. friend includes assumed_friend, and hostile includes suspect.")
  private @Nullable String affiliations;

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Only ids that start with TEXT.")
  private @Nullable String idPrefix;

  /** Returns the given options under their names in the API. */
  Map<String, String> getValuesByName() {
    Map<String, String> values = new HashMap<>();
    values.compute("bbox", (name, absent) -> boundingBox);
    values.compute("domain", (name, absent) -> domains);
    values.compute("affiliation", (name, absent) -> affiliations);
    values.compute("id_prefix", (name, absent) -> idPrefix);
    return values;
  }

  Filter createFilter(boolean priority) {
    return new Filter(boundingBox, domains, affiliations, idPrefix, priority);
  }
}
