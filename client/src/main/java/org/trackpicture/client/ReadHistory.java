package org.trackpicture.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tracks and removals that a client has seen, so that a later read at a lagging post returns no
 * older state. Times are those of {@link MonotonicClock}. Thread-safe.
 */
final class ReadHistory {
  /** As long as posts keep tombstones by default. */
  private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Past this count the track that was read longest ago is forgotten. */
  private static final int MAX_TRACK_COUNT = 1_000_000;

  /**
   * A post's answer that lacked a track.
   *
   * @param filter the filter that the track had left, or null if it was dropped
   */
  private record Absence(URI post, long timeMillis, @Nullable Filter filter) {}

  /** What is known of one track. */
  private static final class Read {
    @Nullable Track track;
    @Nullable URI post;
    @Nullable Absence absence;
    @Nullable Drop drop;

    /** The post that sent {@link #drop}, or null for this client's own. */
    @Nullable URI dropPost;

    /** The epoch in which this client's own {@link #drop} was saved. */
    int dropEpoch;

    /** Whether a stream sent {@link #track}, possibly after a concurrent read was answered. */
    boolean isStreamed;

    /**
     * The track whose newest known state lists this one as an alias, which {@link #absence} dates.
     */
    @Nullable String primaryId;

    long timeMillis;

    void addDrop(Drop newDrop, @Nullable URI newDropPost, int epoch) {
      if ((drop == null || newDrop.version() >= drop.version())
          && (track == null || newDrop.version() > track.version())) {
        drop = newDrop;
        dropPost = newDropPost;
        dropEpoch = epoch;
      }
    }

    /** An absence from every filter replaces an absence from one. */
    void addAbsence(Absence newAbsence) {
      if (absence == null || (newAbsence.filter() == null && absence.filter() != null)) {
        absence = newAbsence;
      }
    }

    void clearAbsence() {
      absence = null;
      primaryId = null;
    }

    /**
     * A state that follows the drop replaces it, and its version then excludes the earlier ones.
     */
    boolean admitTrack(Track received, URI sender) {
      if (drop != null
          && ((dropPost == null && outlivesOwnDrop(received, drop))
              || drop.precedesTrack(
                  received, track == null ? 0 : track.observedAt(), sender.equals(dropPost)))) {
        drop = null;
      }
      return drop == null;
    }

    /**
     * An owner of 0.4.0 does not state that a saved drop has left its track live. The result then
     * has the live state's version. Only a later epoch can have lost a saved drop.
     */
    private boolean outlivesOwnDrop(Track received, Drop ownDrop) {
      return received.version() >= ownDrop.version()
          && (received.epoch() == dropEpoch || ownDrop.droppedAt() == null);
    }
  }

  private final Map<String, Read> readsByTrackId = new LinkedHashMap<>();

  /** Returns the result of a read for {@code filter} that a post answered with {@code tracks}. */
  synchronized PictureSnapshot mergePicture(Filter filter, List<Track> tracks, Response.Head head) {
    PictureSnapshot snapshot = mergeTracks(filter, tracks, head);
    if (hasEveryShard(snapshot)) {
      FilterMatcher matcher = new FilterMatcher(filter);
      Set<String> receivedIds = tracks.stream().map(Track::trackId).collect(Collectors.toSet());
      readsByTrackId.forEach(
          (trackId, read) -> {
            if (read.track != null
                && !receivedIds.contains(trackId)
                && matcher.matchesTrack(read.track)) {
              recordAbsence(
                  read, matcher.matchesEveryState(trackId) ? null : filter, snapshot, head);
            }
          });
    }
    return snapshot;
  }

  /** As {@link #mergePicture}, for a read of {@code trackId}. */
  synchronized PictureSnapshot mergeTrack(String trackId, List<Track> tracks, Response.Head head) {
    PictureSnapshot snapshot = mergeTracks(Filter.ALL, tracks, head);
    Read read = readsByTrackId.get(trackId);
    if (read != null && tracks.isEmpty() && hasEveryShard(snapshot)) {
      recordAbsence(read, null, snapshot, head);
    }
    return snapshot;
  }

  /** Records the {@code result} of this client's own drop of {@code trackId}, and returns it. */
  synchronized SubmitResult recordDrop(String trackId, SubmitResult result) {
    if (result.status() == SubmitResult.Status.SAVED
        && !Boolean.FALSE.equals(result.positionApplied())) {
      long nowMillis = MonotonicClock.getNowMillis();
      renewRead(Objects.requireNonNullElse(result.mergedInto(), trackId), nowMillis)
          .addDrop(new Drop(result.version(), result.decidedAt(), false), null, result.epoch());
      removeOldReads(nowMillis);
    }
    return result;
  }

  /** Records a stream's update, and returns the newest known state unless that is a drop. */
  synchronized Optional<Track> mergeStreamedTrack(Track received, URI post) {
    long nowMillis = MonotonicClock.getNowMillis();
    Read read = renewRead(received.trackId(), nowMillis);
    removeOldReads(nowMillis);
    if (!read.admitTrack(received, post)) {
      return Optional.empty();
    }
    recordAliases(read, received, post, nowMillis);
    if (read.track == null || received.version() > read.track.version()) {
      read.post = post;
      read.isStreamed = true;
      // An alias can have versions from before its merge that this client has never seen.
      if (read.primaryId == null || read.absence == null || read.absence.post().equals(post)) {
        read.clearAbsence();
      }
    }
    read.track = read.track == null ? received : selectTrack(read.track, received);
    return Optional.of(read.track);
  }

  /** Returns whether the newest known state of the track is gone, or has left {@code filter}. */
  synchronized boolean isAbsent(String trackId, Filter filter) {
    Read read = readsByTrackId.get(trackId);
    return read != null
        && read.absence != null
        && (read.absence.filter() == null || read.absence.filter().equals(filter));
  }

  synchronized void recordStreamedDrop(String trackId, Drop drop, URI post) {
    renewRead(trackId, MonotonicClock.getNowMillis()).addDrop(drop, post, 0);
  }

  synchronized void recordStreamedLeave(String trackId, long version, Filter leftFilter, URI post) {
    long nowMillis = MonotonicClock.getNowMillis();
    Read read = renewRead(trackId, nowMillis);
    if (read.track == null || read.track.version() <= version) {
      read.addAbsence(
          new Absence(
              post,
              nowMillis,
              new FilterMatcher(leftFilter).matchesEveryState(trackId) ? null : leftFilter));
    }
  }

  private PictureSnapshot mergeTracks(Filter filter, List<Track> tracks, Response.Head head) {
    PictureSnapshot answer = PictureSnapshot.createSnapshot(tracks, head);
    FilterMatcher matcher = new FilterMatcher(filter);
    long nowMillis = head.receivedMillis();
    List<Track> mergedTracks = new ArrayList<>();
    Map<String, Track> primariesById = new HashMap<>();
    // The answer can have a separated alias before its former primary.
    tracks.forEach(
        received ->
            recordAliases(
                renewRead(received.trackId(), nowMillis), received, head.post(), nowMillis));
    for (Track received : tracks) {
      Read read = renewRead(received.trackId(), nowMillis);
      boolean isObsolete = precedesAbsence(received, read.absence, filter, answer, nowMillis);
      if (!read.admitTrack(received, head.post()) || isObsolete) {
        findPrimary(read)
            .map(primary -> TrackOrder.updateAge(primary, received))
            .filter(matcher::matchesTrack)
            .ifPresent(primary -> primariesById.put(primary.trackId(), primary));
        continue;
      }
      Track track = read.track == null ? received : selectTrack(read.track, received);
      read.track = track;
      read.post = head.post();
      read.isStreamed = false;
      read.clearAbsence();
      if (track.equals(received) || matcher.matchesTrack(track)) {
        mergedTracks.add(track);
      }
    }
    mergedTracks.forEach(track -> primariesById.remove(track.trackId()));
    mergedTracks.addAll(primariesById.values());
    removeOldReads(nowMillis);
    return PictureSnapshot.createSnapshot(mergedTracks, head);
  }

  /** A post that is behind can still have the aliases of {@code received} as tracks. */
  private void recordAliases(Read read, Track received, URI post, long nowMillis) {
    if (read.track != null && received.version() <= read.track.version()) {
      return;
    }
    for (String aliasId : read.track == null ? List.<String>of() : read.track.mergedIds()) {
      Read alias = readsByTrackId.get(aliasId);
      if (alias != null && received.trackId().equals(alias.primaryId)) {
        alias.clearAbsence();
      }
    }
    for (String aliasId : received.mergedIds()) {
      Read alias = renewRead(aliasId, nowMillis);
      if (alias.track == null || !TrackOrder.followsMerge(alias.track, received)) {
        alias.primaryId = received.trackId();
        alias.absence = new Absence(post, nowMillis, null);
      }
    }
  }

  /** Returns the live track that {@code alias} is merged into. */
  private Optional<Track> findPrimary(Read alias) {
    return Optional.ofNullable(alias.primaryId)
        .map(readsByTrackId::get)
        .filter(primary -> primary.drop == null && primary.absence == null)
        .map(primary -> primary.track);
  }

  /** An absence has no version, so only times order it and another post's {@code received}. */
  private static boolean precedesAbsence(
      Track received,
      @Nullable Absence absence,
      Filter filter,
      PictureSnapshot answer,
      long nowMillis) {
    return absence != null
        && (absence.filter() == null || absence.filter().equals(filter))
        && (!absence.post().equals(answer.post()) || answer.state().equals("recovering"))
        && nowMillis - Math.min(answer.lagMs(), received.ageMs()) < absence.timeMillis();
  }

  private static boolean hasEveryShard(PictureSnapshot answer) {
    return answer.withheldShards().isEmpty() && !answer.state().equals("recovering");
  }

  private static void recordAbsence(
      Read read, @Nullable Filter filter, PictureSnapshot answer, Response.Head head) {
    // Within its lag, another post can lack a track only because that is new.
    boolean followsRead =
        (head.post().equals(read.post) && !read.isStreamed)
            || (answer.isCurrent() && head.receivedMillis() - answer.lagMs() >= read.timeMillis);
    if (followsRead) {
      read.addAbsence(new Absence(head.post(), head.receivedMillis(), filter));
    }
  }

  private Read renewRead(String trackId, long nowMillis) {
    Read read = Objects.requireNonNullElseGet(readsByTrackId.remove(trackId), Read::new);
    read.timeMillis = nowMillis;
    readsByTrackId.put(trackId, read);
    return read;
  }

  private void removeOldReads(long nowMillis) {
    Iterator<Read> oldestFirst = readsByTrackId.values().iterator();
    while (oldestFirst.hasNext()
        && (nowMillis - oldestFirst.next().timeMillis > RETENTION_MILLIS
            || readsByTrackId.size() > MAX_TRACK_COUNT)) {
      oldestFirst.remove();
    }
  }

  private static Track selectTrack(Track previous, Track received) {
    return previous.version() == received.version() && !previous.positionHeld()
        ? received
        : TrackOrder.findSuccessor(previous, received)
            .orElseGet(() -> TrackOrder.updateAge(previous, received));
  }
}
