package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.client.TrackPictureClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop-source",
    description =
        "Drop every track that only this source has described. Stop or revoke the source first.")
final class DropSourceCommand implements Callable<Integer> {
  private static final int MAX_IDLE_SECONDS = 10;

  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "SOURCE",
      description = "The source, as an alarm or a conflict names it.")
  private String source;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TrackPictureClient client = connection.createPictureClient();
    long totalCount = 0;
    long initialCount = -1;
    long minRemainingCount = Long.MAX_VALUE;
    int idleSeconds = 0;
    while (true) {
      JsonNode answer = client.sendAdminRequest("drop-source", Map.of("source", source));
      long droppedCount = answer.path("dropped_count").asLong();
      long remainingCount = answer.path("remaining_count").asLong();
      initialCount = initialCount < 0 ? droppedCount + remainingCount : initialCount;
      totalCount += droppedCount;
      idleSeconds = droppedCount == 0 && remainingCount >= minRemainingCount ? idleSeconds + 1 : 0;
      minRemainingCount = Math.min(minRemainingCount, remainingCount);
      // A source that still reports would keep the loop running.
      if (remainingCount == 0 || totalCount >= initialCount || idleSeconds > MAX_IDLE_SECONDS) {
        System.out.println(
            "Dropped "
                + totalCount
                + " tracks of source "
                + source
                + "; the post still shows "
                + remainingCount
                + ".");
        return (remainingCount == 0 || totalCount == initialCount) ? 0 : 1;
      }
      if (idleSeconds > 0) {
        Thread.sleep(1000);
      }
    }
  }
}
