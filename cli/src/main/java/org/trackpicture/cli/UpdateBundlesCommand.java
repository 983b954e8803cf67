package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import org.trackpicture.server.config.ClusterDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "update-bundles",
    description = "Write the current roster, addresses and URLs into --cluster and its bundles.")
final class UpdateBundlesCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--undo-force-roster",
      paramLabel = "POST",
      split = ",",
      description =
          "After a mistaken force-roster, return to the roster before it and trust these fenced posts again. Each post of the forced roster stops for good once it hears of that.")
  private List<String> trustedPostNames = List.of();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterDirectory directory = RosterClient.openDirectory(connection);
    if (!trustedPostNames.isEmpty()) {
      directory.undoForcedRoster(trustedPostNames);
      System.out.println("The bundles have the roster from before force-roster.");
      LostRevocations.repeatRevocations(connection);
      return 0;
    }
    // A lone survivor's addresses are still the best for replacing the others.
    RosterClient.updateBundles(directory, connection.createClient());
    try {
      RosterClient.updateBundles(directory, connection.createCurrentClient());
    } catch (IOException exception) {
      throw new IOException(
          "the bundles were updated, but can lack recent changes: " + exception.getMessage(),
          exception);
    }
    System.out.println("The bundles have the current roster, addresses and URLs.");
    LostRevocations.repeatRevocations(connection);
    return 0;
  }
}
