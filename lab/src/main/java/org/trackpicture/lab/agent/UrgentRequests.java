package org.trackpicture.lab.agent;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.scenario.Figure;

/**
 * Adds alerts and operators' decisions to the load of a scenario that has a target for them. The
 * posts take turns. Each request creates a track, and is never retried. Not thread-safe.
 */
public final class UrgentRequests {
  public static final int INTERVAL_MILLIS = 100;
  public static final String ALERT_TYPE = "b-a-o-tbl";
  public static final double LATITUDE_DEGREES = 54;
  public static final double LONGITUDE_DEGREES = 18;

  /** Marks the tracks that the history omits, because no sensor reports them. */
  static final String ID_PART = "urgent-";

  /**
   * An alert, or else a manual entry.
   *
   * @param timeMillis the Unix time of the observation
   */
  public record Submission(int postIndex, String trackId, boolean isAlert, long timeMillis) {}

  /** The way to the posts. */
  public interface Transport {
    /** Tells {@code onResult} once whether the request was saved, on any thread. */
    void submitUrgentRequest(Submission submission, Consumer<Boolean> onResult);
  }

  private final Recorder recorder;
  private final IntSupplier clock;
  private final SensorRouter router;
  private final Transport transport;
  private final RandomGenerator random;

  /** {@code clock} gives the milliseconds since the start of the run. */
  public UrgentRequests(
      Recorder recorder, IntSupplier clock, SensorRouter router, Transport transport) {
    this.recorder = recorder;
    this.clock = clock;
    this.router = router;
    this.transport = transport;
    random = new SplittableRandom(recorder.run.seed());
  }

  public boolean isEnabled() {
    return recorder.run.targets().containsKey(Figure.URGENT_FAILED_FRACTION.getKey());
  }

  /**
   * Call it every {@link #INTERVAL_MILLIS}. A post that is stopped, starting or isolated is exempt.
   */
  public void submitNextRequest() {
    int sentMillis = clock.getAsInt();
    int postCount = recorder.run.lab().posts().size();
    int postIndex = Math.floorMod(sentMillis / INTERVAL_MILLIS, postCount);
    if (sentMillis < recorder.run.warmupMillis()
        || sentMillis >= recorder.run.getLoadEndMillis()
        || !router.mustSaveRequests(postIndex)) {
      return;
    }
    String prefix =
        random.nextBoolean() ? "" : recorder.run.getPostName(random.nextInt(postCount)) + "/";
    String trackId = prefix + ID_PART + sentMillis;
    transport.submitUrgentRequest(
        new Submission(
            postIndex, trackId, random.nextBoolean(), recorder.run.startMillis() + sentMillis),
        isSaved -> {
          if (isSaved) {
            // Every final picture must then have the track, unless it has expired.
            recorder.getTrack(trackId).raiseSavedVersion(1);
          }
          if (router.mustSaveRequests(postIndex)) {
            recorder.writer.addEvent(
                new Event.UrgentResult(clock.getAsInt(), postIndex, sentMillis, isSaved));
          }
        });
  }
}
