package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Result;

/** Reports of a radio for an owner that is not its relay. All times are simulated. */
class DirectCopyTest {
  /** From the radio to its relay, to the owner, and to the standby. */
  private static final long RELAYED_FLOOR_MILLIS = 175 + 300 + 300;

  private final ScriptedCluster script = ScriptedCluster.createWithRadio(1);
  private final Machine radio = script.cluster.getMachine(4);

  /** Every report must get the result of the copy that was saved. */
  private long measureMedianSaveMillis() {
    return LongStream.range(0, 21)
        .map(
            unused -> {
              long startMillis = script.cluster.scheduler.getTrueWallMillis();
              Result result =
                  script.awaitResult(script.workload.submitReport(radio, script.trackId));
              assertThat(result).isInstanceOf(Result.Saved.class);
              return ((Result.Saved) result).savedAtMillis() - startMillis;
            })
        .sorted()
        .toArray()[10];
  }

  @Test
  void reportIsSavedBeforeItsRelayedCopyCouldBe() {
    assertThat(script.getRelay(radio)).isNotEqualTo(script.owner);
    assertThat(measureMedianSaveMillis()).isLessThan(RELAYED_FLOOR_MILLIS);
  }

  @Test
  void relayedCopyIsSavedWhenTheDirectPathIsCut() {
    script.addCut(SimulatedNetwork.Cut.oneWay(radio.postId, script.owner.postId));

    assertThat(measureMedianSaveMillis()).isBetween(RELAYED_FLOOR_MILLIS, 1_000L);
  }
}
