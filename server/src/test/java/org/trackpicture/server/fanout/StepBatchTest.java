package org.trackpicture.server.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;

class StepBatchTest {
  private record Match(int index, boolean previousMatches, boolean trackMatches) {}

  private final Random random = new Random(1);

  @Test
  void selectsExactlyTheStepsThatTheFilterMatches() {
    Picture picture = new Picture();
    StepBatch batch = new StepBatch();
    for (int version = 1; version <= StepBatch.CAPACITY; version++) {
      TrackState track = createRandomTrack(version);
      Step step = picture.applyState(track, random.nextInt(20), 0);
      assertThat(picture.getTrack(step.slot())).isEqualTo(track);
      batch.addStep(step, picture.getCategories(step.slot()));
    }
    for (int count = 0; count < 2000; count++) {
      TrackFilter filter = count == 0 ? TrackFilter.ALL : createRandomFilter();
      List<Match> expected = new ArrayList<>();
      for (int index = 0; index < batch.getSize(); index++) {
        Step step = batch.getStep(index);
        boolean previousMatches = step.previous() != null && filter.matches(step.previous());
        if (previousMatches || filter.matches(step.track())) {
          expected.add(new Match(index, previousMatches, filter.matches(step.track())));
        }
      }
      List<Match> actual = new ArrayList<>();
      batch.forEachMatch(
          filter, (index, previous, track) -> actual.add(new Match(index, previous, track)));
      assertThat(actual).as("%s", filter).isEqualTo(expected);
    }
  }

  private TrackState createRandomTrack(long version) {
    Affiliation[] affiliations = Affiliation.values();
    return new TrackState(
        "t" + random.nextInt(100),
        version,
        random.nextInt(),
        random.nextInt(),
        new Observation(
            random.nextLong(),
            random.nextInt(-4, 5),
            random.nextInt(-4, 5),
            random.nextInt(),
            random.nextInt(),
            Observation.UNKNOWN),
        new Attributes(
            Domain.values()[random.nextInt(Domain.values().length)],
            affiliations[random.nextInt(affiliations.length)],
            "",
            random.nextBoolean() ? null : affiliations[random.nextInt(affiliations.length)],
            null),
        random.nextInt(10) == 0);
  }

  private TrackFilter createRandomFilter() {
    return new TrackFilter(
        createRandomBound(),
        createRandomBound(),
        createRandomBound(),
        createRandomBound(),
        random.nextInt(TrackFilter.ANY_VALUE_MASK + 1),
        random.nextInt(TrackFilter.ANY_VALUE_MASK + 1),
        random.nextBoolean() ? "" : "t" + random.nextInt(10));
  }

  private int createRandomBound() {
    int bound = random.nextInt(-5, 6);
    return bound == -5 ? Integer.MIN_VALUE : bound == 5 ? Integer.MAX_VALUE : bound;
  }
}
