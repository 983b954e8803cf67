package org.trackpicture.server.fanout;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Keeps the entries of the post's {@link UnsavedFactsExchange} equal to its own unsaved facts. A
 * connected post shares only its retractions, which a peer can have missed.
 */
final class ContactSharing {
  private final UnsavedTable table;
  private final Set<String> changedIds = new HashSet<>();
  private boolean isSharing;

  ContactSharing(UnsavedTable table) {
    this.table = table;
  }

  void onChange(UnsavedFacts unsaved) {
    if (isSharing || unsaved.hasRetraction()) {
      changedIds.add(unsaved.trackId());
    }
  }

  List<UnsavedFactsExchange.Entry> takeChanges(boolean sharesFacts) {
    if (sharesFacts != isSharing) {
      isSharing = sharesFacts;
      table.getAllFacts().forEach(unsaved -> changedIds.add(unsaved.trackId()));
    }
    List<UnsavedFactsExchange.Entry> entries = changedIds.stream().map(this::createEntry).toList();
    changedIds.clear();
    return entries;
  }

  private UnsavedFactsExchange.Entry createEntry(String trackId) {
    UnsavedFacts unsaved = table.findFacts(trackId);
    TrackFacts own =
        unsaved == null
            ? TrackFacts.NONE
            : unsaved
                .getFacts(UnsavedFacts.THIS_POST)
                .joinFacts(unsaved.getFacts(UnsavedFacts.MANUAL_ENTRIES));
    if (unsaved == null
        || (!unsaved.hasRetraction() && (!isSharing || own.equals(TrackFacts.NONE)))) {
      return new UnsavedFactsExchange.Entry(trackId, false, new byte[0], false);
    }
    ByteWriter writer = new ByteWriter();
    PackedCodec.write(own, writer);
    return new UnsavedFactsExchange.Entry(
        trackId, unsaved.hasAlert(), writer.toByteArray(), unsaved.hasRetraction());
  }
}
