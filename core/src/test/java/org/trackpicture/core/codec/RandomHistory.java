package org.trackpicture.core.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.RequestFacts;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Field;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Lineage;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.track.TrackState;

/** Frames of every layout, whose tracks mostly move a little and sometimes take extreme values. */
final class RandomHistory {
  private static final int[] EXTREME_VALUES = {
    Integer.MIN_VALUE,
    Integer.MIN_VALUE + 1,
    Integer.MAX_VALUE,
    -1,
    0,
    359,
    360,
    3599,
    3600,
    900_000,
    -9_000_000,
    1_800_000,
    -18_000_000
  };

  private final SplittableRandom random;
  private final int courseModulus;
  private final @Nullable TrackState[] tracks;
  private final double anomalyProbability;
  private boolean started;

  RandomHistory(long seed, Precision precision) {
    random = new SplittableRandom(seed);
    courseModulus = 360 * precision.courseUnitsPerDegree;
    tracks = new TrackState[random.nextBoolean() ? 8 : 700];
    anomalyProbability = random.nextBoolean() ? 0.01 : 0.2;
  }

  List<TrackState> createFrame() {
    List<TrackState> frame = new ArrayList<>();
    double density = started ? Math.pow(random.nextDouble(), 4) : 0.6;
    int skippedStart = random.nextInt(tracks.length);
    int skippedEnd = started && random.nextBoolean() ? skippedStart + tracks.length / 2 : 0;
    started = true;
    for (int pass = random.nextInt(1, 3); pass > 0; pass--) {
      for (int index = 0; index < tracks.length; index++) {
        if ((index < skippedStart || index >= skippedEnd) && random.nextDouble() < density) {
          frame.add(advanceTrack(index));
        }
      }
    }
    return frame;
  }

  private TrackState advanceTrack(int index) {
    TrackState previous =
        tracks[index] != null
            ? tracks[index]
            : new TrackState(
                "post/" + index,
                0,
                1,
                0,
                new Observation(18_000_000_000L, 543_000, 186_000, 100, 20, 0),
                Attributes.NONE,
                false);
    long version =
        previous.version() + (isAnomaly() ? random.nextLong(1, 1L << random.nextInt(1, 34)) : 1);
    if (isAnomaly()) {
      version =
          Generations.moveToGeneration(random.nextLong(), Generations.getGeneration(version) + 1);
    }
    TrackState state =
        new TrackState(
            previous.id(),
            version,
            isAnomaly() ? previous.epoch() + 1 : previous.epoch(),
            isAnomaly() ? random.nextInt(200) : previous.ownerId(),
            isAnomaly() ? previous.observation() : moveObservation(previous.observation()),
            isAnomaly() ? createAttributes() : previous.attributes(),
            isAnomaly());
    tracks[index] = state;
    return state;
  }

  private Observation moveObservation(Observation previous) {
    long time =
        previous.time()
            + (isAnomaly() ? random.nextLong() >> random.nextInt(64) : random.nextInt(1, 40));
    int course =
        isAnomaly()
            ? drawExtremeValue()
            : Math.floorMod(previous.course() + random.nextInt(-9, 9), courseModulus);
    return new Observation(
        time,
        moveValue(previous.latitude()),
        moveValue(previous.longitude()),
        moveValue(previous.altitude()),
        moveValue(previous.speed()),
        course);
  }

  private int moveValue(int value) {
    if (isAnomaly()) {
      return drawExtremeValue();
    }
    return value == Observation.UNKNOWN ? value : value + random.nextInt(-5, 6);
  }

  private int drawExtremeValue() {
    return switch (random.nextInt(3)) {
      case 0 -> Observation.UNKNOWN;
      case 1 -> EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
      default -> random.nextInt() >> random.nextInt(32);
    };
  }

  /** Returns the attributes of a few random requests, with random lineage. */
  private Attributes createAttributes() {
    ClusterSettings settings =
        new ClusterSettings(Precision.STANDARD, new ShardMap(List.of(), 1, 1), 60_000, 10);
    TrackFacts facts = RequestFacts.createFacts(createReport(), settings);
    for (int count = random.nextInt(5); count > 0; count--) {
      facts = facts.joinFacts(RequestFacts.createFacts(createRequest(), settings));
    }
    Attributes attributes = TrackVersions.createState("", facts, settings).attributes();
    return random.nextBoolean()
        ? attributes
        : attributes
            .withUnconfirmed()
            .withLineage(new Lineage(drawMillis(), drawMillis(), drawMillis(), drawMillis()));
  }

  private long drawMillis() {
    return random.nextLong(1, 1L << random.nextInt(1, 45));
  }

  private Request createRequest() {
    Origin origin = new Origin("operator", drawMillis());
    return switch (random.nextInt(6)) {
      case 0 ->
          new Request.Amendment(
              "",
              0,
              origin,
              true,
              Affiliation.values()[random.nextInt(6)],
              random.nextBoolean(),
              "<b>\u00c5".repeat(random.nextInt(3)));
      case 1 -> new Request.Drop("", 0, origin);
      case 2 -> new Request.Withdrawal("", "tak", drawMillis(), random.nextBoolean());
      default -> createReport();
    };
  }

  private Request.Report createReport() {
    Description description =
        new Description(
                Domain.values()[random.nextInt(4)],
                Affiliation.values()[random.nextInt(6)],
                random.nextBoolean() ? "" : "LOT" + random.nextInt(999),
                List.of("", "a-s-A-C-F", "b-a-o-tbl", "b-a-g").get(random.nextInt(4)))
            .withValue(Field.MARKING, random.nextBoolean() ? null : "SECRET \u0142")
            .withValue(Field.EXERCISE, random.nextBoolean() ? null : random.nextBoolean());
    Quality quality =
        random.nextBoolean()
            ? Quality.NONE
            : new Quality(
                new Accuracy(random.nextDouble(1e5), Double.NaN, random.nextDouble(), 0),
                random.nextInt(1000),
                random.nextBoolean(),
                false,
                random.nextBoolean() ? "" : "<emergency/>");
    return new Request.Report(
        "",
        new Observation(drawMillis(), 1, 1, 0, 0, 0),
        "radar" + random.nextInt(400),
        description,
        quality,
        random.nextInt(100));
  }

  private boolean isAnomaly() {
    return random.nextDouble() < anomalyProbability;
  }
}
