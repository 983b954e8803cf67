package org.trackpicture.lab.agent;

/**
 * The last state that one console showed for a track. It has all that a move needs, so that a move
 * reads no object that consoles share.
 */
final class ShownTrack {
  final KnownTrack track;
  final int historyIndex;

  /** Whether the current connection has sent the track and not removed it. */
  boolean present;

  long version;
  long observedAtMillis;
  int latitude;
  int longitude;
  int epoch;
  short ownerIndex;
  byte domain;
  int identityCode;
  int attributesHash;

  /** Covers the bytes from the domain to the owner's name in the last full record. */
  long descriptionHash;

  ShownTrack(KnownTrack track) {
    this.track = track;
    historyIndex = track.historyIndex;
  }

  /** Tells the agent's other consoles of this version. */
  void publishVersion() {
    if (present && version > track.getNewest().version()) {
      track.raiseNewest(new KnownTrack.Newest(version, false, latitude, longitude, domain));
    }
  }
}
