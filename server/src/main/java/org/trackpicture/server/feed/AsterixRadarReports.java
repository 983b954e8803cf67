package org.trackpicture.server.feed;

import static org.trackpicture.server.feed.AsterixTarget.ANGLE_UNIT;
import static org.trackpicture.server.feed.AsterixTarget.FOOT;
import static org.trackpicture.server.feed.AsterixTarget.NAUTICAL_MILE;
import static org.trackpicture.server.feed.AsterixTarget.QUARTER_FLIGHT_LEVEL;
import static org.trackpicture.server.feed.AsterixTarget.SPEED_UNIT;
import static org.trackpicture.server.feed.AsterixTarget.TIME_UNIT_MILLIS;
import static org.trackpicture.server.feed.AsterixTarget.combineDeviations;
import static org.trackpicture.server.feed.AsterixTarget.omitZero;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.server.feed.AsterixCategory.Item;
import org.trackpicture.server.feed.AsterixTarget.SignalField;
import org.trackpicture.server.report.Distress;

/** Reads CAT048, the targets of one radar, and that radar's position from CAT034. */
final class AsterixRadarReports {
  private static final Item TIME = AsterixCategory.RADAR_TARGET.getItem("140");
  private static final Item DESCRIPTOR = AsterixCategory.RADAR_TARGET.getItem("020");
  private static final Item POLAR_POSITION = AsterixCategory.RADAR_TARGET.getItem("040");
  private static final Item MODE_3A = AsterixCategory.RADAR_TARGET.getItem("070");
  private static final Item FLIGHT_LEVEL = AsterixCategory.RADAR_TARGET.getItem("090");
  private static final Item ADDRESS = AsterixCategory.RADAR_TARGET.getItem("220");
  private static final Item CALLSIGN = AsterixCategory.RADAR_TARGET.getItem("240");
  private static final Item TRACK_NUMBER = AsterixCategory.RADAR_TARGET.getItem("161");
  private static final Item CARTESIAN_POSITION = AsterixCategory.RADAR_TARGET.getItem("042");
  private static final Item VELOCITY = AsterixCategory.RADAR_TARGET.getItem("200");
  private static final Item STATUS = AsterixCategory.RADAR_TARGET.getItem("170");
  private static final Item DEVIATIONS = AsterixCategory.RADAR_TARGET.getItem("210");
  private static final Item WARNINGS = AsterixCategory.RADAR_TARGET.getItem("030");
  private static final Item MEASURED_HEIGHT = AsterixCategory.RADAR_TARGET.getItem("110");
  private static final Item SITE = AsterixCategory.RADAR_SERVICE.getItem("120");

  private static final Item EXPANSION = AsterixCategory.RADAR_TARGET.getItem("RE");

  private static final int SIMULATED_BIT = 3;
  private static final int FIELD_MONITOR_BIT = 6;
  private static final int TEST_TARGET_BIT = 8;
  private static final int EXTENDED_RANGE_BIT = 9;
  private static final int MILITARY_EMERGENCY_BIT = 11;
  private static final int LAST_RECORD_BIT = 8;
  private static final int GHOST_BIT = 9;
  private static final int SLANT_CORRECTED_BIT = 11;

  /** A reflection, a sidelobe's reply, a reply to the previous pulse, and a phantom plot. */
  private static final Set<Integer> FALSE_REPLY_CODES = Set.of(1, 2, 4, 10);

  private static final int DUPLICATE_ADDRESS_CODE = 16;

  private AsterixRadarReports() {}

  /** Returns null unless the service message states a valid position. */
  static @Nullable RadarSite readSite(AsterixRecord record) {
    double latitude = record.readSignedQuantity(SITE, 16, 24, 180.0 / (1 << 23));
    double longitude = record.readSignedQuantity(SITE, 40, 24, 180.0 / (1 << 23));
    return Math.abs(latitude) <= 90 && (latitude != 0 || longitude != 0)
        ? new RadarSite(latitude, longitude, record.readSignedQuantity(SITE, 0, 16, 1))
        : null;
  }

  static AsterixTarget readTarget(AsterixRecord record, RadarSite site) {
    AsterixTarget target = new AsterixTarget();
    target.timeOfDayMillis = record.readQuantity(TIME, 0, 24, TIME_UNIT_MILLIS);
    target.trackNumber =
        record.hasItem(TRACK_NUMBER)
            ? record.readCode(TRACK_NUMBER, 4, 12)
            : AsterixTarget.NO_TRACK_NUMBER;
    target.address = record.readCode(ADDRESS, 0, 24);
    target.isSimulated =
        record.readFlag(DESCRIPTOR, SIMULATED_BIT) || record.readFlag(DESCRIPTOR, TEST_TARGET_BIT);
    target.isSpurious =
        record.readFlag(DESCRIPTOR, FIELD_MONITOR_BIT) || record.readFlag(STATUS, GHOST_BIT);
    for (int code : record.readExtentCodes(WARNINGS)) {
      target.isSpurious |= FALSE_REPLY_CODES.contains(code);
      target.hasDuplicateAddress |= code == DUPLICATE_ADDRESS_CODE;
    }
    target.isLastRecord = record.readFlag(STATUS, LAST_RECORD_BIT);
    target.callsign = record.readCallsign(CALLSIGN, 0);
    // The first two bits of a reply mark a code that is not validated or is garbled.
    target.setSquawk(record.readCode(MODE_3A, 0, 2) == 0 ? record.readSquawk(MODE_3A) : null);
    boolean isFlagged = record.readFlag(DESCRIPTOR, MILITARY_EMERGENCY_BIT);
    if (isFlagged || target.squawk != null) {
      target.setSignal(SignalField.FLAG, isFlagged ? Distress.GENERAL : null);
    }
    target.setAltitude(
        record.readCode(FLIGHT_LEVEL, 0, 2) == 0
            ? record.readSignedQuantity(FLIGHT_LEVEL, 2, 14, QUARTER_FLIGHT_LEVEL)
            : Double.NaN,
        record.readSignedQuantity(MEASURED_HEIGHT, 2, 14, 25 * FOOT));
    target.speed = record.readQuantity(VELOCITY, 0, 16, SPEED_UNIT);
    target.course = record.readQuantity(VELOCITY, 16, 16, ANGLE_UNIT);
    target.accuracy =
        new Accuracy(
            combineDeviations(
                record.readQuantity(DEVIATIONS, 0, 8, NAUTICAL_MILE / 128),
                record.readQuantity(DEVIATIONS, 8, 8, NAUTICAL_MILE / 128)),
            Double.NaN,
            omitZero(record.readQuantity(DEVIATIONS, 16, 8, SPEED_UNIT)),
            omitZero(record.readQuantity(DEVIATIONS, 24, 8, 360.0 / (1 << 12))));
    RadarSite.Point point = locateTarget(record, site, target.altitude);
    if (point != null) {
      target.latitude = point.latitude();
      target.longitude = point.longitude();
    }
    return target;
  }

  /** A track that the radar has missed in this scan has only its calculated position. */
  private static RadarSite.@Nullable Point locateTarget(
      AsterixRecord record, RadarSite site, double altitude) {
    boolean isExtended = record.readFlag(DESCRIPTOR, EXTENDED_RANGE_BIT);
    double range =
        isExtended
            ? readExtendedRange(record)
            : record.readQuantity(POLAR_POSITION, 0, 16, NAUTICAL_MILE / 256);
    if (range > 0 && record.hasItem(POLAR_POSITION)) {
      return site.locateTarget(
          range, record.readQuantity(POLAR_POSITION, 16, 16, ANGLE_UNIT), altitude);
    }
    double east = record.readSignedQuantity(CARTESIAN_POSITION, 0, 16, NAUTICAL_MILE / 128);
    double north = record.readSignedQuantity(CARTESIAN_POSITION, 16, 16, NAUTICAL_MILE / 128);
    double distance = Math.sqrt(east * east + north * north);
    return (distance > 0 && !isExtended)
        ? site.locateTarget(
            distance,
            Math.toDegrees(Math.atan2(east, north)),
            record.readFlag(STATUS, SLANT_CORRECTED_BIT) ? Double.NaN : altitude)
        : null;
  }

  /**
   * Beyond 256 NM the range is the fifth subitem of the expansion field. Returns NaN if a subitem
   * of Mode 4 or 5 or of plot characteristics precedes it.
   */
  private static double readExtendedRange(AsterixRecord record) {
    return record.readCode(EXPANSION, 0, 8) >= 5 && record.readCode(EXPANSION, 8, 5) == 1
        ? record.readQuantity(EXPANSION, 16, 24, NAUTICAL_MILE / 256)
        : Double.NaN;
  }
}
