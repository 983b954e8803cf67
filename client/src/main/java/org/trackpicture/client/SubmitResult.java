package org.trackpicture.client;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a report, an amendment or a drop. Fields that do not apply are 0 or null.
 *
 * @param savedAt Unix milliseconds
 * @param decidedAt the decision time of an amendment or a drop, in Unix milliseconds of cluster
 *     time
 * @param positionApplied false if only the identity or the alert of a saved report was applied, or
 *     if a saved drop has left its track live
 * @param historyId the history in which the result holds; a restore or a forced roster can void it
 * @param mergedInto the track that has taken a request for its alias, and has the {@code version}
 */
public record SubmitResult(
    @Nullable String trackId,
    Status status,
    long version,
    int epoch,
    @Nullable String owner,
    long savedAt,
    @Nullable String reason,
    @Nullable String detail,
    @Nullable Long decidedAt,
    @Nullable Boolean positionApplied,
    @Nullable String historyId,
    @Nullable String mergedInto) {
  /** What happened to the request. */
  public enum Status {
    /** It is on the owner's and the standby's disks. */
    SAVED,
    /**
     * The same or a later observation or decision is already saved, possibly by an earlier attempt.
     */
    SUPERSEDED,
    /** It was not applied, and never will be. */
    REFUSED,
    /** It may or may not be saved. */
    UNKNOWN,
    /** A drop or a withdrawal has removed only what was unsaved, and the post submits it later. */
    LOCAL
  }

  public SubmitResult(
      @Nullable String trackId,
      Status status,
      long version,
      int epoch,
      @Nullable String owner,
      long savedAt,
      @Nullable String reason,
      @Nullable String detail) {
    this(trackId, status, version, epoch, owner, savedAt, reason, detail, null);
  }

  public SubmitResult(
      @Nullable String trackId,
      Status status,
      long version,
      int epoch,
      @Nullable String owner,
      long savedAt,
      @Nullable String reason,
      @Nullable String detail,
      @Nullable Long decidedAt) {
    this(trackId, status, version, epoch, owner, savedAt, reason, detail, decidedAt, null);
  }

  public SubmitResult(
      @Nullable String trackId,
      Status status,
      long version,
      int epoch,
      @Nullable String owner,
      long savedAt,
      @Nullable String reason,
      @Nullable String detail,
      @Nullable Long decidedAt,
      @Nullable Boolean positionApplied) {
    this(
        trackId,
        status,
        version,
        epoch,
        owner,
        savedAt,
        reason,
        detail,
        decidedAt,
        positionApplied,
        null,
        null);
  }

  static SubmitResult createUnknown(String trackId, @Nullable String detail) {
    return new SubmitResult(trackId, Status.UNKNOWN, 0, 0, null, 0, null, detail);
  }
}
