package org.trackpicture.lab.agent;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.history.Event;

/**
 * Chooses the post that receives each report. The sensors of a post that is down move at once to
 * the next satellite post, and return when their own post says that it is connected. Thread-safe.
 */
public final class SensorRouter {
  /** An isolated post still gets one in this many reports, which tests its refusals. */
  private static final int ISOLATED_POST_STRIDE = 16;

  private final Recorder recorder;
  private final RunClock clock;
  private final int postCount;
  private final BitSet downPosts = new BitSet();
  private final BitSet cutOffPosts = new BitSet();
  private final BitSet stoppedPosts = new BitSet();
  private final BitSet isolatedPosts = new BitSet();
  private final int[] lastTargets;
  private final long[] reportCounts;

  SensorRouter(Recorder recorder, RunClock clock) {
    this.recorder = recorder;
    this.clock = clock;
    postCount = recorder.run.lab().posts().size();
    lastTargets = IntStream.range(0, postCount).toArray();
    reportCounts = new long[postCount];
  }

  /** Call it when the injection of {@code fault} begins. */
  public synchronized void onFault(Fault fault) {
    BitSet posts = new BitSet();
    fault.getPosts().forEach(name -> posts.set(recorder.getPostIndex(name)));
    switch (fault.action()) {
      case KILL, PAUSE -> stoppedPosts.or(posts);
      case RESUME -> stoppedPosts.andNot(posts);
      case ISOLATE -> isolatedPosts.or(posts);
      case HEAL -> isolatedPosts.andNot(posts.isEmpty() ? (BitSet) isolatedPosts.clone() : posts);
      default -> {
        if (fault.action().startsProcess()) {
          stoppedPosts.andNot(posts);
          downPosts.or(posts);
        }
      }
    }
    downPosts.or(stoppedPosts);
    downPosts.or(isolatedPosts);
  }

  /** {@code state} is that of the post's status, or empty if it did not answer. */
  synchronized void onPostState(int postIndex, String state) {
    cutOffPosts.set(postIndex, state.equals("cut_off"));
    if (!cutOffPosts.get(postIndex)) {
      downPosts.set(postIndex, !state.equals("connected") || hasLastingFault(postIndex));
    }
  }

  /** Returns whether a fault that has not ended keeps the post from converging. */
  synchronized boolean hasLastingFault(int postIndex) {
    return stoppedPosts.get(postIndex) || isolatedPosts.get(postIndex);
  }

  /** Returns -1 if every post is down. */
  synchronized int selectPost(int homeIndex) {
    if (!downPosts.get(homeIndex)) {
      lastTargets[homeIndex] = homeIndex;
      return homeIndex;
    }
    boolean reachableButIsolated =
        isolatedPosts.get(homeIndex) && !stoppedPosts.get(homeIndex) && cutOffPosts.get(homeIndex);
    if (reachableButIsolated && ++reportCounts[homeIndex] % ISOLATED_POST_STRIDE == 0) {
      return homeIndex;
    }
    int targetIndex = findReplacement(homeIndex);
    if (targetIndex >= 0 && targetIndex != lastTargets[homeIndex]) {
      lastTargets[homeIndex] = targetIndex;
      recorder.writer.addEvent(
          new Event.DutyAdded(clock.getMillis(), targetIndex, homeIndex, "sensors"));
    }
    return targetIndex;
  }

  private int findReplacement(int homeIndex) {
    int fallbackIndex = -1;
    for (int distance = 1; distance < postCount; distance++) {
      int postIndex = (homeIndex + distance) % postCount;
      if (!downPosts.get(postIndex)) {
        if (!cutOffPosts.get(postIndex) && !recorder.run.hasRadioLink(postIndex)) {
          return postIndex;
        }
        fallbackIndex = fallbackIndex < 0 ? postIndex : fallbackIndex;
      }
    }
    return fallbackIndex;
  }
}
