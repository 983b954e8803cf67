package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/**
 * Delivers seeded histories in random orders, with repetitions and changes of owner. No request
 * changes what a later saved one has stated, none takes effect twice, and the latest is not lost.
 */
class RequestOrderPropertyTest {
  private static final int SEED_COUNT = 3_000;
  private static final int REQUEST_COUNT = 12;

  private enum Aspect {
    EXISTENCE,
    POSITION,
    FRESHNESS,
    AFFILIATION,
    LABEL,
    ALERT,
    AMENDMENT
  }

  private enum Kind {
    REPORT,
    LABELLED_REPORT,
    COARSE_REPORT,
    ALERT,
    WITHDRAWAL,
    DROPPING_WITHDRAWAL,
    NAME,
    ENTRY,
    AMENDMENT,
    DROP
  }

  private static final Map<Aspect, Function<TrackState, Object>> VALUES_BY_ASPECT =
      Map.of(
          Aspect.EXISTENCE, TrackState::dropped,
          Aspect.POSITION, TrackState::observation,
          Aspect.FRESHNESS, state -> state.attributes().isWithdrawn(),
          Aspect.AFFILIATION, state -> state.attributes().affiliation(),
          Aspect.LABEL, state -> state.attributes().label(),
          Aspect.ALERT, AlertRules::hasAlert,
          Aspect.AMENDMENT, state -> state.attributes().operatorLabel());

  private record Delivery(int index, Kind kind, Request request, double arrivalRank) {}

  @Test
  void everyKindIsOrderedBeyondTheToleranceBetweenClocks() {
    checkHistories(6, Kind.values());
  }

  @Test
  void requestsOfOneSensorAreOrderedExactly() {
    checkHistories(
        0.1,
        Kind.REPORT,
        Kind.LABELLED_REPORT,
        Kind.COARSE_REPORT,
        Kind.ALERT,
        Kind.WITHDRAWAL,
        Kind.DROPPING_WITHDRAWAL);
  }

  @Test
  void requestsInClusterTimeAreOrderedExactly() {
    checkHistories(0.001, Kind.NAME, Kind.ENTRY, Kind.AMENDMENT, Kind.DROP);
  }

  private static void checkHistories(double intervalSeconds, Kind... kinds) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SequencedTrack track = new SequencedTrack();
      List<Delivery> deliveries = new ArrayList<>();
      int maxDelay = random.nextInt(1, 3 * REQUEST_COUNT);
      for (int index = 1; index <= REQUEST_COUNT; index++) {
        Kind kind = kinds[random.nextInt(kinds.length)];
        Request request = createRequest(track, kind, index * intervalSeconds, random);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          deliveries.add(new Delivery(index, kind, request, index + random.nextDouble(maxDelay)));
        }
      }
      deliveries.sort(Comparator.comparingDouble(Delivery::arrivalRank));
      checkDeliveries(track, deliveries, random, new StringBuilder("seed " + seed + ":"));
    }
  }

  private static void checkDeliveries(
      SequencedTrack track,
      List<Delivery> deliveries,
      SplittableRandom random,
      StringBuilder trace) {
    Map<Aspect, Integer> latestIndexes = new EnumMap<>(Aspect.class);
    Map<Integer, Long> savedVersions = new HashMap<>();
    int maxIndex = 0;
    for (Delivery delivery : deliveries) {
      if (random.nextInt(4) == 0) {
        track.replaceOwner();
      }
      TrackState before = track.getState();
      Result result = track.submitRequest(delivery.request());
      TrackState after = track.getState();
      trace.append(
          " %s %d %s;"
              .formatted(delivery.kind(), delivery.index(), result.getClass().getSimpleName()));
      if (delivery.index() > maxIndex && delivery.kind() != Kind.COARSE_REPORT) {
        assertThat(result).as("%s", trace).isNotInstanceOf(Result.Superseded.class);
      }
      maxIndex = Math.max(maxIndex, delivery.index());
      if (!(result instanceof Result.Saved saved)
          || savedVersions.putIfAbsent(delivery.index(), saved.version()) != null) {
        assertThat(after).as("%s", trace).isEqualTo(before);
        continue;
      }
      for (Aspect aspect : findChangedAspects(delivery.kind(), before, after)) {
        assertThat(latestIndexes.getOrDefault(aspect, 0))
            .as("%s of %s", aspect, trace)
            .isLessThan(delivery.index());
      }
      for (Aspect aspect : getStatedAspects(delivery.kind(), before)) {
        latestIndexes.merge(aspect, delivery.index(), Math::max);
      }
    }
  }

  /**
   * A tombstone has no other aspect than its absence, and a standalone alert ends with its track.
   */
  private static Set<Aspect> findChangedAspects(Kind kind, TrackState before, TrackState after) {
    if (before == null || (before.dropped() && after.dropped())) {
      return Set.of();
    }
    if (after.dropped()) {
      return Set.of(
          kind == Kind.WITHDRAWAL && before.attributes().alert().isStandalone()
              ? Aspect.ALERT
              : Aspect.EXISTENCE);
    }
    if (before.dropped()) {
      return after.attributes().isAlert()
          ? Set.of(Aspect.EXISTENCE, Aspect.FRESHNESS, Aspect.ALERT)
          : Set.of(Aspect.EXISTENCE, Aspect.FRESHNESS);
    }
    Set<Aspect> aspects = EnumSet.allOf(Aspect.class);
    aspects.removeIf(
        aspect ->
            Objects.equals(
                VALUES_BY_ASPECT.get(aspect).apply(before),
                VALUES_BY_ASPECT.get(aspect).apply(after)));
    return aspects;
  }

  private static Set<Aspect> getStatedAspects(Kind kind, TrackState before) {
    return switch (kind) {
      case REPORT ->
          Set.of(Aspect.EXISTENCE, Aspect.POSITION, Aspect.FRESHNESS, Aspect.AFFILIATION);
      case LABELLED_REPORT ->
          Set.of(Aspect.EXISTENCE, Aspect.POSITION, Aspect.FRESHNESS, Aspect.LABEL);
      case COARSE_REPORT -> Set.of(Aspect.EXISTENCE, Aspect.FRESHNESS, Aspect.AFFILIATION);
      case ALERT -> Set.of(Aspect.EXISTENCE, Aspect.POSITION, Aspect.FRESHNESS, Aspect.ALERT);
      case WITHDRAWAL ->
          AlertRules.hasAlert(before)
              ? Set.of(Aspect.ALERT)
              : Set.of(Aspect.ALERT, Aspect.FRESHNESS);
      case DROPPING_WITHDRAWAL, DROP -> EnumSet.complementOf(EnumSet.of(Aspect.AMENDMENT));
      case NAME -> Set.of(Aspect.LABEL);
      case ENTRY -> Set.of(Aspect.EXISTENCE, Aspect.POSITION, Aspect.FRESHNESS);
      case AMENDMENT -> Set.of(Aspect.EXISTENCE, Aspect.AMENDMENT);
    };
  }

  private static Request createRequest(
      SequencedTrack track, Kind kind, double seconds, SplittableRandom random) {
    Affiliation affiliation = random.nextBoolean() ? Affiliation.HOSTILE : Affiliation.NEUTRAL;
    String label = "L" + random.nextInt(3);
    return switch (kind) {
      case REPORT -> track.createReport(seconds, affiliation, null);
      case LABELLED_REPORT -> track.createReport(seconds, null, label);
      case COARSE_REPORT -> track.createCoarseReport(seconds, affiliation);
      case ALERT -> track.createAlert(seconds, SequencedTrack.SENSOR);
      case WITHDRAWAL, DROPPING_WITHDRAWAL ->
          track.createWithdrawal(seconds, SequencedTrack.SENSOR, kind == Kind.DROPPING_WITHDRAWAL);
      case NAME -> track.createName(seconds, label);
      case ENTRY -> track.createEntry(seconds);
      case AMENDMENT -> track.createAmendment(seconds, label);
      case DROP -> track.createDrop(seconds);
    };
  }
}
