package org.trackpicture.lab.agent;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What all clients of one agent have learned about a track. Thread-safe. */
final class KnownTrack {
  /** The fields of a version that filters read. Positions are in 1e-7 degrees. */
  record Newest(long version, boolean dropped, int latitude, int longitude, int domain) {}

  final String id;

  /** Counts the agent's tracks from 0. */
  final int index;

  /** -1 if the history does not sample this track. */
  final int historyIndex;

  private final AtomicLong savedVersion = new AtomicLong();

  final AtomicInteger submissionCount = new AtomicInteger();

  private volatile Newest newest = new Newest(0, true, 0, 0, 0);

  KnownTrack(String id, int index, int historyIndex) {
    this.id = id;
    this.index = index;
    this.historyIndex = historyIndex;
  }

  boolean isSampled() {
    return historyIndex >= 0;
  }

  Newest getNewest() {
    return newest;
  }

  synchronized void raiseNewest(Newest candidate) {
    if (candidate.version() > newest.version()) {
      newest = candidate;
    }
  }

  /** Counts the track as dropped, unless a console shows a later one than {@code version}. */
  synchronized void presumeDropped(long version) {
    if (version >= newest.version()) {
      newest = new Newest(version, true, 0, 0, 0);
    }
  }

  long getSavedVersion() {
    return savedVersion.get();
  }

  void raiseSavedVersion(long version) {
    savedVersion.accumulateAndGet(version, Math::max);
  }
}
