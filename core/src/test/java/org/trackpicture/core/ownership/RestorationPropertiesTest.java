package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;
import org.trackpicture.core.track.TrackState;

/** Restores the states of seeded random histories. */
class RestorationPropertiesTest {
  private static final int SEED_COUNT = 5_000;

  @Test
  void ancestorChangesNothing() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomTrack track = new RandomTrack(seed);
      List<TrackState> ancestors = track.submitRandomRequests(12);
      track.replaceOwner();
      ancestors.forEach(track::assertSuperseded);
    }
  }

  @Test
  void mergeOfDivergentHistoriesIsAFixedPoint() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomTrack track = new RandomTrack(seed);
      track.submitRandomRequests(5);
      TrackState common = track.getState();
      int forkSeconds = track.seconds;
      List<TrackState> lostStates = track.submitRandomRequests(5);
      int endSeconds = track.seconds;
      track.recoverFromReplica(common);
      track.seconds = forkSeconds;
      track.submitRandomRequests(5);
      track.expireTracksAt(Math.max(endSeconds, track.seconds));
      for (TrackState lost : lostStates) {
        track.submitRequest(new Request.Restoration(lost));
        track.assertSuperseded(lost);
      }
    }
  }

  private static final class RandomTrack extends SequencedTrack {
    private final int seed;
    private final SplittableRandom random;
    private int seconds;

    private RandomTrack(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      setClusterTime(0);
      submitRequest(random.nextInt(5) == 0 ? createRandomAlert(0) : createRandomReport(0));
    }

    private void assertSuperseded(TrackState restored) {
      TrackState held = getState();
      Result result = submitRequest(new Request.Restoration(restored));
      assertThat(result)
          .as("seed %d%nrestored %s%nheld %s%nmerged %s", seed, restored, held, getState())
          .isInstanceOf(Result.Superseded.class);
    }

    /** Returns the initial state and that after each of 1 to {@code maxCount} requests. */
    private List<TrackState> submitRandomRequests(int maxCount) {
      List<TrackState> states = new ArrayList<>(List.of(getState()));
      for (int count = random.nextInt(maxCount); count >= 0; count--) {
        seconds += random.nextInt(25) == 0 && seconds < 1_000 ? 2_000 : random.nextInt(10);
        expireTracksAt(seconds);
        submitRequest(createRandomRequest(seconds - selectValue(0, 0, 0, 3, 12)));
        states.add(getState());
      }
      return states;
    }

    private Request createRandomRequest(int time) {
      return switch (random.nextInt(12)) {
        case 0, 1 -> createRandomAlert(time);
        case 2, 3 -> createWithdrawal(time, selectValue(SENSOR, "other", ""), false);
        case 4 -> createWithdrawal(time, SENSOR, true);
        case 5 -> createDrop(time);
        case 6 -> createName(time, selectValue("ALPHA", "BRAVO"));
        case 7 -> createAmendment(time, selectValue("CHARLIE", "DELTA", null));
        case 8 -> createEntry(time);
        default -> createRandomReport(time);
      };
    }

    private Request.Report createRandomReport(int time) {
      return createReport(
          time,
          selectValue(SENSOR, SENSOR, "other"),
          new Description(
              selectValue(Domain.SEA, Domain.LAND, null),
              selectValue(Affiliation.FRIEND, Affiliation.HOSTILE, null),
              selectValue("ALPHA", "BRAVO", null, null),
              selectValue("a-u-S", null, null)),
          new Quality(
              selectValue(Accuracy.NONE, new Accuracy(2_000, Double.NaN, Double.NaN, Double.NaN)),
              selectValue(0, 60, 7_200),
              false));
    }

    private Request.Report createRandomAlert(int time) {
      Request.Report alert = createAlert(time, selectValue(SENSOR, "other"));
      return new Request.Report(
          ID,
          selectValue(
              alert.observation(),
              Precision.STANDARD.roundObservation(
                  toMillis(time), 0, 0, Double.NaN, Double.NaN, Double.NaN)),
          alert.source(),
          alert.description(),
          new Quality(Accuracy.NONE, selectValue(0, 60, 7_200), false, false, ALERT_DETAIL));
    }

    @SafeVarargs
    private <T> T selectValue(T... values) {
      return values[random.nextInt(values.length)];
    }
  }
}
