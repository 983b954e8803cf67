package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/** Decodes the frames of one {@link TrackEncoder}: all of them, in order. Not thread-safe. */
public final class TrackDecoder {
  /** Receives the states of a frame. */
  @FunctionalInterface
  public interface StateHandler {
    /**
     * Until a tombstone frees {@code slot}, its states share one instance of the id, and one of the
     * attributes while those are unchanged.
     */
    void handleState(int slot, TrackState state);
  }

  private final TrackStream stream;
  private boolean failed;

  public TrackDecoder(Precision precision) {
    this(precision, null);
  }

  /** {@code shardMap} is that of the encoder. */
  public TrackDecoder(Precision precision, @Nullable ShardMap shardMap) {
    this(new TrackStream(precision, new TrackDictionary(shardMap), null));
  }

  TrackDecoder(TrackStream stream) {
    this.stream = stream;
  }

  /**
   * Returns the states of {@code frame}. Their order is kept within a track only.
   *
   * @throws MalformedDataException if this or an earlier frame is malformed. The check finds most
   *     damage but is no checksum; the transport and the log provide those.
   */
  public List<TrackState> decodeFrame(byte[] frame) {
    List<TrackState> states = new ArrayList<>(frame.length / 2);
    readStates(frame, (slot, state) -> states.add(state));
    return states;
  }

  /** As {@link #decodeFrame(byte[])}. {@code handler} gets no state of a malformed frame. */
  public void decodeFrame(byte[] frame, StateHandler handler) {
    List<TrackState> states = new ArrayList<>(frame.length / 2);
    IntArrayList slots = new IntArrayList(frame.length / 2, -1);
    readStates(
        frame,
        (slot, state) -> {
          slots.addInt(slot);
          states.add(state);
        });
    for (int index = 0; index < states.size(); index++) {
      handler.handleState(slots.getInt(index), states.get(index));
    }
  }

  /** The counterpart of {@link TrackEncoder#seedTrack}. */
  public int seedTrack(TrackState state) {
    return stream.seedTrack(state);
  }

  private void readStates(byte[] frame, StateHandler handler) {
    if (failed) {
      throw new MalformedDataException("an earlier frame of this track stream was malformed");
    }
    failed = true;
    stream.coder.startCoding(false, frame);
    stream.codeFrame(FramePlan.EMPTY, handler);
    stream.coder.finishDecoding();
    failed = false;
  }

  /** The counterpart of {@link TrackEncoder#freeSlot}. */
  public void freeSlots(int[] slots) {
    for (int slot : slots) {
      stream.dictionary.freeSlot(stream.dictionary.requireOccupied(slot));
    }
  }

  public void freeShards(List<Integer> shards) {
    freeSlots(stream.dictionary.findSlots(Set.copyOf(shards)::contains));
  }

  public Set<String> getTrackIds(int shard) {
    return Arrays.stream(stream.dictionary.findSlots(other -> other == shard))
        .mapToObj(stream.dictionary::getId)
        .collect(Collectors.toSet());
  }

  /** See {@link TrackEncoder#createSnapshot}. */
  public CodecSnapshot createSnapshot() {
    return new CodecSnapshot(stream);
  }

  /** Returns an encoder that continues after the decoded frames. This decoder becomes unusable. */
  public TrackEncoder convertToEncoder() {
    failed = true;
    stream.dictionary.deduplicator = UnaryOperator.identity();
    return new TrackEncoder(stream, StreamState.Model.FULL);
  }
}
