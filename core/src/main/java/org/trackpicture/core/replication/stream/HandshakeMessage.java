package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.replication.channel.PictureMessage;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** The messages that start and end the epochs of a stream. Each epoch has one source. */
interface HandshakeMessage extends StreamMessage {
  enum Kind {
    OPEN,
    STARTED,
    CLOSE,
    SET_BACKUP,
    MIRROR_STATUS,
    RESUME
  }

  /** Replaces the sender's stream at the receiver by an empty one. {@code epoch} is random. */
  record Open(long epoch) implements HandshakeMessage, Request {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.OPEN).writeUnsigned(epoch).toByteArray();
    }
  }

  /**
   * From the source: its records follow the first {@code recordCount}, which end with {@code
   * lastRecords}.
   */
  record Started(long epoch, long recordCount, List<byte[]> lastRecords)
      implements HandshakeMessage {
    @Override
    public byte[] toByteArray() {
      return writeRecords(recordCount, lastRecords, startMessage(Kind.STARTED).writeUnsigned(epoch))
          .toByteArray();
    }
  }

  record Close() implements HandshakeMessage, Request {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.CLOSE).toByteArray();
    }
  }

  /** Makes the source start a new mirror at {@code postId}. */
  record SetBackup(int postId) implements HandshakeMessage, Request {
    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.SET_BACKUP).writeUnsigned(postId).toByteArray();
    }
  }

  /** From a backup, when its mirror becomes ready, ends, or lacks records for a {@link Resume}. */
  record MirrorStatus(long epoch, long recordCount) implements HandshakeMessage {
    static final long NO_MIRROR = -1;

    @Override
    public byte[] toByteArray() {
      return startMessage(Kind.MIRROR_STATUS)
          .writeUnsigned(epoch)
          .writeSigned(recordCount)
          .toByteArray();
    }
  }

  /**
   * Asks a backup to start the epoch after {@code epoch}.
   *
   * @param isForced whether the sender has fenced the relay. Otherwise the backup must miss the
   *     relay too.
   * @param recordCount the number of records that the sender has applied, which end with {@code
   *     lastRecords}
   * @param watermarks the sender's watermark of each shard
   */
  record Resume(
      long epoch,
      boolean isForced,
      long recordCount,
      List<byte[]> lastRecords,
      List<Long> watermarks)
      implements HandshakeMessage {
    @Override
    public byte[] toByteArray() {
      ByteWriter writer = startMessage(Kind.RESUME).writeUnsigned(epoch).writeBoolean(isForced);
      return StreamMessage.writeNumbers(watermarks, writeRecords(recordCount, lastRecords, writer))
          .toByteArray();
    }
  }

  private static ByteWriter startMessage(Kind kind) {
    return PictureMessage.startMessage(Type.HANDSHAKE).writeEnum(kind);
  }

  private static ByteWriter writeRecords(
      long recordCount, List<byte[]> lastRecords, ByteWriter writer) {
    return writer
        .writeUnsigned(recordCount)
        .writeList(lastRecords, (record, output) -> output.writeBytes(record));
  }

  static HandshakeMessage readFrom(ByteReader reader, int shardCount) {
    return switch (reader.readEnum(Kind.values())) {
      case OPEN -> new Open(reader.readUnsigned());
      case STARTED ->
          new Started(
              reader.readUnsigned(), reader.readUnsigned(), reader.readList(ByteReader::readBytes));
      case CLOSE -> new Close();
      case SET_BACKUP -> new SetBackup(reader.readUnsignedInt());
      case MIRROR_STATUS -> new MirrorStatus(reader.readUnsigned(), reader.readSigned());
      case RESUME ->
          new Resume(
              reader.readUnsigned(),
              reader.readBoolean(),
              reader.readUnsigned(),
              reader.readList(ByteReader::readBytes),
              StreamMessage.readWatermarks(reader, shardCount));
    };
  }
}
