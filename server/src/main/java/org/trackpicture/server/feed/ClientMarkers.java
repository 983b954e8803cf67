package org.trackpicture.server.feed;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.TrackState;

/**
 * What all TAK connections remember of single tracks. Each can have an entry for every track, so
 * they share the ids and the contacts, and an entry costs a connection four bits. Thread-safe.
 */
final class ClientMarkers {
  private static final int UID_BIT_COUNT = AlertKind.values().length;

  record ShownContact(TrackState state, String note) {}

  private static final class Slot {
    final String trackId;
    final int index;
    int holderCount;
    @Nullable ShownContact contact;

    Slot(String trackId, int index) {
      this.trackId = trackId;
      this.index = index;
    }
  }

  private final Map<String, Slot> slotsById = new HashMap<>();
  private final List<@Nullable Slot> slotsByIndex = new ArrayList<>();
  private final BitSet usedIndexes = new BitSet();
  private int minFreeIndex;

  /** One connection's alert uids by track id. */
  final class UidMap {
    private final BitSet indexes = new BitSet();
    private final BitSet uidBits = new BitSet();
    private boolean isClosed;

    @Nullable CotAlertUids findUids(String trackId) {
      synchronized (ClientMarkers.this) {
        Slot slot = indexes.isEmpty() ? null : slotsById.get(trackId);
        if (slot == null || !indexes.get(slot.index)) {
          return null;
        }
        int mask = 0;
        for (int bit = 0; bit < UID_BIT_COUNT; bit++) {
          mask |= uidBits.get(slot.index * UID_BIT_COUNT + bit) ? 1 << bit : 0;
        }
        return new CotAlertUids(mask);
      }
    }

    /** A {@code contact} that is not null becomes the id's latest one for all connections. */
    void putUids(String trackId, CotAlertUids uids, @Nullable ShownContact contact) {
      synchronized (ClientMarkers.this) {
        if (isClosed) {
          return;
        }
        Slot slot = slotsById.computeIfAbsent(trackId, ClientMarkers.this::allocateSlot);
        slot.holderCount += indexes.get(slot.index) ? 0 : 1;
        slot.contact = contact != null ? contact : slot.contact;
        indexes.set(slot.index);
        for (int bit = 0; bit < UID_BIT_COUNT; bit++) {
          uidBits.set(slot.index * UID_BIT_COUNT + bit, (uids.mask() & (1 << bit)) != 0);
        }
      }
    }

    void removeTrack(String trackId) {
      synchronized (ClientMarkers.this) {
        Slot slot = slotsById.get(trackId);
        if (slot != null && indexes.get(slot.index)) {
          indexes.clear(slot.index);
          releaseSlot(slot);
        }
      }
    }

    List<String> selectTrackIds(Predicate<String> filter) {
      synchronized (ClientMarkers.this) {
        return indexes.stream().mapToObj(index -> getSlot(index).trackId).filter(filter).toList();
      }
    }

    /** Removes all entries, and takes no more. */
    void closeMap() {
      synchronized (ClientMarkers.this) {
        isClosed = true;
        indexes.stream().forEach(index -> releaseSlot(getSlot(index)));
        indexes.clear();
      }
    }
  }

  UidMap createMap() {
    return new UidMap();
  }

  /** Returns the contact that a connection was last sent, while any map has {@code trackId}. */
  synchronized @Nullable ShownContact findContact(String trackId) {
    Slot slot = slotsById.get(trackId);
    return slot == null ? null : slot.contact;
  }

  private Slot getSlot(int index) {
    return Objects.requireNonNull(slotsByIndex.get(index));
  }

  private Slot allocateSlot(String trackId) {
    minFreeIndex = usedIndexes.nextClearBit(minFreeIndex);
    Slot slot = new Slot(trackId, minFreeIndex);
    usedIndexes.set(slot.index);
    if (slot.index == slotsByIndex.size()) {
      slotsByIndex.add(slot);
    } else {
      slotsByIndex.set(slot.index, slot);
    }
    return slot;
  }

  private void releaseSlot(Slot slot) {
    if (--slot.holderCount == 0) {
      slotsById.remove(slot.trackId);
      slotsByIndex.set(slot.index, null);
      usedIndexes.clear(slot.index);
      minFreeIndex = Math.min(minFreeIndex, slot.index);
    }
  }
}
