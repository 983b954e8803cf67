package org.trackpicture.core.ownership;

import org.trackpicture.core.messaging.Message;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The messages between a {@link PrecopySender} and a {@link PrecopyReceiver}. */
final class PrecopyMessages {
  private PrecopyMessages() {}

  /**
   * The first chunk of a transfer that has only the changes since the snapshot of {@code round}.
   * The two are one part, so that the changes can never pass for a whole shard.
   */
  record Continuation(Round round, SnapshotChunk firstChunk) implements SnapshotPart {
    @Override
    public boolean isFirst() {
      return true;
    }

    @Override
    public void writeBody(ByteWriter writer) {
      round.writeBody(writer);
      firstChunk.writeBody(writer);
    }

    static Continuation readBody(ByteReader reader) {
      return new Continuation(Round.readBody(reader), SnapshotChunk.readBody(reader));
    }
  }

  /** Names one snapshot of a precopy. An epoch has one owner, which never repeats a number. */
  record Round(int epoch, long number) {
    void writeBody(ByteWriter writer) {
      writer.writeUnsigned(epoch).writeUnsigned(number);
    }

    static Round readBody(ByteReader reader) {
      return new Round(reader.readUnsignedInt(), reader.readUnsigned());
    }
  }

  /**
   * Part of the whole shard if {@code isFirstRound}, or else of the changes since the last round.
   */
  record Chunk(int shard, Round round, boolean isFirstRound, SnapshotChunk part)
      implements Message {
    @Override
    public MessageType getType() {
      return MessageType.PRECOPY_CHUNK;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      round.writeBody(writer.writeUnsigned(shard));
      part.writeBody(writer.writeBoolean(isFirstRound));
    }

    static Chunk readFrom(ByteReader reader) {
      return new Chunk(
          reader.readUnsignedInt(),
          Round.readBody(reader),
          reader.readBoolean(),
          SnapshotChunk.readBody(reader));
    }
  }

  /** The receiver has the snapshot of {@code round} in memory. */
  record Acknowledgement(int shard, Round round) implements Message {
    @Override
    public MessageType getType() {
      return MessageType.PRECOPY_ACKNOWLEDGEMENT;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      round.writeBody(writer.writeUnsigned(shard));
    }

    static Acknowledgement readFrom(ByteReader reader) {
      return new Acknowledgement(reader.readUnsignedInt(), Round.readBody(reader));
    }
  }
}
