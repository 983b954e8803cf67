package org.trackpicture.client;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Distinguishes a paused or destroyed post from a slow answer. A post that is silent while a caller
 * waits gets a probe, which it answers at once even during a takeover. It is left only for a post
 * that answers a later probe much sooner, so a slow link or a stall of the client causes no move.
 * The waiting threads drive the monitor. Thread-safe. See {@code journal/client-failover.md}.
 */
final class LivenessMonitor {
  /** Over half of a stream's status interval, so that an idle stream costs one probe a second. */
  private static final long SILENCE_MILLIS = 600;

  /** Granted twice: before other posts are probed, and after. The total stays below 2 s. */
  private static final long GRACE_MILLIS = 300;

  /** A probe on a new TLS connection takes up to this many round trips. */
  private static final int ROUND_TRIPS_PER_PROBE = 4;

  private static final long ALTERNATIVE_INTERVAL_MILLIS = 100;

  /** {@code answerMillis} completes with the time of the answer. */
  private record Probe(URI url, long sentMillis, CompletableFuture<Long> answerMillis) {
    boolean isAnswered() {
      return answerMillis.isDone() && !answerMillis.isCompletedExceptionally();
    }
  }

  private static final class PostState {
    long heardMillis = Long.MIN_VALUE;
    long checkedMillis = Long.MIN_VALUE;

    /** The least that was measured, or -1. */
    long roundTripMillis = -1;

    /** The latest verdict. It applies to every wait that began before {@code verdictMillis}. */
    Optional<URI> replacement = Optional.empty();

    long verdictMillis = Long.MIN_VALUE;

    /** The probes since the post was last heard: first its own, then those of other posts. */
    final List<Probe> probes = new ArrayList<>();
  }

  private final LongSupplier clockMillis;
  private final Function<URI, List<URI>> alternativeSource;
  private final Function<URI, CompletableFuture<?>> prober;
  private final Map<URI, PostState> statesByUrl = new HashMap<>();

  /** The future of {@code prober} completes normally if the post answers, and fails in the end. */
  LivenessMonitor(
      LongSupplier clockMillis,
      Function<URI, List<URI>> alternativeSource,
      Function<URI, CompletableFuture<?>> prober) {
    this.clockMillis = clockMillis;
    this.alternativeSource = alternativeSource;
    this.prober = prober;
  }

  synchronized void recordData(URI url) {
    PostState state = getState(url);
    state.heardMillis = clockMillis.getAsLong();
    state.probes.clear();
  }

  /** Records the answer to a request that the post answers without asking other posts. */
  synchronized void recordRoundTrip(URI url, long sentMillis) {
    recordData(url);
    PostState state = getState(url);
    long sampleMillis = state.heardMillis - sentMillis;
    state.roundTripMillis =
        state.roundTripMillis < 0 ? sampleMillis : Math.min(state.roundTripMillis, sampleMillis);
  }

  /** Returns the post to move to, once the post at {@code url} counts as unresponsive. */
  synchronized Optional<URI> findReplacement(URI url, long waitingSinceMillis) {
    PostState state = getState(url);
    long nowMillis = clockMillis.getAsLong();
    if (waitingSinceMillis <= state.verdictMillis) {
      return state.replacement;
    }
    if (nowMillis - Math.max(waitingSinceMillis, state.heardMillis) < SILENCE_MILLIS) {
      return Optional.empty();
    }
    List<Probe> probes = state.probes;
    if (nowMillis - SILENCE_MILLIS > state.checkedMillis) {
      // The probes belong to an earlier wait, or the client itself has stalled.
      probes.clear();
    }
    state.checkedMillis = nowMillis;
    long graceMillis =
        GRACE_MILLIS + ROUND_TRIPS_PER_PROBE * Math.max(0, state.roundTripMillis) / 2;
    for (Probe probe : probes) {
      if (probe.isAnswered()) {
        long durationMillis = probe.answerMillis().join() - probe.sentMillis();
        if (nowMillis < probe.answerMillis().join() + durationMillis + graceMillis) {
          return Optional.empty();
        }
        probes.clear();
        state.verdictMillis = nowMillis;
        state.replacement = Optional.of(probe.url());
        return state.replacement;
      }
    }
    List<URI> alternatives = alternativeSource.apply(url);
    if (probes.isEmpty()) {
      if (!alternatives.isEmpty()) {
        sendProbe(url, probes);
      }
    } else if (nowMillis - probes.get(probes.size() - 1).sentMillis()
        >= (probes.size() == 1 ? graceMillis : ALTERNATIVE_INTERVAL_MILLIS)) {
      if (probes.size() <= alternatives.size()) {
        sendProbe(alternatives.get(probes.size() - 1), probes);
      } else if (probes.stream().allMatch(probe -> probe.answerMillis().isDone())) {
        probes.clear();
      }
    }
    return Optional.empty();
  }

  private void sendProbe(URI url, List<Probe> probes) {
    Probe probe = new Probe(url, clockMillis.getAsLong(), new CompletableFuture<>());
    probes.add(probe);
    var unused =
        prober
            .apply(url)
            .whenComplete(
                (answer, failure) -> {
                  if (failure == null) {
                    recordRoundTrip(url, probe.sentMillis());
                    probe.answerMillis().complete(clockMillis.getAsLong());
                  } else {
                    probe.answerMillis().completeExceptionally(failure);
                  }
                });
  }

  private PostState getState(URI url) {
    return statesByUrl.computeIfAbsent(url, unused -> new PostState());
  }
}
