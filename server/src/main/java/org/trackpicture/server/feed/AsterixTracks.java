package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.OptionalValues;
import org.trackpicture.server.report.SensorReport;
import org.trackpicture.server.report.TransponderIds;
import org.trackpicture.server.report.ValueRange;

/**
 * Gives ASTERIX targets their track ids and reports them. A sensor reuses its track numbers, and
 * can omit an aircraft's address from single records. An id with an alert is neither ended nor
 * given to another object.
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

  /** A number has this many ids with short suffixes, which a restarted feed can find again. */
  private static final int MAX_SUFFIX = 4;

  /** A simulator can use the address of a real aircraft. */
  private static final String SIMULATED_PREFIX = "sim:";

  private static final class Sensor {
    long lastMillis;
    long continuousSinceMillis;
  }

  private record TrackNumber(String sensorName, int number) {}

  record StoredRole(AsterixObject.StoredObject object, boolean hasItsNumber, boolean isHolder) {}

  record StoredState(
      List<StoredRole> objects,
      Map<String, AsterixSignals.StoredState> signalsBySensor,
      List<SensedTracks.StoredTrack> adsbTracks) {}

  /** A sensor's name has 16 bits, which bounds these. */
  private final Map<String, Sensor> sensorsByName = new HashMap<>();

  private final Map<TrackNumber, AsterixObject> objectsByNumber = new LruMap<>(MAX_TRACK_COUNT);
  private final Map<String, AsterixSignals> signalsBySensor = new LruMap<>(256);
  private final Set<String> simulatedIds = Collections.newSetFromMap(new LruMap<>(MAX_TRACK_COUNT));
  private final AsterixAddresses addresses = new AsterixAddresses();
  private final SensedTracks adsbTracks = new SensedTracks();
  private final AsterixAdsbValues adsbValues = new AsterixAdsbValues(adsbTracks);

  StoredState copyState(long minTimeMillis) {
    Predicate<AsterixObject> isRecent = object -> object.lastMillis >= minTimeMillis;
    Set<AsterixObject> numbered =
        new HashSet<>(PersistentDecoder.selectStored(objectsByNumber.values(), isRecent));
    Set<AsterixObject> holders =
        new HashSet<>(PersistentDecoder.selectStored(addresses.getHolders(), isRecent));
    Map<String, AsterixSignals.StoredState> signals = new HashMap<>();
    signalsBySensor.forEach((name, held) -> signals.put(name, held.copyState(minTimeMillis)));
    return new StoredState(
        Stream.concat(numbered.stream(), holders.stream().filter(Predicate.not(numbered::contains)))
            .map(
                object ->
                    new StoredRole(
                        object.copyObject(), numbered.contains(object), holders.contains(object)))
            .toList(),
        signals,
        adsbTracks.copyTracks(minTimeMillis));
  }

  void restoreState(StoredState state) {
    List<StoredRole> roles = new ArrayList<>(state.objects());
    roles.sort(Comparator.comparingLong(role -> role.object().lastMillis()));
    for (StoredRole role : roles) {
      AsterixObject object = AsterixObject.restoreObject(role.object());
      if (role.hasItsNumber()) {
        objectsByNumber.put(new TrackNumber(object.sensorName, object.number), object);
      }
      if (role.isHolder()) {
        addresses.restoreHolder(object);
      }
      if (object.isSimulated && object.trackId != null) {
        simulatedIds.add(object.trackId);
      }
    }
    state.signalsBySensor().forEach((name, signals) -> getSignals(name).restoreState(signals));
    state.adsbTracks().forEach(adsbTracks::restoreTrack);
  }

  void reportTarget(SensorTarget sensed, FeedSink sink) {
    AsterixTarget target = sensed.target();
    long timeMillis = sensed.timeMillis();
    Sensor sensor = sensorsByName.computeIfAbsent(sensed.sensorName(), unused -> new Sensor());
    if (Math.abs(timeMillis - sensor.lastMillis) > MAX_SENSOR_GAP_MILLIS) {
      sensor.continuousSinceMillis = timeMillis;
    }
    sensor.lastMillis = timeMillis;
    String addressId = formatAddressId(target);
    if (target.trackNumber == AsterixTarget.NO_TRACK_NUMBER) {
      reportPlot(sensed, addressId, sink);
      return;
    }
    TrackNumber number = new TrackNumber(sensed.sensorName(), target.trackNumber);
    AsterixObject object = objectsByNumber.get(number);
    if (object != null
        && object.isRestored
        && Math.abs(timeMillis - object.lastMillis) > TRACK_TIMEOUT_MILLIS) {
      object = null;
    }
    if (object != null && isLate(object, timeMillis)) {
      reportLateRecord(sensed, object, addressId, sink);
      return;
    }
    if (object == null || isReused(object, sensed, addressId, sensor, sink)) {
      AsterixObject previous = object;
      object = new AsterixObject(sensed.sensorName(), target.trackNumber, timeMillis);
      // While this post was down, another one can have reported the new object's start.
      object.isReuse = previous != null && !previous.isRestored;
      object.isStartPending = object.isReuse || target.isFirstRecord;
      objectsByNumber.put(number, object);
      if (previous != null) {
        previous.hasEnded = true;
      }
    }
    reportObject(sensed, object, addressId != null ? addressId : object.addressId, sink);
  }

  private void reportObject(
      SensorTarget sensed, AsterixObject object, @Nullable String addressId, FeedSink sink) {
    AsterixTarget target = sensed.target();
    String previousId = object.trackId;
    boolean heldAddress = object.holdsAddress;
    // An object changes its id only with a position, without which the next id has no track.
    if (previousId == null || target.hasPosition()) {
      object.holdsAddress = addressId != null && acquireAddress(sensed, object, addressId);
      object.isStartPending |= heldAddress && !object.holdsAddress;
      object.addressId = addressId;
    }
    String trackId =
        object.holdsAddress
            ? Objects.requireNonNull(object.addressId)
            : previousId == null || heldAddress ? selectNumberId(sensed, object, sink) : previousId;
    object.trackId = trackId;
    boolean startsTrack = object.isStartPending && !object.holdsAddress;
    Description description = reportValues(sensed, trackId, startsTrack, sink);
    object.storeValues(target, sensed.timeMillis());
    // The signal of an address belongs to its holder, and not to a second number that leaves it.
    if (previousId != null
        && !previousId.equals(trackId)
        && (!heldAddress || object.sharedSinceMillis == 0)) {
      leaveId(sensed, object, previousId, description, sink);
    }
    reportSignal(sensed, trackId, description, sink);
    if (target.isLastRecord) {
      endTrack(sensed, object, sink);
    }
  }

  private void leaveId(
      SensorTarget sensed,
      AsterixObject object,
      String previousId,
      Description description,
      FeedSink sink) {
    AsterixSignals signals = getSignals(sensed);
    if (signals.hasSignal(previousId, sensed.timeMillis())) {
      signals.copySignal(
          sensed, previousId, Objects.requireNonNull(object.trackId), description, sink);
    }
    if (object.holdsAddress) {
      // With the address, the posts can carry an amendment or an alert over by a merge.
      submitReport(sensed, previousId, description, false, sink);
      if (!hasAlert(sensed, previousId, sink)) {
        sink.onDelete(previousId, sensed.timeMillis(), false);
      }
    }
  }

  /** A record without a number is known only by its address. */
  private void reportPlot(SensorTarget sensed, @Nullable String addressId, FeedSink sink) {
    if (addressId == null) {
      sink.onEvent("without_track");
      return;
    }
    AsterixTarget target = sensed.target();
    AsterixObject plot =
        new AsterixObject(sensed.sensorName(), target.trackNumber, sensed.timeMillis());
    plot.addressId = addressId;
    plot.holdsAddress = acquireAddress(sensed, plot, addressId);
    plot.storeValues(target, sensed.timeMillis());
    String trackId = addressId;
    if (!plot.holdsAddress) {
      trackId = formatSensorId(sensed, addressId.substring(addressId.indexOf(':') + 1));
      if (!target.hasDuplicateAddress
          && !target.hasDistress()
          && !hasAlert(sensed, trackId, sink)) {
        // It is more often an outlier than an aircraft, and the owner judges those.
        reportValues(sensed, addressId, false, sink);
        return;
      }
    }
    reportSignal(sensed, trackId, reportValues(sensed, trackId, false, sink), sink);
  }

  private void reportLateRecord(
      SensorTarget sensed, AsterixObject object, @Nullable String addressId, FeedSink sink) {
    boolean hasOtherAddress = addressId != null && !addressId.equals(object.addressId);
    if (!hasOtherAddress && object.isReuse && sensed.timeMillis() < object.startedAtMillis) {
      sink.onEvent("repeated");
      return;
    }
    String trackId = Objects.requireNonNull(hasOtherAddress ? addressId : object.trackId);
    reportSignal(sensed, trackId, reportValues(sensed, trackId, false, sink), sink);
    // The record that ends a track can repeat the time of its last position.
    if (sensed.target().isLastRecord
        && !object.hasEnded
        && sensed.timeMillis() == object.lastMillis) {
      object.hasEnded = true;
      endTrack(sensed, object, sink);
    }
  }

  /**
   * Other sensors can still hold a track with an address, so only a number's own track ends. The
   * mark would also end its alert, and a track that ends in distress can be a crash.
   */
  private void endTrack(SensorTarget sensed, AsterixObject object, FeedSink sink) {
    String trackId = Objects.requireNonNull(object.trackId);
    if (!object.holdsAddress && !hasAlert(sensed, trackId, sink)) {
      sink.onDelete(trackId, sensed.timeMillis() + 1, false);
    }
  }

  private boolean acquireAddress(SensorTarget sensed, AsterixObject object, String addressId) {
    return addresses.acquireAddress(
        addressId,
        object,
        sensed.target(),
        sensed.timeMillis(),
        getSignals(sensed).hasSignal(addressId, sensed.timeMillis()));
  }

  /**
   * Returns the number's first id without an alert. After a restart of the feed, an alert near the
   * target is that of the same object.
   */
  private String selectNumberId(SensorTarget sensed, AsterixObject object, FeedSink sink) {
    String firstId = formatSensorId(sensed, Integer.toString(object.number));
    String freeId = null;
    for (int suffix = 1; suffix <= MAX_SUFFIX; suffix++) {
      String trackId = suffix == 1 ? firstId : firstId + "-" + suffix;
      LastPosition alerted = object.isStartPending ? null : sink.findAlertPosition(trackId);
      if (alerted != null
          && sensed.timeMillis() - alerted.timeMillis() < 2 * TRACK_TIMEOUT_MILLIS
          && !alerted.isFarFrom(sensed.target(), sensed.timeMillis())) {
        object.position = alerted;
        return trackId;
      }
      if (freeId == null && (!hasAlert(sensed, trackId, sink) || sink.isAlertOfAliases(trackId))) {
        freeId = trackId;
      }
    }
    return freeId != null ? freeId : firstId + "-" + sensed.timeMillis();
  }

  private boolean hasAlert(SensorTarget sensed, String trackId, FeedSink sink) {
    return getSignals(sensed).hasSignal(trackId, sensed.timeMillis())
        || sink.findAlertPosition(trackId) != null;
  }

  private AsterixSignals getSignals(SensorTarget sensed) {
    return getSignals(sensed.sensorName());
  }

  private AsterixSignals getSignals(String sensorName) {
    return signalsBySensor.computeIfAbsent(sensorName, unused -> new AsterixSignals());
  }

  private static String formatSensorId(SensorTarget sensed, String name) {
    return TrackState.TRACK_NUMBER_PREFIX + sensed.sensorName() + ":" + name;
  }

  private static @Nullable String formatAddressId(AsterixTarget target) {
    if (target.address == 0) {
      return null;
    }
    String addressId = TransponderIds.formatAircraftAddress(target.address, target.isIcaoAddress);
    return target.isSimulated ? SIMULATED_PREFIX + addressId : addressId;
  }

  /** Redundant networks deliver each record twice. A larger step back comes from a wrong clock. */
  private static boolean isLate(AsterixObject object, long timeMillis) {
    return timeMillis <= object.lastMillis && timeMillis > object.lastMillis - TRACK_TIMEOUT_MILLIS;
  }

  private boolean isReused(
      AsterixObject object,
      SensorTarget sensed,
      @Nullable String addressId,
      Sensor sensor,
      FeedSink sink) {
    AsterixTarget target = sensed.target();
    long timeMillis = sensed.timeMillis();
    long omittedMillis = timeMillis - Math.max(object.lastMillis, sensor.continuousSinceMillis);
    LastPosition position = object.position;
    if (target.isFirstRecord
        || object.hasEnded
        || (target.isSimulated != object.isSimulated && target.hasPosition())
        || (addressId != null && object.addressId != null && !addressId.equals(object.addressId))
        || omittedMillis > TRACK_TIMEOUT_MILLIS
        || (position != null
            && target.hasPosition()
            && position.measureDistanceMetres(target)
                > MAX_JUMP_METRES
                    + MAX_SPEED_METRES_PER_SECOND
                        * Math.abs(timeMillis - position.timeMillis())
                        / 1000)) {
      return true;
    }
    // A target that would inherit an address or end an alert needs better evidence.
    boolean isDoubtful =
        (position != null && position.isFarFrom(target, timeMillis))
            || (omittedMillis > MAX_SENSOR_GAP_MILLIS
                && !Objects.equals(object.squawk, target.squawk));
    return isDoubtful
        && !target.hasDistress()
        && (addressId == null || object.addressId == null)
        && (object.addressId != null
            || hasAlert(sensed, Objects.requireNonNull(object.trackId), sink));
  }

  /** Returns the description that it has reported. */
  private Description reportValues(
      SensorTarget sensed, String trackId, boolean startsTrack, FeedSink sink) {
    AsterixTarget target = sensed.target();
    if (target.isAdsb && !trackId.startsWith(TrackState.TRACK_NUMBER_PREFIX)) {
      adsbValues.completeTarget(sensed, trackId, sink);
    }
    if (target.isSimulated) {
      simulatedIds.add(trackId);
    }
    String addressId =
        trackId.startsWith(SIMULATED_PREFIX)
            ? trackId.substring(SIMULATED_PREFIX.length())
            : trackId;
    Description description =
        new Description(target.isSurfaceEmitter ? Domain.LAND : Domain.AIR, null, null, null)
            .withValue(Field.EXERCISE, simulatedIds.contains(trackId) ? target.isSimulated : null)
            .withValue(Field.SQUAWK, target.squawk)
            .withValue(Field.ICAO_ADDRESS, TransponderIds.findIcaoAddress(addressId));
    submitReport(sensed, trackId, description, startsTrack, sink);
    return description;
  }

  private static void submitReport(
      SensorTarget sensed,
      String trackId,
      Description description,
      boolean startsTrack,
      FeedSink sink) {
    AsterixTarget target = sensed.target();
    if (!target.hasPosition()) {
      sink.onEvent("without_position");
      return;
    }
    OptionalValues optional = sink.getOptionalValues();
    Quality quality =
        new Quality(target.accuracy, 0, target.isPressureAltitude, !sensed.isDated(), "");
    sink.onReport(
        new SensorReport(
            trackId,
            sensed.timeMillis(),
            target.latitude,
            target.longitude,
            optional.checkNumber(ValueRange.ALT_M, target.altitude),
            optional.checkNumber(ValueRange.SPEED_MPS, target.speed),
            target.course,
            description.withValue(Field.LABEL, optional.checkLabel(target.callsign)),
            startsTrack ? quality.withNewTrack() : quality),
        sensed.isDated());
  }

  private void reportSignal(
      SensorTarget sensed, String trackId, Description description, FeedSink sink) {
    getSignals(sensed).reportSignal(sensed, trackId, description, sink);
  }
}
