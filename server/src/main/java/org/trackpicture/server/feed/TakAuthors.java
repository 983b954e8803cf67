package org.trackpicture.server.feed;

import java.net.InetAddress;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.collection.LruMap;

/**
 * What each TAK client last sent about each track. An author is a connection, not a certificate, so
 * devices that share a certificate see each other. A reconnection from the same address continues
 * the author. Thread-safe.
 */
final class TakAuthors {
  /** An evicted entry costs its author one echo. */
  private static final int MAX_SUBMISSION_COUNT = 100_000;

  private static final int MAX_DISCONNECTED_COUNT = 4_096;

  /**
   * What an author holds of a track that it has reported.
   *
   * @param report its last report, or null if the author was sent another state
   * @param isWithdrawn whether it has deleted the track since
   * @param isRejected whether {@code report} is known not to have set the position
   */
  record Submission(Request.@Nullable Report report, boolean isWithdrawn, boolean isRejected) {}

  record Client(String credentialId, InetAddress address) {}

  private record SubmissionKey(long authorId, String trackId) {}

  private final Map<SubmissionKey, Submission> submissions = new LruMap<>(MAX_SUBMISSION_COUNT);
  private final Map<Client, Long> disconnectedAuthorIds = new LruMap<>(MAX_DISCONNECTED_COUNT);
  private long nextAuthorId;

  synchronized long acquireAuthorId(Client client) {
    Long authorId = disconnectedAuthorIds.remove(client);
    return authorId != null ? authorId : nextAuthorId++;
  }

  /** Returns a new author, which takes over the submissions of {@code trackIds}. */
  synchronized long splitAuthor(long authorId, Set<String> trackIds) {
    long newAuthorId = nextAuthorId++;
    for (String trackId : trackIds) {
      Submission submission = submissions.remove(new SubmissionKey(authorId, trackId));
      if (submission != null) {
        submissions.put(new SubmissionKey(newAuthorId, trackId), submission);
      }
    }
    return newAuthorId;
  }

  synchronized void releaseAuthorId(Client client, long authorId) {
    disconnectedAuthorIds.put(client, authorId);
  }

  synchronized @Nullable Submission findSubmission(long authorId, String trackId) {
    return submissions.get(new SubmissionKey(authorId, trackId));
  }

  synchronized void addReport(long authorId, Request.Report report) {
    submissions.put(
        new SubmissionKey(authorId, report.trackId()), new Submission(report, false, false));
  }

  /** Does nothing if the author has sent another report since. */
  synchronized void removeReport(long authorId, Request.Report report) {
    submissions.computeIfPresent(
        new SubmissionKey(authorId, report.trackId()),
        (key, last) -> report.equals(last.report()) ? new Submission(null, false, false) : last);
  }

  /** Does nothing if the author has sent another report since. */
  synchronized void markRejected(long authorId, Request.Report report) {
    submissions.computeIfPresent(
        new SubmissionKey(authorId, report.trackId()),
        (key, last) ->
            report.equals(last.report()) ? new Submission(report, last.isWithdrawn(), true) : last);
  }

  synchronized void markWithdrawn(long authorId, String trackId) {
    submissions.computeIfPresent(
        new SubmissionKey(authorId, trackId),
        (key, last) -> new Submission(last.report(), true, last.isRejected()));
  }
}
