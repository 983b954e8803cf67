package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.client.ApiException;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.post.AdminResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "bootstrap",
    description = {
      "Start a new cluster, once, and wait until every shard has an owner.",
      "It waits until over half of the posts and enough voters run: 3 of 3, 4 of 5, or 13 of 24.",
      "It is refused if one of them, or --cluster, records an earlier start."
    })
final class BootstrapCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private ShardWait shardWait;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    // Posts that were reinstalled from their first bundles cannot know of the first start.
    if (connection.findAuthorityDirectory() != null) {
      RosterClient.openDirectory(connection).checkUnstarted();
    }
    TrackPictureClient client = connection.createClient();
    shardWait.retryWhile(
        client::getStatus, exception -> !(exception instanceof ApiException), "a post");
    shardWait.retryWhile(
        () -> RosterClient.changeRoster(connection, client, "bootstrap", Map.of()),
        exception -> String.valueOf(exception.getMessage()).contains(AdminResult.UNANSWERED_DETAIL),
        "more posts");
    shardWait.waitUntilAllShardsSave(client, "have no owner; check the status of the posts");
    shardWait.retryWhile(
        () -> {
          if (client.getStatus().path("state").asText().equals("recovering")) {
            throw new IOException("its state is recovering");
          }
        },
        exception -> true,
        "the post to warm up");
    return 0;
  }
}
