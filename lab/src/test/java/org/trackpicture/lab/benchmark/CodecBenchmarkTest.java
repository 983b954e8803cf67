package org.trackpicture.lab.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.load.LoadSettings;

class CodecBenchmarkTest {
  private static final LoadSettings LOAD = LoadSettings.createBrigade(7).scaleBy(0.1);
  private static final String HEADER =
      "observed_ms,track_id,domain,lat,lon,alt_m,speed_mps,course_deg\n";

  private final StringWriter output = new StringWriter();
  private final CodecBenchmark benchmark =
      new CodecBenchmark(Precision.STANDARD, new PrintWriter(output));

  /**
   * The bounds are the fewest bits measured for the recorded reports; see journal/codec-tables.md.
   */
  @ParameterizedTest
  @CsvSource({"AIR,11.74", "LAND,10.27", "SEA,9.86"})
  void syntheticReportsCostNoFewerBitsThanRecordedOnes(Domain domain, double recordedBits) {
    assertThat(benchmark.measureDomain(LOAD, domain).getBitsPerUpdate())
        .isBetween(recordedBits, recordedBits + 0.6);
  }

  @Test
  void relaySweepFitsTheRadioBudget() {
    RelayStream relay = new RelayStream(LOAD, Precision.STANDARD);
    relay.advanceTime(20_000);
    assertThat(relay.sendSnapshot().getPayloadBitsPerUpdate()).isLessThan(80);
    relay.sendSweeps(30, 1000, 2, false);
    relay.takeOverFirstPost();
    CodecMeasurement sweeps = relay.sendSweeps(30, 1000, 2, false);
    assertThat(sweeps.getPayloadBitsPerUpdate()).isLessThan(11);
    assertThat(sweeps.getCompactedFraction()).isBetween(0.15, 0.3);
    relay.advanceTime(600_000);
    assertThat(relay.sendSweeps(1, 15_000, 30, true).getPayloadBitsPerUpdate()).isLessThan(65);
  }

  @Test
  void fileMeasurementSkipsSupersededRows(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("a.csv"),
            HEADER + "1000,1,sea,55,11,,4,90\n1000,1,sea,55,11,,4,90\n9000,1,sea,55,11.001,,,\n");
    benchmark.measureFile(file);
    assertThat(output.toString()).containsPattern("^a.csv +2 ");
  }

  @Test
  void invalidRowIsNamed(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("a.csv"), HEADER + "1000,1,sea,,11,,4,90\n");
    assertThatIOException()
        .isThrownBy(() -> benchmark.measureFile(file))
        .withMessageContaining("a.csv: line 2: lat");
  }
}
