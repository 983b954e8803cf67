package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "update-bundles",
    description = "Write the current roster, addresses and URLs into --cluster and its bundles.")
final class UpdateBundlesCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    RosterClient.updateBundles(RosterClient.openDirectory(connection), connection.createClient());
    System.out.println("The bundles have the current roster, addresses and URLs.");
    return 0;
  }
}
