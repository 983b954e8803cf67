package org.trackpicture.core.host;

/** A clock whose readings never change. */
public final class FixedClock implements Clock {
  @Override
  public long getMonotonicMillis() {
    return 1;
  }

  @Override
  public long getWallMillis() {
    return 1;
  }
}
