package org.trackpicture.server.fanout;

import java.util.BitSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** One subscriber's position in the local layer. Only the fan-out thread uses it. */
final class ContactStream {
  private final LocalContacts contacts;
  private final ContactChanges changes;
  private final StreamEncoder encoder;
  private final Predicate<String> isCoveredElsewhere;
  private final BitSet shownSlots = new BitSet();
  private final BitSet dirtySlots = new BitSet();

  /** The dirty slots that must be sent before the subscriber has every contact, or null. */
  private @Nullable BitSet unsyncedSlots;

  /** Slots are sent in rotation, so a frequent one starves no other. */
  private int nextSlot;

  /**
   * @param isCoveredElsewhere whether the saved state of an id is in a picture that the subscriber
   *     does not get. It then keeps the id's last contact.
   */
  ContactStream(
      LocalContacts contacts, StreamEncoder encoder, Predicate<String> isCoveredElsewhere) {
    this.contacts = contacts;
    changes = contacts.getChanges();
    this.encoder = encoder;
    this.isCoveredElsewhere = isCoveredElsewhere;
  }

  /** Sends every contact again, as for a new filter. */
  void startScan() {
    dirtySlots.or(shownSlots);
    dirtySlots.or(changes.getLiveSlots());
    unsyncedSlots = (BitSet) dirtySlots.clone();
  }

  /** Marks the changed contacts that the subscriber shows. */
  void markShownContacts() {
    BitSet slots = (BitSet) shownSlots.clone();
    slots.and(changes.getChangedSlots());
    dirtySlots.or(slots);
  }

  void markMatches(StepBatch batch, TrackFilter filter) {
    batch.forEachMatch(
        filter, (index, savedMatches, matches) -> dirtySlots.set(batch.getStep(index).slot()));
  }

  /** Clears those of {@code slots} that the subscriber still needs. */
  void retainSlots(BitSet slots) {
    slots.andNot(shownSlots);
    slots.andNot(dirtySlots);
  }

  /**
   * Encodes dirty contacts, those with alerts first, until {@code output} has {@code maxLength}
   * bytes, and returns whether more remain.
   *
   * @param savedTrackSender brings the subscriber to an id's saved state, and returns that if the
   *     subscriber shows it
   */
  boolean encodeChanges(
      TrackFilter filter,
      Function<String, @Nullable TrackState> savedTrackSender,
      int maxLength,
      EncodingContext context,
      OutputBuffer output) {
    BitSet dirtyAlertSlots = (BitSet) dirtySlots.clone();
    dirtyAlertSlots.and(changes.getAlertSlots());
    while (!dirtySlots.isEmpty() && output.getLength() < maxLength) {
      int slot = selectSlot(dirtyAlertSlots.isEmpty() ? dirtySlots : dirtyAlertSlots);
      dirtyAlertSlots.clear(slot);
      dirtySlots.clear(slot);
      if (unsyncedSlots != null) {
        unsyncedSlots.clear(slot);
      }
      String trackId = changes.getTrackId(slot);
      TrackState saved = savedTrackSender.apply(trackId);
      LocalContact contact = contacts.findContact(trackId);
      // A contact that leaves the filter must not uncover the older position of its saved track.
      if (contact != null && (saved != null || filter.matches(contact.state()))) {
        shownSlots.set(slot);
        encoder.encodeContact(contact, saved, context, output);
      } else if (shownSlots.get(slot) && (contact != null || !isCoveredElsewhere.test(trackId))) {
        shownSlots.clear(slot);
        encoder.encodeContactEnd(trackId, saved, context, output);
      }
    }
    if (unsyncedSlots != null && unsyncedSlots.isEmpty()) {
      unsyncedSlots = null;
      encoder.encodeContactsSynced(context, output);
    }
    return !dirtySlots.isEmpty();
  }

  private int selectSlot(BitSet slots) {
    int slot = slots.nextSetBit(nextSlot);
    slot = slot >= 0 ? slot : slots.nextSetBit(0);
    nextSlot = slot + 1;
    return slot;
  }
}
