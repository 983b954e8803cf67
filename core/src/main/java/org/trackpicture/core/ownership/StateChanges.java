package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The disk form of a batch's states. A move has no attributes, which are most of a state's bytes
 * and of the cache misses of writing it.
 */
public final class StateChanges {
  /** Returns the state that precedes {@code version} of the track in {@code epoch}, or null. */
  public interface Predecessors {
    @Nullable TrackState findPredecessor(String trackId, long version, int epoch);
  }

  interface ChangeHandler {
    void handleChange(int index, TrackState state, @Nullable TrackState previous);
  }

  private StateChanges() {}

  /** {@code replacedStates} has the predecessor of each state that has one, in the same order. */
  static void forEachChange(
      List<TrackState> states, List<TrackState> replacedStates, ChangeHandler handler) {
    for (int index = 0, replacedIndex = 0; index < states.size(); index++) {
      TrackState state = states.get(index);
      TrackState next =
          replacedIndex < replacedStates.size() ? replacedStates.get(replacedIndex) : null;
      boolean isPrevious =
          next != null && next.id().equals(state.id()) && next.version() < state.version();
      handler.handleChange(index, state, isPrevious ? next : null);
      replacedIndex += isPrevious ? 1 : 0;
    }
  }

  static void writeStates(
      List<TrackState> states, List<TrackState> replacedStates, ByteWriter writer) {
    writer.writeUnsigned(states.size());
    forEachChange(
        states,
        replacedStates,
        (index, state, previous) -> {
          if (previous != null && state.isMoveFrom(previous)) {
            writer.writeBoolean(true).writeString(state.id());
            writer.writeUnsigned(state.version()).writeUnsigned(state.epoch());
            state.observation().writeChange(previous.observation(), writer);
          } else {
            state.writeTo(writer.writeBoolean(false));
          }
        });
  }

  /** {@code predecessors} need not know the states of this batch. */
  public static List<TrackState> readStates(ByteReader reader, Predecessors predecessors) {
    Map<String, TrackState> statesById = new HashMap<>();
    return reader.readList(
        input -> {
          TrackState state =
              input.readBoolean()
                  ? readMove(input, statesById, predecessors)
                  : TrackState.readFrom(input);
          statesById.put(state.id(), state);
          return state;
        });
  }

  private static TrackState readMove(
      ByteReader reader, Map<String, TrackState> statesById, Predecessors predecessors) {
    String trackId = reader.readString();
    long version = reader.readUnsigned();
    int epoch = reader.readUnsignedInt();
    TrackState previous = statesById.get(trackId);
    previous = previous != null ? previous : predecessors.findPredecessor(trackId, version, epoch);
    if (previous == null || previous.version() != version - 1 || previous.epoch() != epoch) {
      throw new MalformedDataException(
          "the log lacks the predecessor of version " + version + " of track " + trackId);
    }
    return previous.readMove(reader, 1);
  }
}
