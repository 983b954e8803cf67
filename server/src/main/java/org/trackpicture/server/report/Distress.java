package org.trackpicture.server.report;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;

/** The distress signals of transponders, and the alerts that show them. */
public enum Distress {
  SQUAWK_7700("Squawk 7700: general emergency"),
  SQUAWK_7600("Squawk 7600: radio failure"),
  SQUAWK_7500("Squawk 7500: unlawful interference"),
  GENERAL("General emergency"),
  LIFEGUARD("Medical emergency"),
  MINIMUM_FUEL("Minimum fuel"),
  NO_COMMUNICATIONS("Radio failure"),
  UNLAWFUL_INTERFERENCE("Unlawful interference"),
  DOWNED("Downed aircraft"),
  AIS_BEACON("AIS-SART, man overboard or EPIRB active"),
  AIS_MAYDAY("MAYDAY by AIS");

  public static final int AIS_BEACON_STATUS = 14;

  /** A signal that is no longer heard, as after a crash, keeps its alert at least this long. */
  public static final int VALIDITY_SECONDS = 600;

  private static final String COT_TYPE = "b-a-o-tbl";

  /** ADS-B's emergency states from 1, in the words of readsb and dump1090. */
  private static final List<String> STATE_NAMES =
      List.of("general", "lifeguard", "minfuel", "nordo", "unlawful", "downed");

  private final String detail;

  Distress(String text) {
    detail = "<remarks source=\"transponder\">" + text + "</remarks>";
  }

  public static @Nullable Distress fromSquawk(@Nullable String squawk) {
    return switch (Objects.requireNonNullElse(squawk, "")) {
      case "7700" -> SQUAWK_7700;
      case "7600" -> SQUAWK_7600;
      case "7500" -> SQUAWK_7500;
      default -> null;
    };
  }

  /** Returns whether {@code squawk} raises or denies a signal. Senders write 0000 for no code. */
  public static boolean isStatedBySquawk(@Nullable String squawk) {
    return squawk != null && !squawk.equals("0000");
  }

  /** Returns null for the state 0, which is no emergency, and for a reserved one. */
  public static @Nullable Distress fromEmergencyState(int state) {
    return state >= 1 && state <= STATE_NAMES.size()
        ? values()[GENERAL.ordinal() + state - 1]
        : null;
  }

  public boolean isSquawk() {
    return compareTo(GENERAL) < 0;
  }

  /** Returns the emergency state that a transponder derives from this signal. */
  public Distress toEmergencyState() {
    return switch (this) {
      case SQUAWK_7700 -> GENERAL;
      case SQUAWK_7600 -> NO_COMMUNICATIONS;
      case SQUAWK_7500 -> UNLAWFUL_INTERFERENCE;
      default -> this;
    };
  }

  static @Nullable Distress fromEmergencyName(String name) {
    return fromEmergencyState(STATE_NAMES.indexOf(name.toLowerCase(Locale.ROOT)) + 1);
  }

  /** Returns the signal that {@code report} is the alert of, or null. */
  public static @Nullable Distress fromAlert(SensorReport report) {
    return fromDetail(report.quality().cotDetail());
  }

  /** Returns the signal whose alerts have the CoT detail {@code reportDetail}, or null. */
  public static @Nullable Distress fromDetail(String reportDetail) {
    return reportDetail.isEmpty()
        ? null
        : Arrays.stream(values())
            .filter(distress -> distress.detail.equals(reportDetail))
            .findFirst()
            .orElse(null);
  }

  /** Returns an alert without a fix, which is raised at the track's position. */
  public SensorReport createAlert(String trackId, long timeMillis, Description description) {
    return convertToAlert(
        new SensorReport(
            trackId,
            timeMillis,
            0,
            0,
            Double.NaN,
            Double.NaN,
            Double.NaN,
            description,
            Quality.NONE));
  }

  SensorReport convertToAlert(SensorReport report) {
    return copyReport(report, COT_TYPE, VALIDITY_SECONDS, detail);
  }

  /** Returns the ordinary report of {@code alert}, or null if it has no fix. */
  public static @Nullable SensorReport convertToPosition(SensorReport alert) {
    return alert.latitudeDegrees() == 0 && alert.longitudeDegrees() == 0
        ? null
        : copyReport(alert, null, 0, "");
  }

  private static SensorReport copyReport(
      SensorReport report, @Nullable String cotType, int validitySeconds, String cotDetail) {
    Quality quality = report.quality();
    return report
        .withDescription(report.description().withValue(Field.COT_TYPE, cotType))
        .withQuality(
            new Quality(
                quality.accuracy(),
                validitySeconds,
                quality.isPressureAltitude(),
                quality.isUndated(),
                cotDetail,
                quality.replaySpeed()));
  }
}
