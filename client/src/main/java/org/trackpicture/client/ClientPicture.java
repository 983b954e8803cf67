package org.trackpicture.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A console's picture across connections. It checks each stream for gaps, and ignores versions and
 * positions that are older than those already shown. One thread may apply messages.
 */
final class ClientPicture {
  /** Covers a status interval and the time that a saved update needs to reach every post. */
  private static final long RECONCILE_MARGIN_MILLIS = 3_000;

  /** As long as posts keep tombstones by default. */
  private static final long REMOVED_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final long PURGE_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final class Versions {
    /** The highest version from any post, also after the track's removal. */
    long highest;

    /** The version that the current stream last sent, or 0 if the track is not in that stream. */
    long streamed;

    /** The state that was shown before the track's latest removal. */
    @Nullable Track removed;

    /** Null unless the latest removal was a drop. */
    @Nullable Drop drop;

    int dropConnectionNumber;

    long changedAtMillis;

    /** The track's shard, or -1 if no post has stated it. */
    int shard = -1;

    /** The cluster time at which a current post lacked the track, or 0 once it has returned. */
    long omittedAtMillis;
  }

  private final PictureObserver observer;
  private final DecisionClock decisionClock;
  private final ReadHistory history;
  private final Filter filter;
  private final FilterMatcher matcher;
  private final Map<String, Track> tracksById = new ConcurrentHashMap<>();
  private final Map<String, Versions> versionsById = new HashMap<>();

  /** Streamed tracks that another post lacked at a time that this stream has yet to reach. */
  private final Map<String, Track> deferredTracksById = new HashMap<>();

  /** The cluster time up to which the current stream is known to reflect every removal. */
  private long streamAsOfMillis;

  /** The shards that were withheld or unreachable at {@link #streamAsOfMillis}. */
  private final Set<Integer> incompleteShards = new HashSet<>();

  private boolean hasStreamStatus;
  private boolean isSynced;
  private int connectionNumber;
  private long clusterTimeMillis;
  private long reconcileAfterMillis;
  private long nextPurgeMillis;
  private boolean hasUnstreamedTracks;

  ClientPicture(
      PictureObserver observer, DecisionClock decisionClock, ReadHistory history, Filter filter) {
    this.history = history;
    this.filter = filter;
    matcher = new FilterMatcher(filter);
    this.decisionClock = decisionClock;
    this.observer = observer;
  }

  Map<String, Track> getTracks() {
    return Collections.unmodifiableMap(tracksById);
  }

  void startConnection() {
    connectionNumber++;
    versionsById.values().forEach(versions -> versions.streamed = 0);
    deferredTracksById.clear();
    streamAsOfMillis = 0;
    hasStreamStatus = false;
    isSynced = false;
    hasUnstreamedTracks = !tracksById.isEmpty();
    reconcileAfterMillis = clusterTimeMillis + RECONCILE_MARGIN_MILLIS;
  }

  /** Applies one stream message. An exception means that the stream must be opened again. */
  void applyMessage(JsonNode message, URI post) throws IOException {
    switch (message.path("type").asText()) {
      case "update" -> applyUpdate(message, post);
      case "leave" -> applyRemoval(message, false, post);
      case "drop" -> applyRemoval(message, true, post);
      case "synced" -> {
        isSynced = true;
        observer.onSynced(post);
      }
      case "status" -> applyStatus(message, post);
      default -> {
        // Later versions of the API can add message types.
      }
    }
  }

  private void applyUpdate(JsonNode message, URI post) throws IOException {
    Track track = Json.MAPPER.treeToValue(message, Track.class);
    Versions versions = checkContinuity(message);
    boolean follows =
        (versions.streamed == 0 || message.path("compacted").asBoolean())
            ? track.version() > versions.streamed
            : track.version() == versions.streamed + 1;
    if (!follows) {
      throw new IOException(
          "gap in the stream: track "
              + track.trackId()
              + " steps from version "
              + versions.streamed
              + " to "
              + track.version());
    }
    versions.streamed = track.version();
    versions.shard = message.path("shard").asInt(versions.shard);
    decisionClock.recordTrack(track);
    Optional<Track> newest = history.mergeStreamedTrack(track, post);
    Track previous = tracksById.get(track.trackId());
    if (previous != null) {
      TrackOrder.findSuccessor(previous, track)
          .ifPresent(successor -> showTrack(successor, previous.version(), versions));
    } else if (endsRemoval(track, versions)) {
      if (isSynced) {
        addTrack(track, versions);
      } else {
        // The first picture is no older than what the client's reads and other streams have shown.
        if (history.isAbsent(track.trackId(), filter)) {
          versions.omittedAtMillis =
              Math.max(versions.omittedAtMillis, track.observedAt() + track.ageMs() + 1);
        }
        newest
            .filter(state -> state.equals(track) || matcher.matchesTrack(state))
            .ifPresent(state -> addTrack(state, versions));
      }
    }
  }

  private boolean endsRemoval(Track track, Versions versions) {
    Track removed = versions.removed;
    Drop drop = versions.drop;
    return track.version() >= versions.highest
        && (removed == null
            || drop == null
            || drop.precedesTrack(
                track, removed.observedAt(), versions.dropConnectionNumber == connectionNumber));
  }

  /** An omission has no version, so only times show whether {@code track} is later than it. */
  private void addTrack(Track track, Versions versions) {
    if (Math.max(isShardComplete(versions) ? streamAsOfMillis : 0, track.observedAt())
        >= versions.omittedAtMillis) {
      versions.omittedAtMillis = 0;
      deferredTracksById.remove(track.trackId());
      Track removed = versions.removed;
      showTrack(removed == null ? track : TrackOrder.holdPosition(removed, track), 0, versions);
    } else {
      deferredTracksById.put(track.trackId(), track);
    }
  }

  private void showTrack(Track track, long previousVersion, Versions versions) {
    versions.highest = track.version();
    Track previous = tracksById.put(track.trackId(), track);
    track.mergedIds().forEach(aliasId -> hideAlias(aliasId, track));
    observer.onUpdate(track, previousVersion);
    if (previous != null) {
      previous.mergedIds().stream()
          .filter(aliasId -> !track.mergedIds().contains(aliasId))
          .forEach(this::releaseAlias);
    }
  }

  /** A post that is behind can send an alias as a track, and one that is ahead never drops it. */
  private void hideAlias(String aliasId, Track primary) {
    Track alias = tracksById.get(aliasId);
    if (alias != null && TrackOrder.followsMerge(alias, primary)) {
      return;
    }
    Versions versions = versionsById.computeIfAbsent(aliasId, unused -> new Versions());
    versions.changedAtMillis = clusterTimeMillis;
    versions.omittedAtMillis =
        Math.max(versions.omittedAtMillis, primary.observedAt() + primary.ageMs() + 1);
    if (alias != null && versions.streamed != 0) {
      deferredTracksById.put(aliasId, alias);
    }
    removeTrack(
        Removal.createMissed(aliasId, versions.highest, true, primary.trackId()), versions, null);
  }

  private void releaseAlias(String aliasId) {
    Versions versions = versionsById.get(aliasId);
    Track deferred = deferredTracksById.get(aliasId);
    if (versions != null) {
      versions.omittedAtMillis = 0;
      if (deferred != null) {
        addTrack(deferred, versions);
      }
    }
  }

  private void applyRemoval(JsonNode message, boolean dropped, URI post) throws IOException {
    Versions versions = checkContinuity(message);
    versions.streamed = 0;
    deferredTracksById.remove(message.path("track_id").asText());
    long version = message.path("version").asLong();
    String trackId = message.path("track_id").asText();
    Drop drop = dropped ? Drop.fromMessage(message) : null;
    if (drop == null) {
      history.recordStreamedLeave(trackId, version, filter, post);
    } else {
      history.recordStreamedDrop(trackId, drop, post);
    }
    if (version >= versions.highest) {
      versions.highest = version;
      ObjectNode members = message.<ObjectNode>deepCopy().put("dropped", dropped);
      removeTrack(Json.MAPPER.treeToValue(members, Removal.class), versions, drop);
    } else {
      hasUnstreamedTracks = true;
    }
  }

  private Versions checkContinuity(JsonNode message) throws IOException {
    String trackId = message.path("track_id").asText();
    Versions versions = versionsById.computeIfAbsent(trackId, unused -> new Versions());
    long previousVersion = message.path("previous_version").asLong();
    if (previousVersion != versions.streamed) {
      throw new IOException(
          "gap in the stream: track "
              + trackId
              + " has previous_version "
              + previousVersion
              + ", but the stream last sent "
              + versions.streamed);
    }
    versions.changedAtMillis = clusterTimeMillis;
    return versions;
  }

  private void applyStatus(JsonNode status, URI post) {
    clusterTimeMillis = status.path("time").asLong();
    if (!hasStreamStatus) {
      hasStreamStatus = true;
      reconcileAfterMillis = Math.max(reconcileAfterMillis, clusterTimeMillis);
    }
    long asOfMillis = clusterTimeMillis - status.path("lag_ms").asLong();
    // Only a post that is ahead of the previous one proves that a track which it lacks is gone.
    boolean isComplete =
        status.path("connected").asBoolean()
            && status.path("backlog").asLong() == 0
            && asOfMillis >= reconcileAfterMillis;
    if (isComplete) {
      incompleteShards.clear();
      for (String field : List.of("withheld_shards", "unreachable_shards")) {
        status.path(field).forEach(shard -> incompleteShards.add(shard.asInt()));
      }
      streamAsOfMillis = Math.max(streamAsOfMillis, asOfMillis);
      for (Track track : List.copyOf(deferredTracksById.values())) {
        addTrack(track, Objects.requireNonNull(versionsById.get(track.trackId())));
      }
    }
    if (hasUnstreamedTracks && isComplete) {
      hasUnstreamedTracks = !incompleteShards.isEmpty();
      // What this stream sends from now on is later than its own omissions.
      streamAsOfMillis = clusterTimeMillis;
      versionsById.forEach(
          (trackId, versions) -> {
            if (versions.streamed == 0
                && tracksById.containsKey(trackId)
                && isShardComplete(versions)) {
              versions.omittedAtMillis = clusterTimeMillis;
              history.recordStreamedLeave(trackId, versions.highest, filter, post);
              boolean isDropped = matcher.matchesEveryState(trackId);
              removeTrack(
                  Removal.createMissed(trackId, versions.highest, isDropped, null), versions, null);
            }
          });
    }
    if (isComplete && incompleteShards.isEmpty() && clusterTimeMillis >= nextPurgeMillis) {
      nextPurgeMillis = clusterTimeMillis + PURGE_INTERVAL_MILLIS;
      versionsById
          .values()
          .removeIf(
              versions ->
                  versions.streamed == 0
                      && versions.changedAtMillis != 0
                      && clusterTimeMillis - versions.changedAtMillis > REMOVED_RETENTION_MILLIS);
    }
    observer.onStatus(status);
  }

  private boolean isShardComplete(Versions versions) {
    return versions.shard < 0
        ? incompleteShards.isEmpty()
        : !incompleteShards.contains(versions.shard);
  }

  private void removeTrack(Removal removal, Versions versions, @Nullable Drop drop) {
    Track removed = tracksById.remove(removal.trackId());
    if (drop != null || removed != null) {
      versions.drop = drop;
      versions.dropConnectionNumber = connectionNumber;
    }
    if (removed != null) {
      versions.removed = removed;
      versions.changedAtMillis = clusterTimeMillis;
      observer.onRemoval(removal);
    }
  }
}
