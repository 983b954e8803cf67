package org.trackpicture.core.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.facts.ShardRecord.AgreeingSource;
import org.trackpicture.core.facts.ShardRecord.CollectedId;
import org.trackpicture.core.facts.ShardRecord.Floors;
import org.trackpicture.core.facts.ShardRecord.HiddenFacts;
import org.trackpicture.core.facts.ShardRecord.IdPosition;
import org.trackpicture.core.facts.ShardRecord.Relocation;
import org.trackpicture.core.facts.ShardRecord.Restatement;
import org.trackpicture.core.facts.ShardRecord.StoredKey;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.track.TrackWeight;
import org.trackpicture.core.wire.Hashes;

/** What the {@link ShardRecord}s of one shard add up to. */
public final class MemberState {
  /** A key is remembered for three times the longest outage of a link. */
  static final long KEY_RETENTION_MILLIS = 1_800_000;

  static final Floors NO_FLOORS = new Floors(0, 0);

  private final Map<String, StoredFacts> hiddenFactsById = new LinkedHashMap<>();

  /** The keys of {@link #hiddenFactsById} by {@link #hashId}. */
  private final Map<Integer, List<String>> hiddenIdsByHash = new HashMap<>();

  private final Map<String, Relocation> relocationsById = new LinkedHashMap<>();

  /** Oldest first. */
  private final Map<Long, StoredKey> keysById = new LinkedHashMap<>();

  private final CollectedIds collectedIds = new CollectedIds();
  private Floors floors = NO_FLOORS;
  private long hiddenWeight;

  /** Returns all facts of the track whose latest version is {@code version}. */
  public TrackFacts getFacts(TrackState version, Precision precision) {
    return expandFacts(getHiddenFacts(version.id()), version, precision);
  }

  /** A forced recovery can have lost the hidden facts, so it assumes no repetitions. */
  static TrackFacts expandFacts(
      @Nullable StoredFacts hidden, TrackState version, Precision precision) {
    Attributes attributes = version.attributes();
    return hidden != null
        ? hidden.expandFacts(version, precision, true)
        : attributes.facts().expandFacts(version, precision, !attributes.isUnconfirmed());
  }

  @Nullable StoredFacts getHiddenFacts(String trackId) {
    return hiddenFactsById.isEmpty() ? null : hiddenFactsById.get(trackId);
  }

  public void setHiddenFacts(String trackId, @Nullable StoredFacts facts) {
    StoredFacts replaced =
        facts == null ? hiddenFactsById.remove(trackId) : hiddenFactsById.put(trackId, facts);
    hiddenWeight += computeWeight(facts) - computeWeight(replaced);
    if (facts == null && replaced != null) {
      hiddenIdsByHash.computeIfPresent(
          hashId(trackId), (hash, ids) -> ids.remove(trackId) && ids.isEmpty() ? null : ids);
    } else if (facts != null && replaced == null) {
      hiddenIdsByHash.computeIfAbsent(hashId(trackId), hash -> new ArrayList<>(1)).add(trackId);
    }
  }

  private static int computeWeight(@Nullable StoredFacts facts) {
    return facts == null ? 0 : TrackWeight.computeFactsWeight(facts.explicitFacts());
  }

  /** Returns the total {@link TrackWeight} of the hidden facts. */
  public long getHiddenWeight() {
    return hiddenWeight;
  }

  private static int hashId(String trackId) {
    return (int)
        (Hashes.mixBits(trackId.hashCode())
            & ((1 << (Byte.SIZE * ShardRecords.ID_HASH_BYTES)) - 1));
  }

  /** Returns the only id with hidden facts and {@code idHash}, or an empty text. */
  private String findHiddenId(int idHash) {
    List<String> ids = hiddenIdsByHash.getOrDefault(idHash, List.of());
    return ids.size() == 1 ? ids.get(0) : "";
  }

  /** A standby has hidden facts of no more tracks than its owner, so it finds the same id. */
  Restatement shortenId(Restatement change) {
    int idHash = hashId(change.trackId());
    return findHiddenId(idHash).equals(change.trackId()) ? change.withIdHash(idHash) : change;
  }

  /** Returns the record that adds {@code position} to {@code facts}, which have its source. */
  IdPosition createIdPosition(String trackId, TrackFacts facts, Position position) {
    int idHash = hashId(trackId);
    boolean isHashed = findHiddenId(idHash).equals(trackId);
    Quality quality = position.quality().toStoredForm();
    return new IdPosition(
        isHashed ? "" : trackId,
        isHashed ? idHash : 0,
        facts.sources().indexOf(Objects.requireNonNull(facts.findSource(position.source()))),
        position.observation(),
        quality.equals(getStoredQuality(facts, position.source())) ? null : quality);
  }

  static StoredFacts storePosition(
      @Nullable StoredFacts hidden, TrackState version, IdPosition change) {
    StoredFacts base = Objects.requireNonNullElse(hidden, version.attributes().facts());
    TrackFacts facts = base.facts();
    if (change.sourceIndex() >= facts.sources().size()) {
      return base;
    }
    String source = facts.sources().get(change.sourceIndex()).source();
    Quality quality =
        Objects.requireNonNullElseGet(change.quality(), () -> getStoredQuality(facts, source));
    Position position = new Position(change.observation(), quality, source, 0, true);
    return StoredFacts.of(IdPositions.storePosition(facts, position), base.observationTime());
  }

  private static Quality getStoredQuality(TrackFacts facts, String source) {
    Position stored =
        IdPositions.findLatest(facts.withPosition(null), Scope.getAliasId(source)::equals);
    return stored == null ? Quality.NONE : stored.quality();
  }

  @Nullable Relocation getRelocation(String trackId) {
    return relocationsById.get(trackId);
  }

  @Nullable StoredKey getKey(long id) {
    return keysById.get(id);
  }

  public int getKeyCount() {
    return keysById.size();
  }

  CollectedIds getCollectedIds() {
    return collectedIds;
  }

  Floors getFloors() {
    return floors.raiseTo(0, collectedIds.getEvictedMillis());
  }

  /** Evicts the keys that are past their retention, and returns the number that remain. */
  int evictKeys(long clusterTimeMillis) {
    Iterator<StoredKey> oldest = keysById.values().iterator();
    while (oldest.hasNext()
        && oldest.next().decidedAtMillis() < clusterTimeMillis - KEY_RETENTION_MILLIS) {
      oldest.remove();
    }
    return keysById.size();
  }

  /** Starts the retention of the keys that were stored without a time. */
  public void dateKeys(long clusterTimeMillis) {
    keysById.replaceAll(
        (id, key) -> key.decidedAtMillis() != 0 ? key : key.withTime(clusterTimeMillis));
  }

  /**
   * Forgets every key, because a forced recovery can have lost some keys and the effects of others.
   */
  public void discardKeys(long clusterTimeMillis) {
    keysById.clear();
    floors = floors.raiseTo(clusterTimeMillis, 0);
  }

  /** {@code findTrack} returns the latest version of a track. */
  public void applyRecord(ShardRecord record, Function<String, @Nullable TrackState> findTrack) {
    if (record instanceof HiddenFacts hidden) {
      TrackState version = findTrack.apply(hidden.trackId());
      StoredFacts facts = hidden.facts();
      setHiddenFacts(
          hidden.trackId(),
          facts == null || version == null
              ? facts
              : facts.shareValues(version.attributes().values()));
    } else if (record instanceof Restatement change) {
      TrackState version =
          findTrack.apply(
              change.trackId().isEmpty() ? findHiddenId(change.idHash()) : change.trackId());
      if (version != null) {
        setHiddenFacts(
            version.id(), restateClaims(getHiddenFacts(version.id()), version, List.of(change)));
      }
    } else if (record instanceof IdPosition change) {
      TrackState version =
          findTrack.apply(
              change.trackId().isEmpty() ? findHiddenId(change.idHash()) : change.trackId());
      if (version != null) {
        setHiddenFacts(version.id(), storePosition(getHiddenFacts(version.id()), version, change));
      }
    } else if (record instanceof AgreeingSource added) {
      TrackState version = findTrack.apply(added.trackId());
      if (version != null) {
        setHiddenFacts(version.id(), addSource(getHiddenFacts(version.id()), version, added));
      }
    } else if (record instanceof Relocation relocation) {
      relocationsById.put(relocation.trackId(), relocation);
    } else if (record instanceof StoredKey key) {
      keysById.put(key.id(), key);
      evictKeys(key.decidedAtMillis());
    } else if (record instanceof CollectedId collected) {
      collectedIds.addEntry(collected);
    } else if (record instanceof Floors newFloors) {
      floors = newFloors;
    }
  }

  static StoredFacts addSource(
      @Nullable StoredFacts hidden, TrackState version, AgreeingSource added) {
    Description shown = version.attributes().values();
    // A view omits an unknown affiliation, which the type of most CoT reports states.
    Description values =
        shown.affiliation() != null
            ? shown
            : shown.withValue(Field.AFFILIATION, Affiliation.UNKNOWN);
    List<Claim> claims =
        Claim.createClaims(values, added.timeMillis()).stream()
            .filter(claim -> (added.fieldMask() & claim.field().getBit()) != 0)
            .toList();
    StoredFacts base = Objects.requireNonNullElse(hidden, version.attributes().facts());
    return StoredFacts.of(
        base.facts().joinFacts(TrackFacts.ofSource(added.source(), added.timeMillis(), claims)),
        base.observationTime());
  }

  /** The result still implies the moves of the reporting source since the stored facts. */
  static StoredFacts restateClaims(
      @Nullable StoredFacts hidden, TrackState version, List<Restatement> restatements) {
    StoredFacts base = Objects.requireNonNullElse(hidden, version.attributes().facts());
    TrackFacts facts = base.facts();
    List<SourceFacts> sources = new ArrayList<>(facts.sources());
    for (Restatement part : restatements) {
      if (part.sourceIndex() < sources.size()) {
        SourceFacts source = sources.get(part.sourceIndex());
        sources.set(
            part.sourceIndex(),
            source.restateClaims(part.fieldMask(), part.timeMillis(), part.isReport()));
      }
    }
    return StoredFacts.of(facts.withSources(List.copyOf(sources)), base.observationTime());
  }

  /** Ends the count of a relocation that {@code version} has made obsolete. */
  public void onVersion(TrackState version) {
    if (!relocationsById.isEmpty()) {
      relocationsById.computeIfPresent(
          version.id(), (id, held) -> held.heldTime() < version.observation().time() ? null : held);
    }
  }

  public void removeTrack(String trackId) {
    setHiddenFacts(trackId, null);
    relocationsById.remove(trackId);
  }

  /**
   * Adds the tables of another copy of the shard.
   *
   * @param epochOrder positive if that copy is of a later epoch. An earlier epoch's key can be one
   *     whose effect was never saved.
   */
  public void mergeTables(List<ShardRecord> snapshot, int epochOrder) {
    if (epochOrder > 0 && snapshot.stream().anyMatch(StoredKey.class::isInstance)) {
      keysById.clear();
    }
    for (ShardRecord record : snapshot) {
      if (record instanceof CollectedId || (record instanceof StoredKey && epochOrder >= 0)) {
        applyRecord(record, id -> null);
      }
    }
    Floors other = ShardRecords.findFloors(snapshot);
    floors = floors.raiseTo(other.keyMillis(), other.collectedMillis());
  }

  /**
   * Keeps the hidden facts of the later of two versions of a track. A replica has none, so those of
   * the earlier one serve while both carry the same facts.
   */
  public void mergeHiddenFacts(
      @Nullable TrackState held, TrackState other, MemberState otherState, boolean isOtherLater) {
    StoredFacts ofHeld = getHiddenFacts(other.id());
    StoredFacts ofOther = otherState.getHiddenFacts(other.id());
    StoredFacts ofLater = isOtherLater ? ofOther : ofHeld;
    boolean carrySameFacts =
        held != null && held.attributes().facts().equals(other.attributes().facts());
    setHiddenFacts(
        other.id(), ofLater != null || !carrySameFacts ? ofLater : isOtherLater ? ofHeld : ofOther);
  }

  public List<ShardRecord> createSnapshot() {
    List<ShardRecord> records = new ArrayList<>(relocationsById.values());
    hiddenFactsById.forEach((id, facts) -> records.add(new HiddenFacts(id, facts)));
    records.addAll(getTables());
    return records;
  }

  /** Returns the keys, the collected ids, and last their floors. */
  List<ShardRecord> getTables() {
    List<ShardRecord> records = new ArrayList<>(keysById.values());
    collectedIds.addRecordsTo(records);
    if (!getFloors().equals(NO_FLOORS)) {
      records.add(getFloors());
    }
    return records;
  }

  /** Returns whether {@link ShardRecords#removeTables} would remove an entry. */
  boolean hasLargeTable() {
    return Math.max(keysById.size(), collectedIds.getCount()) > ShardRecords.MAX_URGENT_ENTRY_COUNT;
  }
}
