package org.trackpicture.cli;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.cli.feed.FeedFileReader;
import org.trackpicture.cli.feed.FeedFormat;
import org.trackpicture.cli.feed.FeedRun;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.lab.load.LoadPost;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.server.feed.RadarSite;
import org.trackpicture.server.report.ColumnMapping;
import org.trackpicture.server.report.TimeParser;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "feed",
    description =
        "Submit CSV, JSON, CoT, SBS, AIS or ASTERIX files, or synthetic reports. Exits with 1 unless every report is saved or superseded.")
final class FeedCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(
      paramLabel = "FILE",
      description = "Input files, plain, .gz or .zip; - is standard input.")
  private List<Path> files = List.of();

  @Option(
      names = "--replay",
      description =
          "Shift each recording to the present, and submit its reports at their recorded pace. Files with a track in common are one recording.")
  private boolean replay;

  @Option(
      names = "--speed",
      paramLabel = "FACTOR",
      description = "Replay this many times as fast. Implies --replay.")
  private @Nullable Double speed;

  @Option(
      names = "--id-prefix",
      paramLabel = "TEXT",
      description = "Put this before every track id; {file} stands for the file's base name.")
  private String idPrefix = "";

  @Option(
      names = "--format",
      description = "${COMPLETION-CANDIDATES}. Default: detected from the content.")
  private @Nullable FeedFormat format;

  @Option(
      names = "--columns",
      paramLabel = "COLUMN=FIELD,...",
      description =
          "Read CSV columns or JSON keys as report fields, such as 'Zeit=time_s,Spd=speed_kt,notes=ignore'.")
  private List<String> columns = List.of();

  @Option(
      names = "--radar",
      paramLabel = "SAC:SIC=LAT,LON,HEIGHT_M",
      description = "The position of an ASTERIX radar that does not state its own.")
  private List<String> radars = List.of();

  @Option(names = "--charset", description = "The files' encoding. Default: UTF-8.")
  private Charset charset = StandardCharsets.UTF_8;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times that name none, such as UTC or Europe/Warsaw.")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--date-order",
      description = "${COMPLETION-CANDIDATES}, for dates such as 01/02/2027.")
  private TimeParser.@Nullable DateOrder dateOrder;

  @Option(
      names = "--retry-seconds",
      paramLabel = "N",
      description =
          "How long to retry a report that has no reachable owner or an unknown result. Default: ${DEFAULT-VALUE}.")
  private int retrySeconds = 30;

  @Option(names = "--synthetic", description = "Generate reports instead of reading files.")
  private boolean synthetic;

  @Option(
      names = "--tracks",
      paramLabel = "N",
      description = "Synthetic tracks. Default: ${DEFAULT-VALUE}.")
  private int trackCount = 3_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Synthetic reports per second. Default: a third of --tracks.")
  private @Nullable Double reportsPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Duration of the synthetic load. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 60;

  @Option(names = "--seed", description = "Seed of the synthetic load. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (synthetic != files.isEmpty()) {
      throw new IllegalArgumentException("give either input files or --synthetic");
    }
    if (speed != null && !(speed > 0)) {
      throw new IllegalArgumentException("--speed " + speed + " must be above 0");
    }
    for (Path file : files) {
      if (!file.toString().equals("-") && (!Files.isReadable(file) || Files.isDirectory(file))) {
        throw new IOException(file + " is not a readable file");
      }
    }
    FeedFileReader reader =
        new FeedFileReader(
            format,
            charset,
            new TimeParser(timeZone, dateOrder),
            ColumnMapping.parseText(String.join(",", columns)),
            RadarSite.parseTable(radars));
    TrackPictureClient client = connection.createClient();
    LoadSettings load = synthetic ? createLoad(client) : null;
    FeedRun run = new FeedRun(client, retrySeconds * 1000L);
    boolean succeeded =
        load != null
            ? run.submitSyntheticLoad(load, durationSeconds * 1000L)
            : run.submitFiles(files, reader, idPrefix, speed != null ? speed : replay ? 1 : 0);
    return succeeded ? 0 : 1;
  }

  /** The load is that of the connected post's own sensors. */
  private LoadSettings createLoad(TrackPictureClient client) throws IOException {
    LoadPost post = new LoadPost(client.getStatus().path("post").asText(), false);
    return LoadSettings.create(
        seed,
        List.of(post),
        trackCount,
        reportsPerSecond != null ? reportsPerSecond : trackCount / 3.0);
  }
}
