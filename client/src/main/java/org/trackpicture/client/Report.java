package org.trackpicture.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A sensor's observation. A null altitude, speed or course is unknown; a null domain, affiliation,
 * label or CoT type is unchanged; a null accuracy or validity is not stated.
 *
 * @param observedAt Unix milliseconds
 * @param accuracyM one standard deviation per horizontal axis; the other accuracies likewise
 * @param cotType the full Cursor on Target type, such as {@code a-s-A-C-F}
 * @param validS the seconds after {@code observedAt} until the track is stale
 * @param altReference {@code pressure} or {@code geometric}; null means geometric
 * @param undated whether {@code observedAt} is only the time of receipt
 * @param cotDetail the XML elements of an alert's CoT detail
 * @param replaySpeed how many times as fast as it was recorded the report is replayed; null means 1
 * @param exercise whether the track belongs to an exercise or a simulation
 * @param marking the security marking
 * @param team a TAK contact's team, in which it has {@code role}
 * @param newTrack whether the sensor has reused {@code trackId} for another object
 */
public record Report(
    String trackId,
    long observedAt,
    double lat,
    double lon,
    @Nullable Double altM,
    @Nullable Double speedMps,
    @Nullable Double courseDeg,
    @Nullable String domain,
    @Nullable String affiliation,
    @Nullable String label,
    @Nullable Double accuracyM,
    @Nullable Double altAccuracyM,
    @Nullable Double speedAccuracyMps,
    @Nullable Double courseAccuracyDeg,
    @Nullable String cotType,
    @Nullable Integer validS,
    @Nullable String altReference,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean undated,
    @Nullable String cotDetail,
    @Nullable Integer replaySpeed,
    @Nullable Boolean exercise,
    @Nullable String marking,
    @Nullable String squawk,
    @Nullable String icaoAddress,
    @Nullable String team,
    @Nullable String role,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean newTrack) {
  public Report(
      String trackId,
      long observedAt,
      double lat,
      double lon,
      @Nullable Double altM,
      @Nullable Double speedMps,
      @Nullable Double courseDeg,
      @Nullable String domain,
      @Nullable String affiliation,
      @Nullable String label,
      @Nullable Double accuracyM,
      @Nullable Double altAccuracyM,
      @Nullable Double speedAccuracyMps,
      @Nullable Double courseAccuracyDeg,
      @Nullable String cotType,
      @Nullable Integer validS,
      @Nullable String altReference,
      boolean undated,
      @Nullable String cotDetail,
      @Nullable Integer replaySpeed) {
    this(
        trackId,
        observedAt,
        lat,
        lon,
        altM,
        speedMps,
        courseDeg,
        domain,
        affiliation,
        label,
        accuracyM,
        altAccuracyM,
        speedAccuracyMps,
        courseAccuracyDeg,
        cotType,
        validS,
        altReference,
        undated,
        cotDetail,
        replaySpeed,
        null,
        null,
        null,
        null,
        null,
        null,
        false);
  }

  public Report(
      String trackId,
      long observedAt,
      double lat,
      double lon,
      @Nullable Double altM,
      @Nullable Double speedMps,
      @Nullable Double courseDeg,
      @Nullable String domain,
      @Nullable String affiliation,
      @Nullable String label) {
    this(
        trackId,
        observedAt,
        lat,
        lon,
        altM,
        speedMps,
        courseDeg,
        domain,
        affiliation,
        label,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        false,
        null,
        null);
  }

  public Report(String trackId, long observedAt, double lat, double lon) {
    this(trackId, observedAt, lat, lon, null, null, null, null, null, null);
  }
}
