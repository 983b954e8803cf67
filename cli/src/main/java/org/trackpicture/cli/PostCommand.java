package org.trackpicture.cli;

import java.nio.file.Path;
import org.trackpicture.server.config.PostConfig;
import org.trackpicture.server.runtime.PostMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "post",
    description = "Run one post. SIGTERM or Ctrl-C hands off its roles and stops it.")
final class PostCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The post.toml of a bundle that init wrote.")
  private Path configFile;

  @Option(names = "--check", description = "Validate the configuration and exit.")
  private boolean checkOnly;

  @Override
  public void run() {
    if (checkOnly) {
      System.out.println(
          configFile + " is valid for post " + PostConfig.loadFile(configFile).getName());
    } else {
      PostMain.runPost(configFile);
    }
  }
}
