package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.ClusterDescriptor;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.scenario.Scenario;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a lab and leaves it running. */
@Command(
    name = "up",
    description =
        "Start every post as its own process, wait until all are ready, and write DIR/cluster.json.")
final class LabUpCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the lab's state, logs and data.")
  Path directory = Path.of("");

  @Mixin LabBuildOption buildOption;

  @ArgGroup(multiplicity = "1")
  Posts posts = new Posts();

  /** The two ways to name the posts. */
  static final class Posts {
    @Option(
        names = "--posts",
        paramLabel = "N",
        description = "Start N posts on loopback. Needs no root.")
    int count;

    @Option(
        names = "--scenario",
        paramLabel = "FILE",
        description = "Start the scenario's posts. Links need root.")
    @Nullable Path scenarioFile;
  }

  @Override
  public Integer call() throws IOException {
    LabSpec spec =
        posts.scenarioFile == null
            ? LabSpec.createLoopback(posts.count)
            : Scenario.loadFile(posts.scenarioFile).lab();
    for (ClusterDescriptor.Post post :
        Lab.startLab(directory, spec, "", buildOption.openBuilds()).getDescriptor().posts()) {
      System.out.printf("%-10s %s%n", post.name(), post.url());
    }
    System.out.println("The token is in " + directory.resolve(ClusterDescriptor.FILE_NAME));
    return 0;
  }
}
