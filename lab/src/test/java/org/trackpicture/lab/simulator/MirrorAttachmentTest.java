package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MirrorAttachmentTest {
  @Test
  void delayedAttachmentRepeatsNoRecord() {
    assertThat(Simulation.runSeed(721_099, null).failure()).isNull();
  }
}
