package org.trackpicture.core.track;

import java.util.Comparator;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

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
