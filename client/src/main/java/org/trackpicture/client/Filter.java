package org.trackpicture.client;

import org.jspecify.annotations.Nullable;

/**
 * A selection of tracks. Values are spelled as in the HTTP API, and null selects everything.
 *
 * @param bbox {@code west,south,east,north}
 * @param domain one or more domains, separated by commas; {@code affiliation} likewise
 * @param priority whether a stream's tracks get priority on an overloaded link
 */
public record Filter(
    @Nullable String bbox,
    @Nullable String domain,
    @Nullable String affiliation,
    @Nullable String idPrefix,
    boolean priority) {
  public static final Filter ALL = new Filter(null, null, null, null, true);

  public Filter withBoundingBox(double west, double south, double east, double north) {
    return new Filter(
        west + "," + south + "," + east + "," + north, domain, affiliation, idPrefix, priority);
  }

  public Filter withDomain(String domains) {
    return new Filter(bbox, domains, affiliation, idPrefix, priority);
  }

  public Filter withAffiliation(String affiliations) {
    return new Filter(bbox, domain, affiliations, idPrefix, priority);
  }

  public Filter withIdPrefix(String prefix) {
    return new Filter(bbox, domain, affiliation, prefix, priority);
  }

  String toQuery() {
    return "?priority=" + priority + formatSelection();
  }

  /** Returns the parameters that select tracks, each after an ampersand. */
  String formatSelection() {
    return formatParameter("bbox", bbox)
        + formatParameter("domain", domain)
        + formatParameter("affiliation", affiliation)
        + formatParameter("id_prefix", idPrefix);
  }

  private static String formatParameter(String name, @Nullable String value) {
    return value == null ? "" : "&" + name + "=" + PostConnector.encodeComponent(value);
  }
}
