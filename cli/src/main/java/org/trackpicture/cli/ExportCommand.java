package org.trackpicture.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trackpicture.cli.feed.ProgressBar;
import org.trackpicture.client.Filter;
import org.trackpicture.client.TrackHistory;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.client.TrackVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "export",
    description =
        "Write the versions that a post showed in a period to a CSV, GeoJSON or KML file.")
final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private FilterOptions filterOptions;

  @Parameters(paramLabel = "FILE", description = "A new file that ends in .csv, .geojson or .kml.")
  private Path file;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "A time such as 2027-01-15T08:00Z, or an age such as 90s, 15m or 2h. The default is 1h.")
  private String since = "1h";

  @Option(names = "--until", paramLabel = "TIME", description = "As --since. The default is now.")
  private String until = "0s";

  @Option(names = "--track", paramLabel = "ID", description = "Only this track.")
  private @Nullable String trackId;

  private long versionCount;
  private long firstShownAtMillis;
  private long printedAtNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    ExportFormat format = selectFormat();
    if (Files.exists(file)) {
      throw new ParameterException(spec.commandLine(), "FILE " + file + " already exists");
    }
    TrackPictureClient client = connection.createClient();
    long nowMillis = client.getStatus().path("time").asLong();
    long sinceMillis = parseTime("--since", since, nowMillis);
    long untilMillis = Math.min(nowMillis, parseTime("--until", until, nowMillis));
    if (sinceMillis > untilMillis) {
      throw new ParameterException(
          spec.commandLine(),
          "--since %s is after the period's end, %s"
              .formatted(Instant.ofEpochMilli(sinceMillis), Instant.ofEpochMilli(untilMillis)));
    }
    for (TrackHistory.Gap gap : writeFile(client.getHistory(), format, sinceMillis, untilMillis)) {
      System.err.printf(
          "The post has no history from %s to %s. Another post may have it.%n",
          Instant.ofEpochMilli(gap.since()), Instant.ofEpochMilli(gap.until()));
    }
    System.out.printf(Locale.ROOT, "Wrote %,d versions to %s%n", versionCount, file);
    return 0;
  }

  /** The file gets its name only when it is complete. */
  private List<TrackHistory.Gap> writeFile(
      TrackHistory history, ExportFormat format, long sinceMillis, long untilMillis)
      throws IOException {
    Path partialFile = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    partialFile.toFile().deleteOnExit();
    Filter filter = filterOptions.createFilter(false);
    List<TrackHistory.Gap> gaps;
    try (Writer writer = Files.newBufferedWriter(partialFile, StandardOpenOption.CREATE_NEW)) {
      writer.write(format.getStart());
      TrackHistory.VersionHandler handler =
          version -> {
            writer.write(format.formatVersion(version, versionCount == 0));
            countVersion(version, untilMillis);
          };
      gaps =
          trackId == null
              ? history.readVersions(filter, sinceMillis, untilMillis, handler)
              : history.readTrackVersions(trackId, filter, sinceMillis, untilMillis, handler);
      writer.write(format.getEnd());
    } finally {
      ProgressBar.eraseProgress();
    }
    Files.move(partialFile, file);
    return gaps;
  }

  private void countVersion(TrackVersion version, long untilMillis) {
    if (versionCount++ == 0 || version.shownAt() < firstShownAtMillis) {
      firstShownAtMillis = version.shownAt();
    }
    long nowNanos = System.nanoTime();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - printedAtNanos) >= ProgressBar.INTERVAL_MILLIS) {
      printedAtNanos = nowNanos;
      ProgressBar.printProgress(
          (version.shownAt() - firstShownAtMillis) / (untilMillis - firstShownAtMillis + 1.0),
          versionCount,
          "versions");
    }
  }

  private ExportFormat selectFormat() {
    for (ExportFormat format : ExportFormat.values()) {
      if (file.toString().toUpperCase(Locale.ROOT).endsWith("." + format.name())) {
        return format;
      }
    }
    throw new ParameterException(
        spec.commandLine(), "FILE " + file + " does not end in .csv, .geojson or .kml");
  }

  private long parseTime(String optionName, String text, long nowMillis) {
    try {
      return Math.max(
          0,
          text.matches("[0-9]{1,9}[smh]")
              ? nowMillis - Duration.parse("PT" + text).toMillis()
              : OffsetDateTime.parse(text).toInstant().toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException exception) {
      throw new ParameterException(
          spec.commandLine(),
          "%s %s is neither a time with a zone, such as 2027-01-15T08:00Z, nor an age, such as 15m"
              .formatted(optionName, text),
          exception);
    }
  }
}
