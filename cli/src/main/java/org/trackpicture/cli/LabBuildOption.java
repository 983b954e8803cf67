package org.trackpicture.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.OtherBuild;
import picocli.CommandLine.Option;

/** Selects the build whose posts a lab runs. */
final class LabBuildOption {
  @Option(
      names = "--post-build",
      paramLabel = "DIR",
      description = "Run the posts of the unpacked archive in DIR instead of this build's.")
  private @Nullable Path directory;

  @Nullable OtherBuild openBuild() {
    return directory == null ? null : OtherBuild.openBuild(directory);
  }
}
