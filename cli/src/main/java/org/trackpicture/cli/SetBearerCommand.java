package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.ConfigException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "set-bearer",
    description = "Add, change or remove a backup bearer of a post, which keeps running.",
    footer = {
      "%nExample:",
      "  trackpicture admin set-bearer kestrel radio 198.51.100.1:7500 --link-kbps 256"
    })
final class SetBearerCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(index = "0", paramLabel = "POST", description = "The post that has the bearer.")
  private String postName;

  @Parameters(index = "1", paramLabel = "NAME", description = "The bearer's name, such as radio.")
  private String name;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "HOST:PORT",
      description = "The post's UDP address on that bearer.")
  private @Nullable String address;

  @Option(names = "--link-kbps", paramLabel = "RATE", description = "The bearer's rate.")
  private @Nullable Integer linkKbps;

  @Option(
      names = "--network",
      paramLabel = "NAME",
      description = "Its network, if that does not route to the posts' other bearers.")
  private String network = "";

  @Option(names = "--remove", description = "Remove the bearer.")
  private boolean remove;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Map<String, Object> body = new HashMap<>(Map.of("post", postName, "name", name));
    if (remove && address == null && linkKbps == null) {
      body.put("remove", true);
    } else if (!remove && address != null && linkKbps != null) {
      body.putAll(Map.of("address", address, "link_kbps", linkKbps, "network", network));
    } else {
      throw new ConfigException("expected either HOST:PORT and --link-kbps, or --remove");
    }
    RosterClient.changeRoster(connection, connection.createAdminClient(), "set-bearer", body);
    return 0;
  }
}
