package org.trackpicture.server.fanout;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * Gives each contact's id a dense slot, and collects the slots that change. A subscriber then needs
 * two bits per contact, and no lookup for one outside its filter. Only the fan-out thread uses it.
 */
final class ContactChanges {
  private final Map<String, Integer> slotsById = new HashMap<>();
  private final List<String> idsBySlot = new ArrayList<>();
  private final BitSet usedSlots = new BitSet();
  private final BitSet liveSlots = new BitSet();
  private final BitSet alertSlots = new BitSet();
  private final BitSet changedSlots = new BitSet();
  private final StepBatch batch = new StepBatch();

  /** {@code contact} is null if it has ended. */
  void addChange(String trackId, @Nullable LocalContact contact) {
    int slot = slotsById.computeIfAbsent(trackId, this::allocateSlot);
    liveSlots.set(slot, contact != null);
    alertSlots.set(slot, contact != null && !contact.unsavedAlerts().isEmpty());
    changedSlots.set(slot);
  }

  String getTrackId(int slot) {
    return idsBySlot.get(slot);
  }

  BitSet getLiveSlots() {
    return liveSlots;
  }

  BitSet getAlertSlots() {
    return alertSlots;
  }

  BitSet getChangedSlots() {
    return changedSlots;
  }

  /**
   * Passes on the changed contacts as steps from their saved tracks, since a filter that matches
   * either shows the contact.
   */
  void forEachBatch(
      LocalContacts contacts,
      Function<String, @Nullable TrackState> savedStateFinder,
      Consumer<StepBatch> consumer) {
    for (int slot = changedSlots.nextSetBit(0); slot >= 0; ) {
      if (liveSlots.get(slot)) {
        String trackId = getTrackId(slot);
        TrackState state = Objects.requireNonNull(contacts.findContact(trackId)).state();
        batch.addStep(
            new Step(slot, state, 0, savedStateFinder.apply(trackId)),
            FilterColumns.computeCategories(state));
      }
      slot = changedSlots.nextSetBit(slot + 1);
      if (slot < 0 || batch.getSize() == StepBatch.CAPACITY) {
        consumer.accept(batch);
        batch.clear();
      }
    }
  }

  /**
   * Frees the slots of ended contacts, except those that {@code retainer} clears in its argument.
   */
  void freeSlots(Consumer<BitSet> retainer) {
    BitSet freedSlots = (BitSet) usedSlots.clone();
    freedSlots.andNot(liveSlots);
    freedSlots.andNot(changedSlots);
    if (!freedSlots.isEmpty()) {
      retainer.accept(freedSlots);
      freedSlots.stream().forEach(slot -> slotsById.remove(idsBySlot.set(slot, "")));
      usedSlots.andNot(freedSlots);
    }
  }

  private int allocateSlot(String trackId) {
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    if (slot == idsBySlot.size()) {
      idsBySlot.add(trackId);
    } else {
      idsBySlot.set(slot, trackId);
    }
    return slot;
  }
}
