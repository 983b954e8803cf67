package org.trackpicture.core.link;

import static org.trackpicture.core.wire.MalformedDataException.checkRange;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The unit of acknowledgement, retransmission and repair: at most one chunk of each channel's byte
 * stream. Sequences count from 1 in each session.
 */
record Segment(long sequence, byte[] payload) {
  /** Leaves room for the longest datagram header, a repair header and an envelope. */
  static final int MAX_PAYLOAD_BYTES = Network.MAX_DATAGRAM_BYTES - 44;

  /** A receiver buffers no segment that is this far ahead of the first missing one. */
  static final int WINDOW_SIZE = 8192;

  /** Starts a chunk that is one whole message of the picture, and has no predecessor. */
  static final int UNORDERED_HEADER = 0;

  private static final Channel[] CHANNELS = Channel.values();
  private static final int CHANNEL_BIT_COUNT = 2;

  /**
   * A part of one channel's stream. It names the segment of the channel's previous chunk, so a
   * missing segment blocks only the channels that it carried.
   */
  record Chunk(Channel channel, long previousSequence, byte[] bytes) {}

  /**
   * Appends a chunk of {@code queue} that makes {@code payload} at most full. Chunks follow in the
   * order of their channels, so that of the picture is the last and needs no length.
   */
  static void writeChunk(
      ByteWriter payload, Channel channel, long sequenceDistance, ChannelQueue queue) {
    payload.writeUnsigned((sequenceDistance << CHANNEL_BIT_COUNT) | channel.ordinal());
    int freeBytes = MAX_PAYLOAD_BYTES - payload.getLength();
    if (channel == Channel.PICTURE) {
      payload.writeRemainingBytes(queue.removeBytes(freeBytes));
    } else {
      payload.writeBytes(queue.removeBytes(freeBytes - Short.BYTES));
    }
  }

  List<Chunk> decodeChunks() {
    List<Chunk> chunks = new ArrayList<>(2);
    ByteReader reader = new ByteReader(payload);
    while (reader.hasRemaining()) {
      long header = reader.readUnsigned();
      if (header == UNORDERED_HEADER) {
        chunks.add(new Chunk(Channel.PICTURE, sequence, reader.readBytes()));
        continue;
      }
      Channel channel = CHANNELS[(int) (header & ((1 << CHANNEL_BIT_COUNT) - 1))];
      long distance = checkRange("chunk distance", header >>> CHANNEL_BIT_COUNT, 1, sequence);
      byte[] bytes = channel == Channel.PICTURE ? reader.readRemainingBytes() : reader.readBytes();
      chunks.add(new Chunk(channel, sequence - distance, bytes));
    }
    return chunks;
  }

  /** Writes the last section of a datagram. */
  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(sequence).writeRemainingBytes(payload);
  }

  static Segment readFrom(ByteReader reader) {
    return new Segment(readSequence(reader), reader.readRemainingBytes());
  }

  static long readSequence(ByteReader reader) {
    return checkRange("sequence", reader.readUnsigned(), 1, Long.MAX_VALUE / 2);
  }
}
