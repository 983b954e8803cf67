package org.trackpicture.core.codec;

import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Encodes frames of a shard's log with the fast model. It starts from the shard's tracks alone. */
public final class LogEncoder {

  private final TrackStream stream;
  private final TrackEncoder encoder;

  /** The order of {@code tracks} and their tombstones have no effect. */
  public LogEncoder(Precision precision, Collection<TrackState> tracks) {
    this(precision, TrackDictionary.fromTracks(tracks));
  }

  private LogEncoder(Precision precision, TrackDictionary dictionary) {
    stream = TrackStream.createForLog(precision, true, dictionary);
    encoder = new TrackEncoder(stream, precision);
  }

  /** See {@link TrackEncoder#encodeFrame(List)}. */
  public byte[] encodeFrame(List<TrackState> states) {
    return encoder.encodeFrame(states);
  }

  /** Returns an encoder that starts from this one's live tracks alone. */
  public LogEncoder createRestarted() {
    return new LogEncoder(stream.getState().precision, stream.getDictionary().createSortedCopy());
  }

  /** Returns the sum of {@code getTerm} over the live tracks. */
  public long sumStates(ToLongFunction<TrackState> getTerm) {
    return stream.getDictionary().sumStates(getTerm);
  }

  public int getSlotCount() {
    return encoder.getSlotCount();
  }
}
