package org.trackpicture.lab.load;

import java.util.List;
import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.wire.Hashes;

/** Draws the global ids, labels and affiliations of synthetic tracks. */
final class TrackNames {
  private static final List<String> CALL_SIGNS =
      List.of(
          "LOT", "SAS", "DLH", "RYR", "WZZ", "FIN", "BTI", "KLM", "VIPER", "HAWK", "COBRA",
          "RAVEN");
  private static final List<String> UNIT_TYPES =
      List.of("INF", "ARM", "ART", "ENG", "LOG", "MED", "REC", "SIG");
  private static final List<String> VESSEL_PREFIXES =
      List.of("BALTIC", "NORD", "AMBER", "POLAR", "HANSA", "VISTULA", "OCEAN", "SILVER");
  private static final List<String> VESSEL_NAMES =
      List.of("STAR", "WIND", "TRADER", "SPIRIT", "DAWN", "PEARL", "EXPRESS", "CARRIER");

  private TrackNames() {}

  /** Returns an id that looks random and is distinct for each {@code serial} below 2^24. */
  static String formatGlobalId(Domain domain, long serial, long seed) {
    long code = serial + Hashes.mixBits(seed);
    for (int round = 0; round < 3; round++) {
      // An odd multiplier and an xor-shift are both permutations of the 24-bit values.
      code = (code * 0x9E3779) & 0xFFFFFF;
      code ^= code >>> 12;
    }
    String hexCode = Long.toHexString(code | 0x1000000).substring(1);
    return switch (domain) {
      case AIR -> "icao:" + hexCode;
      case SEA -> "mmsi:" + (250_000_000 + code);
      default -> "unit:" + hexCode;
    };
  }

  static String drawLabel(Domain domain, RandomGenerator random) {
    return switch (domain) {
      case AIR -> drawElement(CALL_SIGNS, random) + random.nextInt(1, 1000);
      case SEA -> drawElement(VESSEL_PREFIXES, random) + " " + drawElement(VESSEL_NAMES, random);
      default ->
          drawElement(UNIT_TYPES, random)
              + " "
              + random.nextInt(1, 10)
              + "-"
              + random.nextInt(1, 40);
    };
  }

  static Affiliation drawAffiliation(RandomGenerator random) {
    int percentile = random.nextInt(100);
    if (percentile < 70) {
      return percentile < 35 ? Affiliation.FRIEND : Affiliation.NEUTRAL;
    }
    return percentile < 85 ? Affiliation.HOSTILE : Affiliation.UNKNOWN;
  }

  private static String drawElement(List<String> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }
}
