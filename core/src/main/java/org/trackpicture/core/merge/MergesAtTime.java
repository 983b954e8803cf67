package org.trackpicture.core.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.trackpicture.core.facts.FormerMerges;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.TrackState;

/** The ids that were one track at an earlier time, as the picture shows their merges now. */
final class MergesAtTime {
  private final MergeIndex index;
  private final long timeMillis;
  private final long uncertaintyMillis;
  private final SortedSet<String> trackIds = new TreeSet<>();

  /** The merges of that time that have lasted. */
  private final Map<String, String> primaryIdsByAlias = new HashMap<>();

  private final String trackId;
  private boolean isChanging;

  /**
   * A merge counts only if it has lasted until {@code uncertaintyMillis} after {@code timeMillis}.
   */
  MergesAtTime(MergeIndex index, String trackId, long timeMillis, long uncertaintyMillis) {
    this.index = index;
    this.trackId = trackId;
    this.timeMillis = timeMillis;
    this.uncertaintyMillis = uncertaintyMillis;
    trackIds.add(trackId);
    List<MergeState> copies = new ArrayList<>(listMerges(trackId));
    // A copy can concern two ids that only a later one connects with the track.
    int idCount = 0;
    while (idCount < trackIds.size()) {
      idCount = trackIds.size();
      for (MergeState copy : List.copyOf(copies)) {
        if ((trackIds.contains(copy.aliasId()) || trackIds.contains(copy.primaryId()))
            && addMerge(copy)) {
          for (String id : List.of(copy.aliasId(), copy.primaryId())) {
            if (trackIds.add(id)) {
              copies.addAll(listMerges(id));
            }
          }
        }
      }
    }
  }

  /** Returns the merges that the track {@code holderId} holds, with both of their ids. */
  private List<MergeState> listMerges(String holderId) {
    return getFacts(holderId).merges().stream()
        .filter(merge -> !FormerMerges.isRecord(merge))
        .map(merge -> merge.moveMerge(holderId, ""))
        .toList();
  }

  /** Returns whether the ids of {@code copy} were merged. Only the alias knows when that ended. */
  private boolean addMerge(MergeState copy) {
    TrackFacts facts = getFacts(copy.aliasId());
    MergeState own = MergedFacts.findCopy(facts, copy.moveMerge("", copy.aliasId()));
    long maxMillis = timeMillis + uncertaintyMillis;
    if (own == null
        || !FormerMerges.wasMergedAt(facts, own, timeMillis)
        || !FormerMerges.wasMergedAt(facts, own, maxMillis)) {
      return FormerMerges.hasRecord(facts, copy.primaryId(), timeMillis, maxMillis);
    }
    long endMillis = copy.getEndMillis(own);
    if (endMillis != 0 && endMillis <= maxMillis) {
      return false;
    }
    if (own.isActive()) {
      primaryIdsByAlias.put(copy.aliasId(), copy.primaryId());
      isChanging |= !copy.isActive() && copy.startedAtMillis() >= own.startedAtMillis();
    }
    return true;
  }

  private TrackFacts getFacts(String id) {
    TrackState track = index.findTrack(id);
    return track == null ? TrackFacts.NONE : track.attributes().facts().explicitFacts();
  }

  boolean hasOtherIds() {
    return trackIds.size() > 1;
  }

  /**
   * Returns whether a primary has ended one of the merges, and its alias does not show that yet.
   */
  boolean isChanging() {
    return isChanging;
  }

  /** Returns one id of each part of the former track that has been separated from its first id. */
  List<String> listSeparatedIds() {
    String ownRootId = findRootId(trackId);
    return trackIds.stream()
        .filter(id -> !primaryIdsByAlias.containsKey(id) && !id.equals(ownRootId))
        .filter(id -> !FormerMerges.isReusedSince(getFacts(id), timeMillis))
        .toList();
  }

  private String findRootId(String id) {
    String primaryId = primaryIdsByAlias.get(id);
    return primaryId == null ? id : findRootId(primaryId);
  }
}
