package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.HostPort;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "set-address",
    description = "Tell the cluster and the bundles where a post is. It needs no quorum.")
final class SetAddressCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(index = "0", paramLabel = "NAME", description = "The post that has moved.")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "HOST:PORT",
      description = "Its UDP address for other posts, such as 192.0.2.9:7400.")
  private String addressText;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    HostPort address;
    try {
      address = HostPort.parseDestination(addressText);
    } catch (IllegalArgumentException exception) {
      throw new ConfigException("address " + addressText + ": " + exception.getMessage());
    }
    // First, since the post at this address may be the only one that the client can reach.
    Path directory = connection.findAuthorityDirectory();
    if (directory != null) {
      new ClusterDirectory(directory).setAddress(name, address);
      System.out.println("The bundles in " + directory + " have the new address.");
    }
    RosterClient.changeRoster(
        connection,
        connection.createAdminClient(),
        "set-address",
        Map.of("post", name, "address", address.toString()));
    return 0;
  }
}
