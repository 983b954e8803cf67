package org.trackpicture.core.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * What the full model knows about each slot. A sweep reads the wake time of every slot, the
 * schedules of those that are due, and the variables of those that have changed, so each has an
 * array of its own. A variable has 16 bits: an integer, or the high half of a float.
 */
final class TrackVariables implements LearnedState {
  static final int PERIOD_VARIABLES = 0;
  static final int LAG_VARIABLES = PERIOD_VARIABLES + PeriodModel.VARIABLE_COUNT;
  static final int ACCURACY_VARIABLES = LAG_VARIABLES + SensorModel.VARIABLE_COUNT;
  static final int SPEED_VARIABLES = ACCURACY_VARIABLES + AccuracyCoder.VARIABLE_COUNT;
  static final int COURSE_VARIABLES = SPEED_VARIABLES + ScalarCoder.VARIABLE_COUNT;
  static final int ALTITUDE_VARIABLES = COURSE_VARIABLES + ScalarCoder.VARIABLE_COUNT;
  static final int POSITION_VARIABLES = ALTITUDE_VARIABLES + ScalarCoder.VARIABLE_COUNT;
  private static final int VARIABLE_COUNT = POSITION_VARIABLES + PositionCoder.VARIABLE_COUNT;

  // The ints of a schedule. Times are in milliseconds, and wrap around.

  /** When the sender probably has the track's next report. */
  static final int DUE_TIME = 0;

  /** The time of the last frame that had a flag or a state of the track. */
  static final int EXAMINED_TIME = 1;

  /** The bits of a float, which is 0 if the period is unknown. */
  static final int PERIOD = 2;

  /**
   * The high half is that of a float: the inverse deviation of the due time. The low one has
   * classes.
   */
  static final int SPREAD_AND_CLASS = 3;

  private static final int SCHEDULE_SIZE = 4;
  private static final int BYTES_PER_SLOT = 2 * VARIABLE_COUNT + 4 * SCHEDULE_SIZE + 4;

  /**
   * Keeps a decaying variable from becoming subnormal, for which a processor is 30 times slower.
   */
  private static final float MIN_REAL = 0x1p-24f;

  /**
   * The time from which each track can be expected to change, or 0 before its first frame. The low
   * bits hold the last nonzero group that has carried it.
   */
  int[] wakeTimes = {};

  private int[] schedules = {};
  private char[] variables = {};
  private int slotCount;
  private int selectedOffset;

  /** Receives the prefetched values, so that the compiler keeps the loads. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  void reserveSlots(int count) {
    slotCount = Math.max(slotCount, count);
    if (count > wakeTimes.length) {
      wakeTimes = Arrays.copyOf(wakeTimes, count + count / 8 + 16);
      schedules = Arrays.copyOf(schedules, wakeTimes.length * SCHEDULE_SIZE);
      variables = Arrays.copyOf(variables, wakeTimes.length * VARIABLE_COUNT);
    }
  }

  void clearSlot(int slot) {
    if (slot < slotCount) {
      wakeTimes[slot] = 0;
      Arrays.fill(schedules, slot * SCHEDULE_SIZE, (slot + 1) * SCHEDULE_SIZE, 0);
      Arrays.fill(variables, slot * VARIABLE_COUNT, (slot + 1) * VARIABLE_COUNT, (char) 0);
    }
  }

  /** See {@link TrackDictionary#prefetchSlot}. */
  void prefetchSlot(int slot) {
    int offset = slot * VARIABLE_COUNT;
    prefetchSum +=
        variables[offset]
            + variables[offset + VARIABLE_COUNT / 2]
            + variables[offset + VARIABLE_COUNT - 1];
  }

  int getSchedule(int slot, int field) {
    return schedules[slot * SCHEDULE_SIZE + field];
  }

  void setSchedule(int slot, int field, int value) {
    schedules[slot * SCHEDULE_SIZE + field] = value;
  }

  /** A {@code group} of 0 keeps that of {@code slot}. */
  void setWakeTime(int slot, int millis, int group) {
    int groupMask = ChangeSetCoder.GROUP_COUNT - 1;
    wakeTimes[slot] = (millis & ~groupMask) | (group != 0 ? group : wakeTimes[slot] & groupMask);
  }

  /** Expects no change of {@code slot} for 12 days after {@code millis}. */
  void suspendSlot(int slot, int millis) {
    setWakeTime(slot, millis + (1 << 30), 0);
  }

  float getPeriod(int slot) {
    return Float.intBitsToFloat(getSchedule(slot, PERIOD));
  }

  /** Makes the methods below refer to {@code slot}. */
  void selectSlot(int slot) {
    selectedOffset = slot * VARIABLE_COUNT;
  }

  int getVariable(int variable) {
    return variables[selectedOffset + variable];
  }

  void setVariable(int variable, int value) {
    variables[selectedOffset + variable] = (char) value;
  }

  float getReal(int variable) {
    return Float.intBitsToFloat(variables[selectedOffset + variable] << 16);
  }

  /** {@code value} must be finite, because processors differ in the bits of a NaN. */
  void setReal(int variable, float value) {
    variables[selectedOffset + variable] =
        (char) ((Float.floatToRawIntBits(value + MIN_REAL) + 0x8000) >> 16);
  }

  /** Moves {@code variable} towards {@code sample} by {@code gain} times their difference. */
  void updateMean(int variable, float sample, float gain) {
    float mean = getReal(variable);
    setReal(variable, mean + gain * (sample - mean));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    ByteBuffer buffer = ByteBuffer.allocate(slotCount * BYTES_PER_SLOT);
    buffer.asIntBuffer().put(wakeTimes, 0, slotCount).put(schedules, 0, slotCount * SCHEDULE_SIZE);
    getVariableBytes(buffer).asCharBuffer().put(variables, 0, slotCount * VARIABLE_COUNT);
    writer.writeBytes(buffer.array());
  }

  @Override
  public void readFrom(ByteReader reader) {
    ByteBuffer buffer = ByteBuffer.wrap(reader.readBytes());
    if (buffer.capacity() % BYTES_PER_SLOT != 0) {
      throw new MalformedDataException(buffer.capacity() + " bytes are no predictors of slots");
    }
    reserveSlots(buffer.capacity() / BYTES_PER_SLOT);
    buffer.asIntBuffer().get(wakeTimes, 0, slotCount).get(schedules, 0, slotCount * SCHEDULE_SIZE);
    getVariableBytes(buffer).asCharBuffer().get(variables, 0, slotCount * VARIABLE_COUNT);
  }

  private ByteBuffer getVariableBytes(ByteBuffer buffer) {
    return buffer.position(slotCount * (BYTES_PER_SLOT - 2 * VARIABLE_COUNT));
  }
}
