package org.trackpicture.core.host;

/** The two ends of a path to a peer, as indexes into each post's list of bearers. */
public record BearerPair(int local, int remote) {
  public static final BearerPair PRIMARY = new BearerPair(0, 0);

  /** Returns the same path as the peer names it. */
  public BearerPair reverseEnds() {
    return new BearerPair(remote, local);
  }
}
