package org.trackpicture.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.lab.scenario.Scenario;

class FaultTest {
  private static final LabSpec LAB = Scenario.loadFile(Path.of("../scenarios/smoke.toml")).lab();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill kestrel,osprey",
        "heal",
        "partition kestrel,osprey merlin",
        "cut kestrel osprey --one-way",
        "set-link kestrel 256 --delay-ms 300 --loss-percent 0.5",
        "skew-clock kestrel -60000",
        "flap kestrel 1000",
        "degrade-link kestrel --loss-percent 30.0",
        "set-mtu kestrel 1280",
        "limit-cpu kestrel 5"
      })
  void formatsWhatItParses(String text) {
    assertThat(Fault.parse(text)).hasToString(text);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "explode kestrel|unknown action 'explode'",
        "kill|usage: kill POST...",
        "partition kestrel,osprey|got 1 arguments",
        "kill kestrel --one-way|unknown option --one-way",
        "set-link kestrel fast|KBPS 'fast'",
        "set-link kestrel 256 --loss-percent 101|from 0 to 100",
        "kill albatross|unknown post 'albatross'",
        "cut kestrel kestrel|more than once"
      })
  void namesTheCauseOfAnError(String text, String expectedMessage) {
    assertThatThrownBy(() -> Fault.parse(text).resolvePosts(LAB))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsNetworkFaultOnLoopback() {
    assertThatThrownBy(() -> Fault.parse("isolate kestrel").resolvePosts(LabSpec.createLoopback(3)))
        .hasMessageContaining("needs a lab with links");
  }

  @Test
  void keepsCutWhenPartitionEnds() {
    NetworkState state = NetworkState.create(LAB);
    for (String text : List.of("cut kestrel osprey --one-way", "partition kestrel others")) {
      state.applyFault(Fault.parse(text).resolvePosts(LAB), LAB);
    }
    assertThat(state.partitionPaths).hasSize(8);
    state.applyFault(Fault.parse("end-partition"), LAB);
    assertThat(state.partitionPaths).isEmpty();
    assertThat(state.cutPaths).containsExactly(new NetworkState.BlockedPath(0, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "reach-only-radios kestrel, true, true, false",
    "receive-only kestrel, true, false, true"
  })
  void blocksOnlyTheNamedPathsUntilTheUndo(
      String text, boolean blocksSending, boolean blocksReceiving, boolean blocksSendingToRadio) {
    NetworkState state = NetworkState.create(LAB);
    Fault fault = Fault.parse(text);
    state.applyFault(fault, LAB);
    assertThat(
            List.of(
                state.blocksPath(0, 1),
                state.blocksPath(1, 0),
                state.blocksPath(0, 4),
                state.blocksPath(1, 2)))
        .containsExactly(blocksSending, blocksReceiving, blocksSendingToRadio, false);
    state.applyFault(Objects.requireNonNull(fault.createUndo()), LAB);
    assertThat(state.blocksPath(0, 1)).isFalse();
  }
}
