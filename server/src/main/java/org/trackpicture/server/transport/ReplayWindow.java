package org.trackpicture.server.transport;

/** Remembers which recent nonces were accepted. A nonce below the window counts as a replay. */
final class ReplayWindow {
  static final int SIZE = 2048;

  /** Holds the last accepted nonce of each residue, plus 1. */
  private final int[] acceptedNonces = new int[SIZE];

  private int highestNonce = -1;

  boolean isFresh(int nonce) {
    return nonce > highestNonce - SIZE && acceptedNonces[nonce % SIZE] != nonce + 1;
  }

  /** Records an authenticated nonce and returns whether it is the highest so far. */
  boolean acceptCounter(int nonce) {
    acceptedNonces[nonce % SIZE] = nonce + 1;
    highestNonce = Math.max(highestNonce, nonce);
    return nonce == highestNonce;
  }
}
