package org.trackpicture.core.track;

/**
 * Holds an observation in fields. A table of such entries neither writes a reference for an update
 * nor keeps a young object alive, so the collector has no work with it.
 */
public class MutableObservation {
  private long time;
  private int latitude;
  private int longitude;
  private int altitude;
  private int speed;
  private int course;

  /** Returns a new instance. */
  public final Observation getObservation() {
    return new Observation(time, latitude, longitude, altitude, speed, course);
  }

  public final void setObservation(Observation observation) {
    time = observation.time();
    latitude = observation.latitude();
    longitude = observation.longitude();
    altitude = observation.altitude();
    speed = observation.speed();
    course = observation.course();
  }
}
