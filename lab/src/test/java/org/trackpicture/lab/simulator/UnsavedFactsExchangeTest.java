package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.testing.ExpectedFailure;

/** Five satellite posts and two radios, of which post 0 shares what it could not save. */
class UnsavedFactsExchangeTest {
  private final ScriptedCluster script = createCluster();
  private final Machine sender = script.cluster.getMachine(0);
  private final Machine satellite = script.cluster.getMachine(1);
  private final Machine radio = script.cluster.getMachine(6);
  private final Random random = new Random(1);

  @Test
  void onlyPostsWithoutAQuorumGetTheEntriesThatAreStillShared() {
    byte[] facts = shareFacts("early", false);
    shareFacts("ended", false);
    sender
        .getProcess()
        .getPost()
        .shareUnsavedFacts(new UnsavedFactsExchange.Entry("ended", false, new byte[0], false));
    script.runForMillis(3_000);
    assertThat(getReceivedFacts(satellite)).as("facts of a connected post").isEmpty();

    SimulatedNetwork.Cut outage = script.isolateMachines(sender, satellite, radio);
    script.runUntil("the radio has the entry", () -> !getReceivedFacts(radio).isEmpty());
    script.runForMillis(2_000);
    assertThat(getReceivedFacts(radio)).containsOnlyKeys("early");
    assertThat(getReceivedFacts(radio).get("early")).isEqualTo(facts);
    assertThat(getReceivedFacts(satellite)).containsOnlyKeys("early");

    script.cluster.network.removeCut(outage);
    script.healAndConverge();
    assertThat(getReceivedFacts(script.cluster.getMachine(2))).isEmpty();
  }

  @Test
  void connectedPostSendsARetraction() {
    sender
        .getProcess()
        .getPost()
        .shareUnsavedFacts(new UnsavedFactsExchange.Entry("cancelled", false, new byte[1], true));
    shareFacts("other", false);
    script.runForMillis(3_000);

    assertThat(getReceivedFacts(radio)).containsOnlyKeys("cancelled");
  }

  /** A server first shares a report when its post has noticed the outage. */
  @Test
  @ExpectedFailure(bug = "first-unsaved-positions-shared-late", message = "delay in ms")
  void reportAtTheStartOfAnOutageReachesTheGroupWithinTwoSeconds() {
    script.isolateMachines(sender, radio);
    long cutAtMillis = script.cluster.scheduler.getMillis();
    script.runUntil(
        "the post is cut off",
        () -> ScriptedCluster.getStatus(sender).state() == PostStatus.State.CUT_OFF);
    shareFacts("first", false);
    script.runUntil("the radio has the entry", () -> !getReceivedFacts(radio).isEmpty());

    assertThat(script.cluster.scheduler.getMillis() - cutAtMillis)
        .as("delay in ms")
        .isLessThanOrEqualTo(2_000);
  }

  @Test
  void alertOvertakesABacklogThatStarvesNoId() {
    script.isolateMachines(sender, satellite, radio);
    script.runForMillis(15_000);
    for (int second = 0; second < 30; second++) {
      for (int index = 0; index < 2_000; index++) {
        shareFacts("t" + index, false);
      }
      shareFacts("alert" + second, true);
      script.runForMillis(1_000);
      assertThat(getReceivedFacts(radio).containsKey("alert" + Math.max(0, second - 1)))
          .as("the alert of 2 s ago at second %d", second)
          .isTrue();
      if (second == 2) {
        assertThat(getReceivedFacts(satellite).size()).isGreaterThan(2_000);
        assertThat(getReceivedFacts(radio).size()).as("ids in half of 256 kbit/s").isLessThan(600);
      }
    }
    script.runForMillis(1_000);
    assertThat(getReceivedFacts(radio).size()).isEqualTo(2_030);
  }

  private static ScriptedCluster createCluster() {
    List<LinkClass> linkClasses = new ArrayList<>(Collections.nCopies(5, LinkClass.SATELLITE));
    linkClasses.addAll(Collections.nCopies(2, LinkClass.RADIO));
    return new ScriptedCluster(linkClasses, ClusterLayout.DEFAULT_EXPIRY_MILLIS, 1);
  }

  /** Returns the shared bytes, which do not compress. */
  private byte[] shareFacts(String trackId, boolean isUrgent) {
    byte[] facts = new byte[100];
    random.nextBytes(facts);
    sender
        .getProcess()
        .getPost()
        .shareUnsavedFacts(new UnsavedFactsExchange.Entry(trackId, isUrgent, facts, false));
    return facts;
  }

  private static Map<String, byte[]> getReceivedFacts(Machine machine) {
    return machine.getProcess().unsavedFactsById;
  }
}
