package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "finalize-upgrade",
    description =
        "Raise the cluster version once every post runs the new build. The old build cannot return afterwards.")
final class FinalizeUpgradeCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--without",
      paramLabel = "NAME",
      split = ",",
      description = "A post that is not upgraded yet. It stays cut off until it is.")
  private List<String> excludedPostNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    RosterClient.changeRoster(
        connection,
        connection.createClientAt(
            status ->
                excludedPostNames.contains(status.path("post").asText())
                    ? "is named by --without"
                    : null),
        "finalize-upgrade",
        Map.of("without", excludedPostNames));
    return 0;
  }
}
