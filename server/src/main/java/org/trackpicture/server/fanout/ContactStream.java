package org.trackpicture.server.fanout;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

/** One subscriber's position in the local layer. Only the fan-out thread uses it. */
final class ContactStream {
  private final LocalContacts contacts;
  private final StreamEncoder encoder;
  private final Set<String> shownIds = new HashSet<>();

  /** The ids of current or shown contacts, so the layer's capacity bounds it. */
  private final Set<String> dirtyIds = new LinkedHashSet<>();

  /** The dirty ids that must be sent before the subscriber has every contact, or -1. */
  private int unsyncedCount = -1;

  ContactStream(LocalContacts contacts, StreamEncoder encoder) {
    this.contacts = contacts;
    this.encoder = encoder;
  }

  /** Sends every contact again, as for a new filter. */
  void startScan() {
    dirtyIds.addAll(shownIds);
    contacts.getContacts().forEach(contact -> dirtyIds.add(contact.state().id()));
    unsyncedCount = dirtyIds.size();
  }

  void markDirty(List<String> trackIds) {
    for (String trackId : trackIds) {
      if (shownIds.contains(trackId) || contacts.findContact(trackId) != null) {
        dirtyIds.add(trackId);
      }
    }
  }

  /**
   * Encodes dirty contacts until {@code output} has {@code maxLength} bytes, and returns whether
   * more remain.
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
    Iterator<String> iterator = dirtyIds.iterator();
    while (iterator.hasNext() && unsyncedCount != 0 && output.getLength() < maxLength) {
      String trackId = iterator.next();
      iterator.remove();
      unsyncedCount -= unsyncedCount > 0 ? 1 : 0;
      TrackState saved = savedTrackSender.apply(trackId);
      LocalContact contact = contacts.findContact(trackId);
      // A contact that leaves the filter must not uncover the older position of its saved track.
      if (contact != null && (saved != null || filter.matches(contact.state()))) {
        shownIds.add(trackId);
        encoder.encodeContact(contact, saved, context, output);
      } else if (shownIds.remove(trackId)) {
        encoder.encodeContactEnd(trackId, saved, context, output);
      }
    }
    if (unsyncedCount == 0) {
      unsyncedCount = -1;
      encoder.encodeContactsSynced(context, output);
    }
    return !dirtyIds.isEmpty();
  }
}
