package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.track.TrackState;

/** What the roles of every shard on one post share. */
record ShardServices(
    PostContext context,
    Membership membership,
    Consensus consensus,
    Dissemination dissemination,
    Placement placement,
    PartnerMonitor partnerMonitor,
    LinkDegradation linkDegradation,
    OperationWitness witness) {
  long getNowMillis() {
    return context.getNowMillis();
  }

  Incarnation getIncarnation() {
    return context.local().getIncarnation();
  }

  boolean isExpired(TrackState state) {
    return context.settings().isExpired(state, membership.getClusterTimeMillis());
  }

  LogReplication getLogs() {
    return dissemination.getLogs();
  }

  TrackEncoder createEncoder() {
    return new TrackEncoder(context.settings().precision());
  }

  TrackDecoder createDecoder() {
    return new TrackDecoder(context.settings().precision());
  }
}
