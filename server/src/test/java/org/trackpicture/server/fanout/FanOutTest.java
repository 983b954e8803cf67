package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.server.fanout.FakePost.createTrack;
import static org.trackpicture.server.fanout.FakePost.waitUntil;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.SubscriptionRequest.Mode;

class FanOutTest {
  private final FakePost post = new FakePost();
  private final Map<String, TrackState> expectedTracks = new HashMap<>();

  @BeforeEach
  void startFanOut() {
    post.fanOut.startThread(post);
  }

  @AfterEach
  void closeFanOut() {
    post.close();
  }

  @Test
  void frozenConsoleHasBoundedOutputAndDoesNotAffectAnother() {
    RecordingConsole normal = new RecordingConsole();
    RecordingConsole frozen = new RecordingConsole();
    openSubscription(normal, TrackFilter.ALL, Mode.STREAM);
    openSubscription(frozen, TrackFilter.ALL, Mode.STREAM);
    waitUntil(() -> normal.syncedCount.get() + frozen.syncedCount.get() == 2);
    frozen.setFrozen(true);
    for (int count = 0; count < 50_000; count++) {
      publishTrack("t" + count % 500, 0, false);
    }
    waitUntil(() -> normal.versionsById.equals(getExpectedVersions(TrackFilter.ALL)));
    assertThat(normal.compactedCount).hasValue(0);
    assertThat(frozen.receivedByteCount).hasValueLessThan(1_300_000);
    frozen.setFrozen(false);
    waitUntil(() -> frozen.versionsById.equals(normal.versionsById));
    assertThat(frozen.compactedCount).hasValue(500);
    assertThat(normal.violations).isEmpty();
    assertThat(frozen.violations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void consolesConvergeWithoutGapsUnderDropsFreezesAndFilterChanges(long seed) {
    Random random = new Random(seed);
    List<RecordingConsole> consoles = new ArrayList<>();
    List<Subscription> subscriptions = new ArrayList<>();
    List<TrackFilter> filters = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      for (int count = 0; count < 3000; count++) {
        publishTrack("t" + random.nextInt(4000), random.nextInt(100), random.nextInt(20) == 0);
      }
      TrackFilter filter = createFilter(random.nextInt(100));
      if (round % 8 == 0) {
        consoles.add(new RecordingConsole());
        consoles.get(consoles.size() - 1).setFrozen(random.nextBoolean());
        subscriptions.add(openSubscription(consoles.get(consoles.size() - 1), filter, Mode.STREAM));
        filters.add(filter);
      } else {
        int index = random.nextInt(consoles.size());
        if (consoles.get(index).syncedCount.get() > 0) {
          subscriptions.get(index).changeFilter(filter, Mode.STREAM);
          filters.set(index, filter);
        }
      }
      consoles.get(random.nextInt(consoles.size())).setFrozen(random.nextBoolean());
      post.fanOut.findTrack("t0", false).join();
    }
    for (int index = 0; index < consoles.size(); index++) {
      RecordingConsole console = consoles.get(index);
      console.setFrozen(false);
      Map<String, Long> expected = getExpectedVersions(filters.get(index));
      waitUntil(() -> console.versionsById.equals(expected));
      assertThat(console.violations).isEmpty();
    }
  }

  @Test
  void snapshotCoversEverythingPublishedBeforeItAndEnds() {
    for (int count = 0; count < 300_000; count++) {
      publishTrack("t" + count, count % 100, false);
    }
    RecordingConsole console = new RecordingConsole();
    openSubscription(console, createFilter(9), Mode.SNAPSHOT);
    assertThat(console.failed.join()).isFalse();
    assertThat(console.versionsById).hasSize(30_000);
  }

  @Test
  void consolesThatScanTogetherShareTheEncodingAndAFrozenOneDelaysNone() {
    int trackCount = 20_000;
    for (int count = 0; count < trackCount; count++) {
      publishTrack("t" + count, 0, false);
    }
    CompletableFuture<Void> allOpened = new CompletableFuture<>();
    AtomicInteger encodedCount = new AtomicInteger();
    StreamEncoder encoder =
        (step, context, output) -> {
          allOpened.join();
          encodedCount.incrementAndGet();
          RecordingConsole.ENCODER.encodeUpdate(step, context, output);
        };
    List<RecordingConsole> consoles = Stream.generate(RecordingConsole::new).limit(10).toList();
    RecordingConsole frozen = consoles.get(0);
    frozen.setFrozen(true);
    for (RecordingConsole console : consoles) {
      post.fanOut.openSubscription(
          new SubscriptionRequest(TrackFilter.ALL, Mode.SNAPSHOT, false), encoder, console);
    }
    allOpened.complete(null);
    for (RecordingConsole console : consoles.subList(1, consoles.size())) {
      assertThat(console.failed.join()).isFalse();
      assertThat(console.versionsById).hasSize(trackCount);
    }
    // Only the block that was loaded before the last console opened can be encoded twice.
    assertThat(encodedCount).hasValueBetween(trackCount, trackCount + SharedScan.BLOCK_SLOTS);
    assertThat(frozen.failed).isNotDone();
    frozen.setFrozen(false);
    assertThat(frozen.failed.join()).isFalse();
    assertThat(frozen.versionsById).hasSize(trackCount);
    assertThat(frozen.violations).isEmpty();
  }

  @Test
  void onlyOpenPriorityStreamsAreWatched() {
    openSubscription(new RecordingConsole(), createFilter(1), Mode.STREAM);
    Subscription watched =
        openSubscription(new RecordingConsole(), createFilter(2), Mode.PRIORITY_STREAM);
    waitUntil(() -> !post.watchedFilters.isEmpty());
    assertThat(post.watchedFilters).containsExactly(createFilter(2));
    watched.cancelStream();
    waitUntil(() -> post.watchedFilters.isEmpty());
  }

  @Test
  void statusFromBeforeAFilterStatesTheWholeLagAsItsWatchedLag() {
    post.lagMillis = 9_000;
    List<TrackFilter> filters = List.of(createFilter(1));
    assertThat(post.getStatus().withWatchedFilters(filters).picture().watchedLagMillis())
        .isEqualTo(9_000);

    post.setWatchedFilters(filters);
    assertThat(post.getStatus().withWatchedFilters(filters).picture().watchedLagMillis()).isZero();
  }

  @Test
  void unreadStreamsShareOneMemoryLimit() {
    try (FakePost stalledPost = new FakePost()) {
      FanOut stalledFanOut = stalledPost.fanOut;
      stalledFanOut.startThread(stalledPost);
      StreamSink unreadSink =
          new StreamSink() {
            @Override
            public Future<?> sendData(ByteBuf data) {
              data.release();
              return ImmediateEventExecutor.INSTANCE.newPromise();
            }

            @Override
            public void finishStream(boolean failed) {}
          };
      StreamEncoder encoder = (step, context, output) -> output.putBytes(new byte[100]);
      for (int index = 0; index < 300; index++) {
        stalledFanOut.openSubscription(
            new SubscriptionRequest(TrackFilter.ALL, SubscriptionRequest.Mode.STREAM, false),
            encoder,
            unreadSink);
      }
      stalledFanOut.findTrack("", false).join();
      stalledFanOut.findTrack("", false).join();
      for (int version = 1; version <= 20_000; version++) {
        stalledFanOut.onTrack(FakePost.createTrack("a", version, 0, false));
      }
      stalledFanOut.findTrack("", false).join();
      // Each stream's own limit would allow 300 MiB.
      assertThat(stalledFanOut.getUnsentByteCount()).isBetween(64L << 20, 100L << 20);
    }
  }

  @Test
  void failingEncoderEndsOnlyItsOwnStream() {
    publishTrack("a", 0, false);
    RecordingConsole broken = new RecordingConsole();
    post.fanOut.openSubscription(
        new SubscriptionRequest(TrackFilter.ALL, Mode.STREAM, false),
        (step, context, output) -> {
          throw new IllegalStateException("failure injected by the test");
        },
        broken);
    assertThat(broken.failed.join()).isTrue();
    assertThat(post.fanOut.findTrack("a", false).join()).isPresent();
  }

  private Subscription openSubscription(RecordingConsole console, TrackFilter filter, Mode mode) {
    return post.fanOut.openSubscription(
        new SubscriptionRequest(filter, mode, false), RecordingConsole.ENCODER, console);
  }

  private void publishTrack(String id, int latitude, boolean dropped) {
    post.fanOut.onTrack(
        expectedTracks.compute(
            id,
            (key, held) ->
                createTrack(id, held == null ? 1 : held.version() + 1, latitude, dropped)));
  }

  private Map<String, Long> getExpectedVersions(TrackFilter filter) {
    return expectedTracks.values().stream()
        .filter(filter::matches)
        .collect(Collectors.toMap(TrackState::id, TrackState::version));
  }

  private static TrackFilter createFilter(int north) {
    return new TrackFilter(
        0, 0, 0, north, TrackFilter.ANY_VALUE_MASK, TrackFilter.ANY_VALUE_MASK, "");
  }
}
