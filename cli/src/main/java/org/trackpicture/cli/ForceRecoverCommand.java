package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.client.ApiException;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.post.AdminResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "force-recover",
    description = {
      "Restart shards that have fewer than two disks of their group left, from all that the reachable posts hold.",
      "Saved updates that only other posts hold are missing until one of those returns."
    })
final class ForceRecoverCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private ShardWait shardWait;

  @Parameters(
      paramLabel = "SHARD",
      description = "Shard numbers. Default: every shard with no live owner or standby.")
  private List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--dry-run",
      description = "List the shards with no live owner or standby, and change nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TrackPictureClient client =
        dryRun ? connection.createCurrentClient() : connection.createAdminClient();
    if (dryRun) {
      System.out.print(formatStoppedShards(client.getStatus().path("shards")));
    } else {
      System.out.println(recoverShards(client));
    }
    return 0;
  }

  /** A radio can need longer to send its replica than the post keeps the request open. */
  private String recoverShards(TrackPictureClient client) throws IOException, InterruptedException {
    try {
      return client.executeAdminCommand("force-recover", Map.of("shards", shards));
    } catch (ApiException exception) {
      if (!String.valueOf(exception.getMessage()).contains(AdminResult.PENDING_DETAIL)) {
        throw exception;
      }
      shardWait.waitUntilNoShard(
          client, this::isSelectedAndStopped, "are still stopped; repeating the command is safe");
      return "the shards have new owners; updates that reached no reachable post may be lost";
    }
  }

  private boolean isSelectedAndStopped(JsonNode shard) {
    return (shards.isEmpty() || shards.contains(shard.path("shard").asInt()))
        && shard.path("stopped").asBoolean();
  }

  TextTable formatStoppedShards(JsonNode allShards) {
    TextTable table = new TextTable("SHARD", "OWNER", "STANDBYS", "TRACKS");
    for (JsonNode shard : allShards) {
      if (isSelectedAndStopped(shard)) {
        table.addRow(
            shard.path("shard").asText(),
            shard.path("owner").asText("-"),
            StatusCommand.describeStandbys(shard),
            StatusCommand.describeTrackCount(shard));
      }
    }
    return table;
  }
}
