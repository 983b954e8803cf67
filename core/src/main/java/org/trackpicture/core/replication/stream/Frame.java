package org.trackpicture.core.replication.stream;

import java.util.List;
import org.trackpicture.core.codec.TrackDecoder;

/**
 * The usual record of a stream. The receiver applies the states first and the positions second.
 *
 * @param whole how far the stream has sent all tracks
 * @param watched the same for the receiver's watched tracks
 * @param previewTime the receiver holds the live states from this observation time on until their
 *     {@link StreamMessage.Release}; {@link #NO_PREVIEW} if all states are saved
 * @param encodedStates a frame of the stream's encoder, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
record Frame(Progress whole, Progress watched, long previewTime, byte[] encodedStates) {
  static final long NO_PREVIEW = Long.MAX_VALUE;

  /**
   * New positions, and the cluster time up to which every update of the current shards has been
   * sent.
   */
  record Progress(List<Position> positions, long asOfMillis) {}

  /**
   * A position that the receiver has reached with this frame.
   *
   * @param isCurrent whether the source receives the shard's updates without delay. The times of
   *     later frames then apply to the shard, and {@code asOfMillis} is not transmitted.
   * @param collectedIndexBound {@link #NOT_REPLACING}, or the index up to which the source may have
   *     left out tombstones. The receiver then drops its collected tracks that are not in the
   *     dictionary.
   */
  record Position(
      int shard,
      long watermark,
      long versionFloor,
      boolean isCurrent,
      long asOfMillis,
      long collectedIndexBound) {
    static final long NOT_REPLACING = -1;
  }

  /**
   * The slot at which the sweep of a {@link Backlog.Group} continues, and the cluster time at which
   * its frame was sent. Only a mirror is told.
   *
   * @param idleMillis when the link was last idle, which only release 0.4.0 states; otherwise 0
   */
  record Cursor(int groupIndex, int slot, long idleMillis, long sentMillis) {}

  void decodeStates(TrackDecoder decoder, TrackDecoder.StateHandler handler) {
    if (encodedStates.length > 0) {
      decoder.decodeFrame(encodedStates, handler);
    }
  }
}
