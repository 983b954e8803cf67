package org.trackpicture.core.replication.stream;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.wire.Signed;

/**
 * A message between a relay and the backups of its stream. A backup without a mirror first fetches
 * the codec's state from a <i>donor</i>, which is the other backup or the relay.
 */
@SuppressWarnings("ArrayRecordComponent")
interface MirrorMessage extends StreamMessage {

  /** See {@link HandshakeMessage.Open}. */
  long epoch();

  /**
   * Repeated by the relay until the backup attaches.
   *
   * @param startCount the number of records before {@code epoch}
   * @param donorId negative if a backup without a mirror must wait
   */
  record Invite(
      long epoch, int subscriberId, long startCount, @Signed int donorId, boolean isFirstBackup)
      implements MirrorMessage {}

  record Fetch(long epoch) implements MirrorMessage {}

  /** The donor's state is that at {@code position}, with the shards that are seeded by then. */
  record Start(long epoch, RecordHistory.Position position, Map<Integer, IdSet> unseededIdsByShard)
      implements MirrorMessage {
    @Override
    public Collection<Integer> shards() {
      return unseededIdsByShard.keySet();
    }
  }

  /** A part of the donor's state. */
  record Part(long epoch, byte[] bytes) implements MirrorMessage {}

  /**
   * Asks for the records after {@code position}, or for no more if that is null. It also ends a
   * donor's parts.
   */
  record Attach(long epoch, RecordHistory.@Nullable Position position) implements MirrorMessage {}

  /** The relay's records do not continue the mirror. */
  record Refusal(long epoch) implements MirrorMessage {}

  /**
   * Answers a repeated {@link Attach}, from cluster version 8: the next {@link Copy} follows {@code
   * recordCount} records.
   */
  record Attached(long epoch, long recordCount) implements MirrorMessage {}

  record Copy(long epoch, StreamRecord record) implements MirrorMessage {}

  record Filters(long epoch, List<TrackFilter> filters) implements MirrorMessage {}

  /** Follows the records that the mirror lacked when it attached. */
  record Current(long epoch) implements MirrorMessage {}
}
