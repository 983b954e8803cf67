package org.trackpicture.server.feed;

import java.util.OptionalLong;
import org.trackpicture.server.feed.SensedTracks.SensedTrack;

/**
 * Completes CAT021 records from earlier ones. A receiver such as readsb sends one record per ADS-B
 * message, and a message has either a position, a velocity, a callsign or a squawk.
 */
final class AsterixAdsbValues {
  private final SensedTracks tracks;

  AsterixAdsbValues(SensedTracks tracks) {
    this.tracks = tracks;
  }

  void completeTarget(SensorTarget sensed, String trackId, FeedSink sink) {
    AsterixTarget target = sensed.target();
    long timeMillis = sensed.timeMillis();
    SensedTrack track = tracks.getTrack(trackId);
    if (target.callsign == null) {
      target.callsign = track.label;
    } else if (target.hasPosition()) {
      track.label = target.callsign;
    } else {
      tracks.reportName(trackId, target.callsign, OptionalLong.of(timeMillis), timeMillis, sink);
    }
    track.isNamePending &= !target.hasPosition();
    if (target.squawk == null) {
      target.squawk = track.getSquawk(timeMillis);
    } else {
      track.storeSquawk(target.squawk, timeMillis);
    }
    if (target.statesEmitterCategory) {
      track.isSurfaceEmitter = target.isSurfaceEmitter;
    }
    target.isSurfaceEmitter |= track.isSurfaceEmitter;
    track.speed.storeValue(target.speed, timeMillis);
    track.course.storeValue(target.course, timeMillis);
    target.speed = track.speed.mergeValue(target.speed, timeMillis);
    target.course = track.course.mergeValue(target.course, timeMillis);
  }
}
