package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Observation;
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

  private StateChanges() {}

  /** {@code replacedStates} has the predecessor of each state that has one, in the same order. */
  static void writeStates(
      List<TrackState> states, List<TrackState> replacedStates, ByteWriter writer) {
    writer.writeUnsigned(states.size());
    int replacedIndex = 0;
    for (TrackState state : states) {
      boolean isMove =
          replacedIndex < replacedStates.size()
              && replacedStates.get(replacedIndex).id().equals(state.id())
              && state.isMoveFrom(replacedStates.get(replacedIndex++));
      writer.writeBoolean(isMove);
      if (isMove) {
        writer.writeString(state.id()).writeUnsigned(state.version()).writeUnsigned(state.epoch());
        state.observation().writeTo(writer);
      } else {
        state.writeTo(writer);
      }
    }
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
    return previous.withObservation(version, Observation.readFrom(reader));
  }
}
