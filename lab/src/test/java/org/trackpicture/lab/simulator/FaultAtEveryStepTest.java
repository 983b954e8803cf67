package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Repeats one takeover or resync, with a second fault that comes later each time. The step is below
 * the delay of one message, so a fault falls between any two messages that depend on each other.
 */
final class FaultAtEveryStepTest {
  private static final int STEP_MILLIS = 150;
  private static final int FAULT_DURATION_MILLIS = 4000;

  enum Fault {
    CRASH((script, target) -> target.crashProcess()),
    FAST_RESTART(
        (script, target) -> {
          target.crashProcess();
          target.startProcess();
        }),
    WIPE(
        (script, target) -> {
          target.crashProcess();
          target.disk.restoreRecords(List.of());
          target.startProcess();
        }),
    PAUSE((script, target) -> target.setPaused(true)),
    ISOLATION((script, target) -> script.isolateMachines(target));

    @SuppressWarnings("ImmutableEnumChecker")
    private final BiConsumer<ScriptedCluster, Machine> injector;

    Fault(BiConsumer<ScriptedCluster, Machine> injector) {
      this.injector = injector;
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void takeoverSurvivesFaultOfAnyPost(Fault fault) {
    forEachStep(
        3000,
        (targetId, delayMillis) -> {
          ScriptedCluster script = ScriptedCluster.createWithRadio(delayMillis);
          script.workload.startLoad(100);
          script.runForMillis(1000);
          script.isolateMachines(script.owner);
          injectAndConverge(script, fault, targetId, delayMillis);
          // A pair whose members are silent together keeps its epoch.
          if (targetId != script.standby.postId)
            assertThat(script.getGrant().epoch()).isGreaterThan(script.initialEpoch);
        });
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void resyncSurvivesFaultOfAnyPost(Fault fault) {
    forEachStep(
        2400,
        (targetId, delayMillis) -> {
          ScriptedCluster script = ScriptedCluster.createWithRadio(delayMillis);
          Machine radio = script.cluster.getMachine(4);
          SimulatedNetwork.Cut cut = script.isolateMachines(radio);
          script.workload.startLoad(100);
          List<String> trackIds = script.saveTracks(script.owner, 400);
          script.runForMillis(4000);
          script.cluster.network.removeCut(cut);
          injectAndConverge(script, fault, targetId, delayMillis);
          assertThat(radio.getProcess().getPicture().keySet()).containsAll(trackIds);
        });
  }

  private static void injectAndConverge(
      ScriptedCluster script, Fault fault, int targetId, int delayMillis) {
    script.runForMillis(delayMillis);
    script.cluster.writeTrace("fault %s of post %s after %s ms", fault, targetId, delayMillis);
    fault.injector.accept(script, script.cluster.getMachine(targetId));
    script.runForMillis(FAULT_DURATION_MILLIS);
    script.healAndConverge();
  }

  private static void forEachStep(int maxDelayMillis, BiConsumer<Integer, Integer> execution) {
    IntStream.range(0, 5)
        .parallel()
        .forEach(
            targetId -> {
              for (int delayMillis = 0; delayMillis <= maxDelayMillis; delayMillis += STEP_MILLIS) {
                try {
                  execution.accept(targetId, delayMillis);
                } catch (RuntimeException | AssertionError failure) {
                  throw new AssertionError(
                      "failed with a fault of post " + targetId + " after " + delayMillis + " ms",
                      failure);
                }
              }
            });
  }
}
