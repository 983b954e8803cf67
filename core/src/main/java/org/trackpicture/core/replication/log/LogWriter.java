package org.trackpicture.core.replication.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.trackpicture.core.codec.LogEncoder;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Encodes the entries of one epoch, at its owner. No other post encodes them again. */
public final class LogWriter {
  /** About one datagram, so that a forwarder's copies of an entry queue only briefly. */
  private static final int MAX_STATES_PER_ENTRY = 400;

  // A restart keeps the models of a snapshot small, but visits every track and costs up to 1.5 KB
  // until the models have learned again; see journal/shard-log.md.
  private static final int MIN_BYTES_PER_RESTART = 16_384;
  private static final int BYTES_PER_TRACK_AND_RESTART = 64;

  private LogEncoder encoder;
  private int byteCountSinceRestart;
  private LogPosition position;
  private long versionFloor;

  /** Starts an epoch at {@code start}, where the shard consists of {@code tracks}. */
  public LogWriter(
      Precision precision, LogPosition start, long versionFloor, Collection<TrackState> tracks) {

    encoder = new LogEncoder(precision, tracks);
    position = start;

    this.versionFloor = versionFloor;
  }

  /**
   * Returns the entry that links the start, before any batch, to the log of {@code previousEpoch}.
   */
  public LogEntry createEpochStart(int previousEpoch) {
    return new LogEntry(
        new LogPosition(previousEpoch, position.index()),
        position,
        versionFloor,
        toDigest(encoder.sumStates(ShardDigests::hashState)),
        false,
        new byte[0]);
  }

  /**
   * Returns the entries that bring the shard to {@code index}, with at least one index per state.
   */
  public List<LogEntry> encodeBatch(long index, long newVersionFloor, List<TrackState> states) {
    List<LogEntry> entries = new ArrayList<>();
    int offset = 0;
    for (int partCount = (states.size() - 1) / MAX_STATES_PER_ENTRY + 1;
        partCount > 1;
        partCount--) {
      int stateCount = (states.size() - offset) / partCount;
      entries.add(
          encodeEntry(position.index() + stateCount, states.subList(offset, offset + stateCount)));
      offset += stateCount;
    }
    versionFloor = newVersionFloor;
    entries.add(encodeEntry(index, states.subList(offset, states.size())));
    return entries;
  }

  private LogEntry encodeEntry(long index, List<TrackState> states) {
    byte[] frame = states.isEmpty() ? new byte[0] : encoder.encodeFrame(states);
    long digest = LogEntry.NO_DIGEST;
    byteCountSinceRestart += frame.length;
    if (byteCountSinceRestart
        >= MIN_BYTES_PER_RESTART + BYTES_PER_TRACK_AND_RESTART * encoder.getSlotCount()) {
      digest = toDigest(encoder.sumStates(ShardDigests::hashState));
      encoder = encoder.createRestarted();
      byteCountSinceRestart = 0;
    }
    LogPosition previous = position;
    position = new LogPosition(previous.epoch(), index);
    return new LogEntry(previous, position, versionFloor, digest, false, frame);
  }

  /**
   * Returns the digest for a sum of {@link ShardDigests#hashState}, never {@link
   * LogEntry#NO_DIGEST}.
   */
  static long toDigest(long hashSum) {
    return hashSum | 1;
  }
}
