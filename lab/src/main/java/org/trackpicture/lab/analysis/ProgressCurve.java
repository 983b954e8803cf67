package org.trackpicture.lab.analysis;

import org.trackpicture.lab.history.Limits;

/** For each time, when a console had shown everything that was saved until then. */
final class ProgressCurve {
  private static final int STABLE_MILLIS = 5000;

  private final int[] completedMillis;
  private final int[] slowestUpdate;

  ProgressCurve(UpdateTable table, ConsoleReplay replay, int endMillis) {
    completedMillis = new int[Math.max(0, endMillis) + 1];
    slowestUpdate = new int[completedMillis.length];
    for (int index = 0; index < table.savedMillis.length; index++) {
      int bucket = toBucket(table.savedMillis[index]);
      if (replay.updateShownMillis[index] > completedMillis[bucket]) {
        completedMillis[bucket] = replay.updateShownMillis[index];
        slowestUpdate[bucket] = index;
      }
    }
    for (int bucket = 1; bucket < completedMillis.length; bucket++) {
      if (completedMillis[bucket] <= completedMillis[bucket - 1]) {
        completedMillis[bucket] = completedMillis[bucket - 1];
        slowestUpdate[bucket] = slowestUpdate[bucket - 1];
      }
    }
  }

  /** Returns {@link Outage#NEVER} if an update saved by {@code savedMillis} was never shown. */
  int getCompletedMillis(int savedMillis) {
    return completedMillis[toBucket(savedMillis)];
  }

  /** Returns the index of the update that decides {@link #getCompletedMillis}. */
  int getSlowestUpdate(int savedMillis) {
    return slowestUpdate[toBucket(savedMillis)];
  }

  /** Returns the first time from which the console is at most 2 s behind for 5 s. */
  int findCurrentMillis(int fromMillis) {
    int currentMillis = fromMillis;
    for (int atMillis = fromMillis;
        atMillis < Math.min(currentMillis + STABLE_MILLIS, completedMillis.length);
        atMillis++) {
      if (getCompletedMillis(atMillis - Limits.SHOWN_MILLIS) > atMillis) {
        currentMillis = atMillis + 1;
      }
    }
    return currentMillis;
  }

  private int toBucket(int millis) {
    return Math.max(0, Math.min(millis, completedMillis.length - 1));
  }
}
