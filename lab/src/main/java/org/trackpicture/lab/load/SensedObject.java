package org.trackpicture.lab.load;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;

/**
 * One real object of a multi-sensor load.
 *
 * @param address the aircraft address that every sensor states, or an empty string
 * @param startMillis when its sensors begin to see it
 * @param paths creates the function from a time to the true state, whose arguments must not fall
 */
public record SensedObject(
    Domain domain,
    Affiliation affiliation,
    String address,
    int startMillis,
    List<Sighting> sightings,
    Supplier<LongFunction<TrueState>> paths) {

  /** A sensor that sees the object, and the id that it reports. */
  public record Sighting(Radar radar, String trackId) {}

  public List<String> listTrackIds() {
    return sightings.stream().map(Sighting::trackId).distinct().toList();
  }
}
