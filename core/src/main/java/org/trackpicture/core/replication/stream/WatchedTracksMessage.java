package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.stream.Stream;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.Hashes;

/**
 * From a subscriber: the tracks of {@code shard} whose held states match its watched filters, as
 * ascending hashes of their ids. A collision only gives one more track priority.
 */
@SuppressWarnings("ArrayRecordComponent")
record WatchedTracksMessage(int shard, int[] idHashes) implements PictureMessage {
  /** In a shard of 10,000 tracks, 1% of the hashes also match a second track. */
  private static final int HASH_BITS = 20;

  static WatchedTracksMessage fromIds(int shard, Stream<String> trackIds) {
    return new WatchedTracksMessage(
        shard, trackIds.mapToInt(WatchedTracksMessage::hashId).sorted().toArray());
  }

  static WatchedTracksMessage read(ByteReader reader, int shardCount) {
    return new WatchedTracksMessage(
        PictureMessage.readShard(reader, shardCount), SortedNumbers.read(reader));
  }

  private static int hashId(String trackId) {
    return (int) (Hashes.combineHashes(trackId.hashCode(), 0) >>> (Long.SIZE - HASH_BITS));
  }

  boolean containsTrack(String trackId) {
    return Arrays.binarySearch(idHashes, hashId(trackId)) >= 0;
  }

  @Override
  public byte[] toByteArray() {
    return SortedNumbers.write(
            idHashes, new ByteWriter().writeEnum(Type.WATCHED_TRACKS).writeUnsigned(shard))
        .toByteArray();
  }
}
