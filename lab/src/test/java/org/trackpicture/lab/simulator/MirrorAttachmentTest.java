package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trackpicture.testing.ExpectedFailure;

class MirrorAttachmentTest {
  @Test
  @ExpectedFailure(bug = "mirror-gets-records-twice", message = "picture_malformed_messages")
  void delayedAttachmentRepeatsNoRecord() {
    assertThat(Simulation.runSeed(721_099, null).failure()).isNull();
  }
}
