package org.trackpicture.core.replication.stream;

import static org.trackpicture.core.replication.channel.PictureMessage.readShard;

import java.util.BitSet;
import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The messages in which a source learns what a subscriber holds of one shard; see {@link
 * Inventory}.
 */
@SuppressWarnings("ArrayRecordComponent")
interface InventoryMessage extends StreamMessage {
  enum Kind {
    SUMMARY,
    MISMATCH,
    OFFER,
    FULL_MATCH,
    MATCH,
    ACCEPT,
    SEED,
    WATCHED_TRACKS
  }

  /**
   * The ascending fingerprints and low version bits of the subscriber's live states, and the limits
   * of their times and versions.
   */
  record Offer(
      int shard,
      int[] fingerprints,
      BitSet versionBits,
      long newestTime,
      long newestVersion,
      long digest)
      implements InventoryMessage, Request {
    @Override
    public byte[] toByteArray() {
      return SortedNumbers.write(fingerprints, startMessage(Kind.OFFER).writeUnsigned(shard))
          .writeBytes(versionBits.toByteArray())
          .writeSigned(newestTime)
          .writeUnsigned(newestVersion)
          .writeSigned(digest)
          .toByteArray();
    }
  }

  /**
   * The source's guesses for the oldest unanswered offer. An index in neither list has a partial
   * state.
   */
  record Match(
      int[] unknownIndexes, int[] wholeIndexes, List<Long> identityDigests, List<Long> stateDigests)
      implements InventoryMessage {
    @Override
    public byte[] toByteArray() {
      ByteWriter writer =
          SortedNumbers.write(
              wholeIndexes, SortedNumbers.write(unknownIndexes, startMessage(Kind.MATCH)));
      return StreamMessage.writeNumbers(
              stateDigests, StreamMessage.writeNumbers(identityDigests, writer))
          .toByteArray();
    }
  }

  /**
   * The subscriber's result for each block, and its other live tracks. An empty shard starts with
   * this.
   */
  record Accept(int shard, List<Inventory.Agreement> agreements, IdSet unseededIds)
      implements InventoryMessage, Request {
    @Override
    public byte[] toByteArray() {
      return unseededIds
          .writeTo(
              startMessage(Kind.ACCEPT)
                  .writeUnsigned(shard)
                  .writeList(agreements, (agreement, writer) -> writer.writeEnum(agreement)))
          .toByteArray();
    }
  }

  /** The states of the oldest unanswered acceptance enter the dictionary now. */
  record Seed(int shard) implements InventoryMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.SEED).writeUnsigned(shard).toByteArray();
    }
  }

  /**
   * Tracks that the subscriber's consoles show, which the source cannot tell from its dictionary.
   */
  record WatchedTracks(int shard, IdSet ids) implements InventoryMessage, Request {
    @Override
    public byte[] toByteArray() {
      return ids.writeTo(startMessage(Kind.WATCHED_TRACKS).writeUnsigned(shard)).toByteArray();
    }
  }

  /**
   * Precedes an offer that is probably needless. A source with the same digest seeds all live
   * states at once.
   */
  record Summary(int shard, long digest) implements InventoryMessage, Request {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.SUMMARY).writeUnsigned(shard).writeSigned(digest).toByteArray();
    }
  }

  /** Answers an offer whose digest confirms every guess. Its seed follows without an acceptance. */
  record FullMatch() implements InventoryMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.FULL_MATCH).toByteArray();
    }
  }

  /** Answers a summary in place of a seed. */
  record Mismatch(int shard) implements InventoryMessage {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.MISMATCH).writeUnsigned(shard).toByteArray();
    }
  }

  private static ByteWriter startMessage(Kind kind) {
    return PictureMessage.startMessage(Type.INVENTORY).writeEnum(kind);
  }

  static InventoryMessage readFrom(ByteReader reader, int shardCount) {
    return switch (reader.readEnum(Kind.values())) {
      case SUMMARY -> new Summary(readShard(reader, shardCount), reader.readSigned());
      case MISMATCH -> new Mismatch(readShard(reader, shardCount));
      case OFFER ->
          new Offer(
              readShard(reader, shardCount),
              SortedNumbers.read(reader),
              BitSet.valueOf(reader.readBytes()),
              reader.readSigned(),
              reader.readUnsigned(),
              reader.readSigned());
      case FULL_MATCH -> new FullMatch();
      case MATCH ->
          new Match(
              SortedNumbers.read(reader),
              SortedNumbers.read(reader),
              reader.readList(ByteReader::readUnsigned),
              reader.readList(ByteReader::readUnsigned));
      case ACCEPT ->
          new Accept(
              readShard(reader, shardCount),
              reader.readList(input -> input.readEnum(Inventory.Agreement.values())),
              IdSet.readFrom(reader));
      case SEED -> new Seed(readShard(reader, shardCount));
      case WATCHED_TRACKS ->
          new WatchedTracks(readShard(reader, shardCount), IdSet.readFrom(reader));
    };
  }
}
