package org.trackpicture.lab.benchmark;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.benchmark.SavedUpdateFeed.SavedUpdate;
import org.trackpicture.lab.load.LoadSettings;

/**
 * A relay's stream: frames sweep the slots in order and carry each changed track's newest state.
 */
final class RelayStream {
  private static final int SNAPSHOT_FRAME_STATES = 500;

  private final SavedUpdateFeed feed;
  private final CodecMeter meter;
  private final TrackEncoder encoder;
  private final Map<String, SavedUpdate> newestById = new HashMap<>();
  private final Set<String> newIds = new LinkedHashSet<>();
  private long nowMillis;

  RelayStream(LoadSettings settings, Precision precision) {
    feed = new SavedUpdateFeed(settings, precision);
    meter = new CodecMeter(precision, true);
    encoder = meter.getEncoder(0);
  }

  void takeOverFirstPost() {
    feed.takeOverFirstPost();
  }

  /** Lets the load run for {@code millis} without sending a frame. */
  void advanceTime(long millis) {
    nowMillis += millis;
    feed.deliverUpdates(
        nowMillis,
        update -> {
          if (newestById.put(update.state().id(), update) == null) {
            newIds.add(update.state().id());
          }
        });
  }

  /** Sends the tracks that the receiver does not know, in order of shard and id. */
  CodecMeasurement sendSnapshot() {
    List<TrackState> states =
        newestById.values().stream()
            .filter(update -> newIds.contains(update.state().id()))
            .sorted(
                Comparator.comparingInt(SavedUpdate::shard)
                    .thenComparingInt(update -> update.state().id().length())
                    .thenComparing(update -> update.state().id()))
            .map(SavedUpdate::state)
            .toList();
    newIds.clear();
    for (int start = 0; start < states.size(); start += SNAPSHOT_FRAME_STATES) {
      List<TrackState> frame =
          states.subList(start, Math.min(states.size(), start + SNAPSHOT_FRAME_STATES));
      meter.sendFrame(0, frame, frame.size());
    }
    return meter.takeMeasurement();
  }

  /**
   * Runs sweeps of {@code sweepMillis} each. With {@code perTrack}, a state counts as one update.
   */
  CodecMeasurement sendSweeps(
      int sweepCount, int sweepMillis, int framesPerSweep, boolean perTrack) {
    for (int sweep = 0; sweep < sweepCount; sweep++) {
      long startMillis = nowMillis;
      int slotCount = encoder.getSlotCount();
      for (int frame = 0; frame < framesPerSweep; frame++) {
        advanceTime(startMillis + (long) sweepMillis * (frame + 1) / framesPerSweep - nowMillis);
        sendRange(
            (int) ((long) slotCount * frame / framesPerSweep),
            (int) ((long) slotCount * (frame + 1) / framesPerSweep),
            perTrack);
      }
    }
    return meter.takeMeasurement();
  }

  private void sendRange(int startSlot, int endSlot, boolean perTrack) {
    List<TrackState> frame = new ArrayList<>();
    long updateCount = newIds.size();
    for (int slot = startSlot; slot < endSlot; slot++) {
      TrackState sent = Objects.requireNonNull(encoder.getLastEncoded(slot));
      TrackState newest = getNewestState(sent.id());
      if (newest.version() > sent.version()) {
        frame.add(newest);
        updateCount += perTrack ? 1 : newest.version() - sent.version();
      }
    }
    newIds.forEach(id -> frame.add(getNewestState(id)));
    newIds.clear();
    meter.sendClockedFrame(frame, updateCount, UpdateSequencer.START_MILLIS + nowMillis);
  }

  private TrackState getNewestState(String id) {
    return Objects.requireNonNull(newestById.get(id)).state();
  }
}
