package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits a CoT stream after each end tag of an event. An end tag in a CDATA section or a comment is
 * text. If that section stays open, its event was cut off, and the later events are released. A
 * message of TAK protocol version 1 can come between any two events.
 */
final class CotFramer extends ByteToMessageDecoder {
  static final long SECTION_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_VARINT_BYTES = 5;
  private static final String END_TAG = "</event>";
  private static final Pattern EVENT_START = Pattern.compile("<event\\b");

  /** The unread bytes, one per character. Markup is ASCII in every supported charset. */
  private record ByteText(ByteBuf bytes) implements CharSequence {
    @Override
    public int length() {
      return bytes.readableBytes();
    }

    @Override
    public char charAt(int index) {
      return (char) bytes.getUnsignedByte(bytes.readerIndex() + index);
    }

    @Override
    public CharSequence subSequence(int startIndex, int endIndex) {
      return bytes.toString(
          bytes.readerIndex() + startIndex, endIndex - startIndex, StandardCharsets.ISO_8859_1);
    }

    @Override
    public String toString() {
      return bytes.toString(StandardCharsets.ISO_8859_1);
    }
  }

  private MarkupScanner scanner = new MarkupScanner(END_TAG);
  private @Nullable Future<?> sectionTimeout;

  /** Whether the current event is too long, so that it is skipped. */
  private boolean discarding;

  /** The remaining bytes of a protobuf message that is too long. */
  private long skippedByteCount;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (skippedByteCount > 0) {
      int byteCount = (int) Math.min(skippedByteCount, input.readableBytes());
      input.skipBytes(byteCount);
      skippedByteCount -= byteCount;
    } else if (!discarding && Character.isWhitespace(input.getUnsignedByte(input.readerIndex()))) {
      input.skipBytes(1);
    } else if (!discarding && TakProtobuf.isProtobuf(input)) {
      decodeProtobuf(context, input, frames);
    } else {
      decodeXml(context, input, frames);
    }
  }

  /**
   * A message with the mesh header has no length, and ends at the next header or with its
   * connection.
   */
  private void decodeProtobuf(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    long frameLength =
        TakProtobuf.hasMeshHeader(input) ? findMeshLength(input) : findFrameLength(input, 0);
    if (frameLength > FeedProtocol.MAX_COT_EVENT_BYTES) {
      skippedByteCount = TakProtobuf.hasMeshHeader(input) ? Long.MAX_VALUE : frameLength;
      context.fireExceptionCaught(createLengthError());
      decode(context, input, frames);
    } else if (frameLength > 0 && frameLength <= input.readableBytes()) {
      frames.add(input.readRetainedSlice((int) frameLength));
    }
  }

  /**
   * Each field of a message has a length, and no tag equals the header's first byte. Returns more
   * than is readable until the next header has arrived.
   */
  private static long findMeshLength(ByteBuf input) {
    long offset = TakProtobuf.MESH_HEADER.length;
    while (offset < input.readableBytes()) {
      if (input.getByte(input.readerIndex() + (int) offset) == TakProtobuf.MAGIC) {
        return offset;
      }
      long fieldLength = findFrameLength(input, (int) offset);
      offset += fieldLength == 0 ? input.readableBytes() : fieldLength;
    }
    return input.readableBytes() + 1L;
  }

  /** Returns 0 until the varint after the byte at {@code offset} is complete. */
  private static long findFrameLength(ByteBuf input, int offset) {
    long messageLength = 0;
    for (int index = 1; offset + index < input.readableBytes(); index++) {
      int part = input.getByte(input.readerIndex() + offset + index);
      messageLength |= (part & 0x7FL) << (7 * (index - 1));
      if (part >= 0 || index == MAX_VARINT_BYTES) {
        return index + 1 + messageLength;
      }
    }
    return 0;
  }

  private static TooLongFrameException createLengthError() {
    return new TooLongFrameException(
        "the message is longer than the limit of " + FeedProtocol.MAX_COT_EVENT_BYTES + " bytes");
  }

  private void decodeXml(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    ByteText text = new ByteText(input);
    int tagIndex = scanner.findTag(text);
    boolean isEnded = !context.channel().isActive();
    while (tagIndex < 0
        && scanner.hasQuotedTag()
        && (isEnded || text.length() > FeedProtocol.MAX_COT_EVENT_BYTES)) {
      scanner.abandonSection();
      tagIndex = scanner.findTag(text);
    }
    int minEventLength = tagIndex >= 0 ? tagIndex : text.length() + 1 - END_TAG.length();
    if (!discarding && minEventLength > FeedProtocol.MAX_COT_EVENT_BYTES) {
      discarding = true;
      context.fireExceptionCaught(createLengthError());
    }
    if (tagIndex >= 0) {
      if (discarding) {
        input.skipBytes(tagIndex + END_TAG.length());
      } else {
        frames.add(input.readRetainedSlice(tagIndex + END_TAG.length()));
      }
      discarding = false;
      resetScanner();
    } else if (discarding) {
      // The last bytes can be the start of the end tag.
      input.skipBytes(Math.max(0, minEventLength));
      resetScanner();
    } else if (!scanner.hasQuotedTag()) {
      cancelTimeout();
    } else if (sectionTimeout == null) {
      sectionTimeout =
          context
              .executor()
              .schedule(
                  () -> abandonSection(context), SECTION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** The decoder counts an event that the end of the stream has cut off. */
  @Override
  protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (!discarding
        && (TakProtobuf.isProtobuf(input) || EVENT_START.matcher(new ByteText(input)).find())) {
      frames.add(input.readRetainedSlice(input.readableBytes()));
    }
    cancelTimeout();
  }

  private Void abandonSection(ChannelHandlerContext context) throws Exception {
    sectionTimeout = null;
    scanner.abandonSection();
    channelRead(context, Unpooled.EMPTY_BUFFER);
    return null;
  }

  private void resetScanner() {
    scanner = new MarkupScanner(END_TAG);
    cancelTimeout();
  }

  private void cancelTimeout() {
    if (sectionTimeout != null) {
      sectionTimeout.cancel(false);
      sectionTimeout = null;
    }
  }
}
