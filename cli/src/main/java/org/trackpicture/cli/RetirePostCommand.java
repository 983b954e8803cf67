package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "retire-post",
    description =
        "Remove a post from the roster and the quorum for good. Drain it first if it still runs.")
final class RetirePostCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "NAME", description = "The post to retire.")
  private String name;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    RosterClient.changeRoster(
        connection,
        connection.createClientAt(
            status ->
                status.path("post").asText().equals(name)
                    ? "cannot carry out this command for itself"
                    : null),
        "retire-post",
        Map.of("post", name));
    return 0;
  }
}
