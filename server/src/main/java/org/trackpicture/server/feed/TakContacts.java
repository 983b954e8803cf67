package org.trackpicture.server.feed;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.feed.ClientMarkers.ShownContact;

/**
 * The local contacts that one TAK client shows. A contact takes the uid of its track, so the client
 * has one marker per id, and gets no saved state meanwhile. Only the fan-out thread uses an
 * instance, except for {@link #releaseContacts}.
 */
final class TakContacts {
  private final Function<String, @Nullable LocalContact> contactFinder;
  private final CotEncoder encoder;

  /** Withholds from the client what it has sent itself. */
  private final TakSession session;

  private final ClientMarkers markers;

  /** The client's contacts, with the alerts that it holds of them. */
  private final ClientMarkers.UidMap uidsById;

  /** The contacts of which the client is an author, whose next change may be only its echo. */
  private final Map<String, TrackState> ownStatesById = new HashMap<>();

  /** The id whose step this class is passing to {@link #session}. */
  private @Nullable String activeId;

  TakContacts(
      Function<String, @Nullable LocalContact> contactFinder,
      CotEncoder encoder,
      ClientMarkers markers,
      TakSession session) {
    this.markers = markers;
    uidsById = markers.createMap();
    this.contactFinder = contactFinder;
    this.encoder = encoder;
    this.session = session;
  }

  /** Returns whether the client's marker shows a contact, which a saved state would move back. */
  boolean showsContact(String trackId) {
    return uidsById.findUids(trackId) != null && !trackId.equals(activeId);
  }

  /**
   * A new connection gets the contact after the first picture, but the client can still show it.
   */
  boolean awaitsContact(Step step) {
    return step.previousVersion() == 0
        && activeId == null
        && contactFinder.apply(step.track().id()) != null;
  }

  void encodeContact(
      LocalContact contact,
      @Nullable TrackState saved,
      EncodingContext context,
      OutputBuffer output) {
    TrackState state = contact.state();
    String note =
        "Local contact, unsaved since " + Instant.ofEpochMilli(contact.unsavedSinceMillis()) + ".";
    if (saved != null) {
      note +=
          " The last saved position is of "
              + Instant.ofEpochMilli(context.getObservedAtMillis(saved))
              + ".";
    }
    CotAlertUids heldUids = uidsById.findUids(state.id());
    TrackState previous = heldUids == null ? saved : ownStatesById.remove(state.id());
    uidsById.putUids(state.id(), CotAlertUids.findShown(state), new ShownContact(state, note));
    if (session.isAuthor(state.id())) {
      ownStatesById.put(state.id(), state);
    }
    if (heldUids == null) {
      heldUids = saved == null ? CotAlertUids.findPossible(state) : CotAlertUids.findShown(saved);
    }
    encodeUpdate(createStep(state, previous), heldUids, note, context, output);
  }

  void releaseContacts() {
    uidsById.closeMap();
  }

  /** Ends those of {@code heldUids} that the shown contact lacks, which removes its marker. */
  void endAlerts(
      String trackId, CotAlertUids heldUids, EncodingContext context, OutputBuffer output) {
    ShownContact shown = markers.findContact(trackId);
    CotAlertUids shownUids = uidsById.findUids(trackId);
    if (shown == null || shownUids == null) {
      return;
    }
    // The latest contact can be later than the one that a slow client has.
    CotAlertUids latestUids = CotAlertUids.findShown(shown.state());
    CotAlertUids endedUids = heldUids.removeUids(latestUids);
    if (!endedUids.isEmpty()) {
      uidsById.putUids(trackId, shownUids.addUids(latestUids), null);
      encoder.encodeAlertEnds(shown.state(), endedUids, context, output);
      Step step = createStep(shown.state(), shown.state());
      encodeUpdate(step, CotAlertUids.NONE, shown.note(), context, output);
    }
  }

  void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {
    ShownContact shown = markers.findContact(trackId);
    CotAlertUids heldUids = uidsById.findUids(trackId);
    TrackState previous = ownStatesById.remove(trackId);
    uidsById.removeTrack(trackId);
    if (shown == null || heldUids == null) {
      return;
    }
    if (saved != null) {
      // The client keeps the contact's remark until another replaces it.
      encodeUpdate(createStep(saved, previous), heldUids, "Saved.", context, output);
    } else {
      TrackState last = shown.state();
      encoder.encodeAlertEnds(
          last, heldUids.removeUids(CotAlertUids.findShown(last)), context, output);
      session.encodeRemoval(createStep(last.withDropped(true), last), context, output);
    }
  }

  private void encodeUpdate(
      Step step, CotAlertUids heldUids, String note, EncodingContext context, OutputBuffer output) {
    TrackState state = step.track();
    activeId = state.id();
    boolean isAdmitted = session.admitUpdate(step, context);
    activeId = null;
    if (isAdmitted) {
      encoder.encodeAlertEnds(
          state, heldUids.removeUids(CotAlertUids.findShown(state)), context, output);
      encoder.encodeWithNote(createStep(state, state), note, context, output);
    }
  }

  /** A contact has no version, and its step is no part of a first picture. */
  private static Step createStep(TrackState state, @Nullable TrackState previous) {
    return new Step(0, state, 1, previous);
  }
}
