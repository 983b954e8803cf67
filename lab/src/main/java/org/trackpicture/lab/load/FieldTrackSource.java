package org.trackpicture.lab.load;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.load.FieldTrackPlan.Feed;

/** A track of a field load. */
final class FieldTrackSource extends TrackSource {
  /** Per observation, the probability of a duplicate, and also that of a late report. */
  private static final double REDUNDANCY_PROBABILITY =
      FieldPlanner.REDUNDANT_REPORT_SHARE / (1 - FieldPlanner.REDUNDANT_REPORT_SHARE) / 2;

  private final LoadSettings settings;
  private final FieldTrackPlan plan;
  private final int ordinal;
  private final RandomGenerator random;
  private final Motion motion;
  private final String trackId;
  private final String label;
  private final Affiliation affiliation;
  private double observationMillis;

  /** Creates track number {@code ordinal} of {@code plan}, at a random phase of its interval. */
  FieldTrackSource(LoadSettings settings, FieldTrackPlan plan, int ordinal) {
    this.settings = settings;
    this.plan = plan;
    this.ordinal = ordinal;
    random =
        new SplittableRandom(
            Hashes.combineHashes(Hashes.combineHashes(settings.seed(), plan.index()), ordinal));
    trackId = drawTrackId();
    // Nobody identifies a track that lasts for less than a minute.
    boolean isIdentified = Double.isInfinite(plan.meanLifetimeMillis());
    label = isIdentified ? TrackNames.drawLabel(plan.profile().domain(), random) : "";
    affiliation = isIdentified ? TrackNames.drawAffiliation(random) : Affiliation.UNKNOWN;
    motion = new Motion(plan.profile(), random);
    observationMillis = random.nextDouble(plan.first().sensor().intervalMillis());
  }

  @Override
  long getObservationMillis() {
    return (long) observationMillis;
  }

  @Override
  TrackSource emitReports(Consumer<LoadReport> sink) {
    boolean fromFirstFeed = random.nextBoolean();
    Feed feed = fromFirstFeed ? plan.first() : plan.second();
    LoadReport report = observeTrack(feed);
    sink.accept(report);
    if (random.nextDouble() < REDUNDANCY_PROBABILITY) {
      Feed otherFeed = fromFirstFeed ? plan.second() : plan.first();
      sink.accept(
          report.withSubmission(
              report.submitMillis() + random.nextInt(1, 2000), otherFeed.postIndex()));
    }
    double intervalMillis = drawIntervalMillis();
    if (random.nextDouble() < intervalMillis / plan.meanLifetimeMillis()) {
      FieldTrackSource replacement = new FieldTrackSource(settings, plan, ordinal + 1);
      replacement.observationMillis = observationMillis + intervalMillis;
      return replacement;
    }
    advanceTime(intervalMillis / 2);
    if (random.nextDouble() < REDUNDANCY_PROBABILITY) {
      // A late report is observed between two regular ones, and submitted after both.
      long submitMillis =
          (long) (observationMillis + intervalMillis / 2) + random.nextInt(1000, 8000);
      sink.accept(observeTrack(feed).withSubmission(submitMillis, feed.postIndex()));
    }
    advanceTime(intervalMillis / 2);
    return this;
  }

  private String drawTrackId() {
    long serial = plan.firstSerial() + (long) ordinal * plan.serialStride();
    return switch (plan.idStyle()) {
      case HOME -> settings.posts().get(plan.first().postIndex()).name() + "/" + serial;
      case GLOBAL -> TrackNames.formatGlobalId(plan.profile().domain(), serial, settings.seed());
      case UUID -> new UUID(random.nextLong(), random.nextLong()).toString();
    };
  }

  private double drawIntervalMillis() {
    FieldSensor sensor = plan.first().sensor();
    return sensor.intervalMillis()
        * (1 + sensor.jitterFraction() * (random.nextDouble() + random.nextDouble(-1, 0)));
  }

  private void advanceTime(double millis) {
    observationMillis += millis;
    motion.advanceTime(millis / 1000);
  }

  private LoadReport observeTrack(Feed feed) {
    Noise noise = feed.sensor().noise();
    Measurement measurement = Measurement.drawMeasurement(motion.getState(), noise, random);
    return new LoadReport(
        feed.sensor().getDeliveryMillis(getObservationMillis()),
        feed.postIndex(),
        trackId,
        getObservationMillis(),
        plan.profile().domain(),
        affiliation,
        measurement.latitude(),
        measurement.longitude(),
        measurement.altitude(),
        measurement.speed(),
        measurement.course(),
        label,
        settings.mix() == LoadMix.FIELD
            ? noise.toAccuracy(!Double.isNaN(motion.altitude))
            : Accuracy.NONE);
  }
}
