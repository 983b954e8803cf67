package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.server.config.ErrorMessages;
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

  /** One attempt of a command. */
  interface Attempt {
    void run() throws IOException, GeneralSecurityException;
  }

  /** Repeats {@code attempt} while {@code isTemporary} holds for its failure, up to the timeout. */
  void retryWhile(Attempt attempt, Predicate<IOException> isTemporary, String awaited)
      throws IOException, GeneralSecurityException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    for (int attemptCount = 0; ; attemptCount++) {
      try {
        attempt.run();
        return;
      } catch (IOException exception) {
        if (!isTemporary.test(exception) || System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
        if (attemptCount == 0) {
          System.out.println(
              "Waiting for " + awaited + ": " + ErrorMessages.describeError(exception));
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
  }

  /** Waits until the connected post serves every shard from a live owner and standby. */
  void waitUntilAllShardsSave(TrackPictureClient client, String problem)
      throws IOException, InterruptedException {
    if (client.getStatus().path("peers").isEmpty()) {
      System.out.println("One post alone saves nothing. Add a second one with admin add-post.");
      return;
    }
    waitUntilNoShard(
        client,
        shard ->
            !shard.path("owner_alive").asBoolean()
                || !shard.path("standby_alive").asBoolean()
                || shard.path("withheld").asBoolean(),
        problem);
    System.out.println("Every shard has an owner and a standby.");
  }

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
