package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.core.ownership.SequencedTrack.SETTINGS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.facts.Event;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackView;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Receipt;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.PackedCodec;

/**
 * Seeded histories of every kind of request, from up to 20 sources. They avoid the admission rules
 * that depend on order: requests by different clocks are more than 5 s apart, only a live track is
 * amended, and a request that is refused because its track does not exist is sent again. A drop
 * that would remove a track amended later must be superseded, and counts only if another copy has
 * applied.
 */
class RequestOrderPropertyTest {
  private static final int SEED_COUNT = 3_000;

  @Test
  void joinIsCommutativeAssociativeAndIdempotent() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      // Requests with equal times test the ties.
      History history = new History(seed, 0.5);
      TrackFacts first = joinRequests(history.selectSome());
      TrackFacts second = joinRequests(history.selectSome());
      TrackFacts third = joinRequests(history.selectSome());
      assertThat(first.joinFacts(second)).as("seed %d", seed).isEqualTo(second.joinFacts(first));
      assertThat(first.joinFacts(second).joinFacts(third))
          .as("seed %d", seed)
          .isEqualTo(first.joinFacts(second.joinFacts(third)));
      assertThat(first.joinFacts(first)).as("seed %d", seed).isEqualTo(first);
      ByteWriter writer = new ByteWriter();
      PackedCodec.write(first, writer);
      assertThat(PackedCodec.read(new ByteReader(writer.toByteArray()), TrackFacts.class))
          .as("seed %d", seed)
          .isEqualTo(first);
    }
  }

  @Test
  void everyOrderWithRepetitionsAndNewOwnersGivesTheSameView() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new History(seed, 0);
      history.assertView(history.deliverRequests(history.requests, false));
      history.assertView(history.deliverRequests(history.requests, true));
    }
  }

  @Test
  void dropThatALaterAmendmentSupersedesNeverApplies() {
    SequencedTrack track = new SequencedTrack();
    track.submitRequest(track.createReport(1, Affiliation.HOSTILE, null));
    track.submitRequest(track.createAlert(2, SequencedTrack.SENSOR));
    track.submitRequest(track.createAmendment(30, "ALPHA"));
    TrackView view = track.getAttributes().view();
    Request drop =
        new Request.Drop(
            SequencedTrack.ID, 0, SequencedTrack.createOrigin(10), 0, Set.of(AlertKind.EMERGENCY));
    assertThat(track.submitRequest(drop)).isInstanceOf(Result.Superseded.class);
    track.takeOverAtStandby();

    track.submitRequest(track.createReport(20));

    assertThat(track.submitRequest(drop)).as("repetition").isInstanceOf(Result.Superseded.class);
    assertThat(track.getAttributes().values()).isEqualTo(view.values());
    assertThat(track.getAttributes().decisions()).isEqualTo(view.decisions());
    assertThat(track.getAttributes().alerts())
        .singleElement()
        .matches(alert -> !alert.isOrderUncertain());
  }

  @Test
  void dropBeforeALaterAmendmentAppliesIfAnAlertKeepsTheTrackLive() {
    SequencedTrack source = new SequencedTrack();
    Request drop = source.createDrop(10);
    Request alert =
        source.createReport(
            20,
            SequencedTrack.SENSOR,
            new Description(null, Affiliation.FRIEND, null, "b-a-o-tbl"),
            Quality.NONE);
    Request amendment = source.createAmendment(30, "ALPHA");
    for (List<Request> order :
        List.of(List.of(drop, alert, amendment), List.of(amendment, alert, drop))) {
      SequencedTrack track = new SequencedTrack();
      track.submitRequest(track.createReport(1, null, "OLD NAME"));
      order.forEach(track::submitRequest);

      assertThat(SequencedTrack.hasAlert(track.getState())).as("%s", order).isTrue();
      assertThat(track.getAttributes().label()).as("%s", order).isEmpty();
      assertThat(track.getAttributes().getShownLabel()).isEqualTo("ALPHA");
    }
  }

  /** The owner computes no join for most of these reports. */
  @Test
  void repeatedDescriptionsOfSeveralSourcesGiveTheirJoin() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      SequencedTrack track = new SequencedTrack();
      List<Request> reports = new ArrayList<>();
      int[] labelNumbers = {0, 1, 2};
      double seconds = 0;
      for (int count = 0; count < 150; count++) {
        // The sources take turns at being silent for about the support timeout.
        seconds += random.nextInt(4) == 0 ? random.nextInt(100) : 1;
        int index = (count / 50 + random.nextInt(2 + seed % 2)) % 3;
        labelNumbers[index] += random.nextInt(25) == 0 ? 1 : 0;
        Request report =
            track.createReportWithCourse(
                seconds - random.nextInt(3),
                "source" + index,
                Description.ofLabel("L" + labelNumbers[index]));
        reports.add(report);
        track.setClusterTime(seconds);
        track.submitRequest(report);
        if (random.nextInt(10) == 0) {
          track.takeOverAtStandby();
        } else if (random.nextBoolean()) {
          track.replicateBatch();
        }

        TrackFacts expected = joinRequests(reports);
        assertThat(track.getFacts().sources()).as("seed %d", seed).isEqualTo(expected.sources());
        assertThat(track.getAttributes().view())
            .as("seed %d", seed)
            .isEqualTo(TrackView.computeView(expected, SETTINGS))
            .isEqualTo(
                TrackView.computeView(
                    TrackFacts.deriveFacts(track.getState(), SETTINGS), SETTINGS));
      }
    }
  }

  @Test
  void requestsOfOneSensorAreOrderedExactly() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new History(seed, 0.1, request -> !(request instanceof Request.Dated));
      history.assertView(history.deliverRequests(history.requests, true));
    }
  }

  @Test
  void requestsInClusterTimeAreOrderedExactly() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new History(seed, 0.001, Request.Dated.class::isInstance);
      history.assertView(history.deliverRequests(history.requests, true));
    }
  }

  @Test
  void splitHistoryMergesToTheSameViewInEitherDirection() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new History(seed, 0);
      List<Request> first = history.selectSome();
      List<Request> second = new ArrayList<>(history.requests);
      second.removeIf(request -> first.contains(request) && history.random.nextInt(4) > 0);
      for (boolean restoresFirst : List.of(true, false)) {
        SequencedTrack lost = history.deliverRequests(restoresFirst ? first : second, true);
        SequencedTrack present = history.deliverRequests(restoresFirst ? second : first, true);
        if (lost.getState() != null) {
          Request restoration = lost.createRestoration();
          present.submitRequest(restoration);
          assertThat(present.submitRequest(restoration))
              .as("seed %d", seed)
              .isInstanceOf(Result.Superseded.class);
        }
        history.sendRefusedAgain(present);
        history.assertView(present);
      }
    }
  }

  @Test
  void factsThatAFeedHasCollectedGiveTheSameView() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      History history = new History(seed, 0);
      List<Request> collected = history.selectSome();
      List<Request> requests = new ArrayList<>(history.requests);
      requests.removeAll(collected);
      history.appliedRequests.addAll(collected);
      requests.add(new Request.Facts(SequencedTrack.ID, joinRequests(collected)));
      history.assertView(history.deliverRequests(requests, true));
    }
  }

  private static TrackFacts joinRequests(List<Request> requests) {
    return requests.stream()
        .map(request -> RequestFacts.createFacts(request, SETTINGS))
        .reduce(TrackFacts.NONE, TrackFacts::joinFacts);
  }

  private static final class History extends SequencedTrack {
    private final int seed;
    private final SplittableRandom random;
    private final int sourceCount;
    private final List<Request> requests = new ArrayList<>();
    private final List<Request> refusedRequests = new ArrayList<>();
    private final Set<Request> appliedRequests = new HashSet<>();

    /** Each has a track and a drop whose repetitions must stay superseded there. */
    private final Set<List<Object>> supersededDrops = new HashSet<>();

    private double seconds;
    private boolean isDropped;

    /** Creates requests of one source, {@code intervalSeconds} apart, of the given kinds. */
    private History(int seed, double intervalSeconds, Predicate<Request> isIncluded) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      sourceCount = 1;
      for (int index = random.nextInt(2, 30); index > 0; index--) {
        seconds += intervalSeconds;
        requests.add(
            Stream.generate(() -> createRequest("source0"))
                .filter(isIncluded)
                .findFirst()
                .orElseThrow());
      }
    }

    private History(int seed, double tieProbability) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      sourceCount = selectValue(1, 2, 3, 20);
      for (int count = random.nextInt(2, 30); count > 0; count--) {
        // A long silence lets the claims of the other sources lapse.
        seconds +=
            random.nextDouble() < tieProbability
                ? 0
                : seconds < 700 && random.nextInt(20) == 0 ? 601 : 6;
        Request request = createRequest("source" + random.nextInt(sourceCount));
        isDropped &= !(request instanceof Request.Report report && !report.isAlert());
        requests.add(request);
      }
    }

    private Request createRequest(String source) {
      Origin origin = new Origin("watch" + random.nextInt(2), toMillis(seconds));
      return switch (random.nextInt(16)) {
        case 0, 1 -> stampRequest(createRandomAlert(source));
        case 2 -> stampRequest(createWithdrawal(seconds, source, false));
        case 3 ->
            stampRequest(
                Request.Withdrawal.createCancellation(
                    ID,
                    source,
                    toMillis(seconds),
                    selectValue(null, AlertKind.EMERGENCY, AlertKind.BREACH)));
        case 4 -> {
          isDropped = true;
          yield random.nextBoolean()
              ? new Request.Drop(
                  ID,
                  0,
                  origin,
                  0,
                  selectValue(Set.of(), Set.of(AlertKind.EMERGENCY), Set.of(AlertKind.values())))
              : stampRequest(createWithdrawal(seconds, source, true));
        }
        case 5 -> new Request.Naming(ID, source, selectValue("ALPHA", "BRAVO"), toMillis(seconds));
        case 6 ->
            isDropped
                ? createRequest(source)
                : new Request.Amendment(
                    ID,
                    0,
                    origin,
                    random.nextBoolean(),
                    selectValue(null, Affiliation.SUSPECT, Affiliation.FRIEND),
                    true,
                    selectValue(null, "CHARLIE", "DELTA"));
        case 7 ->
            new Request.ManualEntry(
                0,
                origin,
                0,
                createReport(
                    seconds,
                    TrackFacts.MANUAL_ENTRY,
                    createDescription(),
                    Quality.NONE.withUnlimitedReach()));
        case 8 ->
            createReport(
                seconds, source, createDescription(), createCoarseReport(seconds, null).quality());
        case 9, 10, 11 ->
            createReport(
                seconds,
                source,
                new Description(Domain.SEA, Affiliation.FRIEND, null, null),
                Quality.NONE);
        default -> createReport(seconds, source, createDescription(), Quality.NONE);
      };
    }

    private Description createDescription() {
      return new Description(
              selectValue(null, Domain.SEA, Domain.SEA, Domain.LAND),
              selectValue(null, Affiliation.UNKNOWN, Affiliation.FRIEND, Affiliation.HOSTILE),
              selectValue(null, null, "ALPHA", "BRAVO"),
              selectValue(null, null, "a-u-S", "a-h-S-C", "a-f-S-X", "a-u-G"))
          .withValue(Field.SQUAWK, selectValue(null, null, "", "7000", "1200"))
          .withValue(Field.EXERCISE, selectValue(null, null, null, true, false));
    }

    private Request createRandomAlert(String source) {
      Description description =
          new Description(
              null,
              null,
              selectValue(null, "MAYDAY"),
              selectValue("b-a-o-tbl", "b-a-g", "b-r-f-h-c"));
      return createReport(seconds, source, description, Quality.NONE);
    }

    /** A feed's event can be received long after its stated time. */
    private Request stampRequest(Request request) {
      return new Receipt(
              selectValue(Receipt.Channel.values()), toMillis(seconds + selectValue(0, 0, 1, 20)))
          .stampRequest(request);
    }

    private List<Request> selectSome() {
      return requests.stream().filter(request -> random.nextBoolean()).toList();
    }

    /**
     * Each new owner continues from the batches that its standby got, or from a stored snapshot.
     */
    private SequencedTrack deliverRequests(List<Request> selected, boolean isShuffled) {
      List<Request> deliveries = new ArrayList<>(selected);
      if (isShuffled) {
        selected.stream().filter(request -> random.nextInt(3) == 0).forEach(deliveries::add);
        Collections.shuffle(deliveries, new Random(random.nextLong()));
      }
      SequencedTrack track = new SequencedTrack();
      track.setClusterTime(seconds);
      for (Request request : deliveries) {
        if (deliverRequest(request, track) instanceof Result.Refused) {
          refusedRequests.add(request);
        }
        assertVersionShowsItsFacts(track);
        switch (random.nextInt(8)) {
          case 0 -> track.replaceOwner();
          case 1 -> track.takeOverAtStandby();
          case 2, 3, 4 -> track.replicateBatch();
          default -> {}
        }
      }
      sendRefusedAgain(track);
      return track;
    }

    private Result deliverRequest(Request request, SequencedTrack track) {
      if (!reversesAmendment(request, track)
          && !supersededDrops.contains(List.of(track, request))) {
        appliedRequests.add(request);
        return track.submitRequest(request);
      }
      supersededDrops.add(List.of(track, request));
      TrackFacts before = track.getFacts();
      Result result = track.submitRequest(request);
      assertThat(result).as("seed %d: %s", seed, request).isInstanceOf(Result.Superseded.class);
      assertThat(track.getFacts()).as("seed %d: %s", seed, request).isEqualTo(before);
      return result;
    }

    private static boolean reversesAmendment(Request request, SequencedTrack track) {
      TrackFacts stated = RequestFacts.createFacts(request, SETTINGS);
      return (request instanceof Request.Drop || request instanceof Request.Withdrawal)
          && !stated.drops().isEmpty()
          && track.getState() != null
          && !track.getState().dropped()
          && stated.getLastRemovalMillis()
              < track.getAttributes().decisions().getLastAmendment().decidedAtMillis()
          && !TrackView.computeView(track.getFacts().joinFacts(stated), SETTINGS).isLive();
    }

    private void sendRefusedAgain(SequencedTrack track) {
      for (int round = 0; round < 2; round++) {
        refusedRequests.forEach(request -> deliverRequest(request, track));
      }
    }

    private void assertVersionShowsItsFacts(SequencedTrack track) {
      if (track.getState() != null && !track.getState().dropped()) {
        TrackFacts derived = TrackFacts.deriveFacts(track.getState(), SETTINGS);
        assertThat(TrackView.computeView(derived, SETTINGS))
            .as("seed %d", seed)
            .isEqualTo(track.getAttributes().view());
        assertThat(track.getFacts().joinFacts(derived))
            .as("lower bound of seed %d", seed)
            .isEqualTo(track.getFacts());
      }
    }

    private void assertView(SequencedTrack track) {
      TrackFacts facts = joinRequests(requests.stream().filter(appliedRequests::contains).toList());
      TrackView expected =
          TrackView.computeView(
              facts.selectEvents(event -> !isReplacedByRepetition(event, facts)), SETTINGS);
      appliedRequests.clear();
      TrackState state = track.getState();
      assertThat(state != null && !state.dropped())
          .as("seed %d is live", seed)
          .isEqualTo(expected.isLive());
      if (expected.isLive()) {
        assertThat(state.attributes().view()).as("seed %d", seed).isEqualTo(expected);
      }
    }

    /** An API client's alert ends with its next one of that kind. */
    private static boolean isReplacedByRepetition(Event event, TrackFacts facts) {
      Predicate<Event> isLikeEvent =
          other ->
              other.isAlert()
                  && other.receipts().lastFeedMillis() == 0
                  && other.key().kind() == event.key().kind()
                  && other.sources().equals(event.sources());
      return isLikeEvent.test(event)
          && facts.events().stream()
              .filter(isLikeEvent)
              .anyMatch(later -> later.key().statedAtMillis() > event.key().statedAtMillis());
    }

    @SafeVarargs
    private <T> T selectValue(T... values) {
      return values[random.nextInt(values.length)];
    }
  }
}
