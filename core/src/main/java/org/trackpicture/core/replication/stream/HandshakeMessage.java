package org.trackpicture.core.replication.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.Signed;

/** The messages that start and end the epochs of a stream. Each epoch has one source. */
interface HandshakeMessage extends StreamMessage {

  /** The low bits of an epoch count the changes of its source. */
  int CHANGE_COUNT_BITS = 16;

  static long getStreamId(long epoch) {
    return epoch >>> CHANGE_COUNT_BITS;
  }

  /** Replaces the sender's stream at the receiver by an empty one, whose id is random. */
  record Open(long epoch) implements HandshakeMessage, Request {}

  /** From the source: its records follow {@code start}, up to which {@code lastRecords} lead. */
  record Started(long epoch, RecordHistory.Position start, List<byte[]> lastRecords)
      implements HandshakeMessage {}

  record Close() implements HandshakeMessage, Request {}

  /** Answers a {@link Close}, after the last record of {@code epoch}. */
  record Closed(long epoch) implements HandshakeMessage {}

  /** Names the posts that mirror the stream. Each id can be {@link SourceSelector#NONE}. */
  record SetBackups(@Signed int firstId, @Signed int secondId)
      implements HandshakeMessage, Request {}

  /**
   * From a backup, when its mirror becomes ready or lacks records for a {@link Resume}. {@code end}
   * is null if it has no mirror.
   */
  record MirrorStatus(long epoch, RecordHistory.@Nullable Position end)
      implements HandshakeMessage {}

  /**
   * Asks a backup to start the epoch after {@code epoch}.
   *
   * @param isForced whether the sender has fenced the relay. Otherwise the backup must miss the
   *     relay too.
   * @param end that of the records that the sender has applied, the last being {@code lastRecords}
   * @param watermarks the sender's watermark of each shard
   */
  record Resume(
      long epoch,
      boolean isForced,
      RecordHistory.Position end,
      List<byte[]> lastRecords,
      List<Long> watermarks)
      implements HandshakeMessage {}
}
