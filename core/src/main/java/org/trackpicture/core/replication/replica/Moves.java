package org.trackpicture.core.replication.replica;

import org.trackpicture.core.track.TrackState;

/**
 * Recognizes the changes that are stored as differences. A post that is behind skips versions, and
 * a whole state for each such change would cost it more than the skipped updates.
 */
final class Moves {
  private Moves() {}

  /**
   * Returns by how many versions {@code state} follows {@code previous}, or 0 if it differs in more
   * than its observation.
   */
  static int countVersions(TrackState previous, TrackState state) {
    long count = state.version() - previous.version();
    return count > 0
            && count <= Integer.MAX_VALUE
            && state.isMoveFrom(
                count == 1
                    ? previous
                    : previous.withObservation(state.version() - 1, previous.observation()))
        ? (int) count
        : 0;
  }
}
