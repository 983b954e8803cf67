package org.trackpicture.lab.load;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.wire.Hashes;

/** A track of the {@link LoadMix#BRIGADE} mix. */
final class BrigadeTrackSource extends TrackSource {
  private static final double DUPLICATE_PROBABILITY = 0.005;
  private static final double LATE_PROBABILITY = 0.005;
  private static final double BOTH_POSTS_PROBABILITY = 0.25;
  private static final long MEAN_LIFETIME_MILLIS = 2 * 3_600_000;
  private static final double HOT_MISS_PROBABILITY = 0.02;
  private static final double HOT_JITTER_FRACTION = 0.2;

  private final LoadSettings settings;
  private final BrigadeTrackPlan plan;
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

  /** Creates track number {@code ordinal} of {@code plan}, which appears at {@code startMillis}. */
  BrigadeTrackSource(LoadSettings settings, BrigadeTrackPlan plan, int ordinal, long startMillis) {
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

  @Override
  long getObservationMillis() {
    return (long) observationMillis;
  }

  @Override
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
      return new BrigadeTrackSource(settings, plan, ordinal + 1, nowMillis + 1);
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
    Measurement measurement =
        Measurement.drawMeasurement(
            motion.getState(),
            plan.profile().sensor().getNoise(motion.speed == 0, settings.radarNoiseMetres()),
            random);
    boolean velocityKnown = nowMillis >= velocityKnownMillis;
    return new LoadReport(
        nowMillis,
        postIndex,
        trackId,
        nowMillis,
        plan.profile().domain(),
        affiliation,
        measurement.latitude(),
        measurement.longitude(),
        measurement.altitude(),
        velocityKnown ? measurement.speed() : Double.NaN,
        velocityKnown ? measurement.course() : Double.NaN,
        label,
        Accuracy.NONE);
  }
}
