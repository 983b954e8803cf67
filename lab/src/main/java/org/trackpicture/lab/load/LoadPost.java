package org.trackpicture.lab.load;

/**
 * A post whose sensors submit reports. {@code name} is the prefix of its home track ids.
 *
 * @param ownedTrackCount for a satellite post, its home tracks plus an even share of the global
 *     tracks; 0 gives it an even share of the home tracks that the other posts leave
 * @param busy in a field load, whether it gets more reports than any post without this flag
 */
public record LoadPost(String name, boolean radio, int ownedTrackCount, boolean busy) {
  public LoadPost(String name, boolean radio) {
    this(name, radio, 0, false);
  }
}
