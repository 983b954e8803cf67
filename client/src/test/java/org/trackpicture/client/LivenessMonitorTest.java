package org.trackpicture.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the monitor in simulated time. It opens no connection. */
class LivenessMonitorTest {
  private static final URI CURRENT = URI.create("https://current");
  private static final URI SECOND = URI.create("https://second");
  private static final URI THIRD = URI.create("https://third");

  private record PendingProbe(long dueMillis, Runnable completion) {}

  /** A post without an entry does not answer, and its probe times out. */
  private final Map<URI, Integer> probeMillisByUrl = new HashMap<>();

  private final List<PendingProbe> pendingProbes = new ArrayList<>();
  private final List<URI> probedUrls = new ArrayList<>();
  private long nowMillis;
  private final LivenessMonitor monitor =
      new LivenessMonitor(() -> nowMillis, url -> List.of(SECOND, THIRD), this::sendProbe);

  @Test
  void pausedPostIsLeftForOneThatAnswers() {
    probeMillisByUrl.put(THIRD, 25);
    assertThat(waitForReplacement(1_600)).contains(THIRD);
    assertThat(monitor.findReplacement(CURRENT, nowMillis - 1))
        .as("another waiting thread")
        .contains(THIRD);
  }

  @Test
  void postThatAnswersProbesIsKeptThroughATakeover() {
    probeMillisByUrl.putAll(Map.of(CURRENT, 25, SECOND, 25));
    assertThat(waitForReplacement(5_000)).isEmpty();
    assertThat(probedUrls).containsOnly(CURRENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 2_400, 5_000})
  void slowLinkToEveryPostCausesNoMove(int probeMillis) {
    probeMillisByUrl.putAll(Map.of(CURRENT, probeMillis, SECOND, probeMillis * 2 / 3));
    assertThat(waitForReplacement(30_000)).isEmpty();
  }

  @Test
  void distantPostIsKeptAlthoughAnotherIsNear() {
    nowMillis = 600;
    monitor.recordRoundTrip(CURRENT, 0);
    probeMillisByUrl.putAll(Map.of(CURRENT, 2_400, SECOND, 25));
    assertThat(waitForReplacement(30_000)).isEmpty();
  }

  @Test
  void outageOfTheClientsNetworkCausesNoMoveUntilAnotherPostAnswers() {
    assertThat(waitForReplacement(5_000)).isEmpty();
    probeMillisByUrl.put(SECOND, 25);
    assertThat(waitForReplacement(15_000)).contains(SECOND);
  }

  @Test
  void stallOfTheClientCausesNoMove() {
    probeMillisByUrl.putAll(Map.of(CURRENT, 500, SECOND, 25));
    assertThat(waitForReplacement(1_050)).isEmpty();
    nowMillis += 5_000;
    assertThat(monitor.findReplacement(CURRENT, 0)).isEmpty();
  }

  private Optional<URI> waitForReplacement(long deadlineMillis) {
    for (; nowMillis < deadlineMillis; nowMillis += 25) {
      pendingProbes.stream()
          .filter(probe -> probe.dueMillis() <= nowMillis)
          .forEach(probe -> probe.completion().run());
      Optional<URI> replacement = monitor.findReplacement(CURRENT, 0);
      if (replacement.isPresent()) {
        return replacement;
      }
    }
    return Optional.empty();
  }

  private CompletableFuture<?> sendProbe(URI url) {
    CompletableFuture<String> answer = new CompletableFuture<>();
    Integer probeMillis = probeMillisByUrl.get(url);
    probedUrls.add(url);
    pendingProbes.add(
        probeMillis == null
            ? new PendingProbe(
                nowMillis + 8_000, () -> answer.completeExceptionally(new IOException()))
            : new PendingProbe(nowMillis + probeMillis, () -> answer.complete("ok")));
    return answer;
  }
}
