package org.trackpicture.lab.benchmark;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.lab.load.LoadReport;

/** One stream that carries every update, in one frame per second of submit time. */
final class EveryUpdateStream {
  private static final int MAX_EMPTY_FRAMES = 60;

  private final UpdateSequencer sequencer;
  private final CodecMeter meter;
  private final List<TrackState> frame = new ArrayList<>();
  private long frameSecond;

  EveryUpdateStream(Precision precision) {
    sequencer = new UpdateSequencer(precision);
    meter = new CodecMeter(precision, true);
  }

  void addReport(LoadReport report) {
    long second = report.submitMillis() / 1000;
    while (frameSecond < second) {
      sendFrame();
      frameSecond = second - frameSecond > MAX_EMPTY_FRAMES ? second : frameSecond + 1;
    }
    TrackState state = sequencer.sequenceReport(report, 1, 0);
    if (state != null) {
      frame.add(state);
    }
  }

  /** Returns the costs since the previous call. */
  CodecMeasurement takeMeasurement() {
    sendFrame();
    return meter.takeMeasurement();
  }

  private void sendFrame() {
    meter.sendClockedFrame(
        frame, frame.size(), UpdateSequencer.START_MILLIS + 1000 * frameSecond + 999);
    frame.clear();
  }
}
