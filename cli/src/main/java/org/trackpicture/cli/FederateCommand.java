package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.FederationFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "federate",
    description =
        "Exchange tracks with another cluster, or replace the filter and quota of that exchange. Without a filter option, nothing is exported.",
    footer = {
      "%nExample:",
      "  trackpicture admin federate bravo.toml --bbox 18,54,19,55 --domain air"
    })
final class FederateCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private FilterOptions filter;

  @Parameters(paramLabel = "FILE", description = "The other cluster's federation.toml.")
  private Path file;

  @Option(names = "--all", description = "Export every track whose markings are permitted.")
  private boolean exportsAll;

  @Option(
      names = "--marking",
      paramLabel = "TEXT",
      description = "Also export tracks with this marking. Repeat it for each.")
  private List<String> markings = new ArrayList<>();

  @Option(
      names = "--max-tracks",
      paramLabel = "N",
      description = "The limit of imported tracks and their tombstones. Default: ${DEFAULT-VALUE}.")
  private int maxTrackCount = Federate.Quota.DEFAULT.maxTrackCount();

  @Option(
      names = "--max-updates-per-second",
      paramLabel = "N",
      description = "The limit of imported updates. Default: ${DEFAULT-VALUE}.")
  private int maxUpdatesPerSecond = Federate.Quota.DEFAULT.maxUpdatesPerSecond();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Path localFile = RosterClient.getDirectory(connection).resolve(FederationFile.FILE_NAME);
    if (!Files.exists(localFile)) {
      throw new ConfigException(localFile + " does not exist; run `admin write-federation-file`");
    }
    FederationFile remote = FederationFile.loadFile(file);
    Map<String, Object> body = FederationFile.loadFile(localFile).createRequest(remote);
    Map<String, String> export = filter.getValuesByName();
    if (exportsAll && !export.isEmpty()) {
      throw new ConfigException("--all contradicts the filter options");
    }
    if (exportsAll || !export.isEmpty()) {
      body.put("export", export);
    } else if (!markings.isEmpty()) {
      throw new ConfigException("--marking needs --all or a filter option");
    }
    body.putAll(
        Map.of(
            "markings",
            markings,
            "max_tracks",
            maxTrackCount,
            "max_updates_per_second",
            maxUpdatesPerSecond));
    RosterClient.changeRoster(connection, connection.createAdminClient(), "federate", body);
    System.out.println(
        (body.containsKey("export") ? "The selected tracks are" : "Nothing is")
            + " exported to "
            + remote.name()
            + ". Tracks cross once its administrator has run this command with "
            + localFile
            + ".");
    return 0;
  }
}
