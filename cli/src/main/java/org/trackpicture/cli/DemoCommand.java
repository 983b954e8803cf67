package org.trackpicture.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.cluster.ClusterDescriptor;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.FileTrees;
import org.trackpicture.lab.cluster.Lab;
import org.trackpicture.lab.cluster.LabBuilds;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.load.LoadPost;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.server.config.TomlTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Start 5 posts on loopback with a synthetic feed, and print a console URL. Ctrl-C stops everything.")
final class DemoCommand implements Callable<Integer> {
  private static final int POST_COUNT = 5;
  private static final long FEED_SEED = 1;
  private static final double REPORTS_PER_TRACK_PER_SECOND = 1.0 / 3;
  private static final int MAX_TRACK_COUNT = 60_000;
  private static final int MIN_TRACK_COUNT = 100;
  private static final long POLL_INTERVAL_MILLIS = 50;

  /** Long enough to watch the takeover and to read its log in the console. */
  private static final Duration SILENCE_DURATION = Duration.ofSeconds(30);

  @Option(
      names = "--tracks",
      paramLabel = "N",
      defaultValue = "2000",
      description = "The number of tracks, 100 to 60000. Default: ${DEFAULT-VALUE}.")
  private int trackCount;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Keep the logs and data here. Default: a temporary directory that is deleted at exit.")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--federated",
      description = "Also start a second cluster, and exchange the air tracks with it.")
  private boolean isFederated;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (trackCount < MIN_TRACK_COUNT || trackCount > MAX_TRACK_COUNT) {
      throw new IllegalArgumentException(
          "--tracks " + trackCount + " is outside " + MIN_TRACK_COUNT + ".." + MAX_TRACK_COUNT);
    }
    Path directory =
        keptDirectory != null
            ? keptDirectory.toAbsolutePath()
            : Files.createTempDirectory("trackpicture-demo-");
    Path silenceFile = directory.resolve("silenced");
    LabSpec spec = LabSpec.createLoopback(POST_COUNT);
    System.out.println(
        "Starting " + (isFederated ? 2 : 1) * POST_COUNT + " posts in " + directory + " ...");
    Lab lab =
        Lab.startClusters(
            directory,
            spec,
            "demo_silence_file = " + TomlTable.formatValue(silenceFile.toString()) + "\n",
            LabBuilds.THIS_BUILD,
            isFederated ? 2 : 1);
    Thread labStopHook = lab.addStopHook();
    Files.deleteIfExists(silenceFile);

    ClusterDescriptor cluster = lab.getDescriptor();
    List<LoadPost> posts =
        spec.getPostNames().stream().map(name -> new LoadPost(name, false)).toList();
    DemoFeed feed =
        new DemoFeed(
            cluster,
            LoadSettings.create(
                FEED_SEED, posts, trackCount, trackCount * REPORTS_PER_TRACK_PER_SECOND));
    List<DemoFeed> feeds = new ArrayList<>(List.of(feed));
    if (isFederated) {
      lab.federateClusters(0, 1, Map.of("domain", "air"));
      feeds.add(
          new DemoFeed(
              lab.selectCluster(1).getDescriptor(),
              LoadSettings.create(
                  FEED_SEED + 1, posts, trackCount, trackCount * REPORTS_PER_TRACK_PER_SECOND)));
    }
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopDemo(feeds, lab, directory), "demo-stop"));
    Runtime.getRuntime().removeShutdownHook(labStopHook);
    String silencedPost = cluster.posts().get(0).name();
    System.out.printf("%nConsole: %s/#token=%s%n%n", cluster.posts().get(1).url(), cluster.token());
    if (isFederated) {
      ClusterDescriptor second = lab.selectCluster(1).getDescriptor();
      System.out.printf(
          "Second cluster's console: %s/#token=%s%n%n",
          second.posts().get(1).url(), second.token());
    }
    System.out.println("Status:  trackpicture status --cluster " + directory);
    System.out.println(
        "To watch a takeover, silence "
            + silencedPost
            + " from the console. Ctrl-C stops the demo.");

    boolean silenced = false;
    long silenceEndNanos = 0;
    while (true) {
      if (silenced && System.nanoTime() - silenceEndNanos >= 0) {
        Files.deleteIfExists(silenceFile);
      }
      if (Files.exists(silenceFile) != silenced) {
        silenced = !silenced;
        silenceEndNanos = System.nanoTime() + SILENCE_DURATION.toNanos();
        // Its sensors move to another post, as they would in the field.
        feed.setFirstPostAvoided(silenced);
        lab.applyFault(Fault.parse((silenced ? "pause " : "resume ") + silencedPost));
        System.out.println(
            silencedPost
                + (silenced
                    ? " is silent for "
                        + SILENCE_DURATION.toSeconds()
                        + " s; its standbys take over."
                    : " is back; it catches up and regains its home shards."));
      }
      feeds.forEach(DemoFeed::submitDueReports);
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private void stopDemo(List<DemoFeed> feeds, Lab lab, Path directory) {
    feeds.forEach(DemoFeed::ignoreFailures);
    try {
      lab.stopLab();
      if (keptDirectory == null) {
        FileTrees.deleteTree(directory);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
