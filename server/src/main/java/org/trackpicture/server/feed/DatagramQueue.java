package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.trackpicture.server.metrics.FeedCounters;
import org.trackpicture.server.task.TaskErrors;

/**
 * Moves a UDP feed's datagrams from the socket to the decoding thread. Reading costs far less than
 * decoding, so the kernel's small buffer stays empty while the decoder is delayed.
 */
final class DatagramQueue extends SimpleChannelInboundHandler<DatagramPacket> {
  static final int CAPACITY_BYTES = 32 << 20;
  static final int ENTRY_OVERHEAD_BYTES = 64;

  private record Entry(byte[] payload, SocketAddress sender) {}

  private final Executor decoderExecutor;
  private final BiConsumer<ByteBuf, SocketAddress> decoder;
  private final FeedCounters counters;
  private final AtomicInteger queuedByteCount = new AtomicInteger();
  private List<Entry> batch = new ArrayList<>();

  DatagramQueue(
      Executor decoderExecutor, BiConsumer<ByteBuf, SocketAddress> decoder, FeedCounters counters) {
    this.decoderExecutor = decoderExecutor;
    this.decoder = decoder;
    this.counters = counters;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DatagramPacket datagram) {
    if (queuedByteCount.get() >= CAPACITY_BYTES) {
      counters.countEvent("buffer_overflow");
      return;
    }
    byte[] payload = ByteBufUtil.getBytes(datagram.content());
    queuedByteCount.addAndGet(payload.length + ENTRY_OVERHEAD_BYTES);
    batch.add(new Entry(payload, datagram.sender()));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!batch.isEmpty()) {
      List<Entry> entries = batch;
      batch = new ArrayList<>();
      decoderExecutor.execute(() -> entries.forEach(this::decodeEntry));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    counters.countEvent("connection_error");
  }

  private void decodeEntry(Entry entry) {
    queuedByteCount.addAndGet(-entry.payload().length - ENTRY_OVERHEAD_BYTES);
    try {
      decoder.accept(Unpooled.wrappedBuffer(entry.payload()), entry.sender());
    } catch (RuntimeException | Error error) {
      // One datagram must not discard the rest of its batch.
      TaskErrors.logError(error);
      counters.countEvent("connection_error");
    }
  }
}
