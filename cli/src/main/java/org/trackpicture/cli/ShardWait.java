package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.trackpicture.client.TrackPictureClient;
import picocli.CommandLine.Option;

/** The wait of a command whose effect on the shards follows its answer. */
final class ShardWait {
  private static final long POLL_INTERVAL_MILLIS = 250;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "120",
      description = "The longest wait. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  /** {@code problem} completes the sentence "N shards ..." if the wait times out. */
  void waitUntilNoShard(TrackPictureClient client, Predicate<JsonNode> isPending, String problem)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    long printedCount = 0;
    long pendingCount;
    while ((pendingCount =
            client.getStatus().path("shards").valueStream().filter(isPending).count())
        > 0) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new IOException(
            "after " + timeoutSeconds + " s, " + pendingCount + " shards " + problem);
      }
      if (pendingCount != printedCount) {
        System.out.println("Waiting for " + pendingCount + " shards.");
        printedCount = pendingCount;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }
}
