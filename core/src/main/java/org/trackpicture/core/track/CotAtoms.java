package org.trackpicture.core.track;

/** Operations on the Cursor on Target types of the form {@code a-AFFILIATION-DIMENSION-...}. */
public final class CotAtoms {
  /** Indexed by the ordinal of {@link Affiliation}. */
  private static final String AFFILIATION_LETTERS = "ufhnsa";

  private static final int PLATFORM_OFFSET = "a-f".length();
  private static final int DIMENSION_INDEX = "a-f-".length();

  private CotAtoms() {}

  public static boolean isAtom(String type) {
    return type.startsWith("a-") && type.length() >= PLATFORM_OFFSET;
  }

  public static Domain getDomain(String type) {
    boolean hasDimension =
        isAtom(type)
            && type.length() > DIMENSION_INDEX
            && (type.length() == DIMENSION_INDEX + 1
                || !Character.isLetter(type.charAt(DIMENSION_INDEX + 1)));
    return switch (hasDimension ? type.charAt(DIMENSION_INDEX) : ' ') {
      case 'A', 'P' -> Domain.AIR;
      case 'G', 'F' -> Domain.LAND;
      case 'S', 'U' -> Domain.SEA;
      default -> Domain.UNKNOWN;
    };
  }

  /** Joker and faker are friends that act as hostile in an exercise, so they stay unknown. */
  public static Affiliation getAffiliation(String type) {
    int ordinal = isAtom(type) ? AFFILIATION_LETTERS.indexOf(type.charAt(PLATFORM_OFFSET - 1)) : 0;
    return Affiliation.values()[Math.max(0, ordinal)];
  }

  /** Returns any type other than an atom unchanged. */
  public static String replaceAffiliation(String type, Affiliation affiliation) {
    return isAtom(type)
        ? "a-" + AFFILIATION_LETTERS.charAt(affiliation.ordinal()) + type.substring(PLATFORM_OFFSET)
        : type;
  }

  /**
   * Returns whether the platform of {@code general} equals or includes that of {@code specific}.
   */
  public static boolean includesPlatform(String general, String specific) {
    return (isAtom(general) && isAtom(specific))
        ? specific.regionMatches(
            PLATFORM_OFFSET, general, PLATFORM_OFFSET, general.length() - PLATFORM_OFFSET)
        : general.equals(specific);
  }
}
