package org.trackpicture.core.replication.stream;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;

/** A message from a relay to the backup of its stream to {@link #subscriberId}. */
@SuppressWarnings("ArrayRecordComponent")
interface MirrorMessage extends StreamMessage {

  int subscriberId();

  /** Starts a mirror after {@code recordCount} records, with the shards that are seeded by then. */
  record Start(
      int subscriberId, long epoch, long recordCount, Map<Integer, IdSet> unseededIdsByShard)
      implements MirrorMessage {
    @Override
    public Collection<Integer> shards() {
      return unseededIdsByShard.keySet();
    }
  }

  /** A part of the codec's state at the start. */
  record Part(int subscriberId, byte[] bytes) implements MirrorMessage {}

  /** The next record, as the subscriber gets it. */
  record Copy(int subscriberId, Frame.@Nullable Cursor cursor, byte[] record)
      implements MirrorMessage {}

  /** The next record is a seed of these states. */
  record Seed(int subscriberId, int shard, IdSet unseededIds, byte[] encodedStates)
      implements MirrorMessage, OfShard {}

  record Filters(int subscriberId, List<TrackFilter> filters) implements MirrorMessage {}

  /** Follows the records that waited for the codec's state. */
  record Current(int subscriberId) implements MirrorMessage {}
}
