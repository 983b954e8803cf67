package org.trackpicture.core.replication.log;

import java.util.Collection;
import java.util.List;
import org.trackpicture.core.codec.LogDecoder;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Decodes consecutive entries of a log, and restarts its codec where the {@link LogWriter} did. */
public final class LogReader {
  private final Precision precision;
  private LogDecoder decoder;

  /** Reads from the start of an epoch, where the shard consists of {@code tracks}. */
  public LogReader(Precision precision, Collection<TrackState> tracks) {
    this(precision, new LogDecoder(precision, tracks));
  }

  LogReader(Precision precision, LogDecoder decoder) {
    this.precision = precision;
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
    List<TrackState> liveStates = decoder.getStates();
    decoder = new LogDecoder(precision, liveStates);
    return entry.digest() == LogWriter.computeDigest(liveStates);
  }
}
