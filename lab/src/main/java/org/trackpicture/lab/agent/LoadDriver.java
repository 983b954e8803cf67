package org.trackpicture.lab.agent;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.trackpicture.lab.load.LoadReport;

/** Submits reports on schedule, whatever the posts' speed: the load is open-loop. */
public final class LoadDriver {
  /** Real or simulated time. */
  public interface Sleeper {
    /** Returns at {@code millis} since the start of the run, or at once if that has passed. */
    void sleepUntil(long millis) throws InterruptedException;
  }

  private final Sleeper sleeper;
  private final Sensors sensors;

  public LoadDriver(Sleeper sleeper, Sensors sensors) {
    this.sleeper = sleeper;
    this.sensors = sensors;
  }

  /** Submits the reports from {@code startMillis} up to {@code endMillis}. */
  public void submitAll(Iterator<LoadReport> reports, int startMillis, int endMillis)
      throws InterruptedException {
    List<LoadReport> dueReports = new ArrayList<>();
    long batchEndMillis = startMillis;
    while (reports.hasNext()) {
      LoadReport report = reports.next();
      if (report.submitMillis() >= endMillis) {
        break;
      }
      if (report.submitMillis() >= batchEndMillis) {
        sleeper.sleepUntil(batchEndMillis);
        sensors.submitReports(dueReports);
        dueReports.clear();
        batchEndMillis =
            (report.submitMillis() / Sensors.BATCH_INTERVAL_MILLIS + 1)
                * Sensors.BATCH_INTERVAL_MILLIS;
      }
      if (report.submitMillis() >= startMillis) {
        dueReports.add(report);
      }
    }
    sleeper.sleepUntil(batchEndMillis);
    sensors.submitReports(dueReports);
    sleeper.sleepUntil(endMillis);
  }
}
