package org.trackpicture.core.codec;

import java.util.Collection;
import java.util.List;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** Encodes frames of a shard's log with the fast model. It starts from the shard's tracks alone. */
public final class LogEncoder {

  private final TrackStream stream;
  private final TrackEncoder encoder;

  /** The order of {@code tracks} and their tombstones have no effect. */
  public LogEncoder(Precision precision, Collection<TrackState> tracks) {
    stream = TrackStream.createForLog(precision, true, TrackDictionary.fromTracks(tracks));
    encoder = new TrackEncoder(stream, precision);
  }

  /** See {@link TrackEncoder#encodeFrame(List)}. */
  public byte[] encodeFrame(List<TrackState> states) {
    return encoder.encodeFrame(states);
  }

  /** Returns the last state of each live track. */
  public List<TrackState> getStates() {
    return stream.getDictionary().getStates();
  }

  public int getSlotCount() {
    return encoder.getSlotCount();
  }
}
