package org.trackpicture.cli;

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
    Map<String, ?> body =
        SuspendedExports.addSuspensions(
            Map.of("lost_posts", lostPostNames, "dry_run", dryRun), connection, client);
    if (dryRun) {
      System.out.println(client.executeAdminCommand("force-roster", body));
      return 0;
    }
    RosterClient.changeRoster(connection, client, "force-roster", body);
    try {
      shardWait.waitUntilAllShardsSave(
          client, "have no owner; they wait until every survivor is reachable");
    } finally {
      LostRevocations.repeatRevocations(connection);
    }
    return 0;
  }
}
