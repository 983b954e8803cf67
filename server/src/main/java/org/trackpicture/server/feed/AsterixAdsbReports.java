package org.trackpicture.server.feed;

import static org.trackpicture.server.feed.AsterixTarget.ANGLE_UNIT;
import static org.trackpicture.server.feed.AsterixTarget.FOOT;
import static org.trackpicture.server.feed.AsterixTarget.QUARTER_FLIGHT_LEVEL;
import static org.trackpicture.server.feed.AsterixTarget.SPEED_UNIT;
import static org.trackpicture.server.feed.AsterixTarget.TIME_UNIT_MILLIS;
import static org.trackpicture.server.feed.AsterixTarget.selectStated;

import java.util.HashSet;
import java.util.Set;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.server.feed.AsterixCategory.Item;
import org.trackpicture.server.feed.AsterixTarget.SignalField;
import org.trackpicture.server.report.AircraftQualifiers;
import org.trackpicture.server.report.Distress;

/** Reads CAT021 from edition 2, the reports of an ADS-B ground station. */
final class AsterixAdsbReports {
  private static final Item DESCRIPTOR = AsterixCategory.ADS_B.getItem("040");
  private static final Item TRACK_NUMBER = AsterixCategory.ADS_B.getItem("161");
  private static final Item POSITION_TIME = AsterixCategory.ADS_B.getItem("071");
  private static final Item POSITION = AsterixCategory.ADS_B.getItem("130");
  private static final Item PRECISE_POSITION = AsterixCategory.ADS_B.getItem("131");
  private static final Item ADDRESS = AsterixCategory.ADS_B.getItem("080");
  private static final Item RECEPTION_TIME = AsterixCategory.ADS_B.getItem("073");
  private static final Item GEOMETRIC_HEIGHT = AsterixCategory.ADS_B.getItem("140");
  private static final Item QUALITY = AsterixCategory.ADS_B.getItem("090");
  private static final Item MODE_3A = AsterixCategory.ADS_B.getItem("070");
  private static final Item FLIGHT_LEVEL = AsterixCategory.ADS_B.getItem("145");
  private static final Item STATUS = AsterixCategory.ADS_B.getItem("200");
  private static final Item GROUND_VECTOR = AsterixCategory.ADS_B.getItem("160");
  private static final Item TRANSMISSION_TIME = AsterixCategory.ADS_B.getItem("077");
  private static final Item CALLSIGN = AsterixCategory.ADS_B.getItem("170");
  private static final Item EMITTER_CATEGORY = AsterixCategory.ADS_B.getItem("020");

  private static final int ICAO_ADDRESS_TYPE = 0;
  private static final int DUPLICATE_ADDRESS_TYPE = 1;
  private static final int VEHICLE_ADDRESS_TYPE = 2;
  private static final int FIELD_MONITOR_BIT = 6;
  private static final int SIMULATED_BIT = 10;
  private static final int TEST_TARGET_BIT = 11;

  /** The first of five flags, each of which says that a check of the position has failed. */
  private static final int FAILED_CHECKS_BIT = 18;

  private static final int PERMANENT_ALERT = 1;
  private static final int HEIGHT_OUT_OF_RANGE = 0x7FFF;

  /** The sensors that send one record per ADS-B message. Their names have 16 bits. */
  private final Set<String> partialSensorNames = new HashSet<>();

  AsterixTarget readTarget(String sensorName, AsterixRecord record) {
    AsterixTarget target = new AsterixTarget();
    target.isAdsb = true;
    Item time =
        record.hasItem(POSITION_TIME)
            ? POSITION_TIME
            : record.hasItem(RECEPTION_TIME) ? RECEPTION_TIME : TRANSMISSION_TIME;
    target.timeOfDayMillis = record.readQuantity(time, 0, 24, TIME_UNIT_MILLIS);
    target.trackNumber =
        record.hasItem(TRACK_NUMBER)
            ? record.readCode(TRACK_NUMBER, 4, 12)
            : AsterixTarget.NO_TRACK_NUMBER;
    int addressType = record.readCode(DESCRIPTOR, 0, 3);
    target.hasDuplicateAddress =
        addressType == DUPLICATE_ADDRESS_TYPE && record.hasItem(TRACK_NUMBER);
    target.address = target.hasDuplicateAddress ? 0 : record.readCode(ADDRESS, 0, 24);
    target.isIcaoAddress = addressType == ICAO_ADDRESS_TYPE;
    target.isSimulated =
        record.readFlag(DESCRIPTOR, SIMULATED_BIT) || record.readFlag(DESCRIPTOR, TEST_TARGET_BIT);
    target.isSpurious = record.readFlag(DESCRIPTOR, FIELD_MONITOR_BIT);
    target.setEmitterCategory(record.readCode(EMITTER_CATEGORY, 0, 8));
    target.callsign = record.readCallsign(CALLSIGN, 0);
    target.isSurfaceEmitter |= addressType == VEHICLE_ADDRESS_TYPE;
    target.setSquawk(record.readSquawk(MODE_3A));
    boolean hasPosition = record.hasItem(POSITION) || record.hasItem(PRECISE_POSITION);
    boolean hasIdentity = record.hasItem(CALLSIGN) || record.hasItem(MODE_3A);
    if (!hasPosition && record.hasItem(CALLSIGN) != record.hasItem(MODE_3A)) {
      partialSensorNames.add(sensorName);
    }
    target.isPartial = !(hasPosition && hasIdentity) && partialSensorNames.contains(sensorName);
    if (record.hasItem(STATUS)) {
      readSignals(record, target);
    }
    if (record.readCode(DESCRIPTOR, FAILED_CHECKS_BIT, 5) == 0) {
      readKinematics(record, target);
    }
    return target;
  }

  private static void readKinematics(AsterixRecord record, AsterixTarget target) {
    target.latitude =
        selectStated(
            record.readSignedQuantity(PRECISE_POSITION, 0, 32, 180.0 / (1 << 30)),
            record.readSignedQuantity(POSITION, 0, 24, 180.0 / (1 << 23)));
    target.longitude =
        selectStated(
            record.readSignedQuantity(PRECISE_POSITION, 32, 32, 180.0 / (1 << 30)),
            record.readSignedQuantity(POSITION, 24, 24, 180.0 / (1 << 23)));
    target.setAltitude(
        record.readSignedQuantity(FLIGHT_LEVEL, 0, 16, QUARTER_FLIGHT_LEVEL),
        record.readCode(GEOMETRIC_HEIGHT, 0, 16) == HEIGHT_OUT_OF_RANGE
            ? Double.NaN
            : record.readSignedQuantity(GEOMETRIC_HEIGHT, 0, 16, 6.25 * FOOT));
    // The first bit says that the speed exceeds the range.
    target.speed =
        record.readFlag(GROUND_VECTOR, 0)
            ? Double.NaN
            : record.readQuantity(GROUND_VECTOR, 1, 15, SPEED_UNIT);
    target.course = record.readQuantity(GROUND_VECTOR, 16, 16, ANGLE_UNIT);
    target.accuracy =
        new Accuracy(
            AircraftQualifiers.getAccuracyMetres(record.readCode(QUALITY, 11, 4)),
            Double.NaN,
            Double.NaN,
            Double.NaN);
  }

  /** readsb writes any changed squawk as a permanent alert. */
  private static void readSignals(AsterixRecord record, AsterixTarget target) {
    Distress state = Distress.fromEmergencyState(record.readCode(STATUS, 3, 3));
    boolean isFlagged =
        record.readFlag(STATUS, 2)
            || (record.readCode(STATUS, 6, 2) == PERMANENT_ALERT && !target.isPartial);
    target.setSignal(SignalField.ADS_B_STATE, state);
    target.setSignal(SignalField.FLAG, isFlagged && state == null ? Distress.GENERAL : null);
  }
}
