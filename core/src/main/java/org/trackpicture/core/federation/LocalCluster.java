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
    AliasRouter router) {}
