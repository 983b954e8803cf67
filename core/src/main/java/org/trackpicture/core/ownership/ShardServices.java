package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.replication.Dissemination;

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

  /** Returns the earliest observation time, in time units, that has not expired. */
  long getUnexpiredTime() {
    ClusterSettings settings = context.settings();
    return settings.precision().toTime(membership.getClusterTimeMillis() - settings.expiryMillis());
  }

  TrackEncoder createEncoder() {
    return new TrackEncoder(context.settings().precision());
  }

  TrackDecoder createDecoder() {
    return new TrackDecoder(context.settings().precision());
  }
}
