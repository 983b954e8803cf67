package org.trackpicture.lab.history;

import java.util.stream.IntStream;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;

/**
 * Packs a domain, an affiliation and the hash of a label into one integer. A field is 0 if its
 * value is unknown.
 */
public final class IdentityCodes {
  private static final int DOMAIN_MASK = 0b111;
  private static final int AFFILIATION_SHIFT = 3;
  private static final int AFFILIATION_MASK = 0b111 << AFFILIATION_SHIFT;
  private static final int LABEL_SHIFT = 6;

  private IdentityCodes() {}

  /** Maps the affiliation as the first version of the stream does, which consoles record. */
  public static int encodeIdentity(int domainOrdinal, int affiliationOrdinal, String label) {
    int streamOrdinal = affiliationOrdinal;
    if (affiliationOrdinal == Affiliation.SUSPECT.ordinal()) {
      streamOrdinal = Affiliation.HOSTILE.ordinal();
    } else if (affiliationOrdinal == Affiliation.ASSUMED_FRIEND.ordinal()) {
      streamOrdinal = Affiliation.FRIEND.ordinal();
    }
    return label.hashCode() << LABEL_SHIFT | streamOrdinal << AFFILIATION_SHIFT | domainOrdinal;
  }

  public static Domain decodeDomain(int code) {
    return Domain.values()[code & DOMAIN_MASK];
  }

  /** Returns the mask of each field that {@code statedCode} knows and {@code shownCode} lacks. */
  public static IntStream findDifferingFields(int statedCode, int shownCode) {
    return IntStream.of(DOMAIN_MASK, AFFILIATION_MASK, -1 << LABEL_SHIFT)
        .filter(mask -> (statedCode & mask) != 0 && (statedCode & mask) != (shownCode & mask));
  }
}
