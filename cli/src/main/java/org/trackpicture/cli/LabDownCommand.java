package org.trackpicture.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stops a lab. */
@Command(
    name = "down",
    description = "Remove every process and namespace of a lab. Logs and data stay in DIR.")
final class LabDownCommand implements Callable<Integer> {
  @Mixin LabDirectoryOption directoryOption;

  @Override
  public Integer call() throws IOException {
    directoryOption.openLab().stopLab();
    return 0;
  }
}
