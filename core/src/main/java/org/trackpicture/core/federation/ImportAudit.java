package org.trackpicture.core.federation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.facts.Drop;
import org.trackpicture.core.facts.FederatedFacts;
import org.trackpicture.core.facts.ImportedMerges;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Scope;
import org.trackpicture.core.facts.SourceFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/**
 * Reads the picture for an {@link Importer}, one shard at a time. A difference from the stream
 * counts only once the stream is as recent as the picture that showed it.
 */
final class ImportAudit {
  /** Compares the stream with the facts that {@code holder} has for its own id or an alias. */
  interface Comparison {
    boolean isInconsistent(String id, TrackState holder, long nowMillis);
  }

  private record Suspicion(String holderId, long seenAtMillis) {}

  private final LocalCluster cluster;
  private final Federate federate;
  private final Comparison comparison;
  private final String source;

  /** Oldest first. */
  private final Map<String, Suspicion> suspicionsById = new LinkedHashMap<>();

  private final Map<String, String> localIdsByHash = new HashMap<>();
  private final Map<ImportedMerges.Key, Set<String>> holderIdsByMerge = new HashMap<>();

  /** The tracks and tombstones that this federate has moved last. */
  private final int[] heldCountsByShard;

  private int heldCount;
  private int auditedShard;

  ImportAudit(LocalCluster cluster, Federate federate, Comparison comparison) {
    this.cluster = cluster;
    this.federate = federate;
    this.comparison = comparison;
    source = Scope.FEDERATE_PREFIX + federate.name();
    heldCountsByShard = new int[cluster.settings().getShardCount()];
    for (int shard = 0; shard < heldCountsByShard.length; shard++) {
      cluster.picture().getTracks(shard).forEach(this::indexTrack);
      auditShard(shard, false, 0);
    }
  }

  void auditNextShard(boolean isStreamComplete, long nowMillis) {
    auditedShard = (auditedShard + 1) % heldCountsByShard.length;
    auditShard(auditedShard, isStreamComplete, nowMillis);
    if (isAtFirstShard()) {
      localIdsByHash.values().removeIf(id -> cluster.picture().findTrack(id) == null);
      holderIdsByMerge.forEach((key, ids) -> ids.removeIf(id -> !hasMerge(id, key)));
      holderIdsByMerge.values().removeIf(Set::isEmpty);
    }
  }

  boolean isAtFirstShard() {
    return auditedShard == 0;
  }

  private void auditShard(int shard, boolean isStreamComplete, long nowMillis) {
    int count = 0;
    for (TrackState state : cluster.picture().getTracks(shard)) {
      count += state.attributes().source().equals(source) ? 1 : 0;
      if (isStreamComplete) {
        auditId(state.id(), state, nowMillis);
        for (SourceFacts claims : state.attributes().facts().explicitFacts().sources()) {
          if (claims.scope().cluster().equals(federate.name())
              && !claims.scope().trackId().isEmpty()) {
            auditId(claims.scope().trackId(), state, nowMillis);
          }
        }
      }
    }
    heldCount += count - heldCountsByShard[shard];
    heldCountsByShard[shard] = count;
  }

  private void auditId(String id, TrackState holder, long nowMillis) {
    if (comparison.isInconsistent(id, holder, nowMillis)) {
      suspicionsById.putIfAbsent(id, new Suspicion(holder.id(), nowMillis));
    }
  }

  /** Returns the ids that still differ from a stream that is current as of {@code asOfMillis}. */
  List<String> takeConfirmedIds(long asOfMillis, long nowMillis) {
    List<String> ids = new ArrayList<>();
    Iterator<Map.Entry<String, Suspicion>> oldest = suspicionsById.entrySet().iterator();
    while (oldest.hasNext()) {
      Map.Entry<String, Suspicion> next = oldest.next();
      if (next.getValue().seenAtMillis() > asOfMillis) {
        break;
      }
      TrackState holder = cluster.picture().findTrack(next.getValue().holderId());
      if (holder != null && comparison.isInconsistent(next.getKey(), holder, nowMillis)) {
        ids.add(next.getKey());
      }
      oldest.remove();
    }
    return ids;
  }

  /** Returns whether {@code holder} shows anything that the federate has stated for {@code id}. */
  boolean showsImport(String id, TrackState holder) {
    TrackFacts held = holder.attributes().facts().explicitFacts();
    if (holder.dropped() || !FederatedFacts.hasFederate(held)) {
      return false;
    }
    Scope scope = new Scope(federate.name(), id.equals(holder.id()) ? "" : id);
    return held.sources().stream().anyMatch(claims -> claims.scope().equals(scope))
        && (!FederatedFacts.isRetracted(held, scope)
            || (federate.isRevoked() && !Statement.RETRACTION.hasAmendmentsOf(held, scope)));
  }

  TrackFacts findFacts(String id) {
    TrackState state = cluster.picture().findTrack(id);
    return state == null ? TrackFacts.NONE : findFacts(state);
  }

  /** The facts of an alias are at its primary. */
  TrackFacts findFacts(TrackState state) {
    TrackState primary = cluster.findPrimary(state);
    return primary.id().equals(state.id())
        ? TrackFacts.deriveFacts(state, cluster.settings())
        : MergedFacts.extractAliasFacts(primary, state.id(), cluster.settings());
  }

  /**
   * Returns four bytes of {@link #hashExportedId} for each shown import, up to {@code maxBytes}, or
   * null if the imports use under half of the quota.
   */
  byte @Nullable [] hashHeldIds(int maxBytes) {
    String prefix = federate.name() + ":";
    List<String> ids = new ArrayList<>();
    for (int shard = 0; shard < heldCountsByShard.length; shard++) {
      for (TrackState state : cluster.picture().getTracks(shard)) {
        String id = state.id();
        if (Scope.isFederateSource(state.attributes().source())
            ? !state.dropped() && state.attributes().source().equals(source)
            : showsImport(id, state)) {
          ids.add(id.startsWith(prefix) ? id.substring(prefix.length()) : id);
        }
      }
    }
    if (ids.size() < federate.quota().maxTrackCount() / 2) {
      return null;
    }
    ByteBuffer hashes =
        ByteBuffer.allocate(Math.min(ids.size(), maxBytes / Integer.BYTES) * Integer.BYTES);
    for (int index = 0; hashes.hasRemaining(); index++) {
      hashes.putInt(hashExportedId(ids.get(index)));
    }
    return hashes.array();
  }

  static int hashExportedId(String id) {
    return (int) Hashes.hashText(id);
  }

  int getHeldCount() {
    return heldCount;
  }

  /** Counts a new import until the audit of its shard does. */
  void countTrack(String id) {
    heldCount++;
    heldCountsByShard[cluster.settings().shardMap().getShard(id)]++;
  }

  void indexTrack(TrackState state) {
    String hash = ImportRules.findExportedHash(state.id(), federate);
    if (hash != null) {
      localIdsByHash.put(hash, state.id());
    }
    for (Drop drop : state.attributes().facts().explicitFacts().drops()) {
      if (drop.importedMerges() != null && drop.scope().cluster().equals(federate.name())) {
        String id = drop.scope().trackId().isEmpty() ? state.id() : drop.scope().trackId();
        indexMerges(id, drop.importedMerges());
      }
    }
  }

  private void indexMerges(String id, ImportedMerges merges) {
    for (ImportedMerges.Merge merge : merges.merges()) {
      holderIdsByMerge.computeIfAbsent(merge.key(), unused -> new TreeSet<>()).add(id);
    }
  }

  private boolean hasMerge(String id, ImportedMerges.Key key) {
    return ImportedMerges.fromFacts(findFacts(id), Scope.ofSource(source)).merges().stream()
        .anyMatch(merge -> merge.key().equals(key));
  }

  /** Returns the imports that have stored the merge with {@code key}. */
  Collection<String> findHolderIds(ImportedMerges.Key key) {
    return holderIdsByMerge.getOrDefault(key, Set.of());
  }

  Map<String, String> getLocalIdsByHash() {
    return localIdsByHash;
  }
}
