package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Splits a byte stream after each delimiter. What remains at the end of the stream is a message
 * too, so that the decoder accepts it or counts it as invalid.
 *
 * <p>Netty's {@code DelimiterBasedFrameDecoder} reads byte by byte, which takes longer than parsing
 * the XML. This class searches for the delimiter's last byte, eight bytes at a time.
 */
final class MessageFramer extends ByteToMessageDecoder {
  private final int maxMessageBytes;
  private final byte[] delimiter;
  private final Pattern lastMessageSignature;

  /** The bytes of the unfinished message in which no delimiter ends. */
  private int searchedByteCount;

  private boolean discarding;

  /**
   * A remainder without {@code lastMessageSignature} is padding or the end of a wrapper element.
   */
  MessageFramer(int maxMessageBytes, String delimiter, String lastMessageSignature) {
    this.maxMessageBytes = maxMessageBytes;
    this.delimiter = delimiter.getBytes(StandardCharsets.US_ASCII);
    this.lastMessageSignature = Pattern.compile(lastMessageSignature);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    int frameLength = findFrameLength(input);
    int minFrameLength = frameLength >= 0 ? frameLength : input.readableBytes() + 1;
    if (!discarding && minFrameLength - delimiter.length > maxMessageBytes) {
      discarding = true;
      context.fireExceptionCaught(
          new TooLongFrameException(
              "the message is longer than the limit of " + maxMessageBytes + " bytes"));
    }
    if (discarding) {
      // The last bytes can be the start of a delimiter.
      input.skipBytes(
          frameLength >= 0 ? frameLength : Math.max(0, minFrameLength - delimiter.length));
      discarding = frameLength < 0;
    } else if (frameLength >= 0) {
      frames.add(input.readRetainedSlice(frameLength));
    }
    searchedByteCount = frameLength >= 0 ? 0 : input.readableBytes();
  }

  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (!discarding
        && lastMessageSignature.matcher(input.toString(StandardCharsets.UTF_8)).find()) {
      frames.add(input.readRetainedSlice(input.readableBytes()));
    }
  }

  /** Returns the number of bytes up to the end of the first delimiter, or -1. */
  private int findFrameLength(ByteBuf input) {
    int endIndex = input.readerIndex() + searchedByteCount;
    do {
      endIndex = input.indexOf(endIndex, input.writerIndex(), delimiter[delimiter.length - 1]) + 1;
    } while (endIndex > 0 && !hasDelimiterBefore(input, endIndex));
    return endIndex > 0 ? endIndex - input.readerIndex() : -1;
  }

  private boolean hasDelimiterBefore(ByteBuf input, int endIndex) {
    int startIndex = endIndex - delimiter.length;
    boolean matches = startIndex >= input.readerIndex();
    for (int offset = 0; matches && offset < delimiter.length; offset++) {
      matches = input.getByte(startIndex + offset) == delimiter[offset];
    }
    return matches;
  }
}
