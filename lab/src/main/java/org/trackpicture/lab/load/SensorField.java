package org.trackpicture.lab.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.load.SensedObject.Sighting;

/**
 * Draws the sensors and objects of a multi-sensor load. They depend only on the seed and the number
 * of objects, so the analysis draws them again to learn the truth.
 */
public final class SensorField {
  public static final int SENSOR_COUNT = 24;
  public static final int MAX_SCAN_MILLIS = 12_000;

  /** An object is seen by 2 to 4 of this many nearest sensors, whatever its neighbours' are. */
  private static final int NEARBY_SENSOR_COUNT = 5;

  // Nine groups in ten appear at the start, and the others during the following minutes.
  private static final double EARLY_GROUP_SHARE = 0.9;
  private static final int EARLY_MILLIS = 30_000;
  private static final int LATE_MILLIS = 300_000;

  /** The share of all objects that is in formations, and also in lanes and in crossings. */
  private static final double PATTERN_SHARE = 0.15;

  private enum IdStyle {
    SHARED,
    WITH_ADDRESS,
    PER_SENSOR
  }

  private final long seed;
  private final Random random;
  private final List<Radar> radars;
  private final List<SensedObject> objects = new ArrayList<>();

  private SensorField(long seed) {
    this.seed = seed;
    random = new Random(Hashes.mixBits(seed));
    radars =
        IntStream.range(0, SENSOR_COUNT).mapToObj(index -> Radar.drawRadar(index, random)).toList();
  }

  /** Returns the name of a sensor's credential. */
  public static String getSensorName(int sensorIndex) {
    return "radar" + sensorIndex;
  }

  public static List<SensedObject> planObjects(long seed, int objectCount) {
    SensorField field = new SensorField(seed);
    while (field.objects.size() < objectCount) {
      field.addGroup((double) field.objects.size() / objectCount);
    }
    return List.copyOf(field.objects.subList(0, objectCount));
  }

  /** Returns the rate once every object has appeared. */
  public static double computeReportsPerSecond(long seed, int objectCount) {
    return planObjects(seed, objectCount).stream()
        .flatMap(object -> object.sightings().stream())
        .mapToDouble(sighting -> 1000.0 / sighting.radar().scanMillis())
        .sum();
  }

  /** A group's members differ in nothing but their paths, sensors and ids. */
  private void addGroup(double quantile) {
    IdStyle idStyle = IdStyle.values()[random.nextInt(IdStyle.values().length)];
    double domainQuantile = idStyle == IdStyle.WITH_ADDRESS ? 0 : random.nextDouble();
    DomainProfile profile =
        domainQuantile < 0.25
            ? DomainProfile.AIR
            : domainQuantile < 0.7 ? DomainProfile.LAND : DomainProfile.SEA;
    Affiliation affiliation = TrackNames.drawAffiliation(random);
    int startMillis =
        random.nextInt(random.nextDouble() < EARLY_GROUP_SHARE ? EARLY_MILLIS : LATE_MILLIS);
    long pathSeed = random.nextLong();
    Supplier<LongFunction<TrueState>> leader = () -> new ManoeuvringPath(profile, pathSeed);
    TrueState start = leader.get().apply(0);
    TrueState cruise =
        start.withVelocity(Math.max(start.speed(), profile.dynamics().minSpeed()), start.course());
    List<Supplier<LongFunction<TrueState>>> members =
        switch ((int) (quantile / PATTERN_SHARE)) {
          case 0 -> drawFormation(leader);
          case 1 -> drawLane(cruise);
          case 2 -> drawCrossing(cruise);
          default -> List.of(leader);
        };
    for (Supplier<LongFunction<TrueState>> paths : members) {
      String globalId = TrackNames.formatGlobalId(profile.domain(), objects.size(), seed);
      objects.add(
          new SensedObject(
              profile.domain(),
              affiliation,
              idStyle == IdStyle.WITH_ADDRESS ? globalId.substring("icao:".length()) : "",
              startMillis,
              drawRadars(start).stream()
                  .map(
                      radar ->
                          new Sighting(
                              radar,
                              idStyle == IdStyle.SHARED
                                  ? globalId
                                  : getSensorName(radar.index()) + ":" + objects.size()))
                  .toList(),
              paths));
    }
  }

  /** Two to four objects manoeuvre together, 150 to 1,000 m apart: often less than the biases. */
  private List<Supplier<LongFunction<TrueState>>> drawFormation(
      Supplier<LongFunction<TrueState>> leader) {
    double bearingDegrees = random.nextDouble(360);
    double spacingMetres = random.nextDouble(150, 1_000);
    return IntStream.range(0, random.nextInt(2, 5))
        .<Supplier<LongFunction<TrueState>>>mapToObj(
            index ->
                () -> {
                  LongFunction<TrueState> path = leader.get();
                  return millis ->
                      path.apply(millis).moveTowards(bearingDegrees, index * spacingMetres);
                })
        .toList();
  }

  /** Three to six objects follow one line, 300 to 2,000 m apart, at nearly the same speed. */
  private List<Supplier<LongFunction<TrueState>>> drawLane(TrueState first) {
    List<Supplier<LongFunction<TrueState>>> members = new ArrayList<>();
    TrueState start = first;
    for (int count = random.nextInt(3, 7); count > 0; count--) {
      members.add(
          createStraightPath(
              start.withVelocity(first.speed() + random.nextDouble(-0.3, 0.3), first.course()), 0));
      start = start.moveTowards(first.course(), -random.nextDouble(300, 2_000));
    }
    return members;
  }

  /** Two objects pass within 100 m, at the same altitude and at an angle of 10 to 170 degrees. */
  private List<Supplier<LongFunction<TrueState>>> drawCrossing(TrueState first) {
    int crossingMillis = random.nextInt(LATE_MILLIS);
    TrueState second =
        first
            .moveTowards(random.nextDouble(360), random.nextDouble(100))
            .withVelocity(
                first.speed() * random.nextDouble(0.9, 1.1),
                first.course() + random.nextDouble(10, 170));
    return List.of(
        createStraightPath(first, crossingMillis), createStraightPath(second, crossingMillis));
  }

  private static Supplier<LongFunction<TrueState>> createStraightPath(
      TrueState state, int atMillis) {
    return () ->
        millis -> state.moveTowards(state.course(), state.speed() * (millis - atMillis) / 1000);
  }

  private List<Radar> drawRadars(TrueState start) {
    List<Radar> nearest = new ArrayList<>(radars);
    nearest.sort(
        Comparator.comparingDouble(
            radar -> start.getDisplacement(radar.latitude(), radar.longitude()).getLengthMetres()));
    Collections.shuffle(nearest.subList(0, NEARBY_SENSOR_COUNT), random);
    return nearest.subList(0, random.nextInt(2, 5));
  }

  /** Advances a motion in whole seconds, so that the path does not depend on who samples it. */
  private static final class ManoeuvringPath implements LongFunction<TrueState> {
    private final Motion motion;
    private TrueState previous;
    private TrueState next;
    private long nextMillis;

    ManoeuvringPath(DomainProfile profile, long pathSeed) {
      motion = new Motion(profile, new SplittableRandom(pathSeed));
      next = motion.getState();
      previous = next;
    }

    @Override
    public TrueState apply(long millis) {
      for (; nextMillis < millis; nextMillis += 1000) {
        motion.advanceTime(1);
        previous = next;
        next = motion.getState();
      }
      return next.interpolateState(previous, (nextMillis - millis) / 1000.0);
    }
  }
}
