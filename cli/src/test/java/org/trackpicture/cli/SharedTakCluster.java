package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The base of a test class that connects node-tak clients to its cluster. */
abstract class SharedTakCluster extends SharedFeedCluster {
  private static final Path CLIENT_DIRECTORY = Path.of("src/test/node-tak").toAbsolutePath();

  /** A node-tak process. Closing it closes its connection. */
  final class TakClient implements AutoCloseable {
    private final Process process;

    TakClient(Process process) {
      this.process = process;
    }

    List<JsonNode> readRecords(String key, String value) throws IOException {
      List<JsonNode> records = new ArrayList<>();
      String output = cluster.archive.readOutput(process);
      assertThat(output).doesNotContain("Error parsing");
      String completeLines = output.substring(0, output.lastIndexOf('\n') + 1);
      for (String line : completeLines.lines().filter(line -> line.startsWith("{")).toList()) {
        records.add(new ObjectMapper().readTree(line));
      }
      return records.stream().filter(record -> record.path(key).asText().equals(value)).toList();
    }

    JsonNode waitForRecord(String key, String value) throws IOException {
      waitUntil(
          () ->
              assertThat(readRecords(key, value))
                  .as("%s=%s in %s", key, value, cluster.archive.readOutput(process))
                  .isNotEmpty());
      return readRecords(key, value).get(0);
    }

    void sendEvent(String xml) throws IOException {
      process.getOutputStream().write((xml + "\n").getBytes(StandardCharsets.UTF_8));
      process.getOutputStream().flush();
    }

    @Override
    public void close() {
      process.destroy();
    }
  }

  TakClient connectClient(String postName, String clientName, String role) throws Exception {
    InstalledArchive.skipUnless(
        Files.isDirectory(CLIENT_DIRECTORY.resolve("node_modules")),
        "node-tak is missing; install Node.js and run cli/src/test/node-tak/check");
    cluster.archive.runSuccessfully("admin issue-certificate " + clientName + " --role " + role);
    TakClient client = startClient(postName, clientName);
    client.waitForRecord("kind", "pong");
    return client;
  }

  TakClient startClient(String postName, String clientName) throws IOException {
    String files = "brigade/clients/" + clientName;
    return new TakClient(
        cluster.archive.startProcess(
            List.of(
                "node",
                CLIENT_DIRECTORY.resolve("client.js").toString(),
                "ssl://127.0.0.1:" + cluster.posts.cotPortsByPost.get(postName),
                files + ".pem",
                files + ".key")));
  }
}
