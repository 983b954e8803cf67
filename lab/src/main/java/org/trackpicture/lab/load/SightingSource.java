package org.trackpicture.lab.load;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.lab.load.SensedObject.Sighting;

/** One sensor's reports of one object of a multi-sensor load. */
final class SightingSource extends TrackSource {
  private final SensedObject object;
  private final Sighting sighting;
  private final int postIndex;
  private final LongFunction<TrueState> path;
  private final RandomGenerator random;
  private long observationMillis;

  SightingSource(long seed, SensedObject object, Sighting sighting, int postIndex) {
    this.object = object;
    this.sighting = sighting;
    this.postIndex = postIndex;
    path = object.paths().get();
    random =
        new SplittableRandom(
            Hashes.combineHashes(
                Hashes.combineHashes(seed, Hashes.hashText(sighting.trackId())),
                sighting.radar().index()));
    observationMillis = (long) object.startMillis() + random.nextInt(sighting.radar().scanMillis());
  }

  @Override
  long getObservationMillis() {
    return observationMillis;
  }

  @Override
  TrackSource emitReports(Consumer<LoadReport> sink) {
    Radar radar = sighting.radar();
    Measurement measurement =
        Measurement.drawMeasurement(
            path.apply(observationMillis).moveBy(radar.northBiasMetres(), radar.eastBiasMetres()),
            radar.noise(),
            random);
    Accuracy accuracy = radar.noise().toAccuracy(!Double.isNaN(measurement.altitude()));
    sink.accept(
        new LoadReport(
            observationMillis,
            postIndex,
            sighting.trackId(),
            observationMillis,
            object.domain(),
            object.affiliation(),
            measurement.latitude(),
            measurement.longitude(),
            measurement.altitude(),
            radar.statesVelocity() ? measurement.speed() : Double.NaN,
            radar.statesVelocity() ? measurement.course() : Double.NaN,
            "",
            radar.statesVelocity()
                ? accuracy
                : new Accuracy(
                    accuracy.horizontalMetres(), accuracy.altitudeMetres(), Double.NaN, Double.NaN),
            radar.index(),
            object.address()));
    observationMillis += radar.scanMillis();
    return this;
  }
}
