package org.trackpicture.server.api;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.nio.channels.spi.SelectorProvider;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.trackpicture.server.task.TaskErrors;
import org.trackpicture.server.task.ThreadPriorities;

/**
 * One event loop's latest time before which every ready socket has been served. Data that the loop
 * reads now arrived after it. It does not advance while the process is paused or the loop is busy.
 */
final class ArrivalWatermark implements SelectStrategy {
  /** An idle loop wakes at this interval, which bounds how early the watermark is. */
  private static final long TICK_MILLIS = 20;

  /** A selector returns a limited number of keys per poll, so this many may not be all. */
  private static final int MAX_COMPLETE_POLL_COUNT = 128;

  /** A long delay is remembered for about the time in which a result is due. */
  private static final long DELAY_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final ThreadLocal<ArrivalWatermark> INSTANCE = new ThreadLocal<>();

  private final LongSupplier clusterClock;
  private ArrivalTime watermark;
  private long maxDelayNanos;
  private long maxDelayAtNanos;

  /** The start of the last poll that returned every ready socket. */
  private volatile ArrivalTime completePollTime;

  private ArrivalWatermark(LongSupplier clusterClock) {
    this.clusterClock = clusterClock;
    completePollTime = readClocks();
    watermark = completePollTime;
  }

  /** Returns event loops on whose threads {@link #getWatermark} works. */
  static EventLoopGroup createEventLoops(
      int loopCount, LongSupplier clusterClock, Consumer<ArrivalWatermark> onCreated) {
    EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(
            loopCount,
            new DefaultThreadFactory("http", true, ThreadPriorities.HTTP),
            NioIoHandler.newFactory(
                SelectorProvider.provider(),
                () -> {
                  ArrivalWatermark watermark = new ArrivalWatermark(clusterClock);
                  onCreated.accept(watermark);
                  return watermark;
                }));
    for (EventExecutor eventLoop : eventLoops) {
      var unused =
          eventLoop.scheduleWithFixedDelay(() -> {}, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
    return TaskErrors.superviseEventLoops(eventLoops);
  }

  static ArrivalTime getWatermark() {
    return getInstance().watermark;
  }

  private static ArrivalWatermark getInstance() {
    return Objects.requireNonNull(INSTANCE.get(), "the thread is not an HTTP event loop");
  }

  /** Returns the calling event loop's longest time between two polls in the last seconds. */
  static long getRecentMaxDelayMillis() {
    return TimeUnit.NANOSECONDS.toMillis(getInstance().maxDelayNanos);
  }

  /** Returns how long the data that the calling event loop reads now can have waited. */
  static long getDelayMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - getWatermark().monotonicNanos());
  }

  /** Returns the time since the loop last found every ready socket. Any thread may call it. */
  long getPollAgeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - completePollTime.monotonicNanos());
  }

  @Override
  public int calculateStrategy(IntSupplier pollSockets, boolean hasTasks) throws Exception {
    ArrivalTime pollTime = readClocks();
    int readyCount = pollSockets.get();
    INSTANCE.set(this);
    watermark = readyCount == 0 ? pollTime : completePollTime;
    long delayNanos = pollTime.monotonicNanos() - completePollTime.monotonicNanos();
    if (delayNanos >= maxDelayNanos
        || pollTime.monotonicNanos() - maxDelayAtNanos > DELAY_MEMORY_NANOS) {
      maxDelayNanos = delayNanos;
      maxDelayAtNanos = pollTime.monotonicNanos();
    }
    if (readyCount < MAX_COMPLETE_POLL_COUNT) {
      completePollTime = pollTime;
    }
    return readyCount > 0 || hasTasks ? readyCount : SELECT;
  }

  private ArrivalTime readClocks() {
    return new ArrivalTime(System.nanoTime(), clusterClock.getAsLong());
  }
}
