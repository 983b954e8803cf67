package org.trackpicture.cli.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.feed.AsterixDecoder;

/** How a file that is no capture holds its data blocks. Each unit states its whole length. */
enum AsterixLayout {
  BLOCKS(1, 0, 0),

  /** EUROCONTROL's recorders put a length and a time before the blocks, and a mark after. */
  FRAMES(0, 8, 4);

  static final int BLOCK_HEADER_BYTES = 3;

  /** The first byte of a usual block's length is no character of a text. */
  private static final int MAX_USUAL_BLOCK_BYTES = 0x8FF;

  private static final int MAX_SAMPLE_BYTES = 1 << 20;

  /** The service categories that accompany those that are read. */
  private static final Set<Integer> SERVICE_CATEGORIES = Set.of(23, 25, 63, 65, 247);

  private final int lengthOffset;
  private final int headerLength;
  private final int trailerLength;

  AsterixLayout(int lengthOffset, int headerLength, int trailerLength) {
    this.lengthOffset = lengthOffset;
    this.headerLength = headerLength;
    this.trailerLength = trailerLength;
  }

  /**
   * Returns null for other input, and consumes nothing. A pipe can be a quiet live source, so only
   * an unusual binary start makes it read ahead.
   */
  static @Nullable AsterixLayout detectLayout(BufferedInputStream input) throws IOException {
    input.mark(MAX_SAMPLE_BYTES);
    byte[] start = input.readNBytes(FRAMES.headerLength + BLOCK_HEADER_BYTES);
    input.reset();
    boolean startsBlock = startsUsualBlock(start, 0);
    if (startsUsualBlock(start, FRAMES.headerLength) && FRAMES.fitsFirstBlock(start)) {
      return !startsBlock || FRAMES.reachesReadableBlock(input) ? FRAMES : BLOCKS;
    }
    if (startsBlock || isText(start)) {
      return startsBlock ? BLOCKS : null;
    }
    return FRAMES.reachesReadableBlock(input)
        ? FRAMES
        : BLOCKS.reachesReadableBlock(input) ? BLOCKS : null;
  }

  static boolean isKnownCategory(int number) {
    return AsterixDecoder.readsCategory(number) || SERVICE_CATEGORIES.contains(number);
  }

  /** Returns the blocks of {@code content}, or none unless they fill it exactly. */
  static List<byte[]> splitBlocks(ByteBuf content) {
    List<byte[]> blocks = new ArrayList<>();
    for (int offset = 0; offset < content.readableBytes(); ) {
      int remainingCount = content.readableBytes() - offset;
      int length = remainingCount < BLOCK_HEADER_BYTES ? 0 : content.getUnsignedShort(offset + 1);
      if (length < BLOCK_HEADER_BYTES || length > remainingCount) {
        return List.of();
      }
      blocks.add(ByteBufUtil.getBytes(content, offset, length));
      offset += length;
    }
    return blocks;
  }

  /** A unit's stated {@code length}, and its blocks. Those are null if the length is wrong. */
  record Unit(int length, @Nullable ByteBuf content) {}

  /** Returns null at the end of {@code input}. */
  @Nullable Unit readUnit(InputStream input) throws IOException {
    byte[] start = input.readNBytes(BLOCK_HEADER_BYTES);
    if (start.length < BLOCK_HEADER_BYTES) {
      return start.length == 0 ? null : new Unit(0, null);
    }
    int length = ByteBuffer.wrap(start).getChar(lengthOffset);
    byte[] bytes = Arrays.copyOf(start, length);
    int contentLength = length - headerLength - trailerLength;
    boolean isWhole =
        contentLength >= BLOCK_HEADER_BYTES
            && input.readNBytes(bytes, start.length, length - start.length)
                == length - start.length;
    return new Unit(
        length, isWhole ? Unpooled.wrappedBuffer(bytes, headerLength, contentLength) : null);
  }

  private boolean reachesReadableBlock(BufferedInputStream input) throws IOException {
    boolean isReached = false;
    for (int byteCount = 0; !isReached && byteCount < MAX_SAMPLE_BYTES - Character.MAX_VALUE; ) {
      Unit unit = readUnit(input);
      ByteBuf content = unit == null ? null : unit.content();
      List<byte[]> blocks = content == null ? List.of() : splitBlocks(content);
      if (unit == null || blocks.isEmpty()) {
        break;
      }
      isReached = blocks.stream().anyMatch(AsterixDecoder::isReadableBlock);
      byteCount += unit.length();
    }
    input.reset();
    return isReached;
  }

  private boolean fitsFirstBlock(byte[] start) {
    ByteBuffer buffer = ByteBuffer.wrap(start);
    return buffer.getChar(lengthOffset)
        >= headerLength + buffer.getChar(headerLength + 1) + trailerLength;
  }

  private static boolean startsUsualBlock(byte[] start, int offset) {
    return start.length >= offset + BLOCK_HEADER_BYTES
        && isKnownCategory(Byte.toUnsignedInt(start[offset]))
        && ByteBuffer.wrap(start).getChar(offset + 1) > BLOCK_HEADER_BYTES
        && ByteBuffer.wrap(start).getChar(offset + 1) <= MAX_USUAL_BLOCK_BYTES;
  }

  /** {@code start} can end inside a character. */
  private static boolean isText(byte[] start) {
    return IntStream.range(0, start.length)
            .noneMatch(index -> 0 <= start[index] && start[index] < '\t')
        && !StandardCharsets.UTF_8
            .newDecoder()
            .decode(ByteBuffer.wrap(start), CharBuffer.allocate(start.length), false)
            .isError();
  }
}
