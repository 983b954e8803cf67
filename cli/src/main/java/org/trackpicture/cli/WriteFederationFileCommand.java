package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.FederationFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "write-federation-file",
    description =
        "Replace the public federation.toml that init wrote. It takes effect when both administrators run `admin federate`.")
final class WriteFederationFileCommand implements Callable<Integer> {
  @Mixin private AuthorityOptions authority;

  @Parameters(
      paramLabel = "NAME",
      description = "This cluster's name, which prefixes its ids in other clusters.")
  private String name;

  @Option(
      names = "--gateway",
      paramLabel = "POST",
      description = "A gateway. Repeat it for each. Default: the two posts with the fastest links.")
  private List<String> gatewayNames = new ArrayList<>();

  @Option(
      names = "--global-prefix",
      paramLabel = "TEXT",
      description = "Ids that start with TEXT mean the same object in every cluster.")
  private List<String> globalPrefixes = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Path directory = authority.getDirectory();
    ClusterFile cluster = ClusterFile.loadFile(directory.resolve(ClusterFile.FILE_NAME));
    System.out.println(
        "Wrote "
            + FederationFile.create(cluster, name, gatewayNames, globalPrefixes)
                .writeFile(directory));
    return 0;
  }
}
