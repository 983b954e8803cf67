package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The round trip in which a radio and its new relay agree on states that both hold, for one shard.
 * See {@link Inventory}.
 */
@SuppressWarnings("ArrayRecordComponent")
sealed interface InventoryMessage extends StreamMessage {
  /** From the subscriber: the ascending fingerprints of its states, and a digest of each block. */
  record Offer(int shard, int[] fingerprints, List<Long> blockDigests)
      implements InventoryMessage, StreamRequest {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.INVENTORY_OFFER, shard, fingerprints)
          .writeList(blockDigests, (digest, writer) -> writer.writeUnsigned(digest))
          .toByteArray();
    }
  }

  /** From the source: the offered states enter the dictionary now, except the skipped ones. */
  record Seed(int shard, int[] skippedIndexes) implements InventoryMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Type.INVENTORY_SEED, shard, skippedIndexes).toByteArray();
    }
  }

  private static ByteWriter startMessage(Type type, int shard, int[] numbers) {
    return SortedNumbers.write(numbers, new ByteWriter().writeEnum(type).writeUnsigned(shard));
  }

  /** Reads the rest of a message of {@code type}, which must be one of the two. */
  static InventoryMessage read(Type type, ByteReader reader, int shardCount) {
    int shard = PictureMessage.readShard(reader, shardCount);
    int[] numbers = SortedNumbers.read(reader);
    return type == Type.INVENTORY_OFFER
        ? new Offer(shard, numbers, reader.readList(ByteReader::readUnsigned))
        : new Seed(shard, numbers);
  }
}
