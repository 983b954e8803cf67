package org.trackpicture.core.track;

/** Operations on the Cursor on Target types of the form {@code a-AFFILIATION-DIMENSION-...}. */
public final class CotAtoms {
  /** Indexed by the ordinal of {@link Affiliation}. */
  private static final String AFFILIATION_LETTERS = "ufhnsa";

  private static final int PLATFORM_OFFSET = "a-f".length();

  private CotAtoms() {}

  public static boolean isAtom(String type) {
    return type.startsWith("a-") && type.length() >= PLATFORM_OFFSET;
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
  static boolean includesPlatform(String general, String specific) {
    return (isAtom(general) && isAtom(specific))
        ? specific.regionMatches(
            PLATFORM_OFFSET, general, PLATFORM_OFFSET, general.length() - PLATFORM_OFFSET)
        : general.equals(specific);
  }
}
