package org.trackpicture.server.runtime;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.trackpicture.core.host.Clock;

/**
 * The machine's clocks. The monotonic one includes system suspends, which {@link System#nanoTime}
 * omits and the kernel's uptime counts. Thread-safe.
 */
public final class SystemClock implements Clock {
  private static final long UPTIME_INTERVAL_MILLIS = 50;

  /** The uptime has a resolution of 10 ms, which must not be taken for a suspend. */
  private static final long MIN_SUSPEND_MILLIS = 100;

  private final LongSupplier nanoClock;
  private final LongSupplier uptimeMillisClock;
  private final LongSupplier wallMillisClock;
  private final long originNanos;
  private final long originUptimeMillis;
  private volatile long suspendedMillis;
  private volatile long nextUptimeCheckMillis;

  public SystemClock() {
    this(System::nanoTime, openUptimeClock(), System::currentTimeMillis);
  }

  SystemClock(
      LongSupplier nanoClock, LongSupplier uptimeMillisClock, LongSupplier wallMillisClock) {
    this.wallMillisClock = wallMillisClock;
    this.nanoClock = nanoClock;
    this.uptimeMillisClock = uptimeMillisClock;
    originNanos = nanoClock.getAsLong();
    originUptimeMillis = uptimeMillisClock.getAsLong();
  }

  @Override
  public long getMonotonicMillis() {
    long runningMillis = getRunningMillis();
    if (runningMillis >= nextUptimeCheckMillis) {
      measureSuspendedTime();
    }
    return 1 + runningMillis + suspendedMillis;
  }

  @Override
  public long getWallMillis() {
    return wallMillisClock.getAsLong();
  }

  private long getRunningMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - originNanos);
  }

  /** Reads the uptime first, so that a pause between the readings cannot look like a suspend. */
  private synchronized void measureSuspendedTime() {
    long elapsedMillis = uptimeMillisClock.getAsLong() - originUptimeMillis;
    long runningMillis = getRunningMillis();
    if (elapsedMillis - runningMillis >= suspendedMillis + MIN_SUSPEND_MILLIS) {
      suspendedMillis = elapsedMillis - runningMillis;
    }
    nextUptimeCheckMillis = runningMillis + UPTIME_INTERVAL_MILLIS;
  }

  /** The file stays open, so that the clock works when no file descriptor is free. */
  private static LongSupplier openUptimeClock() {
    try {
      RandomAccessFile file = new RandomAccessFile("/proc/uptime", "r");
      return () -> readUptimeMillis(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static long readUptimeMillis(RandomAccessFile file) {
    try {
      byte[] buffer = new byte[64];
      file.seek(0);
      String line = new String(buffer, 0, file.read(buffer), StandardCharsets.US_ASCII);
      return Math.round(Double.parseDouble(line.substring(0, line.indexOf(' '))) * 1000);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
