package org.trackpicture.core.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.host.ManualClock;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

final class BatchTest {
  private static final long TIMEOUT_MILLIS = 4_500;
  private static final Result SUPERSEDED = new Result.Superseded(7, 2, 0);

  @Test
  void supersededRetryIsInDoubtOnlyAfterItsDeadline() {
    assertThat(completeAsSuperseded(2, TIMEOUT_MILLIS)).containsExactly(SUPERSEDED);
    assertThat(completeAsSuperseded(2, TIMEOUT_MILLIS + 1)).containsExactly(new Result.Unknown());
  }

  @Test
  void supersededSingleCopyIsNeverInDoubt() {
    assertThat(completeAsSuperseded(1, 10 * TIMEOUT_MILLIS)).containsExactly(SUPERSEDED);
  }

  @Test
  void supersededDropIsInDoubtWhileAnotherCopyIsOpen() {
    Request drop = new Request.Drop("track", 1, Origin.NONE);
    assertThat(completeAsSuperseded(drop, 2, 0)).containsExactly(new Result.Unknown());
    assertThat(completeAsSuperseded(drop, 1, 0)).containsExactly(SUPERSEDED);
  }

  private static List<Result> completeAsSuperseded(int copyCount, long elapsedMillis) {
    return completeAsSuperseded(
        new Request.Report("track", new Observation(1, 0, 0, 0, 0, 0), Domain.AIR, null, null),
        copyCount,
        elapsedMillis);
  }

  private static List<Result> completeAsSuperseded(
      Request request, int copyCount, long elapsedMillis) {
    List<Result> results = new ArrayList<>();
    Batch batch =
        new Batch(
            0,
            0,
            0,
            new Submission(1, results::addAll),
            new ManualClock(),
            new Batch.Terms("", TIMEOUT_MILLIS, true, 0, false));
    batch.addRequest(request, 0);
    for (int postId = 0; postId < copyCount; postId++) {
      batch.openCopy(new Incarnation(postId, 1));
    }
    batch.completeRequests(List.of(SUPERSEDED), 0, batch.createdMillis + elapsedMillis);
    return results;
  }
}
