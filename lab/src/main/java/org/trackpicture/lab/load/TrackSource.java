package org.trackpicture.lab.load;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.load.DomainProfile.Sensor;

/** The reports of one track, from its appearance to its end. They depend on no other track. */
final class TrackSource {
  private static final double DUPLICATE_PROBABILITY = 0.005;
  private static final double LATE_PROBABILITY = 0.005;
  private static final double BOTH_POSTS_PROBABILITY = 0.25;
  private static final long MEAN_LIFETIME_MILLIS = 2 * 3_600_000;
  private static final double HOT_MISS_PROBABILITY = 0.02;
  private static final double HOT_JITTER_FRACTION = 0.2;
  private static final double ALTITUDE_NOISE_METRES = 1;

  private final LoadSettings settings;
  private final TrackPlan plan;
  private final int ordinal;
  private final RandomGenerator random;
  private final Motion motion;
  private final String trackId;
  private final String label;
  private final Affiliation affiliation;
  private final double periodMillis;
  private final long endMillis;
  private final long velocityKnownMillis;
  private double observationMillis;

  /** The next source in the same bucket of the generator's timing wheel. */
  @Nullable TrackSource nextInBucket;

  /** Creates track number {@code ordinal} of {@code plan}, which appears at {@code startMillis}. */
  TrackSource(LoadSettings settings, TrackPlan plan, int ordinal, long startMillis) {
    this.settings = settings;
    this.plan = plan;
    this.ordinal = ordinal;
    random =
        new SplittableRandom(
            Hashes.combineHashes(Hashes.combineHashes(settings.seed(), plan.index()), ordinal));
    Domain domain = plan.profile().domain();
    long serial = plan.firstSerial() + (long) ordinal * plan.serialStride();
    trackId =
        plan.global()
            ? TrackNames.formatGlobalId(domain, serial, settings.seed())
            : settings.posts().get(plan.postIndex()).name() + "/" + serial;
    label = TrackNames.drawLabel(domain, random);
    affiliation = TrackNames.drawAffiliation(random);
    motion = new Motion(plan.profile(), random);
    double rateFactor = plan.hot() ? 1 : random.nextDouble(0.6, 1.4);
    periodMillis = plan.meanIntervalMillis() / rateFactor * (1 - getMissProbability());
    observationMillis = startMillis + random.nextDouble(plan.meanIntervalMillis() / rateFactor);
    endMillis = startMillis + (long) (MEAN_LIFETIME_MILLIS * random.nextExponential());
    boolean velocityUnknown =
        random.nextDouble() < plan.profile().sensor().unknownVelocityProbability();
    velocityKnownMillis = startMillis + (velocityUnknown ? random.nextInt(10_000) : 0);
  }

  /** Returns the mean number of reports per observation of a track with one or two posts. */
  static double getReportsPerObservation(boolean shared) {
    return 1 + DUPLICATE_PROBABILITY + (shared ? BOTH_POSTS_PROBABILITY : 0);
  }

  long getObservationMillis() {
    return (long) observationMillis;
  }

  /**
   * Passes the reports of the next observation to {@code sink}; none is submitted before it is
   * observed. Returns the source of the following observation: this one, or its replacement.
   */
  TrackSource emitReports(Consumer<LoadReport> sink) {
    long nowMillis = getObservationMillis();
    boolean fromFirstPost = random.nextBoolean();
    LoadReport report =
        observeTrack(nowMillis, fromFirstPost ? plan.postIndex() : plan.secondPostIndex());
    boolean late = random.nextDouble() < LATE_PROBABILITY;
    sink.accept(
        late
            ? report.withSubmission(nowMillis + random.nextInt(500, 8000), report.postIndex())
            : report);
    if (random.nextDouble() < DUPLICATE_PROBABILITY) {
      sink.accept(report.withSubmission(nowMillis + random.nextInt(1, 2000), report.postIndex()));
    }
    if (plan.secondPostIndex() != plan.postIndex()
        && random.nextDouble() < BOTH_POSTS_PROBABILITY) {
      sink.accept(
          report.withSubmission(
              nowMillis + random.nextInt(1, 200),
              fromFirstPost ? plan.secondPostIndex() : plan.postIndex()));
    }
    if (nowMillis >= endMillis) {
      return new TrackSource(settings, plan, ordinal + 1, nowMillis + 1);
    }
    double intervalMillis = drawIntervalMillis();
    observationMillis += intervalMillis;
    motion.advanceTime(intervalMillis / 1000);
    return this;
  }

  private double getMissProbability() {
    return plan.hot() ? HOT_MISS_PROBABILITY : plan.profile().sensor().missProbability();
  }

  private double drawIntervalMillis() {
    double jitter = plan.hot() ? HOT_JITTER_FRACTION : plan.profile().sensor().jitterFraction();
    double intervalMillis = 0;
    do {
      intervalMillis +=
          periodMillis * (1 + jitter * (random.nextDouble() + random.nextDouble(-1, 0)));
    } while (random.nextDouble() < getMissProbability());
    return Math.max(1, intervalMillis);
  }

  private LoadReport observeTrack(long nowMillis, int postIndex) {
    Sensor sensor = plan.profile().sensor();
    // A receiver that stands still holds its position and course.
    double noiseFactor = motion.speed == 0 ? 0.1 : 1;
    double ownNoise = sensor.positionNoise() * noiseFactor;
    double positionNoise =
        Math.sqrt(ownNoise * ownNoise + settings.radarNoiseMetres() * settings.radarNoiseMetres());
    double latitude =
        motion.latitude + random.nextGaussian() * positionNoise / Motion.METRES_PER_DEGREE;
    double longitude =
        motion.longitude
            + random.nextGaussian() * positionNoise / motion.getMetresPerLongitudeDegree();
    double altitude = motion.altitude + random.nextGaussian() * ALTITUDE_NOISE_METRES;
    double speed =
        Math.abs(motion.speed + random.nextGaussian() * sensor.speedNoise() * noiseFactor);
    double course = motion.course + random.nextGaussian() * sensor.courseNoise() * noiseFactor;
    boolean velocityKnown = nowMillis >= velocityKnownMillis;
    return new LoadReport(
        nowMillis,
        postIndex,
        trackId,
        nowMillis,
        plan.profile().domain(),
        affiliation,
        roundToStep(latitude, 1e7),
        roundToStep(longitude, 1e7),
        roundToStep(altitude, 100),
        velocityKnown ? roundToStep(speed, 1000) : Double.NaN,
        velocityKnown ? Math.floorMod(Math.round(course * 1000), 360_000) / 1000.0 : Double.NaN,
        label);
  }

  /** Keeps the decimal form of {@code value} as short as a real sensor's. */
  private static double roundToStep(double value, double stepsPerUnit) {
    return Math.rint(value * stepsPerUnit) / stepsPerUnit;
  }
}
