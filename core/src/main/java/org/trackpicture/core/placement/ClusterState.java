package org.trackpicture.core.placement;

import java.util.List;
import java.util.Set;

/**
 * The whole input of the {@link PlacementPolicy}.
 *
 * @param posts by post id
 * @param radiosAreQuorum whether the radios can decide grants without any fast post
 * @param streamSubscriberIds the posts whose links cannot carry the logs
 */
public record ClusterState(
    List<Candidate> posts,
    List<ShardDemand> shards,
    boolean radiosAreQuorum,
    int standbyCount,
    Set<Integer> streamSubscriberIds) {}
