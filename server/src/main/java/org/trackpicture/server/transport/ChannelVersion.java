package org.trackpicture.server.transport;

import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Roster;

/**
 * The cluster version of the channel to one peer. Each handshake packet states its sender's, and a
 * post accepts the versions that its build implements. A post that missed {@code admin
 * finalize-upgrade} can therefore learn of it, unless it still runs the old build.
 */
final class ChannelVersion {
  /** Null for a federate's gateway, whose channel does not follow the roster. */
  private final @Nullable PeerDirectory directory;

  private final int peerId;
  private int version;

  ChannelVersion(PeerDirectory directory, int peerId) {
    this.directory = directory;
    this.peerId = peerId;
    version = directory.getRoster().clusterVersion();
  }

  private ChannelVersion() {
    directory = null;
    peerId = -1;
    version = ClusterVersions.OLDEST;
  }

  /** Each cluster upgrades by itself, and gateways send the same messages in every version. */
  static ChannelVersion createForFederate() {
    return new ChannelVersion();
  }

  int getVersion() {
    return version;
  }

  /** Follows the roster. Returns whether the version has changed to one that the peer may lack. */
  boolean updateVersion() {
    if (directory == null) {
      return false;
    }
    int previousVersion = version;
    Roster roster = directory.getRoster();
    version = roster.clusterVersion();
    if (version == previousVersion) {
      return false;
    }
    Integer peerVersion =
        roster.isMember(peerId)
            ? directory.findProtocolVersion(roster.getPost(peerId).name())
            : null;
    return peerVersion == null || peerVersion < version;
  }
}
