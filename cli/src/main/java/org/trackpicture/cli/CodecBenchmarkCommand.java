package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.benchmark.CodecBenchmark;
import org.trackpicture.lab.benchmark.HistoryBenchmark;
import org.trackpicture.lab.load.LoadMix;
import org.trackpicture.lab.load.LoadSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Measures the track codec on recorded reports or on the brigade load. */
@Command(
    name = "benchmark-codec",
    description =
        "Print the codec's bits and nanoseconds per update, for CSV files or for the brigade load.",
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
final class CodecBenchmarkCommand implements Callable<Integer> {
  private enum Case {
    DOMAINS,
    SATELLITE,
    RELAY,
    DIVISION,
    HISTORY,
    FIELD,
    FIELD_NO_ACCURACY
  }

  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "CSV",
      description =
          "Reports in time order, as .csv or .csv.gz, with the columns observed_ms, track_id, domain, lat, lon, alt_m, speed_mps and course_deg. Without files, the brigade load is measured.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--precision",
      split = ",",
      defaultValue = "standard,fine",
      description = "Precisions to measure.")
  private List<Precision> precisions;

  @Option(
      names = "--case",
      split = ",",
      defaultValue = "domains,satellite,relay",
      description =
          "Streams of the synthetic load to measure: domains, satellite, relay, division for the shard logs of 600,000 tracks, history for an hour of the track history, or field and field_no_accuracy for the shard logs and the relay of that load.")
  private List<Case> cases;

  @Option(names = "--seed", description = "Seed of the load.")
  private long seed = 1;

  @Option(names = "--scale", description = "Factor on the load's tracks and rate.")
  private double scale = 1;

  @Option(
      names = "--radar-noise",
      paramLabel = "METRES",
      description = "Extra position noise on each axis, except in a field load.")
  private double radarNoiseMetres;

  @Option(names = "--sweep-ms", description = "Time in which the relay's frames cover all tracks.")
  private int sweepMillis = 1000;

  @Option(names = "--frames-per-sweep", description = "Frames in one sweep of the relay.")
  private int framesPerSweep = 20;

  @Override
  public Integer call() throws IOException {
    if (sweepMillis < 1
        || sweepMillis > 60_000
        || framesPerSweep < 1
        || framesPerSweep > sweepMillis) {
      throw new ParameterException(
          spec.commandLine(),
          "--sweep-ms "
              + sweepMillis
              + " must be in 1..60000, and --frames-per-sweep "
              + framesPerSweep
              + " from 1 to that value");
    }
    for (Precision precision : precisions) {
      CodecBenchmark benchmark = new CodecBenchmark(precision, spec.commandLine().getOut());
      benchmark.printHeader();
      for (Path file : files) {
        benchmark.measureFile(file);
      }
      if (files.isEmpty()) {
        for (Case benchmarkCase : cases) {
          measureCase(benchmark, benchmarkCase, precision);
        }
      }
    }
    return 0;
  }

  private void measureCase(CodecBenchmark benchmark, Case benchmarkCase, Precision precision)
      throws IOException {
    LoadSettings load =
        (switch (benchmarkCase) {
              case DOMAINS, SATELLITE, RELAY, HISTORY ->
                  LoadSettings.createBrigade(seed).withRadarNoise(radarNoiseMetres);
              case DIVISION -> LoadSettings.createDivision(seed).withRadarNoise(radarNoiseMetres);
              case FIELD -> LoadSettings.createField(seed, LoadMix.FIELD);
              case FIELD_NO_ACCURACY -> LoadSettings.createField(seed, LoadMix.FIELD_NO_ACCURACY);
            })
            .scaleBy(scale);
    switch (benchmarkCase) {
      case DOMAINS -> benchmark.measureDomains(load);
      case SATELLITE, DIVISION -> benchmark.measureSatelliteStreams(load);
      case FIELD, FIELD_NO_ACCURACY -> {
        benchmark.measureSatelliteStreams(load);
        benchmark.measureRelay(load, sweepMillis, framesPerSweep);
      }
      case HISTORY ->
          new HistoryBenchmark(precision, spec.commandLine().getOut())
              .measureHistory(load, TimeUnit.HOURS.toMillis(1));
      case RELAY -> benchmark.measureRelay(load, sweepMillis, framesPerSweep);
    }
  }
}
