package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.wire.Signed;

/** The messages that start and end the epochs of a stream. Each epoch has one source. */
interface HandshakeMessage extends StreamMessage {

  /** Replaces the sender's stream at the receiver by an empty one. {@code epoch} is random. */
  record Open(long epoch) implements HandshakeMessage, Request {}

  /**
   * From the source: its records follow the first {@code recordCount}, which end with {@code
   * lastRecords}.
   */
  record Started(long epoch, long recordCount, List<byte[]> lastRecords)
      implements HandshakeMessage {}

  record Close() implements HandshakeMessage, Request {}

  /** Makes the source start a new mirror at {@code postId}. */
  record SetBackup(int postId) implements HandshakeMessage, Request {}

  /** From a backup, when its mirror becomes ready, ends, or lacks records for a {@link Resume}. */
  record MirrorStatus(long epoch, @Signed long recordCount) implements HandshakeMessage {
    static final long NO_MIRROR = -1;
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
      implements HandshakeMessage {}
}
