package org.trackpicture.core.host;

/** A clock whose readings change only when a test advances them. */
public final class ManualClock implements Clock {
  private long nowMillis = 1;

  public void advanceMillis(long durationMillis) {
    nowMillis += durationMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallMillis() {
    return nowMillis;
  }
}
