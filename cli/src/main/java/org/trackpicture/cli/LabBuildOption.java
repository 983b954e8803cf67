package org.trackpicture.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.OtherBuild;
import picocli.CommandLine.Option;

/** Selects the builds whose posts a lab runs. */
final class LabBuildOption {
  @Option(
      names = "--post-build",
      paramLabel = "DIR",
      description = "Run the posts of the unpacked archive in DIR instead of this build's.")
  private @Nullable Path directory;

  @Option(
      names = "--next-build",
      paramLabel = "DIR",
      description = "The unpacked archive that upgrade-restart starts (default: this build).")
  private @Nullable Path nextDirectory;

  LabBuilds openBuilds() {
    return new LabBuilds(openBuild(directory), openBuild(nextDirectory));
  }

  private static @Nullable OtherBuild openBuild(@Nullable Path directory) {
    return directory == null ? null : OtherBuild.openBuild(directory);
  }
}
