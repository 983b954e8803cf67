package org.trackpicture.server.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A subscriber that checks the order of its steps, and whose connection a test can freeze. */
final class RecordingConsole implements StreamSink {
  /** Pads each message to about the size of an NDJSON update. */
  private static final String PADDING = " " + "x".repeat(250) + "\n";

  static final StreamEncoder ENCODER =
      new StreamEncoder() {
        @Override
        public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
          writeStep("update", step, output);
        }

        @Override
        public void encodeRemoval(Step step, EncodingContext context, OutputBuffer output) {
          writeStep("remove", step, output);
        }

        @Override
        public void encodeSynced(EncodingContext context, OutputBuffer output) {
          output.putBytes(OutputBuffer.encodeText("synced\n"));
        }
      };

  final Map<String, Long> versionsById = new ConcurrentHashMap<>();
  final List<String> violations = new CopyOnWriteArrayList<>();
  final AtomicInteger syncedCount = new AtomicInteger();
  final AtomicInteger compactedCount = new AtomicInteger();
  final AtomicLong receivedByteCount = new AtomicLong();
  final CompletableFuture<Boolean> failed = new CompletableFuture<>();
  private final List<Promise<Void>> unfinishedWrites = new ArrayList<>();
  private boolean frozen;

  synchronized void setFrozen(boolean frozen) {
    this.frozen = frozen;
    if (!frozen) {
      unfinishedWrites.forEach(write -> write.setSuccess(null));
      unfinishedWrites.clear();
    }
  }

  @Override
  public synchronized Future<?> sendData(ByteBuf data) {
    receivedByteCount.addAndGet(data.readableBytes());
    data.toString(StandardCharsets.UTF_8)
        .lines()
        .forEach(line -> applyMessage(line.split(" ", -1)));
    data.release();
    Promise<Void> write = ImmediateEventExecutor.INSTANCE.newPromise();
    unfinishedWrites.add(write);
    setFrozen(frozen);
    return write;
  }

  @Override
  public void finishStream(boolean hasFailed) {
    failed.complete(hasFailed);
  }

  private void applyMessage(String[] fields) {
    if (fields[0].equals("synced")) {
      syncedCount.incrementAndGet();
      return;
    }
    boolean isUpdate = fields[0].equals("update");
    long previousVersion = Long.parseLong(fields[2]);
    long version = Long.parseLong(fields[3]);
    Long held = isUpdate ? versionsById.put(fields[1], version) : versionsById.remove(fields[1]);
    boolean advances =
        isUpdate ? version > previousVersion : held != null && version >= previousVersion;
    if (!advances
        || previousVersion != Objects.requireNonNullElse(held, 0L)
        || (syncedCount.get() == 0 && previousVersion != 0)) {
      violations.add(List.of(fields).subList(0, 4) + " while holding " + held);
    }
    if (previousVersion != 0 && version > previousVersion + 1) {
      compactedCount.incrementAndGet();
    }
  }

  private static void writeStep(String type, Step step, OutputBuffer output) {
    output.putBytes(
        OutputBuffer.encodeText(
            type
                + " "
                + step.track().id()
                + " "
                + step.previousVersion()
                + " "
                + step.track().version()
                + PADDING));
  }
}
