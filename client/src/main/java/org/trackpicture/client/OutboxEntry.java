package org.trackpicture.client;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A manual entry in the outbox of {@code post}. Times are Unix milliseconds.
 *
 * @param reason why its owner refused it, as in {@link SubmitResult}
 * @param version the track's version once the entry is saved or superseded, and otherwise 0
 * @param postsInDoubt the posts that were sent the entry and have not answered, so that each can
 *     hold a copy and submit it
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
    long version,
    List<URI> postsInDoubt) {
  /** What has happened to the entry. */
  public enum Status {
    /** It is not saved, and the post will submit it. */
    WAITING,
    /** It may be saved, also by one of the posts in doubt. */
    UNKNOWN,
    REFUSED,
    SAVED,
    SUPERSEDED,
    CANCELLED,
    /** No post has answered, so it may or may not be stored. Adding it again is safe. */
    UNACKNOWLEDGED
  }
}
