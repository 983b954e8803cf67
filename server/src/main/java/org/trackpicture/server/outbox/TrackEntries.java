package org.trackpicture.server.outbox;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.outbox.OutboxEntry.Outcome;
import org.trackpicture.server.outbox.OutboxEntry.Status;

/** One track's entries in the order of their arrival, in which its owner gets them. Never empty. */
record TrackEntries(List<OutboxEntry> entries) {
  /**
   * Reads a line of release 0.4.0, which stored only a summary. Its values are in the order from
   * the latest entry to the earliest, and those that contradict a later one become an earlier
   * entry.
   */
  static TrackEntries fromSummary(OutboxEntry summary) {
    if (summary.findError() == null) {
      return new TrackEntries(List.of(summary));
    }
    ObjectNode observation = summary.values().deepCopy().remove(ManualEntries.IDENTITY_KEYS);
    OutboxEntry later = addIdentity(summary.withValues(observation), summary);
    ObjectNode remainder = summary.values().deepCopy();
    ManualEntries.IDENTITY_KEYS.stream().filter(later.values()::has).forEach(remainder::remove);
    OutboxEntry earlier =
        addIdentity(
            summary.withTimes(summary.decidedAtMillis() - 1, observation, null),
            summary.withValues(remainder));
    return new TrackEntries(later.findError() == null ? List.of(earlier, later) : List.of(summary));
  }

  String getTrackId() {
    return entries.get(0).trackId();
  }

  boolean containsOperation(long operationId) {
    return entries.stream().anyMatch(entry -> entry.operationId() == operationId);
  }

  /** A new entry dismisses the refused ones, except for the alerts of other kinds. */
  TrackEntries addEntry(OutboxEntry entry) {
    Stream<OutboxEntry> kept =
        entries.stream()
            .filter(
                held ->
                    held.status().needsAttempt()
                        || (isRefusedAlert(held) && held.findAlertKind() != entry.findAlertKind()));
    return new TrackEntries(Stream.concat(kept, Stream.of(entry)).toList());
  }

  /** Maps the pending entries, or else the last refused alert, or else all. */
  TrackEntries mapSummarizedEntries(UnaryOperator<OutboxEntry> mapper) {
    OutboxEntry summary = createSummary();
    return mapEntries(
        entry -> {
          boolean isSummarized =
              isRefusedAlert(summary)
                  ? entry.equals(summary)
                  : entry.status().needsAttempt() == summary.status().needsAttempt();
          return isSummarized ? mapper.apply(entry) : entry;
        });
  }

  TrackEntries mapEntries(UnaryOperator<OutboxEntry> mapper) {
    return new TrackEntries(entries.stream().map(mapper).toList());
  }

  List<OutboxEntry> getPendingEntries() {
    return selectEntries(Status::needsAttempt);
  }

  /** A saved entry stays in the local contact until the picture has it. */
  List<OutboxEntry> getShownEntries() {
    return selectEntries(status -> status != Status.REFUSED && status != Status.CANCELLED);
  }

  @Nullable TrackEntries findListedEntries() {
    List<OutboxEntry> listed = selectEntries(Status::isListed);
    return listed.isEmpty() ? null : new TrackEntries(listed);
  }

  /**
   * Returns what the API lists: the latest observation of the pending entries with their latest
   * identity, or else the last refused alert or entry. A summary is never submitted.
   */
  OutboxEntry createSummary() {
    List<OutboxEntry> pending = new ArrayList<>(getPendingEntries());
    if (pending.isEmpty()) {
      return entries.stream()
          .filter(TrackEntries::isRefusedAlert)
          .reduce((earlier, later) -> later)
          .orElse(entries.get(entries.size() - 1));
    }
    if (pending.size() == 1) {
      return pending.get(0);
    }
    pending.sort(Comparator.comparingLong(OutboxEntry::decidedAtMillis));
    Collections.reverse(pending);
    ObjectNode values =
        Collections.max(pending, Comparator.comparingLong(OutboxEntry::findObservedAtMillis))
            .values()
            .deepCopy()
            .remove(ManualEntries.IDENTITY_KEYS);
    pending.stream()
        .filter(entry -> entry.findAlertKind() != null)
        .map(entry -> entry.values().path("cot_type"))
        .findFirst()
        .ifPresent(type -> values.set("cot_type", type));
    OutboxEntry summary = pending.get(0).withValues(values);
    for (OutboxEntry entry : pending) {
      summary = addIdentity(summary, entry);
    }
    return pending.stream().anyMatch(entry -> entry.status() == Status.UNKNOWN)
        ? summary.withOutcome(new Outcome(Status.UNKNOWN))
        : summary;
  }

  private static boolean isRefusedAlert(OutboxEntry entry) {
    return entry.status() == Status.REFUSED && entry.findAlertKind() != null;
  }

  /** Adds each identity value of {@code other} that {@code entry} neither has nor contradicts. */
  private static OutboxEntry addIdentity(OutboxEntry entry, OutboxEntry other) {
    OutboxEntry result = entry;
    for (Map.Entry<String, JsonNode> member : other.values().properties()) {
      String key = member.getKey();
      if (ManualEntries.IDENTITY_KEYS.contains(key) && !result.values().has(key)) {
        OutboxEntry extended =
            result.withValues(result.values().deepCopy().set(key, member.getValue()));
        result = extended.findError() == null ? extended : result;
      }
    }
    return result;
  }

  private List<OutboxEntry> selectEntries(Predicate<Status> filter) {
    return entries.stream().filter(entry -> filter.test(entry.status())).toList();
  }
}
