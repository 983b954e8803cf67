package org.trackpicture.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.security.GeneralSecurityException;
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
    name = "force-roster",
    description = {
      "After the loss of a majority, form a new roster from the posts that the connected post reaches, and wait until every shard has an owner.",
      "All other posts are fenced permanently, and what only they hold is lost. It is refused while a quorum is reachable."
    })
final class ForceRosterCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private ShardWait shardWait;

  @Parameters(
      paramLabel = "LOST_POST",
      description =
          "Refuse unless exactly these posts are unreachable. Default: fence every unreachable post.")
  private List<String> lostPostNames = new ArrayList<>();

  @Option(
      names = "--dry-run",
      description = "State the new roster and what may be lost, and change nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    TrackPictureClient client = connection.createClient();
    Map<String, ?> body = Map.of("lost_posts", lostPostNames, "dry_run", dryRun);
    if (dryRun) {
      System.out.println(client.executeAdminCommand("force-roster", body));
      return 0;
    }
    RosterClient.changeRoster(connection, client, "force-roster", body);
    if (client.getStatus().path("peers").isEmpty()) {
      System.out.println("One post alone saves nothing. Add a second one with admin add-post.");
    } else {
      shardWait.waitUntilNoShard(
          client,
          ForceRosterCommand::lacksPair,
          "have no owner; they wait until every survivor is reachable");
      System.out.println("Every shard has an owner and a standby.");
    }
    return 0;
  }

  private static boolean lacksPair(JsonNode shard) {
    return !shard.path("owner_alive").asBoolean()
        || !shard.path("standby_alive").asBoolean()
        || shard.path("withheld").asBoolean();
  }
}
