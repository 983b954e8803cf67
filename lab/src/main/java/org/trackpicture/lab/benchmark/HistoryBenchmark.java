package org.trackpicture.lab.benchmark;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.server.archive.ArchiveReader;
import org.trackpicture.server.archive.ArchiveSettings;
import org.trackpicture.server.archive.Period;
import org.trackpicture.server.archive.TrackArchive;
import org.trackpicture.server.fanout.PictureRecorder;
import org.trackpicture.server.fanout.Step;

/**
 * Records a synthetic load as fast as possible, and measures the track history's cost and reads.
 */
public final class HistoryBenchmark {
  private static final int CYCLE_MILLIS = 10;
  private static final int WRITE_INTERVAL_MILLIS = 1_000;
  private static final int READ_COUNT = 21;

  private final Precision precision;
  private final PrintWriter output;
  private final Map<String, TrackState> liveTracksById = new HashMap<>();

  public HistoryBenchmark(Precision precision, PrintWriter output) {
    this.precision = precision;
    this.output = output;
  }

  /** An hour of the brigade's load needs 300 MB in the directory for temporary files. */
  public void measureHistory(LoadSettings load, long durationMillis) throws IOException {
    Path directory = Files.createTempDirectory("trackpicture-history");
    ArchiveSettings settings = new ArchiveSettings(2 * durationMillis, Long.MAX_VALUE / 2, 0);
    try (TrackArchive archive = new TrackArchive(directory, settings, precision)) {
      recordLoad(archive, new SavedUpdateFeed(load, precision), durationMillis);
      measureReads(archive.createReader(durationMillis), durationMillis);
    } finally {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private void recordLoad(TrackArchive archive, SavedUpdateFeed feed, long durationMillis) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    PictureRecorder recorder = archive.getRecorder();
    List<Step> steps = new ArrayList<>();
    long updateCount = 0;
    long cpuNanos = 0;
    archive.runPeriodicWrite();
    for (long millis = 0; millis <= durationMillis; millis += CYCLE_MILLIS) {
      steps.clear();
      feed.deliverUpdates(millis, update -> steps.add(applyState(update.state())));
      updateCount += steps.size();
      long startNanos = threads.getCurrentThreadCpuTime();
      recorder.onSteps(steps, millis);
      recorder.onCycleEnd(millis, false, false, () -> List.copyOf(liveTracksById.values()));
      if (millis % WRITE_INTERVAL_MILLIS == 0) {
        archive.runPeriodicWrite();
      }
      cpuNanos += threads.getCurrentThreadCpuTime() - startNanos;
    }
    output.printf(
        Locale.ROOT,
        "history of %,d updates and %,d tracks: %.2f bytes per update, %.4f core%n",
        updateCount,
        liveTracksById.size(),
        (double) archive.getByteCount() / updateCount,
        cpuNanos / (durationMillis * 1e6));
  }

  private Step applyState(TrackState track) {
    TrackState previous =
        track.dropped() ? liveTracksById.remove(track.id()) : liveTracksById.put(track.id(), track);
    return new Step(0, track, previous == null ? 0 : previous.version(), previous);
  }

  private void measureReads(ArchiveReader reader, long durationMillis) {
    List<TrackState> tracks =
        liveTracksById.values().stream()
            .sorted(Comparator.comparingLong(TrackState::version).reversed())
            .limit(READ_COUNT)
            .toList();
    printTimes(
        "whole history of a frequent track",
        index -> {
          TrackState expected = tracks.get(index % tracks.size());
          List<TrackState> versions = new ArrayList<>();
          reader.readVersions(
              expected.id(),
              new Period(0, durationMillis),
              (step, shownAtMillis, isAfterGap) -> versions.add(step.track()));
          if (!versions.get(versions.size() - 1).equals(expected)) {
            throw new IllegalStateException("the history does not end with " + expected);
          }
        });
    printTimes(
        "picture at a time",
        index -> {
          long timeMillis = durationMillis * (index + 1) / READ_COUNT;
          if (!reader.readPicture(timeMillis, track -> {})) {
            throw new IllegalStateException("the history has no picture at " + timeMillis + " ms");
          }
        });
    List<TrackState> lastPicture = new ArrayList<>();
    reader.readPicture(durationMillis, lastPicture::add);
    if (lastPicture.size() != liveTracksById.size()
        || !lastPicture.stream().allMatch(track -> track.equals(liveTracksById.get(track.id())))) {
      throw new IllegalStateException("the picture at " + durationMillis + " ms is not the last");
    }
  }

  private void printTimes(String name, IntConsumer read) {
    long[] millis = new long[READ_COUNT];
    for (int index = 0; index < READ_COUNT; index++) {
      long startNanos = System.nanoTime();
      read.accept(index);
      millis[index] = (System.nanoTime() - startNanos) / 1_000_000;
    }
    long firstMillis = millis[0];
    Arrays.sort(millis);
    output.printf(
        Locale.ROOT,
        "%s: first %d ms, median %d ms, maximum %d ms%n",
        name,
        firstMillis,
        millis[READ_COUNT / 2],
        millis[READ_COUNT - 1]);
    output.flush();
  }
}
