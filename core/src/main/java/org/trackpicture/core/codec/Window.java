package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.limitMagnitude;

/**
 * The observation times that the current frame can hold for the selected track: those that have
 * reached the sender since its slot was last examined. They are ticks since its last observation.
 */
final class Window {
  static final int VARIABLE_COUNT = 2;

  /**
   * The lag of the track minus that of its class, as when its reports take one hop more or less.
   */
  private static final int LAG_OFFSET = TrackVariables.WINDOW_VARIABLES;

  /** See {@link SensorModel#hashOrigin}. It is 0 until its first use. */
  private static final int ORIGIN_HASH = LAG_OFFSET + 1;

  /** From this regularity, the period errs by more than a tenth of a second. */
  private static final int MIN_IRREGULAR_CLASS = 5;

  private final StreamState stream;
  private final SensorModel sensorModel;
  private final PeriodModel periodModel;
  private final TrackVariables track;
  private final LagModel lagModel = new LagModel();
  private int lagClass;
  private int sensorLag;

  /** Whether the period tells in which tenth of a second the next observation is. */
  private boolean hasPhase;

  private long lastTime;
  private int start;
  private int end;

  Window(StreamState stream, PeriodModel periodModel) {
    sensorModel = new SensorModel(stream);
    this.periodModel = periodModel;
    this.stream = stream;
    stream.learnedStates.add(lagModel);
    track = stream.variables;
  }

  /**
   * Returns the expected time from the next observation of {@code slot} until the sender has it.
   */
  int computeLag(int slot) {
    if (track.getVariable(ORIGIN_HASH) == 0) {
      track.setVariable(ORIGIN_HASH, sensorModel.hashOrigin(slot));
    }
    int period = periodModel.getPeriod();
    sensorModel.selectSensor(
        track.getVariable(ORIGIN_HASH),
        AccuracyCoder.hasAlternate(track) ? -1 : Quantizers.toHalfOctave(period));
    lastTime = stream.dictionary.getTime(slot) * Ticks.PER_UNIT;
    lagClass = stream.dictionary.getLagClass(slot);
    hasPhase =
        !periodModel.isHeld() && periodModel.getRegularity() < MIN_IRREGULAR_CLASS && period > 0;
    sensorLag = hasPhase ? sensorModel.getLag(lastTime + periodModel.getPhase() + period) : 0;
    return lagModel.getLag(lagClass) + sensorLag + track.getVariable(LAG_OFFSET);
  }

  /** Returns how uncertain the last result of {@link #computeLag} is. */
  int getLagErrorClass() {
    return sensorModel.getErrorClass();
  }

  void computeWindow(int slot) {
    int now = stream.getFrameTicks();
    int width = stream.dense ? Ticks.limitSpan(now - stream.schedules.getExaminedTime(slot)) : 0;
    int lag = computeLag(slot);
    end = Ticks.limitSpan(now - (int) lastTime - lag);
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

  /** Learns that the observation was {@code interval} ticks after the last one. */
  void learnLag(int interval) {
    // A wide window says little about the lag. An error far beyond the window is a late report.
    if (getWidth() > 3 * stream.ticks.perSecond) {
      return;
    }
    int decisecond = stream.ticks.perDecisecond;
    int error = getCentre() - interval + sensorLag;
    int offset = track.getVariable(LAG_OFFSET);
    if (Math.abs(offset) < decisecond) {
      lagModel.addError(lagClass, limitMagnitude(error, getWidth() / 2 + 2 * decisecond));
    }
    error -= hasPhase ? sensorModel.getLag(lastTime + interval) : 0;
    int excess = error - limitMagnitude(error, getWidth() / 2);
    // A lost datagram delays some reports, but nothing makes one early.
    excess = excess < 0 ? Math.max(excess, -3 * decisecond) : Math.min(excess, 3 * decisecond / 2);
    if (hasPhase) {
      sensorModel.addError(lastTime + interval, excess);
    }
    track.setVariable(LAG_OFFSET, offset + excess * (hasPhase ? 3 : 2) / 4);
  }
}
