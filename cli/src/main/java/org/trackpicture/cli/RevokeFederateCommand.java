package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke-federate",
    description = "End the exchange with a federate, and remove its tracks.")
final class RevokeFederateCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "NAME", description = "The federate's name.")
  private String name;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    RosterClient.changeRoster(
        connection, connection.createAdminClient(), "revoke-federate", Map.of("name", name));
    return 0;
  }
}
