package org.trackpicture.server.feed;

import static org.trackpicture.server.feed.AsterixTarget.FOOT;
import static org.trackpicture.server.feed.AsterixTarget.QUARTER_FLIGHT_LEVEL;
import static org.trackpicture.server.feed.AsterixTarget.TIME_UNIT_MILLIS;
import static org.trackpicture.server.feed.AsterixTarget.combineDeviations;
import static org.trackpicture.server.feed.AsterixTarget.omitZero;
import static org.trackpicture.server.feed.AsterixTarget.selectStated;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.server.feed.AsterixCategory.Item;
import org.trackpicture.server.feed.AsterixTarget.SignalField;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.TransponderIds;

/** Reads CAT062, the tracks of a system that fuses several sensors. */
final class AsterixSystemTracks {
  private static final Item TIME = AsterixCategory.SYSTEM_TRACK.getItem("070");
  private static final Item POSITION = AsterixCategory.SYSTEM_TRACK.getItem("105");
  private static final Item VELOCITY = AsterixCategory.SYSTEM_TRACK.getItem("185");
  private static final Item MODE_3A = AsterixCategory.SYSTEM_TRACK.getItem("060");
  private static final Item IDENTIFICATION = AsterixCategory.SYSTEM_TRACK.getItem("245");
  private static final Item ADDRESS = AsterixCategory.SYSTEM_TRACK.getItem("380/1");
  private static final Item DOWNLINKED_CALLSIGN = AsterixCategory.SYSTEM_TRACK.getItem("380/2");
  private static final Item REPORTED_STATUS = AsterixCategory.SYSTEM_TRACK.getItem("380/11");
  private static final Item EMITTER_CATEGORY = AsterixCategory.SYSTEM_TRACK.getItem("380/21");
  private static final Item TRACK_NUMBER = AsterixCategory.SYSTEM_TRACK.getItem("040");
  private static final Item STATUS = AsterixCategory.SYSTEM_TRACK.getItem("080");
  private static final Item FLIGHT_LEVEL = AsterixCategory.SYSTEM_TRACK.getItem("136");
  private static final Item GEOMETRIC_ALTITUDE = AsterixCategory.SYSTEM_TRACK.getItem("130");
  private static final Item BAROMETRIC_ALTITUDE = AsterixCategory.SYSTEM_TRACK.getItem("135");
  private static final Item PLANNED_CALLSIGN = AsterixCategory.SYSTEM_TRACK.getItem("390/2");
  private static final Item VEHICLE_FLEET = AsterixCategory.SYSTEM_TRACK.getItem("300");
  private static final Item CARTESIAN_DEVIATION = AsterixCategory.SYSTEM_TRACK.getItem("500/1");
  private static final Item GEODETIC_DEVIATION = AsterixCategory.SYSTEM_TRACK.getItem("500/3");
  private static final Item GEOMETRIC_DEVIATION = AsterixCategory.SYSTEM_TRACK.getItem("500/4");
  private static final Item BAROMETRIC_DEVIATION = AsterixCategory.SYSTEM_TRACK.getItem("500/5");
  private static final Item VELOCITY_DEVIATION = AsterixCategory.SYSTEM_TRACK.getItem("500/6");

  private static final double DEGREE_UNIT = 180.0 / (1 << 25);
  private static final double METRES_PER_DEGREE = 111_195;
  private static final int SIMULATED_BIT = 8;
  private static final int LAST_RECORD_BIT = 9;
  private static final int FIRST_RECORD_BIT = 10;
  private static final int MILITARY_EMERGENCY_BIT = 19;
  private static final int COASTING_BIT = 24;
  private static final int EMERGENCY_STATE_BIT = 34;
  private static final int PLANNED_CALLSIGN_LENGTH = 7;

  private AsterixSystemTracks() {}

  static AsterixTarget readTarget(AsterixRecord record) {
    AsterixTarget target = new AsterixTarget();
    target.timeOfDayMillis = record.readQuantity(TIME, 0, 24, TIME_UNIT_MILLIS);
    target.trackNumber =
        record.hasItem(TRACK_NUMBER)
            ? record.readCode(TRACK_NUMBER, 0, 16)
            : AsterixTarget.NO_TRACK_NUMBER;
    target.address = record.readCode(ADDRESS, 0, 24);
    target.isSimulated = record.readFlag(STATUS, SIMULATED_BIT);
    target.isLastRecord = record.readFlag(STATUS, LAST_RECORD_BIT);
    target.isFirstRecord = record.readFlag(STATUS, FIRST_RECORD_BIT);
    target.setEmitterCategory(record.readCode(EMITTER_CATEGORY, 0, 8));
    target.isSurfaceEmitter |= record.readCode(VEHICLE_FLEET, 0, 8) != 0;
    target.callsign = readCallsign(record);
    // The first two bits mark a code that is not validated or is garbled.
    target.setSquawk(record.readCode(MODE_3A, 0, 2) == 0 ? record.readSquawk(MODE_3A) : null);
    readSignals(record, target);
    readKinematics(record, target);
    return target;
  }

  private static void readKinematics(AsterixRecord record, AsterixTarget target) {
    target.latitude = record.readSignedQuantity(POSITION, 0, 32, DEGREE_UNIT);
    target.longitude = record.readSignedQuantity(POSITION, 32, 32, DEGREE_UNIT);
    double barometric = record.readSignedQuantity(BAROMETRIC_ALTITUDE, 1, 15, QUARTER_FLIGHT_LEVEL);
    // With the QNH correction, it is a height above sea level.
    boolean isCorrected = record.readFlag(BAROMETRIC_ALTITUDE, 0);
    target.setAltitude(
        selectStated(
            isCorrected ? Double.NaN : barometric,
            record.readSignedQuantity(FLIGHT_LEVEL, 0, 16, QUARTER_FLIGHT_LEVEL)),
        selectStated(
            record.readSignedQuantity(GEOMETRIC_ALTITUDE, 0, 16, 6.25 * FOOT), barometric));
    double east = record.readSignedQuantity(VELOCITY, 0, 16, 0.25);
    double north = record.readSignedQuantity(VELOCITY, 16, 16, 0.25);
    target.speed = Math.sqrt(east * east + north * north);
    target.course =
        target.speed > 0 ? (Math.toDegrees(Math.atan2(east, north)) + 360) % 360 : Double.NaN;
    double metresPerUnit = DEGREE_UNIT * METRES_PER_DEGREE;
    target.accuracy =
        new Accuracy(
            selectStated(
                combineDeviations(
                    record.readQuantity(CARTESIAN_DEVIATION, 0, 16, 0.5),
                    record.readQuantity(CARTESIAN_DEVIATION, 16, 16, 0.5)),
                combineDeviations(
                    record.readQuantity(GEODETIC_DEVIATION, 0, 16, metresPerUnit),
                    record.readQuantity(
                        GEODETIC_DEVIATION,
                        16,
                        16,
                        metresPerUnit * Math.cos(Math.toRadians(target.latitude))))),
            omitZero(
                target.isPressureAltitude
                    ? record.readQuantity(BAROMETRIC_DEVIATION, 0, 8, QUARTER_FLIGHT_LEVEL)
                    : record.readQuantity(GEOMETRIC_DEVIATION, 0, 8, 6.25 * FOOT)),
            combineDeviations(
                record.readQuantity(VELOCITY_DEVIATION, 0, 8, 0.25),
                record.readQuantity(VELOCITY_DEVIATION, 8, 8, 0.25)),
            Double.NaN);
  }

  /** An absent extent of the status has only zeros, but a coasting track has had no reply. */
  private static void readSignals(AsterixRecord record, AsterixTarget target) {
    boolean isMeasured = record.hasItem(STATUS) && !record.readFlag(STATUS, COASTING_BIT);
    boolean isFlagged = record.readFlag(STATUS, MILITARY_EMERGENCY_BIT);
    if (isMeasured || isFlagged) {
      target.setSignal(SignalField.FLAG, isFlagged ? Distress.GENERAL : null);
    }
    int state = record.readCode(STATUS, EMERGENCY_STATE_BIT, 3);
    if (isMeasured || state != 0) {
      target.setSignal(SignalField.TRACK_STATE, Distress.fromEmergencyState(state));
    }
    if (record.hasItem(REPORTED_STATUS)) {
      target.setSignal(
          SignalField.ADS_B_STATE,
          Distress.fromEmergencyState(record.readCode(REPORTED_STATUS, 13, 3)));
    }
  }

  private static @Nullable String readCallsign(AsterixRecord record) {
    String downlinked = record.readCallsign(DOWNLINKED_CALLSIGN, 0);
    String callsign = downlinked != null ? downlinked : record.readCallsign(IDENTIFICATION, 8);
    if (callsign != null || !record.hasItem(PLANNED_CALLSIGN)) {
      return callsign;
    }
    StringBuilder planned = new StringBuilder();
    for (int index = 0; index < PLANNED_CALLSIGN_LENGTH; index++) {
      planned.append((char) record.readCode(PLANNED_CALLSIGN, index * Byte.SIZE, Byte.SIZE));
    }
    // This also removes zero bytes.
    String text = planned.toString().trim();
    return TransponderIds.isPlaceholderName(text) ? null : text;
  }
}
