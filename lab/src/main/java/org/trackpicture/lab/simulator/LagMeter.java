package org.trackpicture.lab.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;

/**
 * Measures, per post, the time from the saving of an update until the post shows it or a successor.
 * An update counts as saved when the first post, its standby, shows it.
 */
final class LagMeter implements Invariant {
  private final Scheduler scheduler;
  private final List<Histogram> histograms;

  /** Per track, pairs of a version and its time of saving, in ascending order. */
  private final Map<String, LongArrayList> savesByTrackId = new HashMap<>();

  private long startMillis = Long.MAX_VALUE;
  private long endMillis = Long.MAX_VALUE;
  private long savedCount;

  LagMeter(Scheduler scheduler, int postCount) {
    this.scheduler = scheduler;
    histograms = Stream.generate(() -> new Histogram(3)).limit(postCount).toList();
  }

  /** Discards all samples, and measures the updates of the next {@code durationMillis}. */
  void startWindow(long durationMillis) {
    startMillis = scheduler.getMillis();
    endMillis = startMillis + durationMillis;
    savedCount = 0;
    histograms.forEach(Histogram::reset);
  }

  long getSavedCount() {
    return savedCount;
  }

  /** Makes each update that none of {@code machines} shows count from when one first does. */
  void restartUnshownUpdates(List<Machine> machines) {
    savesByTrackId.forEach(
        (trackId, saves) -> {
          long shownVersion =
              machines.stream()
                  .map(machine -> machine.getProcess().getPicture().get(trackId))
                  .mapToLong(track -> track == null ? 0 : track.version())
                  .max()
                  .orElse(0);
          while (!saves.isEmpty() && saves.getLong(saves.size() - 2) > shownVersion) {
            savedCount -= isInWindow(saves.removeAt(saves.size() - 1)) ? 1 : 0;
            saves.removeAt(saves.size() - 1);
          }
        });
  }

  /** Returns the lags of {@code machine}. An update that it still lacks counts with its age. */
  Histogram getLagMillis(Machine machine) {
    Histogram histogram = histograms.get(machine.postId).copy();
    Map<String, TrackState> picture = machine.getProcess().getPicture();
    savesByTrackId.forEach(
        (trackId, saves) -> recordLags(saves, picture.get(trackId), Long.MAX_VALUE, histogram));
    return histogram;
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    LongArrayList saves = savesByTrackId.computeIfAbsent(track.id(), unused -> new LongArrayList());
    if (saves.isEmpty() || saves.getLong(saves.size() - 2) < track.version()) {
      saves.addLong(track.version());
      saves.addLong(scheduler.getMillis());
      savedCount += isInWindow(scheduler.getMillis()) ? 1 : 0;
    }
    recordLags(saves, previous, track.version(), histograms.get(process.machine.postId));
  }

  private void recordLags(
      LongArrayList saves, @Nullable TrackState previous, long lastVersion, Histogram histogram) {
    long previousVersion = previous == null ? 0 : previous.version();
    for (int index = saves.size() - 2;
        index >= 0 && saves.getLong(index) > previousVersion;
        index -= 2) {
      long savedMillis = saves.getLong(index + 1);
      if (saves.getLong(index) <= lastVersion && isInWindow(savedMillis)) {
        histogram.recordValue(scheduler.getMillis() - savedMillis);
      }
    }
  }

  private boolean isInWindow(long timeMillis) {
    return timeMillis >= startMillis && timeMillis < endMillis;
  }
}
