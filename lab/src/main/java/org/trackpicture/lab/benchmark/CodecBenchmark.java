package org.trackpicture.lab.benchmark;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.load.LoadReport;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.ReportGenerator;

/** Prints the codec's bits and nanoseconds per update, for recorded and for synthetic reports. */
public final class CodecBenchmark {
  private static final int WARM_UP_SECONDS = 60;
  private static final int MEASURED_SECONDS = 60;
  private static final int SATELLITE_WARM_UP_SECONDS = 15;
  private static final int SATELLITE_MEASURED_SECONDS = 10;
  private static final int SATELLITE_FRAME_MILLIS = 50;
  private static final int OUTAGE_MILLIS = 600_000;

  private final Precision precision;
  private final PrintWriter output;

  public CodecBenchmark(Precision precision, PrintWriter output) {
    this.precision = precision;
    this.output = output;
  }

  public void printHeader() {
    output.println("precision " + precision.name().toLowerCase(Locale.ROOT));
    output.println(CodecMeasurement.HEADER);
  }

  /** Measures every update of the CSV {@code file}, from an untrained model. */
  public void measureFile(Path file) throws IOException {
    EveryUpdateStream stream = new EveryUpdateStream(precision);
    RecordedReports.readReports(file, stream::addReport);
    printRow(String.valueOf(file.getFileName()), stream.takeMeasurement());
  }

  /**
   * Measures every update of each domain of {@code load} after a warm-up, for comparison with
   * files.
   */
  public void measureDomains(LoadSettings load) {
    for (Domain domain : List.of(Domain.AIR, Domain.LAND, Domain.SEA)) {
      printRow("synthetic " + domain.name().toLowerCase(Locale.ROOT), measureDomain(load, domain));
    }
  }

  CodecMeasurement measureDomain(LoadSettings load, Domain domain) {
    ReportGenerator generator = new ReportGenerator(load);
    EveryUpdateStream stream = new EveryUpdateStream(precision);
    addReports(generator, domain, WARM_UP_SECONDS, stream);
    stream.takeMeasurement();
    addReports(generator, domain, WARM_UP_SECONDS + MEASURED_SECONDS, stream);
    return stream.takeMeasurement();
  }

  /** Measures the small frames of the shards' logs, in which a satellite post gets every update. */
  public void measureSatelliteStreams(LoadSettings load) {

    SavedUpdateFeed feed = new SavedUpdateFeed(load, precision);
    CodecMeter meter = new CodecMeter(precision, false);
    for (long millis = SATELLITE_FRAME_MILLIS;
        millis <= 1000L * (SATELLITE_WARM_UP_SECONDS + SATELLITE_MEASURED_SECONDS);
        millis += SATELLITE_FRAME_MILLIS) {
      Map<Integer, List<TrackState>> frames = new TreeMap<>();
      feed.deliverUpdates(
          millis,
          update ->
              frames
                  .computeIfAbsent(update.shard(), index -> new ArrayList<>())
                  .add(update.state()));
      frames.forEach((index, frame) -> meter.sendFrame(index, frame, frame.size()));
      if (millis == 1000L * SATELLITE_WARM_UP_SECONDS) {
        meter.takeMeasurement();
      }
    }
    printRow("shard logs", meter.takeMeasurement());
  }

  /** Measures a relay's stream from its snapshot to a catch-up after an outage of 10 minutes. */
  public void measureRelay(LoadSettings load, int sweepMillis, int framesPerSweep) {
    RelayStream relay = new RelayStream(load, precision);
    relay.advanceTime(20_000);
    printRow("relay snapshot", relay.sendSnapshot());
    int sweepsPerTenSeconds = Math.max(1, 10_000 / sweepMillis);
    printRow(
        "relay first 20 s",
        relay.sendSweeps(2 * sweepsPerTenSeconds, sweepMillis, framesPerSweep, false));
    printRow(
        "relay next 40 s",
        relay.sendSweeps(4 * sweepsPerTenSeconds, sweepMillis, framesPerSweep, false));
    printRow(
        "relay steady",
        relay.sendSweeps(4 * sweepsPerTenSeconds, sweepMillis, framesPerSweep, false));
    relay.takeOverFirstPost();
    printRow(
        "relay 10 s after takeover",
        relay.sendSweeps(sweepsPerTenSeconds, sweepMillis, framesPerSweep, false));
    relay.advanceTime(OUTAGE_MILLIS);
    printRow("relay catch-up, per track", relay.sendSweeps(1, 15_000, 15 * framesPerSweep, true));
  }

  private static void addReports(
      ReportGenerator generator, Domain domain, int endSeconds, EveryUpdateStream stream) {
    while (generator.peekSubmitMillis() < 1000L * endSeconds) {
      LoadReport report = generator.next();
      if (report.domain() == domain) {
        stream.addReport(report);
      }
    }
  }

  private void printRow(String name, CodecMeasurement measurement) {
    output.println(measurement.formatRow(name));
    output.flush();
  }
}
