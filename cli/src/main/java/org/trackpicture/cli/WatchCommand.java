package org.trackpicture.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.trackpicture.client.Filter;
import org.trackpicture.client.PictureSnapshot;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.client.TrackStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description =
        "Print the matching tracks, then their changes. If a post fails, continue at the next one.")
final class WatchCommand implements Callable<Integer> {
  private static final int NOT_CURRENT_EXIT_STATUS = 3;

  @Mixin private ConnectionOptions connection;
  @Mixin private FilterOptions filterOptions;

  @Option(names = "--no-priority", description = "Ask for no priority on an overloaded link.")
  private boolean noPriority;

  @Option(
      names = "--once",
      description =
          "Print the tracks and exit, with status 3 if the post's picture is not current.")
  private boolean once;

  @Option(names = "--json", description = "Print NDJSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TrackPictureClient client = connection.createClient();
    Filter filter = filterOptions.createFilter(!noPriority);
    WatchPrinter printer =
        new WatchPrinter(
            json,
            new PrintWriter(System.out, true, StandardCharsets.UTF_8),
            new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    int exitStatus = 0;
    try {
      if (once) {
        PictureSnapshot snapshot = client.readPicture(filter);
        exitStatus = snapshot.isCurrent() ? 0 : NOT_CURRENT_EXIT_STATUS;
        printer.printSnapshot(snapshot);
      } else {
        try (TrackStream stream = client.openStream(filter, printer)) {
          stream.awaitTermination();
        }
      }
    } catch (IOException | UncheckedIOException exception) {
      // A reader such as head closes the pipe when it has enough, which is not a failure.
      if (!System.out.checkError()) {
        throw exception;
      }
    }
    return exitStatus;
  }
}
