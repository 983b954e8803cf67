package org.trackpicture.core.replication.replica;

/**
 * How far the replica of one shard is complete.
 *
 * @param watermark index as of which the replica holds every track's state or a later one
 * @param versionFloor the shard's version floor at {@code watermark}
 * @param asOfMillis local monotonic time up to which the replica holds every saved update
 */
public record ShardPosition(long watermark, long versionFloor, long asOfMillis) {}
