package org.trackpicture.core.track;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Maps a track id to its shard. The map is fixed for the life of a cluster, so no roster change
 * moves an id. An id whose prefix is not in {@code homeNames} belongs to the pool shards.
 */
public final class ShardMap {
  private final List<String> homeNames;
  private final Map<String, Integer> homeIndexByName = new HashMap<>();
  private final int shardsPerHome;
  private final int poolShardCount;

  public ShardMap(List<String> homeNames, int shardsPerHome, int poolShardCount) {
    this.homeNames = List.copyOf(homeNames);
    this.shardsPerHome = shardsPerHome;
    this.poolShardCount = poolShardCount;
    for (int index = 0; index < homeNames.size(); index++) {
      homeIndexByName.put(homeNames.get(index), index);
    }
  }

  /** Returns {@code shard}, which a peer has sent, or throws a {@link MalformedDataException}. */
  public static int checkShard(int shard, int shardCount) {
    return checkLimit("shard", shard, shardCount - 1);
  }

  public int getShardCount() {
    return poolShardCount + homeNames.size() * shardsPerHome;
  }

  public int getShard(String trackId) {
    long hash = Hashes.hashText(trackId);
    int separatorIndex = trackId.indexOf('/');
    Integer homeIndex =
        separatorIndex < 0 ? null : homeIndexByName.get(trackId.substring(0, separatorIndex));
    return homeIndex == null
        ? Math.floorMod(hash, poolShardCount)
        : poolShardCount + homeIndex * shardsPerHome + Math.floorMod(hash, shardsPerHome);
  }

  /** Returns the number of shards over which the ids with the prefix of {@code trackId} spread. */
  public int getSiblingShardCount(String trackId) {
    return getShard(trackId) < poolShardCount ? poolShardCount : shardsPerHome;
  }

  public boolean isHomeShard(int shard, String postName) {
    return postName.equals(getHomeName(shard));
  }

  /** Returns the name of the home post of {@code shard}, or null for a pool shard. */
  public @Nullable String getHomeName(int shard) {
    return shard < poolShardCount ? null : homeNames.get((shard - poolShardCount) / shardsPerHome);
  }
}
