package org.trackpicture.server.api;

import io.netty.util.concurrent.Future;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.task.TaskErrors;

/** A body that a worker produces only as fast as the client reads it. */
final class BlockingResponse {
  private static final int PART_BYTES = 64 * 1024;

  /** A body with few results is sent at this interval, which also detects a closed connection. */
  private static final long SEND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamSink sink;
  private final OutputBuffer output = new OutputBuffer();
  private long sentAtNanos = System.nanoTime();

  private BlockingResponse(StreamSink sink) {
    this.sink = sink;
  }

  /** If {@code producer} fails, the connection closes without the body's end. */
  static void sendBody(StreamSink sink, Consumer<BlockingResponse> producer) {
    BlockingResponse response = new BlockingResponse(sink);
    try {
      producer.accept(response);
      response.sendPart();
      sink.finishStream(false);
    } catch (CancellationException exception) {
      sink.finishStream(true);
    } catch (RuntimeException | Error error) {
      TaskErrors.logError(error);
      sink.finishStream(true);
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

  private void sendPart() {
    Future<?> write = sink.sendData(output.copyToByteBuf());
    output.clear();
    if (!write.awaitUninterruptibly(Exchange.UNREAD_RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        || !write.isSuccess()) {
      throw new CancellationException("the client has stopped reading");
    }
    sentAtNanos = System.nanoTime();
  }
}
