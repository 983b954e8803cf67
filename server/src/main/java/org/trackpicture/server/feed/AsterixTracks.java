package org.trackpicture.server.feed;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Displacement;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.Distress;
import org.trackpicture.server.report.OptionalValues;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TransponderIds;
import org.trackpicture.server.report.ValueRange;

/**
 * Gives ASTERIX targets their track ids and reports them. A sensor reuses its track numbers, and
 * can omit an aircraft's address from single records.
 */
final class AsterixTracks {
  private static final int MAX_TRACK_COUNT = 100_000;

  /** A sensor that kept sending has ended a track that it has not reported for this time. */
  private static final long TRACK_TIMEOUT_MILLIS = 120_000;

  /** After a longer silence of a sensor, its tracks' silence says nothing. */
  private static final long MAX_SENSOR_GAP_MILLIS = 30_000;

  /** A track number that moves further than this, and than its speed allows, is another object. */
  private static final double MAX_JUMP_METRES = 20_000;

  private static final double MAX_SPEED_METRES_PER_SECOND = 3_000;

  private static final class Sensor {
    long lastMillis;
    long continuousSinceMillis;
  }

  private record TrackNumber(String sensorName, int number) {}

  /**
   * The object that a track number last stood for. {@code addressId} is null without an address.
   *
   * @param isStartPending whether the object is new, and has had no position to report that with
   */
  private record Use(
      String trackId,
      @Nullable String addressId,
      long timeMillis,
      double latitude,
      double longitude,
      boolean hasEnded,
      boolean isStartPending) {}

  /** A sensor's name has 16 bits, which bounds these. */
  private final Map<String, Sensor> sensorsByName = new HashMap<>();

  private final Map<TrackNumber, Use> usesByNumber = new LruMap<>(MAX_TRACK_COUNT);
  private final Map<String, DistressSignals> signalsBySensor = new LruMap<>(256);
  private final Set<String> simulatedIds = Collections.newSetFromMap(new LruMap<>(MAX_TRACK_COUNT));

  void reportTarget(
      String sensorName, AsterixTarget target, long timeMillis, boolean isDated, FeedSink sink) {
    Sensor sensor = sensorsByName.computeIfAbsent(sensorName, unused -> new Sensor());
    if (Math.abs(timeMillis - sensor.lastMillis) > MAX_SENSOR_GAP_MILLIS) {
      sensor.continuousSinceMillis = timeMillis;
    }
    sensor.lastMillis = timeMillis;
    TrackNumber number = new TrackNumber(sensorName, target.trackNumber);
    Use previous = usesByNumber.get(number);
    boolean startsTrack =
        previous == null ? target.isFirstRecord : isReused(previous, target, timeMillis, sensor);
    boolean keepsAddress = !startsTrack && !target.hasDuplicateAddress;
    String addressId =
        target.address != 0
            ? TransponderIds.formatAircraftAddress(target.address, target.isIcaoAddress)
            : previous != null && keepsAddress ? previous.addressId() : null;
    if (addressId == null && target.trackNumber == AsterixTarget.NO_TRACK_NUMBER) {
      sink.onEvent("without_track");
      return;
    }
    String trackId =
        addressId != null
            ? addressId
            : TrackState.TRACK_NUMBER_PREFIX + sensorName + ":" + target.trackNumber;
    boolean continuesObject = previous != null && !startsTrack;
    // The number's own id can still stand for an earlier object.
    startsTrack |=
        previous != null
            && !isLate(previous, timeMillis)
            && (previous.isStartPending() || previous.addressId() != null);
    reportValues(
        trackId,
        describeTarget(trackId, target),
        target,
        startsTrack && addressId == null,
        timeMillis,
        isDated,
        sink);
    reportSignal(sensorName, trackId, target, timeMillis, isDated, sink);
    // The record that ends a track can repeat the time of its last position.
    boolean isObsolete =
        previous != null
            && isLate(previous, timeMillis)
            && !(target.isLastRecord
                && !previous.hasEnded()
                && timeMillis == previous.timeMillis());
    if (target.trackNumber == AsterixTarget.NO_TRACK_NUMBER || isObsolete) {
      return;
    }
    // Other sensors can still hold a track with an address, so only a number's own track ends.
    if (addressId == null && target.isLastRecord) {
      sink.onDelete(trackId, timeMillis + 1, false);
    } else if (addressId != null
        && previous != null
        && previous.addressId() == null
        && !previous.hasEnded()) {
      // With the address, the posts can carry an operator's amendment over by a merge.
      if (continuesObject && target.hasPosition()) {
        reportValues(
            previous.trackId(),
            describeTarget(trackId, target),
            target,
            false,
            timeMillis,
            isDated,
            sink);
      }
      sink.onDelete(previous.trackId(), timeMillis, false);
    }
    Use located = continuesObject && !target.hasPosition() ? previous : null;
    usesByNumber.put(
        number,
        new Use(
            trackId,
            addressId,
            timeMillis,
            located != null ? located.latitude() : target.latitude,
            located != null ? located.longitude() : target.longitude,
            target.isLastRecord,
            startsTrack && !target.hasPosition()));
  }

  /** Redundant networks deliver each record twice. A larger step back comes from a wrong clock. */
  private static boolean isLate(Use previous, long timeMillis) {
    return timeMillis <= previous.timeMillis()
        && timeMillis > previous.timeMillis() - TRACK_TIMEOUT_MILLIS;
  }

  private static boolean isReused(
      Use previous, AsterixTarget target, long timeMillis, Sensor sensor) {
    long elapsedMillis = timeMillis - previous.timeMillis();
    return !isLate(previous, timeMillis)
        && (target.isFirstRecord
            || previous.hasEnded()
            || timeMillis - Math.max(previous.timeMillis(), sensor.continuousSinceMillis)
                > TRACK_TIMEOUT_MILLIS
            || Displacement.between(
                        previous.latitude(),
                        previous.longitude(),
                        target.latitude,
                        target.longitude)
                    .getLengthMetres()
                > MAX_JUMP_METRES + MAX_SPEED_METRES_PER_SECOND * Math.abs(elapsedMillis) / 1000);
  }

  private static void reportValues(
      String trackId,
      Description description,
      AsterixTarget target,
      boolean startsTrack,
      long timeMillis,
      boolean isDated,
      FeedSink sink) {
    if (!target.hasPosition()) {
      sink.onEvent("without_position");
      return;
    }
    OptionalValues optional = sink.getOptionalValues();
    Quality quality = new Quality(target.accuracy, 0, target.isPressureAltitude, !isDated, "");
    sink.onReport(
        new SensorReport(
            trackId,
            timeMillis,
            target.latitude,
            target.longitude,
            optional.checkNumber(ValueRange.ALT_M, target.altitude),
            optional.checkNumber(ValueRange.SPEED_MPS, target.speed),
            target.course,
            description.withValue(Field.LABEL, optional.checkLabel(target.callsign)),
            startsTrack ? quality.withNewTrack() : quality),
        isDated);
  }

  /** A record without a squawk does not end an emergency squawk. */
  private void reportSignal(
      String sensorName,
      String trackId,
      AsterixTarget target,
      long timeMillis,
      boolean isDated,
      FeedSink sink) {
    Distress squawked = Distress.fromSquawk(target.squawk);
    Distress distress = squawked != null ? squawked : target.emergency;
    DistressSignals signals =
        signalsBySensor.computeIfAbsent(sensorName, unused -> new DistressSignals());
    Distress active = signals.getSignal(trackId, sink);
    if (distress != null
        || (active != null
            && (active.isSquawk() ? target.squawk != null : target.statesEmergency))) {
      signals.reportSignal(
          trackId, distress, describeTarget(trackId, target), timeMillis, isDated, sink);
    }
  }

  private Description describeTarget(String trackId, AsterixTarget target) {
    if (target.isSimulated) {
      simulatedIds.add(trackId);
    }
    return new Description(target.isSurfaceEmitter ? Domain.LAND : Domain.AIR, null, null, null)
        .withValue(Field.EXERCISE, simulatedIds.contains(trackId) ? target.isSimulated : null)
        .withValue(Field.SQUAWK, target.squawk)
        .withValue(Field.ICAO_ADDRESS, TransponderIds.findIcaoAddress(trackId));
  }
}
