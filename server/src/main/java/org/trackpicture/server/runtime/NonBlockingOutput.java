package org.trackpicture.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes writes to a stream that can block, as standard error does on a slow disk or a pipe,
 * through a bounded queue. Writes that do not fit are dropped and counted. Thread-safe.
 */
final class NonBlockingOutput extends OutputStream {
  static final int MAX_QUEUED_WRITE_COUNT = 16_384;
  private static final long CLOSE_TIMEOUT_MILLIS = 1_000;

  private final PrintStream target;
  private final AtomicLong droppedWriteCount = new AtomicLong();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITE_COUNT),
          new DefaultThreadFactory("process-log", true),
          (task, executor) -> droppedWriteCount.incrementAndGet());

  NonBlockingOutput(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (WarmUp.ownsCurrentThread()) {
      return;
    }
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    writer.execute(
        () -> {
          long droppedCount = droppedWriteCount.getAndSet(0);
          if (droppedCount > 0) {
            target.println(
                "WARN dropped " + droppedCount + " log writes because the output was blocked");
          }
          target.write(copy, 0, copy.length);
          target.flush();
        });
  }

  /** Waits for the queued writes, unless the target blocks. */
  @Override
  public void close() {
    writer.shutdown();
    try {
      writer.awaitTermination(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
