package org.trackpicture.core.post;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Bearer;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.RosterPost;

/** An administrator's request. Any post accepts it. */
public sealed interface AdminCommand {
  /** Adds {@code post}, whose id must be the roster's next index. */
  record AddPost(RosterPost post) implements AdminCommand {}

  /** Removes a post from the roster and the quorum for good. Also revokes a captured post. */
  record RetirePost(String postName) implements AdminCommand {}

  /** Changes the address at which a post is first contacted. */
  record SetAddress(String postName, String address) implements AdminCommand {}

  /**
   * Adds or replaces a post's backup bearer {@code name}, or removes it if {@code bearer} is null.
   */
  record SetBearer(String postName, String name, @Nullable Bearer bearer) implements AdminCommand {}

  /**
   * Adds a token's or a certificate's identifier to the roster's revoked credentials.
   *
   * @param requesterId the credential that asks for it, which must not be revoked; or null
   * @param signature the authority's signature, which the host verifies; or null
   */
  record RevokeCredential(
      String credentialId, @Nullable String requesterId, @Nullable String signature)
      implements AdminCommand {
    public RevokeCredential(String credentialId) {
      this(credentialId, null, null);
    }
  }

  /**
   * Starts or cancels a drain, which lasts until the post restarts. The command returns at once;
   * the drain is complete when no grant names the post.
   */
  record DrainPost(String postName, boolean draining) implements AdminCommand {}

  /**
   * Restarts shards that have no live owner or standby from the newest reachable state, in a new
   * generation. An empty list selects all such shards.
   */
  record ForceRecover(List<Integer> shards) implements AdminCommand {}

  /**
   * Without a quorum, forms a new roster from the reachable posts and retires all others.
   *
   * @param lostPostNames unless empty, exactly the posts that must be unreachable
   * @param suspendedExports the federates whose filter in the older roster must not return
   */
  record ForceRoster(List<String> lostPostNames, boolean isDryRun, List<String> suspendedExports)
      implements AdminCommand {
    public ForceRoster(List<String> lostPostNames, boolean isDryRun) {
      this(lostPostNames, isDryRun, List.of());
    }
  }

  /** Adds {@code federate}, or replaces the one with its name. */
  record SetFederate(Federate federate) implements AdminCommand {}

  /** Ends the exchange with a federate, and retracts its tracks. */
  record RevokeFederate(String name) implements AdminCommand {}

  /** Raises the cluster version. Only {@code excludedPostNames} may lack support for it. */
  record FinalizeUpgrade(List<String> excludedPostNames) implements AdminCommand {}

  /** Starts the first history of a cluster whose disks are all empty. */
  record Bootstrap() implements AdminCommand {}

  /**
   * Starts a new history from the disks of the reachable posts, and keeps every member.
   *
   * @param absentPostNames exactly the posts that are absent; optional for a waiting cluster
   * @param suspendedExports see {@link ForceRoster}
   */
  record Restore(List<String> absentPostNames, boolean isDryRun, List<String> suspendedExports)
      implements AdminCommand {
    public Restore(List<String> absentPostNames, boolean isDryRun) {
      this(absentPostNames, isDryRun, List.of());
    }
  }

  /**
   * Restarts the receiving post, {@code postName}, without its data of another history.
   *
   * @param olderPostNames the running posts with an earlier cluster version, which state no history
   */
  record SetAsideData(String postName, List<String> olderPostNames) implements AdminCommand {
    public SetAsideData(String postName) {
      this(postName, List.of());
    }
  }
}
