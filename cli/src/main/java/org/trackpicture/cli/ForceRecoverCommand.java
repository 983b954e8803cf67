package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.client.TrackPictureClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "force-recover",
    description = {
      "Restart shards whose owner and standby are both destroyed, from the newest state that a reachable post holds.",
      "Saved updates that only those two posts held are lost unless one of them returns."
    })
final class ForceRecoverCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "SHARD",
      description = "Shard numbers. Default: every shard with no live owner or standby.")
  private List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--dry-run",
      description = "List the shards with no live owner or standby, and change nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    TrackPictureClient client =
        dryRun ? connection.createCurrentClient() : connection.createClient();
    if (dryRun) {
      System.out.print(formatStoppedShards(client.getStatus().path("shards")));
    } else {
      System.out.println(client.executeAdminCommand("force-recover", Map.of("shards", shards)));
    }
    return 0;
  }

  TextTable formatStoppedShards(JsonNode allShards) {
    TextTable table = new TextTable("SHARD", "OWNER", "STANDBY", "TRACKS");
    for (JsonNode shard : allShards) {
      boolean selected = shards.isEmpty() || shards.contains(shard.path("shard").asInt());
      if (selected && shard.path("stopped").asBoolean()) {
        table.addRow(
            shard.path("shard").asText(),
            shard.path("owner").asText("-"),
            shard.path("standby").asText("-"),
            StatusCommand.describeTrackCount(shard));
      }
    }
    return table;
  }
}
