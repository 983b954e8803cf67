package org.trackpicture.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private int freeTrackCount = Integer.MAX_VALUE;
  private final MemoryBudget budget = new MemoryBudget(256L << 20, () -> freeTrackCount);

  @Test
  void requestsGetAQuarterOfASmallHeap() {
    reserveMebibytes("first", 30);
    assertThat(getRefusalStatus("second", 30)).isEqualTo(503);
    reserveMebibytes("second", 20);
  }

  @Test
  void requestsGetAnEighthBesideAFullPictureAndNoClientTakesItAll() {
    freeTrackCount = -5;
    assertThat(getRefusalStatus("first", 20)).isEqualTo(503);
    reserveMebibytes("first", 18);
    assertThat(getRefusalStatus("second", 12)).isEqualTo(503);
    reserveMebibytes("second", 10);
  }

  @Test
  void requestThatCanNeverFitIsTooLarge() {
    assertThat(getRefusalStatus("first", 100)).isEqualTo(413);
  }

  private int getRefusalStatus(String credentialId, long mebibytes) {
    return assertThrows(ProblemException.class, () -> reserveMebibytes(credentialId, mebibytes))
        .getStatus()
        .code();
  }

  private void reserveMebibytes(String credentialId, long mebibytes) {
    budget
        .createReservation(new Client(credentialId, InetAddress.getLoopbackAddress()))
        .growTo(mebibytes << 20);
  }
}
