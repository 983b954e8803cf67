package org.trackpicture.server.feed;

import java.net.InetSocketAddress;
import java.util.Objects;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.feed.TakAuthors.Submission;

/**
 * One TAK connection's view of the picture. ATAK overwrites a marker with any event of its uid, so
 * a client gets neither its own events back nor a forced delete of its own marker.
 */
final class TakSession implements RequestOrigin, StreamEncoder {
  private final TakAuthors authors;
  private final TakAuthors.Client client;
  private final CotEncoder encoder;
  private final long authorId;

  TakSession(TakAuthors authors, TakAuthors.Client client, CotEncoder encoder) {
    this.authors = authors;
    this.client = client;
    this.encoder = encoder;
    authorId = authors.acquireAuthorId(client);
  }

  @Override
  public String resolveSource(InetSocketAddress sender, String trackId, Description description) {
    return client.credentialId();
  }

  @Override
  public void onRequest(Request request) {
    if (request instanceof Request.Report report) {
      authors.addReport(authorId, report);
    } else if (request instanceof Request.Withdrawal) {
      authors.markWithdrawn(authorId, request.trackId());
    }
  }

  /** A refused report leads to no state, so it must not withhold the states before its time. */
  @Override
  public void onRefusal(Request request) {
    if (request instanceof Request.Report report) {
      authors.removeReport(authorId, report);
    }
  }

  @Override
  public void onDisconnect(InetSocketAddress sender) {
    authors.releaseAuthorId(client, authorId);
  }

  @Override
  public StreamEncoder getSharedEncoder() {
    return encoder;
  }

  @Override
  public boolean admitUpdate(Step step, EncodingContext context) {
    Submission submission = authors.findSubmission(authorId, step.track().id());
    Request.Report report = submission == null ? null : submission.report();
    if (submission != null && report != null) {
      if (isEcho(step.track(), report, submission.isWithdrawn(), context.settings().precision())) {
        return false;
      }
      authors.removeReport(authorId, report);
    }
    return true;
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    encoder.encodeUpdate(step, context, output);
  }

  /** An author's marker is only marked stale, which an expired one already is. */
  @Override
  public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    if (!admitUpdate(step, context)) {
      return;
    }
    // The source identifies an author that reported the track at another post.
    boolean isAuthor =
        authors.findSubmission(authorId, track.id()) != null
            || track.attributes().sources().cotType().equals(client.credentialId());
    if (!isAuthor || !context.settings().isExpired(track, context.nowMillis())) {
      encoder.encodeDelete(track, !isAuthor, context, output);
    }
  }

  /** CoT has no message after which a client could discard the tracks that it was not sent. */
  @Override
  public boolean needsMissedDrops() {
    return true;
  }

  /** A device that has cancelled its emergency may have raised another while it was offline. */
  @Override
  public void encodeMissedDrop(Step step, EncodingContext context, OutputBuffer output) {
    Attributes attributes = step.track().attributes();
    boolean isOwnCancellation =
        Attributes.isAlertType(attributes.cotType())
            && attributes.isWithdrawn()
            && attributes.times().withdrawal().operator().equals(client.credentialId());
    if (!isOwnCancellation) {
      encodeRemoval(step, context, output);
    }
  }

  private static boolean isEcho(
      TrackState track, Request.Report report, boolean isWithdrawnByAuthor, Precision precision) {
    Attributes attributes = track.attributes();
    if (track.observation().time() < report.observation().time()) {
      return attributes.getLastAmendment() == null;
    }
    return AccuracyRounding.canRoundTo(report, track.observation(), precision)
        && (isWithdrawnByAuthor || !(track.dropped() || attributes.isWithdrawn()))
        && attributes.getShownCotType().equals(report.description().cotType())
        && attributes
            .getShownLabel()
            .equals(Objects.requireNonNullElse(report.label(), attributes.label()));
  }
}
