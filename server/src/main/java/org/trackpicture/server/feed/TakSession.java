package org.trackpicture.server.feed;

import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.AccuracyRounding;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;
import org.trackpicture.server.feed.SentMarkers.Marker;
import org.trackpicture.server.feed.TakAuthors.Submission;

/**
 * One TAK connection's view of the picture. ATAK overwrites a marker with any event of its uid, so
 * a client gets neither its own events back nor a forced delete of its own marker.
 */
final class TakSession implements RequestOrigin, StreamEncoder {
  private static final Observation NO_POSITION =
      new Observation(0, 0, 0, Observation.UNKNOWN, Observation.UNKNOWN, Observation.UNKNOWN);

  private final TakAuthors authors;
  private final TakAuthors.Client client;
  private final CotEncoder encoder;
  private final TakContacts contacts;
  private long authorId;
  private final MarkerSweep sweep;
  private Consumer<String> resender = unused -> {};
  private @Nullable Function<String, @Nullable TrackState> trackFinder;

  /** The tracks that were withheld while the client may be another device than the last one. */
  private final Set<String> withheldIds = new HashSet<>();

  /** The tracks that this connection was the first of its author to report in that time. */
  private final Set<String> newTrackIds = new HashSet<>();

  /**
   * The tracks that are sent again once the post is current, because they may be outdated, with the
   * alerts that the client can hold of them.
   */
  private final ClientMarkers.UidMap deferredUidsById;

  /**
   * The stored tracks of other sources that the client holds, until the live picture has their ids.
   */
  private final ClientMarkers.UidMap storedUidsById;

  private boolean isAuthorResolved;

  /** Whether the client has been sent the contacts of its first picture. */
  private boolean hasContacts;

  /** The cluster time of the first state or status for this connection. */
  private long connectedAtMillis = Long.MAX_VALUE;

  TakSession(
      TakAuthors authors,
      TakAuthors.Client client,
      CotEncoder encoder,
      Function<String, @Nullable LocalContact> contactFinder,
      MarkerSweep sweep,
      ClientMarkers markers) {
    deferredUidsById = markers.createMap();
    storedUidsById = markers.createMap();
    this.sweep = sweep;
    contacts = new TakContacts(contactFinder, encoder, markers, this);
    this.authors = authors;
    this.client = client;
    this.encoder = encoder;
    authorId = authors.acquireAuthorId(client);
  }

  /** {@code newResender} sends the client a track's state again. */
  synchronized void setResender(Consumer<String> newResender) {
    resender = newResender;
  }

  /** {@code newTrackFinder} returns the saved track of an id if it passes the client's filter. */
  synchronized void setTrackFinder(Function<String, @Nullable TrackState> newTrackFinder) {
    trackFinder = newTrackFinder;
  }

  /**
   * A device reports its own position when it connects. A client that has repeated no track of the
   * previous connection is another device behind the same address, and gets the withheld tracks.
   */
  synchronized void resolveAuthor() {
    if (!isAuthorResolved) {
      authorId = authors.splitAuthor(authorId, newTrackIds);
      withheldIds.forEach(resender);
    }
    isAuthorResolved = true;
    withheldIds.clear();
    newTrackIds.clear();
  }

  @Override
  public String resolveSource(InetSocketAddress sender, String trackId, Description description) {
    return client.credentialId();
  }

  @Override
  public synchronized void onRequest(Request request) {
    if (request instanceof Request.Report report) {
      if (!isAuthorResolved && authors.findSubmission(authorId, report.trackId()) == null) {
        newTrackIds.add(report.trackId());
      }
      isAuthorResolved |= !newTrackIds.contains(report.trackId());
      authors.addReport(authorId, report);
    } else if (request instanceof Request.Withdrawal) {
      authors.markWithdrawn(authorId, request.trackId());
    }
  }

  /**
   * Such a report must not withhold the states before its time. CoT has no result, so a person
   * learns from the saved state that a move or a drop has failed.
   */
  @Override
  public synchronized void onRefusal(Request request) {
    if (request instanceof Request.Report report) {
      authors.markRejected(authorId, report);
      if (report.quality().isManual()) {
        resender.accept(report.trackId());
      }
    } else if (request instanceof Request.Withdrawal withdrawal && withdrawal.drops()) {
      Submission submission = authors.findSubmission(authorId, request.trackId());
      Request.Report report = submission == null ? null : submission.report();
      if (report != null) {
        authors.removeReport(authorId, report);
      }
      resender.accept(request.trackId());
    }
  }

  @Override
  public synchronized void onDisconnect(InetSocketAddress sender) {
    isAuthorResolved = true;
    authors.releaseAuthorId(client, authorId);
    contacts.releaseContacts();
    deferredUidsById.closeMap();
    storedUidsById.closeMap();
  }

  synchronized boolean isAuthor(String trackId) {
    return authors.findSubmission(authorId, trackId) != null;
  }

  @Override
  public StreamEncoder getSharedEncoder() {
    return encoder;
  }

  @Override
  public synchronized boolean admitUpdate(Step step, EncodingContext context) {
    boolean isAdmitted = admitStep(step, contacts.awaitsContact(step), context);
    if (isAdmitted) {
      sweep.onUpdate(step.track(), context);
    }
    return isAdmitted;
  }

  private boolean admitStep(Step step, boolean awaitsContact, EncodingContext context) {
    connectedAtMillis = Math.min(connectedAtMillis, context.nowMillis());
    if (context.unconfirmed()
        && !TakEchoes.getTypeSource(step.track()).equals(client.credentialId())) {
      storedUidsById.putUids(step.track().id(), CotAlertUids.findShown(step.track()), null);
    } else if (step.previousVersion() == 0) {
      storedUidsById.removeTrack(step.track().id());
    }
    if (contacts.showsContact(step.track().id()) || awaitsContact) {
      if (step.previousVersion() == 0) {
        deferTrack(step.track());
      }
      return false;
    }
    if (CotEncoder.defersCancellation(step, context) || CotEncoder.mayBeOutdated(step, context)) {
      deferTrack(step.track());
    }
    Submission submission = authors.findSubmission(authorId, step.track().id());
    Request.Report report = submission == null ? null : submission.report();
    if (submission != null && report != null) {
      Precision precision = context.settings().precision();
      if (TakEchoes.isOnlyEcho(step, report, submission, precision)) {
        if (!isAuthorResolved && !newTrackIds.contains(step.track().id())) {
          withheldIds.add(step.track().id());
        }
        return false;
      }
      authors.removeReport(authorId, report);
    }
    return true;
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    endUnrecordedAlerts(step, context, output);
    // What this connection alone gets can follow a state of which nothing is known.
    encoder.encodeUpdate(step, true, context, output);
  }

  /** An author's marker is only marked stale, which an expired one already is. */
  @Override
  public synchronized void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
    TrackState track = step.track();
    boolean isAuthor = isOwnMarker(track, context.settings().precision());
    // A contact that has not been sent by then is outside the filter.
    boolean awaitsContact = !hasContacts && contacts.awaitsContact(step);
    if (!admitStep(step, awaitsContact, context)) {
      return;
    }
    endUnrecordedAlerts(step, context, output);
    if (!isAuthor || !context.settings().isExpired(track, context.nowMillis())) {
      encoder.encodeDelete(step, !isAuthor, context, output);
    }
    sweep.onRemoval(track.id());
  }

  /** CoT has no message after which a client could discard the tracks that it was not sent. */
  @Override
  public boolean needsMissedDrops() {
    return true;
  }

  @Override
  public synchronized void encodeMissedDrop(
      Step step, EncodingContext context, OutputBuffer output) {
    if (CotEncoder.isCurrent(step.track().id(), context)) {
      encodeRemoval(step, context, output);
    } else {
      deferTrack(step.track());
    }
  }

  @Override
  public void encodeContact(
      LocalContact contact,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {
    contacts.encodeContact(contact, saved, context, output);
  }

  @Override
  public void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {
    contacts.encodeContactEnd(trackId, saved, context, output);
  }

  @Override
  public synchronized void encodeStatus(
      int backlogCount, EncodingContext context, OutputBuffer output) {
    connectedAtMillis = Math.min(connectedAtMillis, context.nowMillis());
    List<String> dueIds =
        context.status().state() == PostStatus.State.CONNECTED
            ? deferredUidsById.selectTrackIds(id -> CotEncoder.isCurrent(id, context))
            : List.of();
    for (String trackId : dueIds) {
      CotAlertUids heldUids = Objects.requireNonNull(deferredUidsById.findUids(trackId));
      deferredUidsById.removeTrack(trackId);
      if (!contacts.showsContact(trackId)) {
        resender.accept(trackId);
      } else if (!hasOwnAlert(trackId)) {
        contacts.endAlerts(trackId, heldUids, context, output);
      }
    }
    Function<String, @Nullable TrackState> finder = trackFinder;
    if (finder != null) {
      deleteStoredTracks(finder, context, output);
      sweep.continueSweep(
          context,
          (trackId, marker) ->
              reconcileMarker(trackId, marker, finder.apply(trackId), context, output));
    }
  }

  @Override
  public synchronized void encodeContactsSynced(EncodingContext context, OutputBuffer output) {
    hasContacts = true;
    sweep.startSweep(context);
  }

  /** A track can have ended, and lost its tombstone, while only the stored picture was known. */
  private void deleteStoredTracks(
      Function<String, @Nullable TrackState> finder, EncodingContext context, OutputBuffer output) {
    if (context.status().state() != PostStatus.State.CONNECTED) {
      return;
    }
    List<String> dueIds = storedUidsById.selectTrackIds(id -> MarkerSweep.isDue(id, context));
    for (String trackId : dueIds.subList(0, Math.min(dueIds.size(), MarkerSweep.MAX_STEP_COUNT))) {
      CotAlertUids heldUids = Objects.requireNonNull(storedUidsById.findUids(trackId));
      storedUidsById.removeTrack(trackId);
      if (finder.apply(trackId) == null) {
        reconcileMarker(trackId, new Marker(heldUids, "", 0), null, context, output);
      }
    }
  }

  /** Ends what the picture no longer has of a {@code marker} that the device can hold. */
  private void reconcileMarker(
      String trackId,
      Marker marker,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {
    if (hasOwnAlert(trackId)) {
      return;
    }
    if (contacts.showsContact(trackId)) {
      contacts.endAlerts(trackId, marker.alertUids(), context, output);
    } else if (saved == null) {
      boolean isAuthor =
          marker.source().equals(client.credentialId()) || findOwnReport(trackId) != null;
      TrackState tombstone = new TrackState(trackId, 0, 0, 0, NO_POSITION, Attributes.NONE, true);
      encoder.encodeDelete(tombstone, marker.alertUids(), !isAuthor, context, output);
    } else {
      // The first picture has ended the alerts that the track has a record of.
      CotAlertUids endedUids = sweep.findUnrecordedUids(saved);
      if (!endedUids.isEmpty()) {
        encoder.encodeAlertEnds(saved, endedUids, context, output);
        resender.accept(trackId);
      }
    }
  }

  /** A slow client can skip the version in which a restore has removed an alert's record. */
  private void endUnrecordedAlerts(Step step, EncodingContext context, OutputBuffer output) {
    if (step.previous() == null && step.previousVersion() != 0) {
      encoder.encodeAlertEnds(
          step.track(), sweep.findUnrecordedUids(step.track()), context, output);
    }
  }

  /** The device's alert can be on its way to the picture. */
  private boolean hasOwnAlert(String trackId) {
    Request.Report report = findOwnReport(trackId);
    return report != null && report.isAlert();
  }

  private Request.@Nullable Report findOwnReport(String trackId) {
    Submission submission = authors.findSubmission(authorId, trackId);
    return submission == null || submission.isWithdrawn() ? null : submission.report();
  }

  private void deferTrack(TrackState track) {
    CotAlertUids heldUids =
        Objects.requireNonNullElse(deferredUidsById.findUids(track.id()), CotAlertUids.NONE);
    deferredUidsById.putUids(track.id(), heldUids.addUids(CotAlertUids.findPossible(track)), null);
  }

  /**
   * The source identifies an author that reported the track at another post. A device's own
   * position can also have come through a feed first. Moving another's marker does not make it own.
   */
  private boolean isOwnMarker(TrackState track, Precision precision) {
    Submission submission = authors.findSubmission(authorId, track.id());
    Request.Report report = submission == null ? null : submission.report();
    return (TakEchoes.getTypeSource(track).equals(client.credentialId())
            && (submission != null || !isFromSecondDevice(track, precision)))
        || (submission != null
            && report != null
            && !report.quality().isManual()
            && (!submission.isRejected()
                || AccuracyRounding.canRoundTo(report, track.observation(), precision)));
  }

  /**
   * Returns whether another device with this certificate has reported or dropped {@code track},
   * which this author has not reported. If this one dropped it, it no longer has the marker.
   */
  private boolean isFromSecondDevice(TrackState track, Precision precision) {
    return track.attributes().decisions().dropOrigin().operator().equals(client.credentialId())
        || precision.toMillis(track.observation().time()) - ClusterSettings.MAX_FUTURE_MILLIS
            > connectedAtMillis;
  }
}
