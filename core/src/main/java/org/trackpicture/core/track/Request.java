package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;

/** A validated change that a client submits. A {@code source} names a sensor. */
public sealed interface Request {
  String trackId();

  /**
   * A sensor's observation.
   *
   * @param offsetMillis its time within the time unit, which orders the descriptions of one unit
   * @param clockErrorMillis the time that the device stated minus the report's, which a feed has
   *     corrected
   */
  record Report(
      String trackId,
      Observation observation,
      String source,
      Description description,
      Quality quality,
      int offsetMillis,
      long clockErrorMillis)
      implements Request {
    public Report(
        String trackId,
        Observation observation,
        String source,
        Description description,
        Quality quality,
        int offsetMillis) {
      this(trackId, observation, source, description, quality, offsetMillis, 0);
    }

    public Report(
        String trackId,
        Observation observation,
        String source,
        Description description,
        Quality quality) {
      this(trackId, observation, source, description, quality, 0);
    }

    /** Creates a report of an unnamed sensor that states no quality. */
    public Report(
        String trackId,
        Observation observation,
        @Nullable Domain domain,
        @Nullable Affiliation affiliation,
        @Nullable String label) {
      this(
          trackId,
          observation,
          "",
          new Description(domain, affiliation, label, null),
          Quality.NONE);
    }

    public @Nullable Domain domain() {
      return description.domain();
    }

    public @Nullable Affiliation affiliation() {
      return description.affiliation();
    }

    public @Nullable String label() {
      return description.label();
    }

    public long getTimeMillis(Precision precision) {
      return precision.toMillis(observation.time()) + offsetMillis;
    }

    /** Returns the report dated at {@code timeMillis}, with the same stated time. */
    public Report withCorrectedTime(long timeMillis, Precision precision) {
      long time = precision.toTime(timeMillis);
      return new Report(
          trackId,
          new Observation(
              time,
              observation.latitude(),
              observation.longitude(),
              observation.altitude(),
              observation.speed(),
              observation.course()),
          source,
          description,
          quality,
          (int) (timeMillis - precision.toMillis(time)),
          clockErrorMillis + getTimeMillis(precision) - timeMillis);
    }

    public Report withQuality(Quality newQuality) {
      return new Report(
          trackId, observation, source, description, newQuality, offsetMillis, clockErrorMillis);
    }

    /** A device without a fix sends 0, 0 and states no accuracy. */
    public boolean hasFix() {
      return observation.latitude() != 0
          || observation.longitude() != 0
          || !Double.isNaN(quality.accuracy().horizontalMetres());
    }

    /** A slow clock only delays a track's return, but would lose an alert, which is sent once. */
    public boolean precedesRemoval(Origin removal, Precision precision) {
      boolean isExact = !isAlert() || source.equals(removal.operator());
      return getTimeMillis(precision)
          < removal.decidedAtMillis()
              - (isExact ? 0 : RequestTimes.CLOCK_TOLERANCE_MILLIS + quality.clockLagMillis());
    }

    public boolean isAlert() {
      String type = description.cotType();
      return type != null && Attributes.isAlertType(type);
    }
  }

  /** A request that a post dates in cluster time. The shard deduplicates by {@code operationId}. */
  sealed interface Dated extends Request {
    long operationId();

    Origin origin();

    /** Returns how much later than the time of its origin the request can have been made. */
    long uncertaintyMillis();
  }

  /**
   * A sensor's name for an existing track. It does not change the observation.
   *
   * @param operationId {@link #NO_OPERATION_ID} if the request has no idempotency key
   * @param origin the source and the time
   * @param isPeriodic whether the sensor repeats the name, so that an unchanged one needs no
   *     version
   */
  record Naming(
      String trackId,
      long operationId,
      Origin origin,
      long uncertaintyMillis,
      String label,
      boolean isPeriodic)
      implements Dated {
    public static final long NO_OPERATION_ID = 0;

    /** Creates a feed's name, which was received at {@code timeMillis}. */
    public Naming(String trackId, String source, String label, long timeMillis) {
      this(trackId, NO_OPERATION_ID, new Origin(source, timeMillis), 0, label, true);
    }

    public String source() {
      return origin.operator();
    }
  }

  /**
   * A deletion at {@code timeMillis} by the clock of {@code source}, which is empty for cluster
   * time. Unless it {@code drops} the track, it cancels its alert, or else marks it stale. Its time
   * makes it idempotent.
   *
   * @param clockErrorMillis as in a {@link Report}
   * @param exclusiveSource unless it is empty, the request applies only to a live track that
   *     belongs only to this source
   * @param createsTombstone whether an unknown id gets a tombstone, because the sender cannot learn
   *     of a refusal
   */
  record Withdrawal(
      String trackId,
      String source,
      long timeMillis,
      Effect effect,
      @Nullable AlertKind alertKind,
      long clockErrorMillis,
      String exclusiveSource,
      boolean createsTombstone)
      implements Request {
    /** Ordinals are part of the wire format. */
    public enum Effect {
      STALE_MARK,
      CANCELLATION,
      DROP
    }

    public Withdrawal(
        String trackId,
        String source,
        long timeMillis,
        boolean drops,
        long clockErrorMillis,
        String exclusiveSource,
        boolean createsTombstone) {
      this(
          trackId,
          source,
          timeMillis,
          drops ? Effect.DROP : Effect.STALE_MARK,
          null,
          clockErrorMillis,
          exclusiveSource,
          createsTombstone);
    }

    /** Returns a request that only ends alerts: those of {@code kind}, unless it is null. */
    public static Withdrawal createCancellation(
        String trackId, String source, long timeMillis, @Nullable AlertKind kind) {
      return new Withdrawal(trackId, source, timeMillis, Effect.CANCELLATION, kind, 0, "", false);
    }

    public boolean drops() {
      return effect == Effect.DROP;
    }

    public Withdrawal(
        String trackId,
        String source,
        long timeMillis,
        boolean drops,
        long clockErrorMillis,
        String exclusiveSource) {
      this(trackId, source, timeMillis, drops, clockErrorMillis, exclusiveSource, false);
    }

    public Withdrawal(
        String trackId, String source, long timeMillis, boolean drops, long clockErrorMillis) {
      this(trackId, source, timeMillis, drops, clockErrorMillis, "");
    }

    public Withdrawal(String trackId, String source, long timeMillis, boolean drops) {
      this(trackId, source, timeMillis, drops, 0);
    }

    public Withdrawal(String trackId, long timeMillis, boolean drops) {
      this(trackId, "", timeMillis, drops);
    }

    /** Returns the withdrawal dated at {@code newTimeMillis}, with the same stated time. */
    public Withdrawal withCorrectedTime(long newTimeMillis) {
      return new Withdrawal(
          trackId,
          source,
          newTimeMillis,
          effect,
          alertKind,
          clockErrorMillis + timeMillis - newTimeMillis,
          exclusiveSource,
          createsTombstone);
    }
  }

  /** An operator's request. */
  sealed interface Decision extends Dated {}

  /** A position that an operator enters by hand. */
  record ManualEntry(long operationId, Origin origin, long uncertaintyMillis, Report report)
      implements Decision {
    @Override
    public String trackId() {
      return report.trackId();
    }
  }

  /**
   * If {@code setsAffiliation}, a null {@code affiliation} clears the operator's value; {@code
   * label} likewise.
   */
  record Amendment(
      String trackId,
      long operationId,
      Origin origin,
      long uncertaintyMillis,
      boolean setsAffiliation,
      @Nullable Affiliation affiliation,
      boolean setsLabel,
      @Nullable String label)
      implements Decision {
    /** Creates an amendment whose time is exact. */
    public Amendment(
        String trackId,
        long operationId,
        Origin origin,
        boolean setsAffiliation,
        @Nullable Affiliation affiliation,
        boolean setsLabel,
        @Nullable String label) {
      this(trackId, operationId, origin, 0, setsAffiliation, affiliation, setsLabel, label);
    }
  }

  record Drop(String trackId, long operationId, Origin origin, long uncertaintyMillis)
      implements Decision {
    /** Creates a drop whose time is exact. */
    public Drop(String trackId, long operationId, Origin origin) {
      this(trackId, operationId, origin, 0);
    }
  }

  /**
   * A post's state of an earlier generation, which holds something that the present one lacks.
   *
   * @param isSpurious whether a digest has instead shown the state to be false, so that the owner
   *     must replace it at a higher version
   */
  record Restoration(TrackState state, boolean isSpurious) implements Request {
    public Restoration(TrackState state) {
      this(state, false);
    }

    @Override
    public String trackId() {
      return state.id();
    }
  }
}
