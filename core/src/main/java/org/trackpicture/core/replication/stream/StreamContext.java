package org.trackpicture.core.replication.stream;

import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.replication.channel.Previews;
import org.trackpicture.core.replication.channel.SourceMonitor;
import org.trackpicture.core.replication.replica.Replica;

/** What all compacted streams of a post share. */
public record StreamContext(
    Clock clock,
    Counters counters,
    ClusterSettings settings,
    SourceMonitor sourceMonitor,
    Replica replica,
    Previews previews) {}
