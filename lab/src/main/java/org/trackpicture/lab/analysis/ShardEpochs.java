package org.trackpicture.lab.analysis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.ShownUpdate;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;
import org.trackpicture.lab.history.ViolationKind;

/**
 * One shard's epochs as clients saw them. Building it checks that each has one owner, and that a
 * newer epoch fences older ones.
 */
final class ShardEpochs {
  /** What is known of one epoch. */
  private static final class Epoch {
    int ownerIndex = -1;
    Event.@Nullable GrantSeen grant;
    int firstSavedMillis = Outage.NEVER;

    /** When a client first held proof of a save in this epoch. */
    int firstProofMillis = Outage.NEVER;

    /**
     * From results only: a post that returns can be the first to show an update that was saved long
     * before.
     */
    int lastSavedMillis = Integer.MIN_VALUE;
  }

  private final CheckContext context;
  private final int shard;
  private final List<TrackHistory> tracks = new ArrayList<>();
  private final NavigableMap<Integer, Epoch> epochs = new TreeMap<>();

  ShardEpochs(CheckContext context, int shard) {
    this.context = context;
    this.shard = shard;
  }

  void addGrant(Event.GrantSeen grant) {
    Epoch epoch = addOwner(grant.epoch(), grant.ownerIndex(), grant.atMillis(), "a status");
    if (epoch.grant == null) {
      epoch.grant = grant;
    }
  }

  void addTrack(TrackHistory track, List<SavedUpdate> updates) {
    tracks.add(track);
    for (SavedUpdate update : updates) {
      ShownUpdate shown = update.shown();
      Submission result = update.submission();
      if (shown != null && !shown.dropped()) {
        addSave(
            addOwner(shown.epoch(), shown.ownerIndex(), shown.shownMillis(), track.id()),
            update.savedMillis(),
            shown.shownMillis());
      }
      if (result != null) {
        Epoch epoch =
            addOwner(result.epoch(), result.ownerIndex(), result.resultMillis(), track.id());
        addSave(epoch, update.savedMillis(), result.resultMillis());
        epoch.lastSavedMillis = Math.max(epoch.lastSavedMillis, update.savedMillis());
      }
    }
  }

  /** Call it after all tracks were added. */
  void checkFencing() {
    Map<Integer, Integer> fencedMillisByEpoch = new HashMap<>();
    epochs
        .keySet()
        .forEach(
            number ->
                fencedMillisByEpoch.put(
                    number,
                    getLaterEpochs(number)
                        .mapToInt(epoch -> epoch.firstProofMillis)
                        .min()
                        .orElse(Outage.NEVER)));
    for (TrackHistory track : tracks) {
      for (Submission result : track.submissions()) {
        int fencedMillis = fencedMillisByEpoch.getOrDefault(result.epoch(), Outage.NEVER);
        if (result.outcome() == Outcome.SAVED
            && result.sentMillis() - context.clockErrorMillis() > fencedMillis) {
          context
              .violations()
              .addViolation(
                  result.resultMillis(),
                  ViolationKind.STALE_EPOCH_ACCEPTED,
                  () ->
                      track.id()
                          + " (shard "
                          + shard
                          + "): a report sent at "
                          + result.sentMillis()
                          + " ms was saved in epoch "
                          + result.epoch()
                          + ", but a client saw a later epoch's update at "
                          + fencedMillis
                          + " ms");
        }
      }
    }
  }

  /** Returns the newest grant that was in force at {@code atMillis}, if a status ever showed it. */
  Optional<Event.GrantSeen> findGrant(int atMillis) {
    return epochs.descendingMap().values().stream()
        .filter(
            epoch ->
                epoch.firstSavedMillis <= atMillis
                    || (epoch.grant != null && epoch.grant.atMillis() <= atMillis))
        .findFirst()
        .map(epoch -> epoch.grant);
  }

  List<Event.GrantSeen> getGrants() {
    return epochs.values().stream().map(epoch -> epoch.grant).filter(Objects::nonNull).toList();
  }

  int getFirstSavedMillisAfter(int epochNumber) {
    return getLaterEpochs(epochNumber)
        .mapToInt(epoch -> epoch.firstSavedMillis)
        .min()
        .orElse(Outage.NEVER);
  }

  int getLastSavedMillis(int epochNumber) {
    return Objects.requireNonNull(epochs.get(epochNumber)).lastSavedMillis;
  }

  int getShard() {
    return shard;
  }

  /**
   * Returns the grants that can have been in force within the interval: the newest that had saved
   * at its start, and the later ones that a status showed by its end.
   */
  List<Event.GrantSeen> getPossibleGrants(int fromMillis, int toMillis) {
    int savingEpoch =
        epochs.entrySet().stream()
            .filter(entry -> entry.getValue().firstSavedMillis <= fromMillis)
            .mapToInt(Map.Entry::getKey)
            .max()
            .orElse(0);
    return getGrants().stream()
        .filter(grant -> grant.epoch() >= savingEpoch && grant.atMillis() <= toMillis)
        .toList();
  }

  Stream<Submission> getSubmissions() {
    return tracks.stream().flatMap(track -> track.submissions().stream());
  }

  private Stream<Epoch> getLaterEpochs(int epochNumber) {
    return epochs.tailMap(epochNumber, false).values().stream();
  }

  private static void addSave(Epoch epoch, int savedMillis, int proofMillis) {
    epoch.firstSavedMillis = Math.min(epoch.firstSavedMillis, savedMillis);

    epoch.firstProofMillis = Math.min(epoch.firstProofMillis, proofMillis);
  }

  private Epoch addOwner(int epochNumber, int ownerIndex, int atMillis, String source) {
    Epoch epoch = epochs.computeIfAbsent(epochNumber, key -> new Epoch());
    int knownIndex = epoch.ownerIndex;
    if (knownIndex < 0) {
      epoch.ownerIndex = ownerIndex;
    } else if (knownIndex != ownerIndex) {
      context
          .violations()
          .addViolation(
              atMillis,
              ViolationKind.TWO_OWNERS_IN_EPOCH,
              () ->
                  "shard "
                      + shard
                      + " has the owner "
                      + context.getPostName(knownIndex)
                      + " in epoch "
                      + epochNumber
                      + ", but "
                      + source
                      + " names "
                      + context.getPostName(ownerIndex));
    }
    return epoch;
  }
}
