package org.trackpicture.core.federation;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.merge.AliasRouter;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.TrackState;

/** What a gateway uses of its own post. A federate reaches none of it directly. */
public record LocalCluster(
    Clock clock,
    RandomGenerator random,
    Network network,
    Counters counters,
    ClusterSettings settings,
    int postId,
    Supplier<Roster> roster,
    LongSupplier clusterTime,
    Dissemination picture,
    AliasRouter router) {
  /** Returns the track that takes the requests for {@code state}. */
  TrackState findPrimary(TrackState state) {
    String primaryId = state.attributes().findPrimaryId();
    TrackState primary = primaryId == null ? null : picture.findTrack(primaryId);
    return primary == null ? state : findPrimary(primary);
  }
}
