package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.createWait;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Posts with a heap of 256 MiB get every kind of load that takes memory, at the same time. */
class FullHeapIT {
  private static final List<String> POST_NAMES = List.of("kestrel", "osprey", "merlin");
  private static final List<String> ROLES = List.of("sensor", "operator", "admin");
  private static final int BATCH_SIZE = 2_000;

  /** A full picture must save a changed label of these tracks, because each has only one source. */
  private static final List<Integer> SINGLE_SOURCE_BLOCKS = List.of(-1, -2);

  private final AtomicInteger batchCount = new AtomicInteger();
  private final AtomicInteger fullCount = new AtomicInteger();
  private final AtomicInteger cotEventCount = new AtomicInteger();
  private ReleaseCluster cluster;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void noPostEndsWhileAnotherIsKilledAndRestartedAtEveryLimit() throws Exception {
    ScheduledExecutorService executor = Executors.newScheduledThreadPool(14);
    try (InstalledArchive archive = new InstalledArchive(directory)) {
      Files.writeString(
          directory.resolve("lib/post-jvm.options"), "\n-Xmx256m\n", StandardOpenOption.APPEND);
      cluster = new ReleaseCluster(archive, directory, "brigade");
      cluster.startRelease(POST_NAMES, List.of());
      int feedPort = archive.allocatePort();
      addFeed("kestrel", feedPort);
      cluster.runRelease("admin bootstrap");
      cluster.waitUntilReady(POST_NAMES);
      saveSingleSourceLabels("LLLLLLLL");
      for (String name : POST_NAMES) {
        repeatTask(executor, 10, () -> submitBatch(name));
      }
      createWait()
          .atMost(Duration.ofMinutes(3))
          .failFast(() -> assertRunning(archive, POST_NAMES))
          .until(() -> fullCount.get() >= 30);
      int filledBatchCount = batchCount.get();
      // A cut-off post fills its retry table and its contacts.
      cluster.signalPosts("STOP", POST_NAMES.subList(1, 3));
      repeatTask(executor, 500, () -> sendCotEvents(feedPort));
      createWait()
          .atMost(Duration.ofMinutes(3))
          .failFast(() -> assertRunning(archive, POST_NAMES))
          .until(() -> cluster.readMetrics("kestrel").contains("retry_overflow"));
      cluster.signalPosts("CONT", POST_NAMES.subList(1, 3));
      cluster.waitUntilReady(POST_NAMES);
      for (String name : POST_NAMES) {
        for (String path : List.of("/v1/duplicates", "/v1/history?id_prefix=none")) {
          repeatTask(executor, 1_000, () -> cluster.sendRequest(name, "GET", path, ""));
        }
        repeatTask(
            executor,
            1_000,
            () ->
                cluster.sendRequest(
                    name, "GET", "/v1/tracks?id_prefix=none&at=" + System.currentTimeMillis(), ""));
      }

      cluster.killPosts(List.of("merlin"));
      cluster.waitUntilReady(POST_NAMES.subList(0, 2));
      cluster.startPosts(ReleaseCluster.THIS_BUILD, List.of("merlin"));
      createWait()
          .atMost(Duration.ofMinutes(3))
          .failFast(() -> assertRunning(archive, POST_NAMES))
          .until(
              () ->
                  cluster
                      .getStatus("kestrel")
                      .path("shards")
                      .valueStream()
                      .allMatch(shard -> shard.path("standbys").size() == 2));

      saveSingleSourceLabels("MMMMMMMM");
      // A further value can be refused, so this counts the blocks that got their results.
      AtomicInteger changeCount = new AtomicInteger();
      repeatTask(
          executor,
          10,
          () -> {
            submitBlock(
                "sensor", "osprey", changeCount.get(), ",\"marking\":\"RESTRICTED\",\"label\":\"M");
            return changeCount.incrementAndGet();
          });
      createWait()
          .atMost(Duration.ofMinutes(3))
          .failFast(() -> assertRunning(archive, POST_NAMES))
          .until(() -> changeCount.get() > filledBatchCount / ROLES.size());

      String emergency = formatReport("beacon", ",\"cot_type\":\"b-a-o-tbl\"");
      waitUntil(
          () ->
              assertThat(cluster.sendRequest("merlin", "POST", "/v1/reports", emergency))
                  .allMatch(result -> result.path("status").asText().matches("saved|superseded")));
      assertRunning(archive, POST_NAMES);
    } finally {
      executor.shutdownNow();
    }
  }

  private interface Task {
    Object run() throws IOException;
  }

  private static void repeatTask(ScheduledExecutorService executor, long delayMillis, Task task) {
    Runnable attempt =
        () -> {
          try {
            task.run();
          } catch (IOException refusedOrStopped) {
            // A refusal is the expected answer at a limit.
          }
        };
    var unused = executor.scheduleWithFixedDelay(attempt, 0, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Each block of crowded tracks gets three sources, and every fifth block has long texts. */
  private List<JsonNode> submitBatch(String name) throws IOException {
    int batch = batchCount.getAndIncrement();
    int block = batch / ROLES.size();
    String members =
        ",\"cot_type\":\"a-f-G\",\"team\":\"Cyan\",\"label\":\""
            + "L".repeat(block % 5 == 0 ? 120 : 8);
    return submitBlock(ROLES.get((batch + block) % ROLES.size()), name, block, members);
  }

  /** Repeats each block until every one of its tracks has had a {@code saved} result. */
  private void saveSingleSourceLabels(String labelPrefix) {
    String members = ",\"cot_type\":\"a-f-G\",\"team\":\"Cyan\",\"label\":\"" + labelPrefix;
    for (int block : SINGLE_SOURCE_BLOCKS) {
      Set<String> savedIds = new HashSet<>();
      waitUntil(
          () -> {
            submitBlock("sensor", "osprey", block, members).stream()
                .filter(result -> result.path("status").asText().equals("saved"))
                .forEach(result -> savedIds.add(result.path("track_id").asText()));
            assertThat(savedIds.size()).as("saved tracks of block %d", block).isEqualTo(BATCH_SIZE);
          });
    }
  }

  /** {@code members} end within a label, which each track's number completes. */
  private List<JsonNode> submitBlock(String role, String name, int block, String members)
      throws IOException {
    String body =
        IntStream.range(block * BATCH_SIZE, (block + 1) * BATCH_SIZE)
            .mapToObj(index -> formatReport("t" + index, members + index % 1_000 + "\""))
            .collect(Collectors.joining("\n"));
    List<JsonNode> results = cluster.sendRequest(role, name, "POST", "/v1/reports", body);
    if (results.stream()
        .anyMatch(
            result ->
                result.path("detail").asText().matches(".*(smallest heap|remaining capacity).*"))) {
      fullCount.incrementAndGet();
    }
    return results;
  }

  private void addFeed(String name, int port) throws Exception {
    cluster.killPosts(List.of(name));
    Files.writeString(
        directory.resolve("brigade/posts/" + name + "/post.toml"),
        "\n[[feeds]]\nname = 'cot'\nprotocol = 'cot'\nlisten_tcp = '127.0.0.1:" + port + "'\n",
        StandardOpenOption.APPEND);
    cluster.startPosts(ReleaseCluster.THIS_BUILD, List.of(name));
  }

  /** Returns the number of events sent so far. Each has a new id. */
  private int sendCotEvents(int port) throws IOException {
    Instant now = Instant.now();
    StringBuilder events = new StringBuilder();
    for (int count = 0; count < BATCH_SIZE; count++) {
      events.append(
          ("<event version='2.0' uid='c%d' type='a-f-G' how='m-g' time='%s' start='%2$s' stale='%s'>"
                  + "<point lat='54' lon='18' hae='0' ce='10' le='10'/></event>")
              .formatted(cotEventCount.incrementAndGet(), now, now.plusSeconds(600)));
    }
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(events.toString().getBytes(StandardCharsets.UTF_8));
    }
    return cotEventCount.get();
  }

  private static String formatReport(String id, String members) {
    return "{\"track_id\":\"%s\",\"observed_at\":%d,\"lat\":54,\"lon\":18%s}"
        .formatted(id, System.currentTimeMillis(), members);
  }

  private void assertRunning(InstalledArchive archive, List<String> names) throws IOException {
    for (String name : names) {
      Process process = cluster.processesByName.get(name);
      assertThat(process.isAlive()).as("%s after: %s", name, archive.readOutput(process)).isTrue();
    }
  }
}
