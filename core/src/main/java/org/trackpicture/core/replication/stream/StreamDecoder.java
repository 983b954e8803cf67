package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.track.TrackState;

/** The dictionary at a receiver of a stream's records: its subscriber or its mirror. */
record StreamDecoder(TrackDecoder decoder, SlotShards slotShards) {
  void decodeStates(Frame frame, TrackDecoder.StateHandler handler) {
    if (frame.encodedStates().length > 0) {
      decoder.decodeFrame(
          frame.encodedStates(),
          (slot, state) -> {
            slotShards.recordState(slot, state);
            handler.handleState(slot, state);
          });
    }
  }

  void seedTracks(List<TrackState> states) {
    states.forEach(state -> slotShards.recordState(decoder.seedTrack(state), state));
  }

  void freeSlots(int[] slots) {
    for (int slot : slots) {
      decoder.freeSlot(slot);
      slotShards.freeSlot(slot);
    }
  }

  void freeShards(List<Integer> shards) {
    freeSlots(slotShards.findSlots(Set.copyOf(shards)::contains));
  }

  Set<String> getTrackIds(int shard) {
    return Arrays.stream(slotShards.findSlots(other -> other == shard))
        .mapToObj(decoder::getTrackId)
        .collect(Collectors.toSet());
  }
}
