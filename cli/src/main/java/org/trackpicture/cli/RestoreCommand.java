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
    name = "restore",
    description = {
      "After most voters have started from backups or empty disks, start a new history from the newest state of the running posts, and wait until every shard has an owner.",
      "Saved results that none of them holds are void. Every post stays a member."
    })
final class RestoreCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private ShardWait shardWait;

  @Parameters(
      paramLabel = "ABSENT_POST",
      description =
          "Refuse unless exactly these posts are absent. A cluster that is running requires them.")
  private List<String> absentPostNames = new ArrayList<>();

  @Option(names = "--dry-run", description = "State which posts take part, and change nothing.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    // A reinstalled post can lack the history and the roster.
    TrackPictureClient client =
        connection.createClientAt(status -> null, status -> status.hasNonNull("history_id"));
    Map<String, ?> body =
        SuspendedExports.addSuspensions(
            Map.of("absent_posts", absentPostNames, "dry_run", dryRun), connection, client);
    if (dryRun) {
      System.out.println(client.executeAdminCommand("restore", body));
    } else {
      RosterClient.changeRoster(connection, client, "restore", body);
      try {
        shardWait.waitUntilAllShardsSave(
            client, "have no owner; they wait until every post that took part is reachable");
      } finally {
        LostRevocations.repeatRevocations(connection);
      }
    }
    return 0;
  }
}
