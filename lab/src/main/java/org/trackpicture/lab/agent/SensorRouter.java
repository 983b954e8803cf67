package org.trackpicture.lab.agent;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.function.IntSupplier;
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

  /** A restarted post must save requests after this time, whatever its state. */
  private static final int START_TIMEOUT_MILLIS = 60_000;

  private final Recorder recorder;
  private final IntSupplier clock;
  private final int postCount;
  private final BitSet downPosts = new BitSet();
  private final BitSet cutOffPosts = new BitSet();
  private final BitSet stoppedPosts = new BitSet();
  private final BitSet isolatedPosts = new BitSet();
  private final int[] lastTargets;
  private final long[] reportCounts;

  /** Until when each post counts as starting. */
  private final int[] startDeadlinesMillis;

  /** {@code clock} gives the milliseconds since the start of the run. */
  public SensorRouter(Recorder recorder, IntSupplier clock) {
    this.recorder = recorder;
    this.clock = clock;
    postCount = recorder.run.lab().posts().size();
    lastTargets = IntStream.range(0, postCount).toArray();
    reportCounts = new long[postCount];
    startDeadlinesMillis = new int[postCount];
    Arrays.fill(startDeadlinesMillis, Integer.MIN_VALUE);
  }

  /** Call it when the injection of {@code fault} begins. */
  public synchronized void onFault(Fault fault) {
    BitSet posts = new BitSet();
    fault.getPosts().forEach(name -> posts.set(recorder.getPostIndex(name)));
    switch (fault.action()) {
      case KILL, PAUSE -> stoppedPosts.or(posts);
      case RESUME -> stoppedPosts.andNot(posts);
      case ISOLATE -> isolatedPosts.or(posts);
      case JAM, END_JAM ->
          posts.stream()
              .filter(postIndex -> recorder.run.lab().posts().get(postIndex).backupLink() == null)
              .forEach(
                  postIndex -> isolatedPosts.set(postIndex, fault.action() == Fault.Action.JAM));
      case HEAL -> isolatedPosts.andNot(posts.isEmpty() ? (BitSet) isolatedPosts.clone() : posts);
      default -> {
        if (fault.action().startsProcess()) {
          stoppedPosts.andNot(posts);
          int deadlineMillis = clock.getAsInt() + START_TIMEOUT_MILLIS;
          posts.stream().forEach(postIndex -> startDeadlinesMillis[postIndex] = deadlineMillis);
          downPosts.or(posts);
        }
      }
    }
    downPosts.or(stoppedPosts);
    downPosts.or(isolatedPosts);
  }

  /** {@code state} is that of the post's status, or empty if it did not answer. */
  public synchronized void onPostState(int postIndex, String state) {
    cutOffPosts.set(postIndex, state.equals("cut_off"));
    if (state.equals("connected") || cutOffPosts.get(postIndex)) {
      startDeadlinesMillis[postIndex] = Integer.MIN_VALUE;
    }
    if (!cutOffPosts.get(postIndex)) {
      downPosts.set(postIndex, !state.equals("connected") || hasLastingFault(postIndex));
    }
  }

  /** Returns whether a fault that has not ended keeps the post from converging. */
  public synchronized boolean hasLastingFault(int postIndex) {
    return stoppedPosts.get(postIndex) || isolatedPosts.get(postIndex);
  }

  /** Returns false while the post is stopped or isolated, or its new process is still starting. */
  synchronized boolean mustSaveRequests(int postIndex) {
    return !hasLastingFault(postIndex) && clock.getAsInt() >= startDeadlinesMillis[postIndex];
  }

  /** Returns -1 if every post is down. */
  synchronized int selectPost(int homeIndex) {
    reportCounts[homeIndex]++;
    if (!downPosts.get(homeIndex)) {
      lastTargets[homeIndex] = homeIndex;
      return homeIndex;
    }
    boolean reachableButIsolated =
        isolatedPosts.get(homeIndex) && !stoppedPosts.get(homeIndex) && cutOffPosts.get(homeIndex);
    if (reachableButIsolated && reportCounts[homeIndex] % ISOLATED_POST_STRIDE == 0) {
      return homeIndex;
    }
    int targetIndex = findReplacement(homeIndex);
    if (targetIndex >= 0 && targetIndex != lastTargets[homeIndex]) {
      lastTargets[homeIndex] = targetIndex;
      recorder.writer.addEvent(
          new Event.DutyAdded(clock.getAsInt(), targetIndex, homeIndex, "sensors"));
    }
    return targetIndex;
  }

  /** Returns the post for the retry of a report that {@code failedIndex} left in doubt. */
  synchronized int selectOtherPost(int failedIndex) {
    int postIndex = findReplacement(failedIndex);
    return postIndex < 0 ? failedIndex : postIndex;
  }

  /** Returns the post whose sensors have sent the most reports. */
  synchronized int findBusiestPost() {
    return Collections.max(
        IntStream.range(0, postCount).boxed().toList(),
        Comparator.comparingLong(postIndex -> reportCounts[postIndex]));
  }

  /** Prefers a connected post, then a satellite post, then the next after {@code homeIndex}. */
  private int findReplacement(int homeIndex) {
    return IntStream.range(1, postCount)
        .mapToObj(distance -> (homeIndex + distance) % postCount)
        .filter(postIndex -> !downPosts.get(postIndex))
        .min(
            Comparator.<Integer, Boolean>comparing(cutOffPosts::get)
                .thenComparing(recorder.run::hasRadioLink))
        .orElse(-1);
  }
}
