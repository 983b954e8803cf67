package org.trackpicture.core.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Request;

class AlertPriorityTest {
  @Test
  void cancellationHasPriorityAndATrackTakesOneToken() {
    List<Request> requests = new ArrayList<>(Collections.nCopies(500, createCancellation("a")));
    requests.add(createCancellation("b"));
    requests.add(new Request.Withdrawal("c", "radar", 1, false));

    assertThat(new AlertPriority().selectTrackIds(requests, 0)).containsOnly("a", "b");
  }

  private static Request createCancellation(String trackId) {
    return Request.Withdrawal.createCancellation(trackId, "device", 1, AlertKind.EMERGENCY);
  }
}
