package org.trackpicture.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.trackpicture.lab.benchmark.ApiBenchmark;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "benchmark-api",
    description =
        "Start 3 posts on loopback, and time reads, report input and 300 simultaneous snapshots.")
final class ApiBenchmarkCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A new directory for the lab.")
  Path directory = Path.of("");

  @Option(
      names = "--tracks",
      paramLabel = "N",
      description = "The number of tracks. Default: ${DEFAULT-VALUE}.")
  int trackCount = 60_000;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (trackCount < 1) {
      throw new LabException("--tracks " + trackCount + " must be positive");
    }
    Lab lab = Lab.startLab(directory, LabSpec.createLoopback(3));
    lab.addStopHook();
    new ApiBenchmark(lab, trackCount, new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .run();
    return 0;
  }
}
