package org.trackpicture.server.report;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The identifiers of vessels and aircraft. An invalid track id causes an {@link
 * InvalidReportException}.
 */
public final class TransponderIds {
  private static final int MAX_MMSI = 999_999_999;
  private static final String ICAO_PREFIX = "icao:";
  private static final Pattern SQUAWK = Pattern.compile("([0-7]{1,4})(?:[.,]0)?");
  private static final Pattern ADDRESS = Pattern.compile("~?[0-9A-Fa-f]{1,6}");

  /** A spreadsheet can add digit groups, and a data frame ".0". */
  private static final Pattern MMSI =
      Pattern.compile("(\\d{1,18}|\\d{1,3}(?:[,. \\u202F]\\d{3}){2})(?:[.,]0)?");

  /** Decoders write {@code ?} or {@code #} for a character with a bit error, and pad the end. */
  private static final Pattern CALLSIGN = Pattern.compile("([^?#@]{0,128}?)[_@ ]*");

  private static final Pattern PLACEHOLDER_NAME =
      Pattern.compile(
          "(?i)[\\p{Punct}0 ]*|X{4,}|UNKNOWN|UNDEFINED|NULL|NONE|N/A|NOT AVAILABLE|NO ?(NAME|CALL|CALLSIGN)");

  private TransponderIds() {}

  /**
   * Returns whether {@code name} is what decoders write for characters that they cannot read, or
   * what a transponder sends before it is given a name.
   */
  public static boolean isPlaceholderName(String name) {
    return PLACEHOLDER_NAME.matcher(name).matches();
  }

  /** Returns an aircraft's callsign without padding, or "" if it was not decoded. */
  public static String parseCallsign(String text) {
    Matcher matcher = CALLSIGN.matcher(text);
    return matcher.matches() ? matcher.group(1) : "";
  }

  public static String formatMmsi(long mmsi) {
    if (mmsi <= 0 || mmsi > MAX_MMSI) {
      throw new InvalidReportException("mmsi " + mmsi + " is outside 1 to " + MAX_MMSI);
    }
    return "mmsi:" + Long.toString(MAX_MMSI + 1 + mmsi).substring(1);
  }

  /** ITU-R M.585 gives search and rescue aircraft 111 and a country's three digits. */
  public static boolean isRescueAircraft(String trackId) {
    return trackId.startsWith("mmsi:111") && trackId.charAt(8) >= '2' && trackId.charAt(8) <= '7';
  }

  public static boolean isCoastStation(String trackId) {
    return trackId.startsWith("mmsi:00") && trackId.charAt(7) != '0';
  }

  /** A {@code ~} marks an address outside the ICAO namespace. Some feeds omit leading zeros. */
  public static String parseAircraftAddress(String address) {
    int value =
        ADDRESS.matcher(address).matches() ? Integer.parseInt(address.replace("~", ""), 16) : 0;
    if (value == 0) {
      throw new InvalidReportException(
          "address", address, "is not a 24-bit hexadecimal address above 0");
    }
    return formatAircraftAddress(value, !address.startsWith("~"));
  }

  public static String formatAircraftAddress(int value, boolean isIcao) {
    return (isIcao ? ICAO_PREFIX : "adsb:") + Integer.toHexString(value | 1 << 24).substring(1);
  }

  /**
   * Returns the six digits of an id from {@link #parseAircraftAddress}, if it is an ICAO address.
   */
  public static @Nullable String findIcaoAddress(String trackId) {
    return trackId.startsWith(ICAO_PREFIX) ? trackId.substring(ICAO_PREFIX.length()) : null;
  }

  /** Returns four octal digits, or null for no code. Spreadsheets remove leading zeros. */
  public static @Nullable String parseSquawk(String text) {
    if (text.isEmpty() || text.equals("0")) {
      return null;
    }
    Matcher matcher = SQUAWK.matcher(text);
    if (!matcher.matches()) {
      throw new InvalidReportException("squawk", text, "is not four octal digits");
    }
    return formatSquawk(Integer.parseInt(matcher.group(1), 8));
  }

  public static String formatSquawk(int code) {
    return Integer.toOctalString(code | 1 << 12).substring(1);
  }

  static String parseMmsi(String text) {
    Matcher matcher = MMSI.matcher(text);
    if (!matcher.matches()) {
      throw new InvalidReportException("mmsi", text, "is not a whole number of up to 9 digits");
    }
    return formatMmsi(Long.parseLong(matcher.group(1).replaceAll("\\D", "")));
  }
}
