package org.trackpicture.lab.load;

/**
 * The fixed properties of one track index. When the track at an index ends, a new one replaces it.
 *
 * @param hot whether it is one of the busiest 1% of the tracks
 * @param meanIntervalMillis mean time between two observations
 * @param secondPostIndex another post that reports the track, or {@code postIndex} if there is none
 * @param firstSerial number in the id of the first track at this index
 * @param serialStride difference between the numbers of successive tracks at this index
 */
record BrigadeTrackPlan(
    int index,
    DomainProfile profile,
    boolean hot,
    double meanIntervalMillis,
    boolean global,
    int postIndex,
    int secondPostIndex,
    int firstSerial,
    int serialStride) {}
