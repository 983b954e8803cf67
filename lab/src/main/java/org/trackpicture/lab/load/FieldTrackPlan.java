package org.trackpicture.lab.load;

/**
 * The fixed properties of one track index of a field load. When the track at an index ends, a new
 * one replaces it.
 *
 * @param first decides the track's home post and its interval
 * @param second delivers half of the observations; it is {@code first} if one post reports the
 *     track
 * @param meanLifetimeMillis infinite for a long-lived track
 * @param firstSerial number in the id of the first track at this index
 * @param serialStride difference between the numbers of successive tracks at this index
 */
record FieldTrackPlan(
    int index,
    DomainProfile profile,
    Feed first,
    Feed second,
    double meanLifetimeMillis,
    IdStyle idStyle,
    int firstSerial,
    int serialStride) {
  /** A sensor, and the post at which it submits. */
  record Feed(FieldSensor sensor, int postIndex) {}

  /** The forms of a track id: {@code kestrel/4711}, {@code icao:4b1908} and a UUID. */
  enum IdStyle {
    HOME,
    GLOBAL,
    UUID
  }
}
