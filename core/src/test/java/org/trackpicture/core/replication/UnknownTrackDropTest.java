package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.testing.ExpectedFailure;

class UnknownTrackDropTest {
  @Test
  @ExpectedFailure(bug = "radio-keeps-dropped-contact", message = "reported drops")
  void radioLearnsTheDropOfATrackThatExistedOnlyDuringItsOutage() {
    FakeCluster cluster = FakeCluster.startWithCounts(3, 1);
    FakePost radio = cluster.getPost(3);
    cluster.isolatedIds.add(radio.id);
    cluster.runFor(10_000);
    cluster.saveReport("track");
    cluster.saveDrop("track");
    cluster.runFor(1_000);
    cluster.isolatedIds.clear();
    cluster.runFor(10_000);

    assertThat(radio.shownById).isEmpty();
    assertThat(radio.unknownDroppedIds).as("reported drops").containsExactly("track");
  }
}
