package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.client.TrackPictureClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain-post",
    description =
        "Hand off every role of a post before it relocates, and wait until it holds none. The drain lasts until the post restarts.")
final class DrainPostCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private ShardWait shardWait;

  @Parameters(paramLabel = "NAME", description = "The post to drain.")
  private String name;

  @Option(names = "--cancel", description = "End the drain, so that the post takes roles again.")
  private boolean cancel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TrackPictureClient client = connection.createAdminClient();
    System.out.println(
        client.executeAdminCommand("drain-post", Map.of("post", name, "cancel", cancel)));
    if (!cancel) {
      shardWait.waitUntilNoShard(
          client,
          this::hasRole,
          "still have a role at "
              + name
              + "; the drain continues, and needs a quorum and two other ready posts");
      System.out.println(name + " holds no role and can be stopped.");
    }
    return 0;
  }

  private boolean hasRole(JsonNode shard) {
    return name.equals(shard.path("owner").textValue())
        || shard.path("standbys").valueStream().map(JsonNode::textValue).anyMatch(name::equals);
  }
}
