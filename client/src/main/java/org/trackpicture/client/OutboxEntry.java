package org.trackpicture.client;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * A manual entry in the outbox of {@code post}. Times are Unix milliseconds.
 *
 * @param reason why its owner refused it, as in {@link SubmitResult}
 * @param version the track's version once the entry is saved or superseded, and otherwise 0
 */
public record OutboxEntry(
    URI post,
    String trackId,
    Status status,
    String enteredBy,
    long decidedAt,
    long observedAt,
    double lat,
    double lon,
    @Nullable String domain,
    @Nullable String affiliation,
    @Nullable String label,
    @Nullable String reason,
    @Nullable String detail,
    long version) {
  /** What has happened to the entry. */
  public enum Status {
    /** It is not saved, and the post will submit it. */
    WAITING,
    /** It may be saved, and the post will submit it again. */
    UNKNOWN,
    REFUSED,
    SAVED,
    SUPERSEDED,
    CANCELLED
  }
}
