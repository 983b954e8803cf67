package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.HistoryWriter;
import org.trackpicture.lab.history.Outcome;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.ViolationKind;
import org.trackpicture.lab.load.Border;

/**
 * Shared by an agent's sensors and consoles: the history, and what is known of each track.
 * Thread-safe.
 */
public final class Recorder {
  private record BorderTrack(int postIndex, String trackId) {}

  public final HistoryHeader.Run run;
  public final HistoryWriter writer;
  final RecentValues recentValues = new RecentValues();
  private final List<KnownTrack> tracks = new ArrayList<>();
  private final Map<String, Integer> postIndexByName = new HashMap<>();
  private final Map<String, KnownTrack> tracksById = new ConcurrentHashMap<>();
  private final Map<String, String> primaryIdsByAlias = new ConcurrentHashMap<>();
  private final long[] resultCounts = new long[Outcome.values().length];

  private final Map<BorderTrack, LongArrayList> timesByBorderTrack = new HashMap<>();
  private volatile boolean hasBorders;

  public Recorder(HistoryHeader.Run run, HistoryWriter writer) {
    this.run = run;
    this.writer = writer;
    run.lab().getPostNames().forEach(name -> postIndexByName.put(name, postIndexByName.size()));
  }

  /**
   * Another cluster also reports the tracks of a {@link Border}, so the history then has only the
   * times at which a sample of them was shown.
   */
  public void setHasBorders(boolean hasBorders) {
    this.hasBorders = hasBorders;
  }

  /** Takes a measured console's update of a track that the history omits. */
  public void onUnsampledUpdate(
      int postIndex, String trackId, long observedAtMillis, int nowMillis) {
    if (!isBorderTrack(trackId)) {
      return;
    }
    if (trackId.indexOf(':') != trackId.lastIndexOf(':')) {
      writer.addViolation(
          nowMillis,
          ViolationKind.DUPLICATE_UPDATE,
          () -> trackId + " is a second symbol of a track");
    }
    if (trackId.endsWith("0")) {
      synchronized (timesByBorderTrack) {
        LongArrayList times =
            timesByBorderTrack.computeIfAbsent(
                new BorderTrack(postIndex, trackId), unused -> new LongArrayList());
        times.addLong(observedAtMillis - run.startMillis());
        times.addLong(nowMillis);
      }
    }
  }

  /** Writes the remaining records, and marks the history as complete. */
  public void endHistory(int nowMillis) {
    synchronized (timesByBorderTrack) {
      timesByBorderTrack.forEach(
          (track, times) ->
              writer.addEvent(
                  new Event.BorderTrackShown(
                      nowMillis, track.postIndex(), track.trackId(), times.toLongArray())));
    }
    flushRecords(nowMillis);
    writer.addEndMarker(nowMillis);
  }

  public void addSubmission(String trackId, Submission submission) {
    KnownTrack track = getTrack(trackId);
    track.raiseSavedVersion(submission.version());
    track.submissionCount.incrementAndGet();
    if (track.isSampled()) {
      writer.addSubmission(track.historyIndex, submission);
    }
    if (!submission.isRetried()) {
      synchronized (resultCounts) {
        resultCounts[submission.getReportOutcome().ordinal()]++;
      }
    }
  }

  /** Returns the track that a result names, and records a change of the alias's primary. */
  String resolveMerge(String trackId, String primaryId, int nowMillis) {
    if (primaryId.isEmpty()) {
      return trackId;
    }
    if (!primaryId.equals(primaryIdsByAlias.put(trackId, primaryId))) {
      writer.addEvent(new Event.MergeSeen(nowMillis, trackId, primaryId));
    }
    return primaryId;
  }

  /** Records the result counts since the last call, and writes the history. */
  public void flushRecords(int nowMillis) {
    synchronized (resultCounts) {
      writer.addEvent(new Event.ResultCounts(nowMillis, resultCounts.clone()));
      Arrays.fill(resultCounts, 0);
    }
    writer.flushHistory();
  }

  /** Returns the track's index in the history, or -1 if the history does not sample it. */
  public int getHistoryIndex(String trackId) {
    return isSampled(trackId) ? getTrack(trackId).historyIndex : -1;
  }

  /** Returns whether the history lacks this value of a version; the caller then adds it. */
  public boolean claimValue(int historyIndex, long version, long valueHash) {
    return recentValues.claimValue(historyIndex, version, valueHash);
  }

  /** Returns -1 for a name that the scenario does not have. */
  int getPostIndex(String postName) {
    return postIndexByName.getOrDefault(postName, -1);
  }

  KnownTrack getTrack(String trackId) {
    KnownTrack track = tracksById.get(trackId);
    return track != null ? track : tracksById.computeIfAbsent(trackId, this::createTrack);
  }

  /** Returns the shards that have had reports, the busiest first. */
  List<Integer> rankShards() {
    ShardMap shardMap = run.createShardMap();
    long[] counts = new long[shardMap.getShardCount()];
    getTracks()
        .forEach(track -> counts[shardMap.getShard(track.id)] += track.submissionCount.get());
    return IntStream.range(0, counts.length)
        .filter(shard -> counts[shard] > 0)
        .boxed()
        .sorted(Comparator.comparingLong(shard -> -counts[shard]))
        .toList();
  }

  /** Returns a copy, in order of index. */
  synchronized List<KnownTrack> getTracks() {
    return new ArrayList<>(tracks);
  }

  private synchronized KnownTrack createTrack(String trackId) {

    KnownTrack track =
        new KnownTrack(trackId, tracks.size(), isSampled(trackId) ? writer.addTrack(trackId) : -1);
    tracks.add(track);
    return track;
  }

  private boolean isSampled(String trackId) {
    return Math.floorMod(Hashes.combineHashes(1, trackId.hashCode()), run.sampling()) == 0
        && !isBorderTrack(trackId)
        && !trackId.contains(UrgentRequests.ID_PART);
  }

  boolean canOnlyExpire(String trackId) {
    return trackId.contains(UrgentRequests.ID_PART)
        || (run.objectCount() == 0 && !isBorderTrack(trackId));
  }

  boolean isBorderTrack(String trackId) {
    return hasBorders && trackId.contains(Border.ID_PART);
  }
}
