package org.trackpicture.core.replication.log;

import java.util.Collection;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.replication.replica.ShardDigests;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Decodes consecutive entries of a log, and restarts its codec where the {@link LogWriter} did. */
public final class LogReader {

  private LogDecoder decoder;

  /** Reads from the start of an epoch, where the shard consists of {@code tracks}. */
  public LogReader(Precision precision, Collection<TrackState> tracks) {
    this(new LogDecoder(precision, tracks));
  }

  LogReader(LogDecoder decoder) {
    this.decoder = decoder;
  }

  LogDecoder getDecoder() {
    return decoder;
  }

  /**
   * Passes the states of {@code entry} to {@code handler}. Returns false if the shard then differs
   * from the entry's digest; the caller must discard those states and this reader.
   */
  public boolean readEntry(LogEntry entry, TrackDecoder.StateHandler handler) {
    if (entry.frame().length > 0) {
      decoder.decodeFrame(entry.frame(), handler);
    }
    if (entry.digest() == LogEntry.NO_DIGEST) {
      return true;
    }
    boolean matchesDigest = entry.digest() == computeDigest();
    decoder = decoder.createRestarted();
    return matchesDigest;
  }

  long computeDigest() {
    return LogWriter.toDigest(decoder.sumStates(ShardDigests::hashState));
  }

  LogReader createCopy() {
    return new LogReader(decoder.createCopy());
  }
}
