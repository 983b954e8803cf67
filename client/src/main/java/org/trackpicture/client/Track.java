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
 * @param alerts the most severe first; {@code alert} and {@code alertedAt} describe that one
 * @param conflicts every source that contradicts the track; {@code conflict} is the first
 * @param undated whether {@code observedAt} is only the time of receipt
 * @param source the source of the position
 * @param droppedAt the time of the latest drop before this version
 * @param revivedAt the time of the request that last made the track live again
 * @param unconfirmed whether the track is from a stored picture or a forced recovery, so that a
 *     later position can exist
 * @param mergedIds the ids that are merged into this track
 * @param noFix whether the track has no position, so that {@code lat} and {@code lon} are 0
 * @param unsharedBy the federate that has stopped sharing an alert which can still be live
 * @param steppedBackAt when the origin of an import last returned it to an earlier position
 * @param mergeUncertain whether only their motion has merged some ids, so they can be two objects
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
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean positionHeld,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Alert> alerts,
    @Nullable Long alertedAt,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Conflict> conflicts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean undated,
    @Nullable String source,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean exercise,
    @Nullable String marking,
    @Nullable String squawk,
    @Nullable String icaoAddress,
    @Nullable String team,
    @Nullable String role,
    @Nullable Long droppedAt,
    @Nullable Long revivedAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unconfirmed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> mergedIds,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noFix,
    @Nullable String unsharedBy,
    @Nullable Long steppedBackAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mergeUncertain) {
  /** The values with which {@code source} contradicts the track. It agrees where one is null. */
  public record Conflict(
      String source,
      @Nullable String affiliation,
      @Nullable String label,
      @Nullable String domain,
      @Nullable String cotType,
      @Nullable Boolean exercise,
      @Nullable String marking,
      @Nullable String squawk,
      @Nullable String icaoAddress,
      @Nullable String team,
      @Nullable String role) {
    public Conflict(
        String source,
        @Nullable String affiliation,
        @Nullable String label,
        @Nullable String domain,
        @Nullable String cotType) {
      this(source, affiliation, label, domain, cotType, null, null, null, null, null, null);
    }
  }

  /**
   * An active alert.
   *
   * @param kind {@code emergency}, {@code evacuation} or {@code breach}
   * @param alertedAt Unix milliseconds, by the clock of its device
   * @param orderUncertain whether a cancellation may have followed it
   */
  public record Alert(
      String kind,
      @Nullable Long alertedAt,
      @Nullable String cotType,
      @Nullable String source,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean orderUncertain) {}

  /** Returns the federate from which the position is, or null if it is from this cluster. */
  public @Nullable String origin() {
    String prefix = "federate:";
    return source != null && source.startsWith(prefix) ? source.substring(prefix.length()) : null;
  }

  public Track {
    alerts = alerts == null ? List.of() : List.copyOf(alerts);
    conflicts = conflicts == null ? List.of() : List.copyOf(conflicts);
    mergedIds = mergedIds == null ? List.of() : List.copyOf(mergedIds);
  }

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
      boolean alert,
      boolean withdrawn,
      @Nullable Conflict conflict,
      boolean positionHeld) {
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
        accuracyM,
        altAccuracyM,
        speedAccuracyMps,
        courseAccuracyDeg,
        cotType,
        validS,
        altReference,
        amended,
        amendedBy,
        amendedAt,
        alert,
        withdrawn,
        conflict,
        positionHeld,
        List.of(),
        null,
        conflict == null ? List.of() : List.of(conflict),
        false,
        null,
        false,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        false,
        List.of(),
        false,
        null,
        null,
        false);
  }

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
