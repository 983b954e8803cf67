package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.wire.Hashes;

/**
 * Keeps the cancellations of a collected tombstone in the shard's {@link CollectedIds}, because the
 * alert that one ends can wait on another post's disk for much longer. Each takes two entries, for
 * its stated time and its receipt, whose keys no id has.
 */
final class CollectedEndings {
  private CollectedEndings() {}

  /** Returns the entries for the {@code facts} of the tombstone of {@code trackId}. */
  static List<CollectedId> createEntries(String trackId, TrackFacts facts) {
    List<CollectedId> entries = new ArrayList<>();
    for (Event event : facts.events()) {
      if (event.getReach() != Event.Reach.NAMED_OR_OWN_ALERTS
          || event.key().scope().isFederated()) {
        continue;
      }
      long receivedAtMillis = event.receipts().getLastMillis();
      for (String source : event.getSourceNames()) {
        long key = createKey(trackId, event, event.key().kind(), source);
        entries.add(new CollectedId(key, receivedAtMillis));
        // An eviction would refuse every report before a time that a wrong clock has stated.
        entries.add(new CollectedId(~key, Math.min(event.getStatedAtMillis(), receivedAtMillis)));
      }
    }
    return entries;
  }

  /** Returns {@code stated} with the collected cancellations that followed its alerts' receipts. */
  static TrackFacts addEndings(String trackId, TrackFacts stated, CollectedIds collected) {
    TrackFacts facts = stated;
    for (Event alert : stated.events()) {
      if (alert.isAlert() && !alert.key().scope().isFederated()) {
        facts = addEnding(facts, trackId, alert, alert.key().kind(), collected);
        facts = addEnding(facts, trackId, alert, null, collected);
      }
    }
    return facts;
  }

  private static TrackFacts addEnding(
      TrackFacts facts,
      String trackId,
      Event alert,
      @Nullable AlertKind kind,
      CollectedIds collected) {
    String source = alert.sources().get(0);
    long key = createKey(trackId, alert, kind, Scope.getSourceName(source));
    long receivedAtMillis = collected.findTimeMillis(key);
    if (receivedAtMillis < alert.receipts().firstMillis()) {
      return facts;
    }
    long statedAtMillis = collected.findTimeMillis(~key);
    Event.Key ending =
        new Event.Key(
            alert.key().scope(),
            Event.Type.CANCELLATION,
            kind,
            statedAtMillis,
            Event.Reach.NAMED_OR_OWN_ALERTS.ordinal());
    Event.Receipts receipts = new Event.Receipts(receivedAtMillis, receivedAtMillis);
    return facts.joinEvent(Event.createRemoval(ending, source, receipts, statedAtMillis));
  }

  /** A removal without a {@code kind} ends only the alerts of its {@code source}. */
  private static long createKey(
      String trackId, Event event, @Nullable AlertKind kind, String source) {
    String aliasId = event.key().scope().trackId();
    return Hashes.combineHashes(
        Hashes.hashText(aliasId.isEmpty() ? trackId : aliasId),
        kind == null ? Hashes.hashText(source) : kind.ordinal());
  }
}
