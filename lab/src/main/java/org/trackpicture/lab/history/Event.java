package org.trackpicture.lab.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A low-rate entry of a history: one line of {@code events.ndjson}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  int atMillis();

  /** A fault's injection began at {@code atMillis} and was complete at {@code inForceMillis}. */
  record FaultApplied(int atMillis, int inForceMillis, String fault) implements Event {
    public String formatLine() {
      return String.format(Locale.ROOT, "%7.1f s  %s", atMillis / 1000.0, fault);
    }
  }

  /** A post's status showed this grant for the first time. */
  record GrantSeen(
      int atMillis,
      int shard,
      int epoch,
      int ownerIndex,
      List<Integer> standbyIndexes,
      String reason)
      implements Event {
    /** Returns the owner, then the standbys. */
    public List<Integer> listMembers() {
      return Stream.concat(Stream.of(ownerIndex), standbyIndexes.stream()).toList();
    }
  }

  /** A post began to relay for a radio post, or to receive the sensors of a post that is down. */
  record DutyAdded(int atMillis, int postIndex, int servedPostIndex, String duty) implements Event {
    public static final String RELAY = "relay";
  }

  /** The result of a report of {@code aliasId} named another primary than the previous one. */
  record MergeSeen(int atMillis, String aliasId, String primaryId) implements Event {}

  /** The result of an alert or a decision. */
  record UrgentResult(int atMillis, int postIndex, int sentMillis, boolean saved)
      implements Event {}

  /** A post's status showed that it has left its first bearer. */
  record BackupBearerUsed(int atMillis, int postIndex) implements Event {}

  /**
   * A measured console received a status.
   *
   * @param warned whether it says cut off, recovering, backlogged, or that shards are not updated
   */
  record StatusShown(int atMillis, int consoleIndex, long lagMillis, boolean warned)
      implements Event {}

  /**
   * Cumulative resource counters of a post. The byte counts are 0 without a link interface.
   *
   * @param protocolTimes null in the simulator, and if the kernel does not count them
   */
  record PostSample(
      int atMillis,
      int postIndex,
      long processId,
      long cpuMillis,
      long residentKib,
      long receivedBytes,
      long sentBytes,
      @Nullable ThreadTimes protocolTimes)
      implements Event {}

  /**
   * How long a thread has run, and has waited for a processor.
   *
   * @param stolenMillis how long the host has withheld each of the machine's processors, on average
   */
  record ThreadTimes(long runMillis, long runQueueMillis, long stolenMillis) {}

  /** The time for which a post's process has waited for syncs, according to its metrics. */
  record SyncSample(int atMillis, int postIndex, long syncMillis) implements Event {}

  /**
   * What a measured console showed of a track in a federation's border.
   *
   * @param timesMillis each update's observation time and the time at which it was shown, in turns
   */
  record BorderTrackShown(int atMillis, int postIndex, String trackId, long[] timesMillis)
      implements Event {}

  /**
   * Final results of reports since the previous entry by {@link Outcome} ordinal, for all tracks,
   * sampled or not.
   */
  record ResultCounts(int atMillis, long[] counts) implements Event {}

  /** The agent detected {@code count} violations while it ran. {@code detail} describes one. */
  record ViolationSeen(int atMillis, ViolationKind kind, long count, String detail)
      implements Event {}

  /**
   * A console's state at the end of the run.
   *
   * @param difference how its picture differs from the newest known values, or null
   * @param trackShare the share of all live tracks that it holds
   */
  record ConsoleSummary(
      int atMillis,
      int consoleIndex,
      long updateCount,
      double trackShare,
      @Nullable String difference)
      implements Event {}

  /** The longest time for which the agent's threads left a console's timer waiting. */
  record ConsoleDelay(int atMillis, int maxDelayMillis) implements Event {}

  /** The last entry of a complete history. */
  record RecordingEnded(int atMillis) implements Event {}
}
