package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.trackpicture.lab.cluster.Lab;
import picocli.CommandLine.Option;

/** Selects a lab that {@code lab up} has started. */
final class LabDirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The lab's directory.")
  Path directory = Path.of("");

  Lab openLab() throws IOException {
    return Lab.openLab(directory);
  }
}
