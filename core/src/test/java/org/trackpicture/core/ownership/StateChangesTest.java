package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

class StateChangesTest {
  private static TrackState createState(String trackId, long version, String label) {
    return new TrackState(
        trackId,
        version,
        3,
        2,
        new Observation(version, 1, 2, 3, 4, 5),
        new Attributes(Domain.AIR, Affiliation.FRIEND, label, null, null),
        false);
  }

  private static byte[] encodeStates(List<TrackState> states, List<TrackState> replacedStates) {
    ByteWriter writer = new ByteWriter();
    StateChanges.writeStates(states, replacedStates, writer);
    return writer.toByteArray();
  }

  private static List<TrackState> decodeStates(byte[] bytes, @Nullable TrackState held) {
    return StateChanges.readStates(new ByteReader(bytes), (trackId, version, epoch) -> held);
  }

  @Test
  void movesFollowTheLogAndTheEarlierStatesOfTheirBatch() {
    TrackState held = createState("a", 1, "first");
    TrackState moved = createState("a", 2, "first");
    TrackState renamed = createState("a", 3, "second");
    List<TrackState> states =
        List.of(createState("b", 1, "new"), moved, renamed, createState("a", 4, "second"));

    assertThat(decodeStates(encodeStates(states, List.of(held, moved, renamed)), held))
        .isEqualTo(states);
  }

  @Test
  void moveOmitsTheAttributesAndNeedsItsPredecessor() {
    List<TrackState> states = List.of(createState("a", 3, "label"));
    byte[] move = encodeStates(states, List.of(createState("a", 2, "label")));

    assertThat(move.length).isLessThan(encodeStates(states, List.of()).length / 2);
    assertThatThrownBy(() -> decodeStates(move, null)).isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> decodeStates(move, createState("a", 1, "label")))
        .isInstanceOf(MalformedDataException.class);
  }
}
