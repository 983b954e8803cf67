package org.trackpicture.server.feed;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.server.collection.LruMap;
import org.trackpicture.server.report.TransponderIds;

/** What a decoder remembers of each transponder, since SBS and AIS messages are partial. */
final class SensedTracks {
  /** The least recently heard transponder is forgotten first. */
  private static final int MAX_TRACK_COUNT = 100_000;

  /**
   * An unchanged name is sent again after this time, since another feed may have created the track
   * meanwhile.
   */
  private static final long NAME_INTERVAL_MILLIS = 60_000;

  private static final long MAX_VALUE_AGE_MILLIS = 30_000;

  record StoredValue(double value, long timeMillis) {}

  record StoredTrack(
      String trackId,
      @Nullable String label,
      long labelMillis,
      long nameStatedMillis,
      boolean isNamePending,
      @Nullable String squawk,
      long squawkMillis,
      StoredValue altitude,
      StoredValue speed,
      StoredValue course,
      boolean isGeometricAltitude,
      boolean isAirborne,
      boolean isSurfaceEmitter) {}

  /** A value from an earlier message, which later positions carry while it is recent. */
  static final class RecentValue {
    private double value = Double.NaN;
    private long timeMillis;

    /** Returns {@code newValue}; if that is NaN, the stored value while it is recent. */
    double mergeValue(double newValue, long nowMillis) {
      return Double.isNaN(newValue) && Math.abs(nowMillis - timeMillis) <= MAX_VALUE_AGE_MILLIS
          ? value
          : newValue;
    }

    private StoredValue copyValue() {
      return new StoredValue(value, timeMillis);
    }

    private void restoreValue(StoredValue stored) {
      storeValue(stored.value(), stored.timeMillis());
    }

    void clearValue() {
      value = Double.NaN;
    }

    void storeValue(double newValue, long nowMillis) {
      if (!Double.isNaN(newValue)) {
        value = newValue;
        timeMillis = nowMillis;
      }
    }
  }

  static final class SensedTrack {
    final RecentValue altitude = new RecentValue();
    final RecentValue speed = new RecentValue();
    final RecentValue course = new RecentValue();
    boolean isGeometricAltitude;
    boolean isAirborne;
    boolean isSurfaceEmitter;
    @Nullable String label;

    /** The time with which a live feed has submitted {@code label} as a name. */
    long labelMillis;

    /** Whether no position has carried {@code label} yet, so that its track can lack it. */
    boolean isNamePending;

    private long namedAtMillis;

    /** The latest time that a message with a name has stated. */
    private long nameStatedMillis;

    /** The time of the latest position that was not coarse. */
    long preciseAtMillis;

    // The latest position message that was not a copy.
    long positionHash;
    double latitudeDegrees;
    double longitudeDegrees;

    private @Nullable String squawk;
    private long squawkMillis;

    void storeSquawk(String newSquawk, long nowMillis) {
      squawk = newSquawk;
      squawkMillis = nowMillis;
    }

    /** Returns null unless the last squawk is recent. */
    @Nullable String getSquawk(long nowMillis) {
      return Math.abs(nowMillis - squawkMillis) <= MAX_VALUE_AGE_MILLIS ? squawk : null;
    }

    /** Returns the time of the latest value that only the decoder can have. */
    private long getLastValueMillis() {
      return Math.max(
          Math.max(isNamePending ? labelMillis : 0, squawkMillis),
          Math.max(altitude.timeMillis, Math.max(speed.timeMillis, course.timeMillis)));
    }
  }

  private final Map<String, SensedTrack> tracks = new LruMap<>(MAX_TRACK_COUNT);

  SensedTrack getTrack(String trackId) {
    return tracks.computeIfAbsent(trackId, unused -> new SensedTrack());
  }

  void reportName(
      String trackId,
      String label,
      OptionalLong statedMillis,
      long receivedAtMillis,
      FeedSink sink) {
    SensedTrack track = getTrack(trackId);
    if (TransponderIds.isPlaceholderName(label)
        || sink.getOptionalValues().checkLabel(label) == null
        || statedMillis.orElse(Long.MAX_VALUE) < track.nameStatedMillis) {
      sink.onEvent("without_position");
      return;
    }
    statedMillis.ifPresent(
        millis ->
            track.nameStatedMillis =
                millis > receivedAtMillis + ClusterSettings.MAX_FUTURE_MILLIS ? 0 : millis);
    if (label.equals(track.label)
        && receivedAtMillis - track.namedAtMillis < NAME_INTERVAL_MILLIS) {
      sink.onEvent("without_position");
    } else {
      track.label = label;
      track.isNamePending = true;
      track.namedAtMillis = receivedAtMillis;
      track.labelMillis = Math.min(statedMillis.orElse(receivedAtMillis), receivedAtMillis);
      statedMillis.ifPresentOrElse(
          millis -> sink.onDatedName(trackId, label, millis), () -> sink.onName(trackId, label));
    }
  }

  List<StoredTrack> copyTracks(long minTimeMillis) {
    return PersistentDecoder.selectStored(
            tracks.entrySet(), entry -> entry.getValue().getLastValueMillis() >= minTimeMillis)
        .stream()
        .map(entry -> copyTrack(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static StoredTrack copyTrack(String trackId, SensedTrack track) {
    return new StoredTrack(
        trackId,
        track.label,
        track.labelMillis,
        track.nameStatedMillis,
        track.isNamePending,
        track.squawk,
        track.squawkMillis,
        track.altitude.copyValue(),
        track.speed.copyValue(),
        track.course.copyValue(),
        track.isGeometricAltitude,
        track.isAirborne,
        track.isSurfaceEmitter);
  }

  void restoreTrack(StoredTrack stored) {
    SensedTrack track = getTrack(stored.trackId());
    track.label = stored.label();
    track.labelMillis = stored.labelMillis();
    track.nameStatedMillis = stored.nameStatedMillis();
    track.isNamePending = stored.isNamePending();
    track.squawk = stored.squawk();
    track.squawkMillis = stored.squawkMillis();
    track.altitude.restoreValue(stored.altitude());
    track.speed.restoreValue(stored.speed());
    track.course.restoreValue(stored.course());
    track.isGeometricAltitude = stored.isGeometricAltitude();
    track.isAirborne = stored.isAirborne();
    track.isSurfaceEmitter = stored.isSurfaceEmitter();
  }
}
