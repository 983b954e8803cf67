package org.trackpicture.core.post;

import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.replication.PictureListener;

/** Receives a post's events on the protocol thread. No callback may block. */
public interface PostListener extends PictureListener {
  /** Reports the roster at start-up, and each later version. */
  void onRoster(Roster roster);

  /**
   * Reports a roster of another history, or a different one of this version, for its revocations.
   */
  default void onConflictingRoster(Roster roster) {}

  /** Reports a revocation that a peer has passed on. Its {@code signature} is not yet verified. */
  default void onSignedRevocation(String credentialId, String signature) {}

  /** Returns the signature of each verified revocation that the roster lacks, by credential. */
  default Map<String, String> getUndecidedRevocations() {
    return Map.of();
  }

  /** Reports what a peer without a quorum could not save. */
  default void onUnsavedFacts(int senderId, List<UnsavedFactsExchange.Entry> entries) {}

  /** Reports each newer grant that the post learns. */
  void onGrant(Grant grant);

  /**
   * Reports that the post has stopped: for good, unless {@link Post#findRestartHistory} has a
   * value.
   */
  void onHalt(String reason);
}
