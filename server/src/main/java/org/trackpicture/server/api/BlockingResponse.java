package org.trackpicture.server.api;

import io.netty.util.concurrent.Future;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.task.TaskErrors;

/**
 * A body that a worker produces only as fast as the client reads it. The worker holds a permit
 * while it computes, but not while it waits for the client, so slow clients delay nobody else.
 */
final class BlockingResponse {
  private static final int PART_BYTES = 64 * 1024;

  /** A body with few results is sent at this interval, which also detects a closed connection. */
  private static final long SEND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Supplier<StreamSink> startStream;
  private final Semaphore permits;
  private final OutputBuffer output = new OutputBuffer();
  private @Nullable StreamSink sink;
  private long sentAtNanos;

  private BlockingResponse(Supplier<StreamSink> startStream, Semaphore permits) {
    this.startStream = startStream;
    this.permits = permits;
  }

  /**
   * The response starts with its first part. An earlier failure of {@code producer} reaches the
   * caller, and a later one closes the connection without the body's end.
   */
  static void sendBody(
      Supplier<StreamSink> startStream, Semaphore permits, Consumer<BlockingResponse> producer) {
    BlockingResponse response = new BlockingResponse(startStream, permits);
    response.acquirePermit();
    try {
      producer.accept(response);
      response.sendPart().finishStream(false);
    } catch (RuntimeException | Error error) {
      if (response.sink == null) {
        throw error;
      }
      if (!(error instanceof CancellationException || error instanceof ProblemException)) {
        TaskErrors.logError(error);
      }
      response.sink.finishStream(true);
    } finally {
      permits.release();
    }
  }

  /** Returns the buffer for the next item, after sending the earlier ones if that is due. */
  OutputBuffer getOutput() {
    if (output.getLength() >= PART_BYTES
        || System.nanoTime() - sentAtNanos >= SEND_INTERVAL_NANOS) {
      sendPart();
    }
    return output;
  }

  private StreamSink sendPart() {
    if (sink == null) {
      sink = startStream.get();
    }
    Future<?> write = sink.sendData(output.copyToByteBuf());
    output.clear();
    permits.release();
    write.awaitUninterruptibly(Exchange.UNREAD_RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    acquirePermit();
    if (!write.isSuccess()) {
      throw new CancellationException("the client has stopped reading");
    }
    return sink;
  }

  private void acquirePermit() {
    permits.acquireUninterruptibly();
    sentAtNanos = System.nanoTime();
  }
}
