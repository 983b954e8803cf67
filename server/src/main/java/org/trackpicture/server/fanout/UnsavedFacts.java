package org.trackpicture.server.fanout;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.FactLimits;
import org.trackpicture.core.facts.Position;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Origin;

/**
 * The admitted facts of one id that a post could not save. They stay as they were stated for that
 * id, whatever is merged or separated meanwhile.
 *
 * @param facts the join of {@code factsBySenderId}
 * @param factsBySenderId what each post has admitted itself, so that it can retract it
 * @param sinceMillis when this post first held any
 * @param hasRetraction whether this post has retracted facts that its peers may hold
 */
record UnsavedFacts(
    String trackId,
    TrackFacts facts,
    Map<Integer, TrackFacts> factsBySenderId,
    long sinceMillis,
    long changedAtMillis,
    boolean hasRetraction) {
  static final int THIS_POST = -1;

  /** The sender of this post's manual entries, which an operator can cancel. */
  static final int MANUAL_ENTRIES = -2;

  /** With the contact, the tables' nodes and the entry that peers get. */
  private static final int BASE_BYTES = 900;

  private static final int BYTES_PER_SENDER = 100;
  private static final int BYTES_PER_SOURCE = 250;
  private static final int BYTES_PER_EVENT = 400;

  /** Returns the state of an id before its first facts. */
  static UnsavedFacts createEmpty(String trackId, long sinceMillis) {
    return new UnsavedFacts(trackId, TrackFacts.NONE, Map.of(), sinceMillis, 0, false);
  }

  TrackFacts getFacts(int senderId) {
    return factsBySenderId.getOrDefault(senderId, TrackFacts.NONE);
  }

  /** Returns this instance if {@code added} has nothing new from {@code senderId}. */
  UnsavedFacts addFacts(int senderId, TrackFacts added, EncodingContext context) {
    return replaceFacts(senderId, getFacts(senderId).joinFacts(added), context);
  }

  /** Returns this instance if {@code replacement} is what {@code senderId} has sent so far. */
  UnsavedFacts replaceFacts(int senderId, TrackFacts replacement, EncodingContext context) {
    TrackFacts limited = FactLimits.limitFacts(replacement, context.settings());
    if (limited.equals(getFacts(senderId))) {
      return this;
    }
    Map<Integer, TrackFacts> parts = new HashMap<>(factsBySenderId);
    parts.put(senderId, limited);
    TrackFacts joined = joinParts(parts, context.settings());
    return new UnsavedFacts(
        trackId,
        joined,
        Map.copyOf(parts),
        sinceMillis,
        joined.equals(facts) ? changedAtMillis : context.nowMillis(),
        hasRetraction);
  }

  UnsavedFacts addParts(UnsavedFacts other, EncodingContext context) {
    Map<Integer, TrackFacts> parts = new HashMap<>(factsBySenderId);
    other.factsBySenderId.forEach(
        (senderId, part) -> parts.merge(senderId, part, TrackFacts::joinFacts));
    return withParts(parts, context.settings());
  }

  UnsavedFacts withRetraction(EncodingContext context) {
    return new UnsavedFacts(
        trackId, facts, factsBySenderId, sinceMillis, context.nowMillis(), true);
  }

  UnsavedFacts withParts(Map<Integer, TrackFacts> parts, ClusterSettings settings) {
    return new UnsavedFacts(
        trackId,
        joinParts(parts, settings),
        Map.copyOf(parts),
        sinceMillis,
        changedAtMillis,
        hasRetraction);
  }

  /** Returns only the removals, so that nothing of an ended contact can return. */
  UnsavedFacts retainRemovals(ClusterSettings settings) {
    Map<Integer, TrackFacts> parts = new HashMap<>(factsBySenderId);
    parts.replaceAll((senderId, part) -> selectRemovals(part));
    return withParts(parts, settings);
  }

  /** Returns the source against whose share of the capacity the id counts. */
  String getSource() {
    Position position = facts.position();
    return position == null ? "" : position.source();
  }

  boolean hasAlert() {
    return facts.events().stream().anyMatch(Event::isAlert);
  }

  /** Nobody repeats an alert or a manual entry. */
  boolean isUrgent() {
    return hasAlert() || getFacts(MANUAL_ENTRIES).position() != null;
  }

  int estimateBytes() {
    int byteCount = BASE_BYTES;
    for (TrackFacts part : factsBySenderId.values()) {
      byteCount += BYTES_PER_SENDER + BYTES_PER_SOURCE * part.sources().size();
      for (Event event : part.events()) {
        // The entry for the peers has a copy of the text.
        byteCount += BYTES_PER_EVENT + 3 * event.content().detail().length();
      }
    }
    return byteCount;
  }

  /** Returns whether a drop of the contact ends all that {@code stated} reports. */
  boolean dropsFacts(TrackFacts stated, ClusterSettings settings) {
    TrackFacts removals = selectRemovals(facts);
    long droppedAtMillis =
        facts.drops().stream()
            .filter(drop -> !drop.origin().equals(Origin.NONE))
            .mapToLong(Drop::droppedAtMillis)
            .reduce(0, Math::max);
    return droppedAtMillis != 0
        && Math.max(stated.getLastActiveMillis(), getLastAlertMillis(stated)) <= droppedAtMillis
        && !TrackView.computeView(stated.joinFacts(removals), settings).isLive();
  }

  private static long getLastAlertMillis(TrackFacts stated) {
    return stated.events().stream()
        .mapToLong(event -> event.receipts().firstMillis())
        .reduce(0, Math::max);
  }

  /**
   * Such facts are kept without a contact, so that a delayed report or a retry does not undo them,
   * and so that each peer learns of a retraction.
   */
  boolean holdsRemoval(EncodingContext context) {
    return (hasRetraction || facts.getLastRemovalMillis() != 0)
        && context.nowMillis() - changedAtMillis < context.settings().expiryMillis();
  }

  private static TrackFacts selectRemovals(TrackFacts all) {
    return TrackFacts.NONE
        .withDrops(all.drops())
        .withEvents(all.events().stream().filter(event -> !event.isAlert()).toList());
  }

  private static TrackFacts joinParts(Map<Integer, TrackFacts> parts, ClusterSettings settings) {
    return FactLimits.limitFacts(
        parts.values().stream().reduce(TrackFacts::joinFacts).orElse(TrackFacts.NONE), settings);
  }
}
