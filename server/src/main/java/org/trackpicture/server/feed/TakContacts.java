package org.trackpicture.server.feed;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/**
 * The local contacts that one TAK client shows. A contact takes the uid of its track, so the client
 * has one marker per id, and gets no saved state meanwhile. Only the fan-out thread uses an
 * instance.
 */
final class TakContacts {
  private record ShownContact(TrackState state, String note) {}

  private final Function<String, @Nullable LocalContact> contactFinder;
  private final CotEncoder encoder;

  /** Withholds from the client what it has sent itself. */
  private final StreamEncoder session;

  private final Map<String, ShownContact> contactsById = new HashMap<>();

  /** The id whose step this class is passing to {@link #session}. */
  private @Nullable String activeId;

  TakContacts(
      Function<String, @Nullable LocalContact> contactFinder,
      CotEncoder encoder,
      StreamEncoder session) {
    this.contactFinder = contactFinder;
    this.encoder = encoder;
    this.session = session;
  }

  /** Returns whether the client's marker shows a contact, which a saved state would move back. */
  boolean showsContact(String trackId) {
    return !contactsById.isEmpty()
        && contactsById.containsKey(trackId)
        && !trackId.equals(activeId);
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
    ShownContact previous = contactsById.put(state.id(), new ShownContact(state, note));
    encodeUpdate(
        createStep(state, previous == null ? saved : previous.state()), note, context, output);
  }

  @Nullable TrackState findShownState(String trackId) {
    ShownContact shown = contactsById.get(trackId);
    return shown == null ? null : shown.state();
  }

  /** Ends those of {@code heldUids} that the shown contact lacks, which removes its marker. */
  void endAlerts(
      String trackId, CotAlertUids heldUids, EncodingContext context, OutputBuffer output) {
    ShownContact shown = Objects.requireNonNull(contactsById.get(trackId));
    CotAlertUids endedUids = heldUids.removeUids(CotAlertUids.findShown(shown.state()));
    if (!endedUids.isEmpty()) {
      encoder.encodeAlertEnds(shown.state(), endedUids, context, output);
      encodeUpdate(createStep(shown.state(), shown.state()), shown.note(), context, output);
    }
  }

  void encodeContactEnd(
      String trackId, @Nullable TrackState saved, EncodingContext context, OutputBuffer output) {
    TrackState previous = findShownState(trackId);
    contactsById.remove(trackId);
    if (previous != null && saved != null) {
      // The client keeps the contact's remark until another replaces it.
      encodeUpdate(createStep(saved, previous), "Saved.", context, output);
    } else if (previous != null) {
      session.encodeRemoval(createStep(previous.withDropped(true), previous), context, output);
    }
  }

  private void encodeUpdate(Step step, String note, EncodingContext context, OutputBuffer output) {
    activeId = step.track().id();
    boolean isAdmitted = session.admitUpdate(step, context);
    activeId = null;
    if (isAdmitted) {
      encoder.encodeWithNote(step, note, context, output);
    }
  }

  /** A contact has no version, and its step is no part of a first picture. */
  private static Step createStep(TrackState state, @Nullable TrackState previous) {
    return new Step(0, state, 1, previous);
  }
}
