package org.trackpicture.core.track;

import org.jspecify.annotations.Nullable;

/** A validated change that a client submits. A {@code source} names a sensor. */
public sealed interface Request {
  String trackId();

  /** A sensor's observation. */
  record Report(
      String trackId,
      Observation observation,
      String source,
      Description description,
      Quality quality)
      implements Request {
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
  }

  /** A sensor's name for an existing track. It does not change the observation. */
  record Naming(String trackId, String source, String label) implements Request {}

  /**
   * A sensor's deletion at {@code timeMillis}. Unless it {@code drops} the track, it marks it
   * stale, or cancels an alert.
   */
  record Withdrawal(String trackId, long timeMillis, boolean drops) implements Request {}

  /** An operator's request. The shard deduplicates by {@code operationId}. */
  sealed interface Decision extends Request {
    long operationId();

    Origin origin();
  }

  /**
   * If {@code setsAffiliation}, a null {@code affiliation} clears the operator's value; {@code
   * label} likewise.
   */
  record Amendment(
      String trackId,
      long operationId,
      Origin origin,
      boolean setsAffiliation,
      @Nullable Affiliation affiliation,
      boolean setsLabel,
      @Nullable String label)
      implements Decision {}

  record Drop(String trackId, long operationId, Origin origin) implements Decision {}

  /** A post's state of an earlier generation, which holds something that the present one lacks. */
  record Restoration(TrackState state) implements Request {
    @Override
    public String trackId() {
      return state.id();
    }
  }
}
