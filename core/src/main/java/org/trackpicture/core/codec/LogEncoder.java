package org.trackpicture.core.codec;

import java.util.Collection;
import java.util.List;
import java.util.function.IntConsumer;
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
    stream = new TrackStream(precision, dictionary, null);
    encoder = new TrackEncoder(stream, StreamState.Model.SMALL);
  }

  /** See {@link TrackEncoder#encodeFrame(List)}. */
  public byte[] encodeFrame(List<TrackState> states) {
    return encoder.encodeFrame(states);
  }

  /** {@code orderSink} gets the index of each of {@code states}, in the order of their decoding. */
  public byte[] encodeFrame(List<TrackState> states, IntConsumer orderSink) {
    FramePlan plan = new FramePlan(states, stream.dictionary);
    for (int rank = 0; rank < states.size(); rank++) {
      orderSink.accept(plan.getIndex(rank));
    }
    return encoder.encodePlan(plan);
  }

  /** Frees what the models have learned, which after many first states is about 100 KB. */
  public void resetModels() {
    stream.resetModels();
  }

  /** Returns an encoder that starts from this one's live tracks alone. */
  public LogEncoder createRestarted() {
    return new LogEncoder(stream.precision, stream.dictionary.createSortedCopy());
  }

  /** Returns the sum of {@code getTerm} over the live tracks. */
  public long sumStates(ToLongFunction<TrackState> getTerm) {
    return stream.dictionary.sumStates(getTerm);
  }

  public int getSlotCount() {
    return encoder.getSlotCount();
  }
}
