package org.trackpicture.server.runtime;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.post.PostListener;
import org.trackpicture.core.post.UnsavedFactsExchange;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.config.SignedRevocation;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.transport.UdpTransport;

/** Routes the post's events to the server's components. */
record PostEvents(
    FanOut fanOut,
    UdpTransport transport,
    RevocationHistory revocations,
    EventLog eventLog,
    CompletableFuture<String> haltReason)
    implements PostListener {
  @Override
  public void onTrack(TrackState track) {
    fanOut.onTrack(track);
  }

  @Override
  public void onTrack(TrackState track, int trackIndex) {
    fanOut.onTrack(track, trackIndex);
  }

  @Override
  public void onUnknownTrackDropped(TrackState tombstone) {
    fanOut.onTrack(tombstone);
  }

  @Override
  public void onStoredPicture(List<TrackState> tracks) {
    fanOut.onStoredPicture(tracks);
  }

  @Override
  public void onUnsavedFacts(int senderId, List<UnsavedFactsExchange.Entry> entries) {
    fanOut.getLocalContacts().addSharedFacts(senderId, entries);
  }

  @Override
  public void onRoster(Roster roster) {
    if (!ClusterVersions.isSupported(roster.clusterVersion())) {
      onHalt(ClusterVersions.describeMismatch(roster.clusterVersion()));
    }
    transport.setRoster(roster);
    revocations.addRoster(roster);
    eventLog.logRoster(roster);
  }

  @Override
  public void onConflictingRoster(Roster roster) {
    revocations.addConflictingRoster(roster);
  }

  @Override
  public void onSignedRevocation(String credentialId, String signature) {
    revocations.addSigned(new SignedRevocation(credentialId, signature));
  }

  @Override
  public Map<String, String> getUndecidedRevocations() {
    return revocations.getUndecidedSignatures();
  }

  @Override
  public void onGrant(Grant grant) {
    eventLog.logGrant(grant);
  }

  @Override
  public void onHalt(String reason) {
    haltReason.complete(reason);
  }
}
