package org.trackpicture.cli.feed;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.server.report.SensorReport;

/** Finds the files of a replay that are parts of one recording: those with a track in common. */
final class Recordings {
  private final Map<String, Integer> fileIndexesByTrackId = new HashMap<>();
  private final int[] recordingIndexes;

  /** Ends the reading of a file whose sample is complete. */
  static final class SampleCompleteException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  Recordings(int fileCount) {
    recordingIndexes = IntStream.range(0, fileCount).toArray();
  }

  /** Returns the sink for the first {@code sampleCount} reports of a file. */
  FileSink createSampler(int fileIndex, String idPrefix, int sampleCount) {
    return new FileSink() {
      private int reportCount;

      @Override
      public void onReport(SensorReport report, boolean isDated) {
        addTrack(fileIndex, idPrefix + report.trackId());
        if (++reportCount == sampleCount) {
          throw new SampleCompleteException();
        }
      }

      @Override
      public void onRecord(SensorReport report, long recordedAtMillis) {
        onReport(report, true);
      }

      @Override
      public void onIgnoredNames(List<String> names) {}

      @Override
      public void onName(String trackId, String label) {}

      @Override
      public void onDelete(String trackId, long timeMillis, boolean drops) {}

      @Override
      public void onCancellation(
          String trackId, @Nullable AlertKind kind, long timeMillis, boolean isDated) {}

      @Override
      public void onInvalid(String detail) {}

      @Override
      public void onEvent(String event) {}
    };
  }

  /** Returns each file's clock, which the files of one recording share. */
  List<ReplayClock> createClocks(double speed) {
    List<Integer> indexes = Arrays.stream(recordingIndexes).boxed().toList();
    Map<Integer, ReplayClock> clocks = new HashMap<>();
    return indexes.stream()
        .map(
            index ->
                clocks.computeIfAbsent(
                    index, unused -> new ReplayClock(speed, Collections.frequency(indexes, index))))
        .toList();
  }

  private void addTrack(int fileIndex, String trackId) {
    int keptIndex =
        recordingIndexes[fileIndexesByTrackId.computeIfAbsent(trackId, unused -> fileIndex)];
    int mergedIndex = recordingIndexes[fileIndex];
    if (keptIndex != mergedIndex) {
      Arrays.setAll(
          recordingIndexes,
          index -> recordingIndexes[index] == mergedIndex ? keptIndex : recordingIndexes[index]);
    }
  }
}
