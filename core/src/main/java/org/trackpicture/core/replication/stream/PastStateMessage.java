package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/** The two steps by which a subscriber and its new source agree on {@link PastStates}. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface PastStateMessage extends StreamMessage {
  /** From the subscriber, just before it subscribes to {@code shard}. */
  record Offer(int shard, long time, List<Long> bucketDigests)
      implements PastStateMessage, StreamRequest {
    @Override
    public byte[] toByteArray() {
      return new ByteWriter()
          .writeEnum(Type.PAST_STATE_OFFER)
          .writeUnsigned(shard)
          .writeSigned(time)
          .writeList(bucketDigests, (digest, writer) -> writer.writeUnsigned(digest))
          .toByteArray();
    }

    static Offer read(ByteReader reader, int shardCount) {
      Offer offer =
          new Offer(
              PictureMessage.readShard(reader, shardCount),
              reader.readSigned(),
              reader.readList(ByteReader::readUnsigned));
      if (offer.bucketDigests.isEmpty()) {
        throw new MalformedDataException("offer of shard " + offer.shard + " has no bucketDigests");
      }
      return offer;
    }
  }

  /**
   * From the source: the states of {@code buckets} enter the dictionary now, except those at {@code
   * skippedIndexes} among them.
   */
  record Seed(int shard, int[] buckets, int[] skippedIndexes) implements PastStateMessage {
    @Override
    public byte[] toByteArray() {
      ByteWriter writer = new ByteWriter().writeEnum(Type.PAST_STATE_SEED).writeUnsigned(shard);
      SortedNumbers.write(buckets, writer);
      return SortedNumbers.write(skippedIndexes, writer).toByteArray();
    }

    static Seed read(ByteReader reader, int shardCount) {
      return new Seed(
          PictureMessage.readShard(reader, shardCount),
          SortedNumbers.read(reader),
          SortedNumbers.read(reader));
    }
  }
}
