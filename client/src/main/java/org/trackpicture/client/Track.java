package org.trackpicture.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a track, with the fields of the HTTP API. Null means unknown or none. {@link
 * Report} describes the fields that both types have.
 *
 * @param observedAt Unix milliseconds
 * @param ageMs the observation's age when the post sent this version
 * @param amended the fields that an operator has set: {@code affiliation}, {@code label} or both
 * @param amendedBy the credential of the latest amendment
 * @param amendedAt the decision time of that amendment, in Unix milliseconds of cluster time
 * @param alert whether the track is an emergency alert or a casualty evacuation request
 * @param withdrawn whether its sensor has marked the track stale
 * @param positionHeld whether the client has kept a position that is newer than this version's,
 *     because a forced recovery lost it
 */
public record Track(
    String trackId,
    long observedAt,
    double lat,
    double lon,
    @Nullable Double altM,
    @Nullable Double speedMps,
    @Nullable Double courseDeg,
    String domain,
    String affiliation,
    @Nullable String label,
    long version,
    int epoch,
    String owner,
    long ageMs,
    boolean stale,
    @Nullable Double accuracyM,
    @Nullable Double altAccuracyM,
    @Nullable Double speedAccuracyMps,
    @Nullable Double courseAccuracyDeg,
    @Nullable String cotType,
    @Nullable Integer validS,
    @Nullable String altReference,
    @Nullable List<String> amended,
    @Nullable String amendedBy,
    @Nullable Long amendedAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean alert,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withdrawn,
    @Nullable Conflict conflict,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean positionHeld) {
  /** The values with which {@code source} contradicts the track. It agrees where one is null. */
  public record Conflict(
      String source,
      @Nullable String affiliation,
      @Nullable String label,
      @Nullable String domain,
      @Nullable String cotType) {}

  public Track(
      String trackId,
      long observedAt,
      double lat,
      double lon,
      @Nullable Double altM,
      @Nullable Double speedMps,
      @Nullable Double courseDeg,
      String domain,
      String affiliation,
      @Nullable String label,
      long version,
      int epoch,
      String owner,
      long ageMs,
      boolean stale) {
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
        version,
        epoch,
        owner,
        ageMs,
        stale,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        false,
        false,
        null,
        false);
  }
}
