package org.trackpicture.lab.load;

/** The kinds of sensors of a synthetic load, and their distribution over the posts. */
public enum LoadMix {
  /** Sensors like ADS-B and AIS, spread evenly. They state no accuracy and never retry. */
  BRIGADE,

  /**
   * Mostly radars and high-rate tracks, spread unevenly. They state their accuracy, send at the
   * full rate from the start, and retry as the Java client does.
   */
  FIELD,

  /** The reports of {@link #FIELD}, without their accuracy. */
  FIELD_NO_ACCURACY,

  /** Each object is seen by several biased sensors, each with its own credential. They retry. */
  MULTI_SENSOR;

  public boolean isField() {
    return this == FIELD || this == FIELD_NO_ACCURACY;
  }
}
