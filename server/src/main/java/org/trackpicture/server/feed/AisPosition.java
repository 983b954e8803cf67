package org.trackpicture.server.feed;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Quality;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TransponderIds;
import org.trackpicture.server.report.Unit;

/** An AIS message of type 1 to 3, 9, 18, 19, 21 or 27. */
final class AisPosition {
  /** The reporting interval of anchored vessels, of slow ones with class B, and of type 27. */
  static final long SLOW_INTERVAL_MILLIS = 180_000;

  /** A slow reporter is stale once three of its reports are missing. */
  private static final int SLOW_VALIDITY_SECONDS = 600;

  /** A transponder's second can be this far ahead of the receiver's clock. */
  private static final long MAX_LEAD_MILLIS = 3_000;

  private static final int TIME_STAMP_UNAVAILABLE = 60;
  private static final int TIME_STAMP_INOPERATIVE = 63;
  private static final int NOT_GNSS_BIT = 94;
  private static final int STATUS_AT_ANCHOR = 1;
  private static final int STATUS_MOORED = 5;

  /** Type 27 truncates each coordinate to 185 m. */
  private static final double LONG_RANGE_ACCURACY_METRES = 100;

  /** Manual input and dead reckoning have no defined error; this one ranks them below any fix. */
  private static final double ESTIMATE_ACCURACY_METRES = 500;

  /**
   * A number in a message. Raw values of {@code limit} and above mean not available, or too high
   * for the field.
   */
  private record Field(int firstBit, int bitCount, double unit, int limit) {
    double readValue(AisPayload payload) {
      int value = payload.readUnsigned(firstBit, bitCount);
      return value >= limit ? Double.NaN : value * unit;
    }
  }

  /** The latitude follows the longitude and is one bit shorter. */
  private record Layout(
      int longitudeBit,
      int longitudeBitCount,
      double unitsPerDegree,
      Field speed,
      Field course,
      Field altitude,
      Field timeStamp) {}

  private static final double KNOT = Unit.KNOT.factor;
  private static final Field ABSENT = new Field(0, 0, 1, 0);
  private static final Layout CLASS_A = createVesselLayout(50);
  private static final Layout CLASS_B = createVesselLayout(46);
  private static final Layout AIRCRAFT =
      new Layout(
          61,
          28,
          600_000,
          new Field(50, 10, KNOT, 1022),
          new Field(116, 12, 0.1, 3600),
          new Field(38, 12, 1, 4094),
          new Field(128, 6, 1, 64));
  private static final Layout LONG_RANGE =
      new Layout(44, 18, 600, new Field(79, 6, KNOT, 63), new Field(85, 9, 1, 360), ABSENT, ABSENT);

  /** The time stamp of a fixed aid says nothing about its surveyed position. */
  private static final Layout AID_TO_NAVIGATION =
      new Layout(164, 28, 600_000, ABSENT, ABSENT, ABSENT, ABSENT);

  private final AisPayload payload;
  private final Layout layout;

  private AisPosition(AisPayload payload, Layout layout) {
    this.payload = payload;
    this.layout = layout;
  }

  private static Layout createVesselLayout(int speedBit) {
    return new Layout(
        speedBit + 11,
        28,
        600_000,
        new Field(speedBit, 10, KNOT / 10, 1022),
        new Field(speedBit + 66, 12, 0.1, 3600),
        ABSENT,
        new Field(speedBit + 87, 6, 1, 64));
  }

  /** Returns null for a message of another type. */
  static @Nullable AisPosition fromPayload(AisPayload payload) {
    return switch (payload.readType()) {
      case 1, 2, 3 -> new AisPosition(payload, CLASS_A);
      case 9 -> new AisPosition(payload, AIRCRAFT);
      case 18, 19 -> new AisPosition(payload, CLASS_B);
      case 21 -> new AisPosition(payload, AID_TO_NAVIGATION);
      case 27 -> new AisPosition(payload, LONG_RANGE);
      default -> null;
    };
  }

  /** Without a fix, a transponder sends latitude 91 and longitude 181, or zeros. */
  boolean hasCoordinates() {
    return readLatitude() != 91
        && readLongitude() != 181
        && (readLatitude() != 0 || readLongitude() != 0);
  }

  /** A transponder that has lost its fix can send its last position with time stamp 63. */
  boolean hasFix() {
    return readTimeStamp() != TIME_STAMP_INOPERATIVE;
  }

  boolean hasSecond() {
    return readTimeStamp() < TIME_STAMP_UNAVAILABLE;
  }

  /** Returns the navigational status, or -1 if the type has none. */
  int readStatus() {
    return layout.equals(CLASS_A)
        ? payload.readUnsigned(38, 4)
        : layout.equals(LONG_RANGE) ? payload.readUnsigned(40, 4) : -1;
  }

  boolean isCoarse() {
    return !Double.isNaN(getAccuracyMetres());
  }

  /** {@code receivedAtMillis} is the logged time unless the message {@code isUndated}. */
  SensorReport toReport(@Nullable String label, long receivedAtMillis, boolean isUndated) {
    boolean isAircraft =
        layout.equals(AIRCRAFT) || TransponderIds.isRescueAircraft(payload.readTrackId());
    double altitudeMetres = layout.altitude().readValue(payload);
    return new SensorReport(
        payload.readTrackId(),
        correctTime(receivedAtMillis),
        readLatitude(),
        readLongitude(),
        altitudeMetres,
        layout.speed().readValue(payload),
        layout.course().readValue(payload),
        new Description(isAircraft ? Domain.AIR : Domain.SEA, null, label, null),
        new Quality(
            new Accuracy(getAccuracyMetres(), Double.NaN, Double.NaN, Double.NaN),
            hasSlowInterval() ? SLOW_VALIDITY_SECONDS : 0,
            !Double.isNaN(altitudeMetres)
                && payload.getBitCount() > 134
                && payload.readUnsigned(134, 1) == 1,
            // The owner takes an undated report without a speed for one of an aircraft in flight.
            isUndated && !layout.equals(AID_TO_NAVIGATION),
            ""));
  }

  private double readLongitude() {
    return payload.readSigned(layout.longitudeBit(), layout.longitudeBitCount())
        / layout.unitsPerDegree();
  }

  private double readLatitude() {
    return payload.readSigned(
            layout.longitudeBit() + layout.longitudeBitCount(), layout.longitudeBitCount() - 1)
        / layout.unitsPerDegree();
  }

  /** Returns NaN for type 27. The values 61 and 62 mean manual input and dead reckoning. */
  private double readTimeStamp() {
    return layout.timeStamp().readValue(payload);
  }

  private double getAccuracyMetres() {
    if (layout.equals(LONG_RANGE)) {
      return payload.readUnsigned(NOT_GNSS_BIT, 1) == 1
          ? ESTIMATE_ACCURACY_METRES
          : LONG_RANGE_ACCURACY_METRES;
    }
    return readTimeStamp() > TIME_STAMP_UNAVAILABLE ? ESTIMATE_ACCURACY_METRES : Double.NaN;
  }

  /** The speed limits are those of ITU-R M.1371. An unknown speed does not exceed them. */
  private boolean hasSlowInterval() {
    long deciknots = Math.round(layout.speed().readValue(payload) / KNOT * 10);
    if (layout.equals(CLASS_A)) {
      int status = readStatus();
      return (status == STATUS_AT_ANCHOR || status == STATUS_MOORED) && deciknots <= 30;
    }
    return layout.equals(LONG_RANGE)
        || layout.equals(AID_TO_NAVIGATION)
        || (layout.equals(CLASS_B) && deciknots <= 20);
  }

  /** Returns the latest time with the message's UTC second at about the time of receipt. */
  long correctTime(long receivedAtMillis) {
    long latestMillis = receivedAtMillis + MAX_LEAD_MILLIS;
    return hasSecond()
        ? latestMillis - Math.floorMod(latestMillis - Math.round(readTimeStamp() * 1000), 60_000L)
        : receivedAtMillis;
  }
}
