package org.trackpicture.lab.benchmark;

import java.util.EnumMap;
import java.util.Map;
import org.trackpicture.core.codec.CodeLengths.Part;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;
import org.trackpicture.core.track.TrackState;

/**
 * Sums the bits that rounded values would need if the decoder knew the true ones, given Gaussian
 * noise of the stated accuracy.
 */
final class NoiseEntropy {
  /** Below this deviation in steps, only values near the edge of a step are uncertain. */
  private static final double MIN_SMOOTH_DEVIATION = 0.3;

  private final Map<Part, Double> bitCounts = new EnumMap<>(Part.class);

  void addState(TrackState state, Precision precision) {
    RoundingSteps steps =
        RoundingSteps.fromAccuracy(state.attributes().quality().accuracy(), precision);
    int latitude = state.observation().latitude();
    double deviation = steps.getHorizontalDeviation();
    addValue(Part.POSITION, deviation, steps.getLatitudeStep());
    addValue(
        Part.POSITION,
        deviation / Math.cos(Math.toRadians(precision.toDegrees(latitude))),
        steps.getLongitudeStep(latitude, precision));
    addValue(Part.ALTITUDE, steps.getAltitudeDeviation(), steps.getAltitudeStep());
    addValue(Part.SPEED, steps.getSpeedDeviation(), steps.getSpeedStep());
    addValue(Part.COURSE, steps.getCourseDeviation(), steps.getCourseStep());
  }

  /** Returns the sums since the previous call. */
  Map<Part, Double> takeBitCounts() {
    Map<Part, Double> result = Map.copyOf(bitCounts);
    bitCounts.clear();
    return result;
  }

  private void addValue(Part part, double deviation, int step) {
    if (deviation > 0) {
      double smoothDeviation = Math.max(MIN_SMOOTH_DEVIATION, deviation / step);
      double variance = smoothDeviation * smoothDeviation + 1.0 / 12;
      double bitCount = Math.log(2 * Math.PI * Math.E * variance) / Math.log(4);
      bitCounts.merge(part, bitCount * deviation / step / smoothDeviation, Double::sum);
    }
  }
}
