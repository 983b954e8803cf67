package org.trackpicture.core.placement;

import java.util.List;

/**
 * The whole input of the {@link PlacementPolicy}.
 *
 * @param posts by post id
 * @param radiosAreQuorum whether the radios can decide grants without any fast post
 */
public record ClusterState(
    List<Candidate> posts, List<ShardDemand> shards, boolean radiosAreQuorum) {}
