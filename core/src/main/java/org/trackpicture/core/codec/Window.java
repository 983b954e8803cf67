package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitMagnitude;

/**
 * The observation times that the current frame can hold for the selected track: those that have
 * reached the sender since its slot was last examined. They are ticks since its last observation.
 */
final class Window {
  static final int VARIABLE_COUNT = 1;

  /**
   * The lag of the track minus that of its class, as when its reports take one hop more or less.
   */
  private static final int LAG_OFFSET = TrackVariables.WINDOW_VARIABLES;

  private final StreamState stream;
  private final TrackVariables track;
  private final LagModel lagModel = new LagModel();
  private int lagClass;
  private int start;
  private int end;

  Window(StreamState stream) {
    this.stream = stream;
    track = stream.variables;
  }

  /** Returns the frame time, in ticks, at which the last observation reached the sender. */
  int getArrivalTime(int slot) {
    return (int) stream.dictionary.getTime(slot) * Ticks.PER_UNIT
        + lagModel.getLag(stream.dictionary.getLagClass(slot))
        + track.getVariable(LAG_OFFSET);
  }

  void computeWindow(int slot) {
    int now = stream.getFrameTicks();
    int width = stream.dense ? Ticks.limitSpan(now - stream.schedules.getExaminedTime(slot)) : 0;
    lagClass = stream.dictionary.getLagClass(slot);
    end = Ticks.limitSpan(now - getArrivalTime(slot));
    start = Math.max(0, end - width);
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  int getCentre() {
    return (start + end) >> 1;
  }

  int getWidth() {
    return end - start;
  }

  /** Learns that the observation was {@code error} ticks older than the window implied. */
  void learnLag(int error) {
    // A wide window says little about the lag. An error beyond the window is a late report.
    if (getWidth() > 3 * stream.ticks.perSecond / 2) {
      return;
    }
    int decisecond = stream.ticks.perDecisecond;
    int limitedError = limitMagnitude(error, getWidth() / 2 + 2 * decisecond);
    int offset = track.getVariable(LAG_OFFSET);
    if (Math.abs(offset) < decisecond) {
      lagModel.addError(lagClass, limitedError);
    }
    // An offset starts only with an observation outside the window, so most tracks have no noise.
    int excess = error - limitMagnitude(error, getWidth() / 2);
    int correction = 2 * Math.abs(offset) > decisecond ? limitedError / 8 : 0;
    track.setVariable(LAG_OFFSET, offset + limitMagnitude(excess, decisecond) + correction);
  }
}
