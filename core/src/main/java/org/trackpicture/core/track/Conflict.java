package org.trackpicture.core.track;

import java.util.Comparator;

/**
 * The values, those not null in {@code description}, in which {@code source} contradicts a track.
 */
public record Conflict(String source, Description description) {
  /** A disputed hostile or friend comes first, and then any other disputed affiliation. */
  public static final Comparator<Conflict> SEVERITY_ORDER =
      Comparator.comparingInt(
          conflict -> {
            Affiliation affiliation = conflict.description.affiliation();
            return affiliation == null
                ? 2
                : affiliation == Affiliation.HOSTILE || affiliation == Affiliation.FRIEND ? 0 : 1;
          });
}
