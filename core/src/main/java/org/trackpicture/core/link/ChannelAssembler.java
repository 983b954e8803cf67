package org.trackpicture.core.link;

import static org.trackpicture.core.wire.MalformedDataException.checkLimit;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Orders one channel's chunks and splits their stream into the messages of a {@link ChannelQueue}.
 */
final class ChannelAssembler {
  static final int MAX_MESSAGE_BYTES = (1 << 28) - 1;
  private static final int MAX_LENGTH_SHIFT = 21;

  private record Pending(long sequence, byte[] bytes) {}

  private final Map<Long, Pending> pendingByPreviousSequence = new HashMap<>();
  private final int maxMessageBytes;
  private long lastSequence;
  private int length;
  private int lengthShift;
  private byte @Nullable [] message;
  private int messageOffset;

  ChannelAssembler(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  /**
   * Adds the chunk of segment {@code sequence} and passes each completed message to {@code output}.
   */
  void addChunk(long sequence, Segment.Chunk chunk, Consumer<byte[]> output) {
    Pending next = new Pending(sequence, chunk.bytes());
    if (chunk.previousSequence() != lastSequence) {
      checkLimit("waiting chunk count", pendingByPreviousSequence.size() + 1, Segment.WINDOW_SIZE);
      pendingByPreviousSequence.put(chunk.previousSequence(), next);
      return;
    }
    while (next != null) {
      lastSequence = next.sequence;
      consumeBytes(next.bytes, output);
      next = pendingByPreviousSequence.remove(lastSequence);
    }
  }

  private void consumeBytes(byte[] bytes, Consumer<byte[]> output) {
    int offset = 0;
    while (offset < bytes.length) {
      if (message == null) {
        consumeLengthByte(bytes[offset++]);
      } else {
        int byteCount = Math.min(bytes.length - offset, message.length - messageOffset);
        System.arraycopy(bytes, offset, message, messageOffset, byteCount);
        offset += byteCount;
        messageOffset += byteCount;
      }
      if (message != null && messageOffset == message.length) {
        output.accept(message);
        message = null;
      }
    }
  }

  private void consumeLengthByte(byte value) {
    length |= (value & 0x7F) << lengthShift;
    if (length > maxMessageBytes || (value < 0 && lengthShift == MAX_LENGTH_SHIFT)) {
      throw new MalformedDataException("message length exceeds " + maxMessageBytes + " bytes");
    } else if (value >= 0) {
      message = new byte[length];
      messageOffset = 0;
      length = 0;
      lengthShift = 0;

    } else {
      lengthShift += 7;
    }
  }
}
