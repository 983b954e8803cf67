package org.trackpicture.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Selects where a run of a scenario writes its files. */
final class LabOutputOption {
  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the history, result.json and report.html.")
  Path directory = Path.of("");
}
