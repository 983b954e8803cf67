package org.trackpicture.server.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.PictureRecorder;
import org.trackpicture.server.fanout.Step;

/**
 * Passes what the post shows from the fan-out thread to the archive's, and divides it into
 * segments. When it is full, recording stops until the writer has caught up. Thread-safe.
 */
final class RecordingQueue implements PictureRecorder {
  static final long SEGMENT_MILLIS = 600_000;

  /** The capacity for a small picture: ten seconds of a brigade's load. */
  static final int MIN_CAPACITY_STEP_COUNT = 200_000;

  /** The steps that arrive while the writer encodes a segment's first picture must fit. */
  private static final int CAPACITY_STEPS_PER_TRACK = 3;

  /** A longer interval between cycles is a pause of the process or a step of cluster time. */
  private static final long MAX_CYCLE_MILLIS = 10_000;

  /**
   * A longer segment spends fewer bytes on its first picture, and makes reading a picture slower.
   */
  private static final long STEPS_PER_TRACK = 40;

  private static final int MIN_TRACK_COUNT = 10_000;

  /** The steps of {@code period}. A batch with a {@code picture} starts a segment with it. */
  record Batch(
      @Nullable List<TrackState> picture, ShownStates steps, Period period, boolean isPartial) {}

  private final List<Batch> closedBatches = new ArrayList<>();
  private @Nullable List<TrackState> picture;
  private ShownStates steps = new ShownStates();
  private boolean isRecording;
  private boolean isSegmentPartial;
  private boolean mayStart;
  private int queuedStepCount;
  private int trackCount;
  private long remainingStepCount;
  private long segmentSinceMillis;
  private long batchSinceMillis;
  private long lastMillis;

  @Override
  public synchronized void onSteps(List<Step> newSteps, long nowMillis) {
    if (queuedStepCount + newSteps.size()
        > Math.max(MIN_CAPACITY_STEP_COUNT, CAPACITY_STEPS_PER_TRACK * trackCount)) {
      stopRecording();
    }
    if (advanceTime(nowMillis)) {
      for (Step step : newSteps) {
        TrackState previous = step.previous();
        trackCount += previous == null ? 1 : 0;
        // No stream shows the tombstone of a track that is not live.
        if (!step.track().dropped() || (previous != null && !previous.dropped())) {
          steps.addState(step.track(), lastMillis);
        }
      }
      queuedStepCount += newSteps.size();
      remainingStepCount -= newSteps.size();
    }
  }

  @Override
  public synchronized void onCycleEnd(
      long nowMillis,
      boolean isRecovering,
      boolean isPartial,
      Supplier<List<TrackState>> liveTracks) {
    if (isRecovering) {
      stopRecording();
    }
    if (advanceTime(nowMillis)) {
      if (remainingStepCount > 0
          && lastMillis - segmentSinceMillis < SEGMENT_MILLIS
          && isPartial == isSegmentPartial) {
        return;
      }
      boolean hasWriterCaughtUp = closedBatches.isEmpty() && picture == null;
      stopRecording();
      mayStart = hasWriterCaughtUp;
    } else {
      lastMillis = nowMillis;
    }
    if (mayStart && !isRecovering) {
      picture = liveTracks.get();
      trackCount = picture.size();
      remainingStepCount = STEPS_PER_TRACK * Math.max(MIN_TRACK_COUNT, trackCount);
      isSegmentPartial = isPartial;
      segmentSinceMillis = lastMillis;
      batchSinceMillis = lastMillis;
      isRecording = true;
      mayStart = false;
    }
  }

  /** Returns everything up to the last cycle. */
  synchronized List<Batch> takeBatches() {
    if (isRecording && (picture != null || steps.getCount() > 0 || lastMillis > batchSinceMillis)) {
      closeBatch();
    }
    List<Batch> batches = List.copyOf(closedBatches);
    closedBatches.clear();
    queuedStepCount = 0;
    return batches;
  }

  /** Lets the next cycle start a segment, if none is open. */
  synchronized void allowStart() {
    mayStart = !isRecording;
  }

  /** Discards the steps that follow a failed write, since no reader could decode them. */
  synchronized void abortSegment() {
    stopRecording();
    mayStart = false;
    closedBatches.clear();
    queuedStepCount = 0;
  }

  /** Returns whether the next batch, if any, will start a segment. */
  synchronized boolean isIdle() {
    return !isRecording && closedBatches.isEmpty();
  }

  synchronized boolean isRecording() {
    return isRecording;
  }

  /** Returns whether recording continues. A small step back of cluster time is ignored. */
  private boolean advanceTime(long nowMillis) {
    if (Math.abs(nowMillis - lastMillis) > MAX_CYCLE_MILLIS) {
      stopRecording();
    }
    if (isRecording) {
      lastMillis = Math.max(lastMillis, nowMillis);
    }
    return isRecording;
  }

  private void stopRecording() {
    if (isRecording) {
      closeBatch();
      isRecording = false;
    }
  }

  private void closeBatch() {
    closedBatches.add(
        new Batch(picture, steps, new Period(batchSinceMillis, lastMillis), isSegmentPartial));
    picture = null;
    steps = new ShownStates();
    batchSinceMillis = lastMillis;
  }
}
