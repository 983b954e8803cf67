package org.trackpicture.core.codec;

import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * All that {@link ChangeFlagCoder} knows about each slot, in 20 bytes, so that a sweep reads one
 * small array in order. Times are frame times in {@link Ticks}.
 */
final class SlotSchedules {
  private static final int EXAMINED_TIME = 0;
  private static final int ARRIVAL_TIME = 1;
  private static final int PERIOD = 2;

  /** From the high bits to the low: mean step, lag error, reception, regularity and group. */
  private static final int CLASSES = 3;

  private static final int LAST_INTERVAL = 4;
  static final int SCHEDULE_SIZE = 5;
  private static final int REGULARITY_SHIFT = 8;
  private static final int RECEPTION_SHIFT = 12;
  private static final int LAG_ERROR_SHIFT = 16;
  private static final int MEAN_STEP_SHIFT = 20;
  private static final int CLASS_MASK = 15;
  static final int MAX_GROUP_COUNT = 1 << REGULARITY_SHIFT;

  private int[] schedules = {};

  void reserveSlots(int slotCount) {
    if (slotCount * SCHEDULE_SIZE > schedules.length) {
      schedules = Arrays.copyOf(schedules, (slotCount + slotCount / 2) * SCHEDULE_SIZE);
    }
  }

  void clearSlot(int slot) {
    if (slot * SCHEDULE_SIZE < schedules.length) {
      Arrays.fill(schedules, slot * SCHEDULE_SIZE, (slot + 1) * SCHEDULE_SIZE, 0);
    }
  }

  /** Returns the time of the last frame that could have carried the track. */
  int getExaminedTime(int slot) {
    return schedules[slot * SCHEDULE_SIZE + EXAMINED_TIME];
  }

  void setExaminedTime(int slot, int time) {
    schedules[slot * SCHEDULE_SIZE + EXAMINED_TIME] = time;
  }

  /** Returns the estimated time at which the track's last observation reached the sender. */
  int getArrivalTime(int slot) {
    return schedules[slot * SCHEDULE_SIZE + ARRIVAL_TIME];
  }

  int getLagErrorClass(int slot) {
    return (schedules[slot * SCHEDULE_SIZE + CLASSES] >> LAG_ERROR_SHIFT) & CLASS_MASK;
  }

  int getLastInterval(int slot) {
    return schedules[slot * SCHEDULE_SIZE + LAST_INTERVAL];
  }

  int getPeriod(int slot) {
    return schedules[slot * SCHEDULE_SIZE + PERIOD];
  }

  int getMeanStep(int slot) {
    return schedules[slot * SCHEDULE_SIZE + CLASSES] >> MEAN_STEP_SHIFT;
  }

  int getReceptionClass(int slot) {
    return (schedules[slot * SCHEDULE_SIZE + CLASSES] >> RECEPTION_SHIFT) & CLASS_MASK;
  }

  int getRegularity(int slot) {
    return (schedules[slot * SCHEDULE_SIZE + CLASSES] >> REGULARITY_SHIFT) & CLASS_MASK;
  }

  /** Returns the last nonzero group of the frames that carried the track, or 0. */
  int getGroup(int slot) {
    return schedules[slot * SCHEDULE_SIZE + CLASSES] & (MAX_GROUP_COUNT - 1);
  }

  /** Copies what {@code periodModel} has learned. A {@code group} of 0 keeps the slot's group. */
  void setSchedule(
      int slot, int arrivalTime, int lagErrorClass, PeriodModel periodModel, int group) {
    schedules[slot * SCHEDULE_SIZE + ARRIVAL_TIME] = arrivalTime;
    schedules[slot * SCHEDULE_SIZE + LAST_INTERVAL] = periodModel.getLastInterval();
    schedules[slot * SCHEDULE_SIZE + PERIOD] = periodModel.getPeriod();
    schedules[slot * SCHEDULE_SIZE + CLASSES] =
        periodModel.getMeanStep() << MEAN_STEP_SHIFT
            | lagErrorClass << LAG_ERROR_SHIFT
            | periodModel.getReceptionClass() << RECEPTION_SHIFT
            | periodModel.getRegularity() << REGULARITY_SHIFT
            | (group != 0 ? group : getGroup(slot));
  }

  /** Returns a view of the schedule of {@code slot}. */
  IntBuffer getSlotBuffer(int slot) {
    reserveSlots(slot + 1);
    return IntBuffer.wrap(schedules, slot * SCHEDULE_SIZE, SCHEDULE_SIZE);
  }
}
