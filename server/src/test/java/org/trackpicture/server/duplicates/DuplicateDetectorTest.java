package org.trackpicture.server.duplicates;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.MergeChecks;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.MergedFacts;
import org.trackpicture.core.facts.Sequencer;
import org.trackpicture.core.ownership.ShardLog;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.ObservationHistory;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.server.duplicates.DuplicateDetector.Duplicate;

/**
 * Two radars report in turn. The east one shows everything 300 m further east than the west one.
 */
class DuplicateDetectorTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final double METRES_PER_DEGREE = 111_195;
  private static final double BIAS_METRES = 300;
  private static final double NOISE_METRES = 20;
  private static final int SCAN_COUNT = 40;
  private static final Description AIRCRAFT = new Description(Domain.AIR, null, null, null);

  /**
   * Its id starts with its radar's initial, or names another source after a slash. It is at its
   * position in the middle of the test.
   */
  private record Track(
      String id, double eastMetres, double northSpeed, double eastSpeed, Description description) {}

  private final List<Track> tracks = new ArrayList<>();
  private final Set<String> suggestedPairs = new TreeSet<>();
  private final Set<String> certainPairs = new TreeSet<>();
  private double noiseMetres = NOISE_METRES;
  private boolean statesAccuracy = true;
  private double biasMetres = BIAS_METRES;
  private final ClusterSettings settings =
      new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 1_800_000, 100);
  private final ShardLog log = new ShardLog();
  private final Sequencer sequencer =
      new Sequencer(settings, log, 1, 1, () -> 100, new ObservationHistory());

  @Test
  void tracksOfOneObjectAreCertain() {
    addTracks(0, "w1", "e1");

    scanTracks();

    assertThat(certainPairs).containsExactly("e1 w1");
  }

  @Test
  void formationThatIsTighterThanAnUnknownBiasStaysApart() {
    addTracks(0, "w1", "e1");
    addTracks(BIAS_METRES, "w2", "e2");

    scanTracks();

    assertThat(suggestedPairs).isEmpty();
  }

  @Test
  void learnedBiasPairsTheMembersOfAFormation() {
    addTracks(0, "w1", "e1");
    addTracks(BIAS_METRES, "w2", "e2");
    addSingleObjects();

    scanTracks();

    assertThat(certainPairs)
        .filteredOn(pair -> !pair.contains("single"))
        .containsExactly("e1 w1", "e2 w2");
  }

  @Test
  void learnedBiasSeparatesTwoObjectsThatOneRadarEachSees() {
    addTracks(0, "e1");
    addTracks(BIAS_METRES, "w2");
    addSingleObjects();

    scanTracks();

    assertThat(certainPairs).isNotEmpty().allMatch(pair -> pair.contains("single"));
  }

  /** One object with a bias of 320 m, and two that are 20 m apart, send the same reports. */
  @ParameterizedTest
  @CsvSource({"0, 320", "20, 300"})
  void mergeByMotionIsMarkedAsUncertainUntilAnOperatorConfirmsIt(double eastMetres, double bias) {
    biasMetres = bias;
    addTracks(0, "w1");
    addTracks(eastMetres, "e2");
    scanTracks();
    assertThat(certainPairs).containsExactly("e2 w1");

    transferAlias(Origin.NONE);
    assertThat(isMergeUncertain()).isTrue();

    transferAlias(new Origin("watch", START_MILLIS));
    assertThat(isMergeUncertain()).isFalse();
  }

  @Test
  void mergeByAnAddressIsNotMarked() {
    for (String id : List.of("w1", "e2")) {
      tracks.add(new Track(id, 0, 100, 0, AIRCRAFT.withValue(Field.ICAO_ADDRESS, "4b1908")));
    }
    scanTracks();

    transferAlias(Origin.NONE);

    assertThat(isMergeUncertain()).isFalse();
  }

  @Test
  void crossingObjectsStayApart() {
    addTracks(0, "w1");
    tracks.add(new Track("e2", 0, 100, 10, AIRCRAFT));

    scanTracks();

    assertThat(certainPairs).isEmpty();
  }

  @Test
  void objectsAtRestAndDevicesWithOtherNamesAreLeftToAnOperator() {
    tracks.add(new Track("w1", 0, 0, 0, AIRCRAFT));
    tracks.add(new Track("e1", 0, 0, 0, AIRCRAFT));
    tracks.add(new Track("w2", 10_000, 100, 0, Description.ofLabel("ALPHA")));
    tracks.add(new Track("e2", 10_000, 100, 0, Description.ofLabel("BRAVO")));

    scanTracks();

    assertThat(suggestedPairs).containsExactly("e1 w1", "e2 w2");
    assertThat(certainPairs).isEmpty();
  }

  @Test
  void aircraftWithOtherCallSignsAndSquawksAreNotSuggested() {
    for (int index = 1; index <= 2; index++) {
      Description values =
          AIRCRAFT.withValue(Field.LABEL, "VIPER" + index).withValue(Field.SQUAWK, "100" + index);
      tracks.add(new Track("w" + index + "/unit" + index, 150 * index, 100, 0, values));
    }

    scanTracks();

    assertThat(suggestedPairs).isEmpty();
  }

  @Test
  void vehiclesWithAccuratePositionsAreSuggestedOnlyIfTheyCoincide() {
    noiseMetres = 5;
    Description vehicle = new Description(Domain.LAND, null, null, null);
    for (int index = 0; index < 4; index++) {
      tracks.add(new Track("w" + index + "/convoy" + index, 60 * index, 10, 0, vehicle));
    }
    tracks.add(new Track("w4/parked1", 10_000, 0, 0, vehicle));
    tracks.add(new Track("w5/parked2", 10_399, 0, 0, vehicle));
    tracks.add(new Track("w6/radio", 20_000, 10, 0, vehicle));
    tracks.add(new Track("w7/tablet", 20_003, 10, 0, vehicle));

    scanTracks();

    assertThat(suggestedPairs).containsExactly("w6/radio w7/tablet");
  }

  @Test
  void devicesOfOneVehicleAndTracksOfSmoothingRadarsAreSuggestedWithoutAccuracies() {
    noiseMetres = 5;
    statesAccuracy = false;
    Description vehicle = new Description(Domain.LAND, null, null, null);
    tracks.add(new Track("w1/radio", 0, 10, 0, vehicle));
    tracks.add(new Track("w2/tablet", 3, 10, 0, vehicle));
    tracks.add(new Track("w5/convoy1", 60, 10, 0, vehicle));
    tracks.add(new Track("w6/convoy2", 120, 10, 0, vehicle));
    for (String id : List.of("w3", "e3", "w4", "e4")) {
      tracks.add(new Track(id, id.endsWith("3") ? 10_000 : 20_000, 10, 0, vehicle));
    }

    scanTracks();

    assertThat(suggestedPairs).containsExactly("e3 w3", "e4 w4", "w1/radio w2/tablet");
  }

  @Test
  void convoyWithoutAccuraciesAndNamesIsNotSuggested() {
    noiseMetres = 5;
    statesAccuracy = false;
    Description vehicle = new Description(Domain.LAND, null, null, null);
    for (int index = 0; index < 4; index++) {
      tracks.add(new Track("w" + index + "/convoy" + index, 60 * index, 10, 0, vehicle));
    }

    scanTracks();

    assertThat(suggestedPairs).as("suggested pairs").isEmpty();
  }

  /** Two vehicles 300 m apart send the same reports as two radars with that bias on one vehicle. */
  @ParameterizedTest
  @CsvSource({"w2/second, 300", "e2/second, 0"})
  void twoSourcesWithOneVehicleEachAreLeftToAnOperator(String secondId, double eastMetres) {
    noiseMetres = 5;
    statesAccuracy = false;
    Description vehicle = new Description(Domain.LAND, null, null, null);
    tracks.add(new Track("w1/first", 0, 20, 0, vehicle));
    tracks.add(new Track(secondId, eastMetres, 20, 0, vehicle));

    scanTracks();

    assertThat(suggestedPairs).hasSize(1);
    assertThat(certainPairs).isEmpty();
  }

  @Test
  void hostileAndSuspectTwinsAreLeftToAnOperator() {
    tracks.add(
        new Track("w1", 0, 100, 0, AIRCRAFT.withValue(Field.AFFILIATION, Affiliation.HOSTILE)));
    tracks.add(
        new Track("e1", 0, 100, 0, AIRCRAFT.withValue(Field.AFFILIATION, Affiliation.SUSPECT)));

    scanTracks();

    assertThat(suggestedPairs).containsExactly("e1 w1");
    assertThat(certainPairs).isEmpty();
  }

  @Test
  void radarTrackThatFitsTwoNamedAircraftMergesWithNeither() {
    addTracks(0, "e1");
    tracks.add(new Track("w1/first", 0, 100, 0, Description.ofLabel("VIPER1")));
    tracks.add(new Track("w2/second", 20, 100, 0, Description.ofLabel("VIPER2")));

    scanTracks();

    assertThat(certainPairs).isEmpty();
  }

  /** With every comparison, the matches would grow with the square of the crowd. */
  @Test
  void crowdIsSkippedAndHidesNoPairElsewhere() {
    for (int index = 0; index < 60; index++) {
      tracks.add(new Track("w" + index + "/sensor" + index, 0, 100, 0, AIRCRAFT));
    }
    addTracks(50_000, "w1", "e1");

    scanTracks();

    assertThat(suggestedPairs).containsExactly("e1 w1");
  }

  @Test
  void contradictingIdentitiesAndTracksOfOneSourceAreNeverSuggested() {
    addTracks(0, "w1", "w2");
    List<List<Object>> contradictions =
        List.of(
            List.of(Field.AFFILIATION, Affiliation.FRIEND, Affiliation.HOSTILE),
            List.of(Field.DOMAIN, Domain.AIR, Domain.LAND),
            List.of(Field.ICAO_ADDRESS, "4b1908", "4b1909"),
            List.of(Field.EXERCISE, true, false));
    for (List<Object> values : contradictions) {
      Field field = (Field) values.get(0);
      double eastMetres = 10_000 * tracks.size();
      tracks.add(
          new Track("w" + field, eastMetres, 100, 0, AIRCRAFT.withValue(field, values.get(1))));
      tracks.add(
          new Track("e" + field, eastMetres, 100, 0, AIRCRAFT.withValue(field, values.get(2))));
    }

    scanTracks();

    assertThat(suggestedPairs).isEmpty();
  }

  @Test
  void mergeIsRequestedAgainOnlyAfterAFailure() {
    AutoMerger merger = new AutoMerger();
    List<Duplicate> duplicates =
        List.of(
            new Duplicate("a", "b", 0, true),
            new Duplicate("c", "d", 0, true),
            new Duplicate("e", "f", 0, false));
    List<Request> requests = merger.createRequests(duplicates, START_MILLIS);
    assertThat(requests).hasSize(2);

    merger.recordResults(requests, List.of(new Result.Saved(1, 1, 1, 0), new Result.Unknown()));

    assertThat(merger.createRequests(duplicates, START_MILLIS)).containsExactly(requests.get(1));
  }

  private void addTracks(double eastMetres, String... ids) {
    for (String id : ids) {
      tracks.add(new Track(id, eastMetres, 100, 0, AIRCRAFT));
    }
  }

  private void addSingleObjects() {
    for (int index = 1; index <= 10; index++) {
      addTracks(10_000 * index, "w-single" + index, "e-single" + index);
    }
  }

  private void transferAlias(Origin origin) {
    MergeState merge = new MergeState("e2", START_MILLIS, MergeState.Phase.MERGING, origin, false);
    Request transfer = MergedFacts.createTransfer(log.getTrack("w1"), merge, "e2", settings);
    assertThat(sequencer.sequenceRequest(transfer, START_MILLIS + 60_000))
        .isInstanceOf(Result.Saved.class);
  }

  private boolean isMergeUncertain() {
    return MergeChecks.hasUncertainMerge(log.getTrack("e2").attributes().facts().explicitFacts());
  }

  private void scanTracks() {
    DuplicateDetector detector = new DuplicateDetector(settings.precision());
    SplittableRandom random = new SplittableRandom(1);
    for (int scan = -SCAN_COUNT / 2; scan < SCAN_COUNT / 2; scan++) {
      long nowMillis = START_MILLIS + (long) scan * DuplicateDetector.SCAN_INTERVAL_MILLIS;
      tracks.forEach(
          track -> sequencer.sequenceRequest(createReport(track, nowMillis, random), nowMillis));
      for (Duplicate duplicate :
          detector.scanPicture(
              tracks.stream().map(track -> log.getTrack(track.id())).toList(), nowMillis)) {
        String pair = duplicate.trackId() + " " + duplicate.otherId();
        suggestedPairs.add(pair);
        if (duplicate.isCertain()) {
          certainPairs.add(pair);
        }
      }
    }
  }

  private Request createReport(Track track, long nowMillis, SplittableRandom random) {
    boolean isEast = track.id().startsWith("e");
    long observedMillis = nowMillis - (isEast ? 1_000 : 0);
    double seconds = (observedMillis - START_MILLIS) / 1000.0;
    double northMetres = track.northSpeed() * seconds + random.nextGaussian() * noiseMetres;
    double eastMetres =
        track.eastMetres()
            + track.eastSpeed() * seconds
            + (isEast ? biasMetres : 0)
            + random.nextGaussian() * noiseMetres;
    return new Request.Report(
        track.id(),
        Precision.STANDARD.roundObservation(
            observedMillis,
            northMetres / METRES_PER_DEGREE,
            18 + eastMetres / METRES_PER_DEGREE,
            Double.NaN,
            Double.NaN,
            Double.NaN),
        track.id().contains("/") ? track.id().split("/", 2)[1] : isEast ? "east" : "west",
        track.description(),
        statesAccuracy
            ? new Quality(new Accuracy(noiseMetres, Double.NaN, Double.NaN, Double.NaN), 0, false)
            : Quality.NONE);
  }
}
