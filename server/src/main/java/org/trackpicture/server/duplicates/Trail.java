package org.trackpicture.server.duplicates;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Displacement;
import org.trackpicture.core.track.Kinematics;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackState;

/** The recent positions that one source has given a track, oldest first. They share one bias. */
final class Trail {
  private static final int CAPACITY = 24;
  private static final int PREDICTION_INTERVAL_COUNT = 3;

  /** A source that states no accuracy can be a radar. */
  private static final double UNSTATED_ERROR_METRES = 100;

  /** The acceleration in m/s^2 that bounds the error of interpolating between two positions. */
  private static final double ACCELERATION = 4;

  /**
   * How two trails lie to each other during their common time.
   *
   * @param offset the mean displacement from the first to the second
   * @param driftCost the squared rate of change of that displacement, in standard deviations
   */
  record Fit(Offset offset, double driftCost, int sampleCount, double spanSeconds) {}

  /**
   * The true position, with the source's bias, is rarely further than {@code errorMetres} from it.
   */
  record Prediction(double latitude, double longitude, double errorMetres) {}

  private record Residual(double seconds, Displacement displacement, double weight) {}

  private final Precision precision;
  private final long startTime;

  /** Each position has its time since {@code startTime}, its latitude and its longitude. */
  private final int[] samples = new int[3 * CAPACITY];

  private int sampleCount;
  private double errorMetres;

  Trail(Precision precision, TrackState first) {
    this.precision = precision;
    startTime = first.observation().time();
  }

  /** Ignores a position that is not later than the last one. */
  void addPosition(TrackState track) {
    Observation observation = track.observation();
    int time = (int) (observation.time() - startTime);
    if (sampleCount > 0 && time <= samples[3 * sampleCount - 3]) {
      return;
    }
    if (sampleCount == CAPACITY) {
      System.arraycopy(samples, 3, samples, 0, 3 * --sampleCount);
    }
    samples[3 * sampleCount] = time;
    samples[3 * sampleCount + 1] = observation.latitude();
    samples[3 * sampleCount++ + 2] = observation.longitude();
    errorMetres =
        Double.isNaN(track.attributes().getAccuracy().horizontalMetres())
            ? UNSTATED_ERROR_METRES
            : Kinematics.getErrorMetres(track.attributes().quality());
  }

  int getSampleCount() {
    return sampleCount;
  }

  /** Returns whether the first and the last position differ by more than their noise. */
  boolean showsMotion() {
    int last = sampleCount - 1;
    return Displacement.between(
                getLatitude(0), getLongitude(0), getLatitude(last), getLongitude(last))
            .getLengthMetres()
        > Kinematics.MAX_DEVIATIONS * Math.sqrt(2) * errorMetres;
  }

  /** Extrapolates to Unix time {@code seconds}. It needs two positions. */
  Prediction predictPosition(double seconds) {
    int last = sampleCount - 1;
    int first = Math.max(0, last - PREDICTION_INTERVAL_COUNT);
    double[] position = interpolatePosition(first, last, seconds);
    double ageSeconds = Math.abs(seconds - getSeconds(last));
    double spanSeconds = getSeconds(last) - getSeconds(first);
    return new Prediction(
        position[0],
        position[1],
        2 * errorMetres * (1 + ageSeconds / spanSeconds)
            + ACCELERATION / 2 * ageSeconds * (ageSeconds + spanSeconds));
  }

  /** Returns null if the trails have no common time. */
  @Nullable Fit fitTrail(Trail other) {
    // Interpolation is more exact in the trail with the shorter intervals.
    boolean isDenser = getIntervalSeconds() <= other.getIntervalSeconds();
    List<Residual> residuals = isDenser ? listResiduals(other) : other.listResiduals(this);
    if (residuals.isEmpty()) {
      return null;
    }
    double weight = 0;
    double north = 0;
    double east = 0;
    double seconds = 0;
    double firstSeconds = residuals.get(0).seconds();
    for (Residual residual : residuals) {
      weight += residual.weight();
      north += residual.weight() * residual.displacement().northMetres();
      east += residual.weight() * residual.displacement().eastMetres();
      seconds += residual.weight() * (residual.seconds() - firstSeconds);
    }
    Offset mean = new Offset(north / weight, east / weight, 1 / weight);
    return new Fit(
        isDenser ? mean : mean.reverseOffset(),
        computeDriftCost(residuals, firstSeconds + seconds / weight),
        residuals.size(),
        residuals.get(residuals.size() - 1).seconds() - firstSeconds);
  }

  private static double computeDriftCost(List<Residual> residuals, double meanSeconds) {
    double north = 0;
    double east = 0;
    double moment = 0;
    for (Residual residual : residuals) {
      double seconds = residual.seconds() - meanSeconds;
      north += residual.weight() * seconds * residual.displacement().northMetres();
      east += residual.weight() * seconds * residual.displacement().eastMetres();
      moment += residual.weight() * seconds * seconds;
    }
    return residuals.size() < 2 ? 0 : (north * north + east * east) / moment;
  }

  /** Returns the displacement from this trail to each position of {@code other} within its time. */
  private List<Residual> listResiduals(Trail other) {
    List<Residual> residuals = new ArrayList<>();
    double noiseVariance = errorMetres * errorMetres + other.errorMetres * other.errorMetres;
    int nextIndex = 1;
    for (int index = 0; index < other.sampleCount; index++) {
      double seconds = other.getSeconds(index);
      while (nextIndex < sampleCount && getSeconds(nextIndex) < seconds) {
        nextIndex++;
      }
      if (nextIndex < sampleCount && seconds >= getSeconds(0)) {
        double[] position = interpolatePosition(nextIndex - 1, nextIndex, seconds);
        double curveMetres =
            ACCELERATION
                / 2
                * (seconds - getSeconds(nextIndex - 1))
                * (getSeconds(nextIndex) - seconds);
        residuals.add(
            new Residual(
                seconds,
                Displacement.between(
                    position[0], position[1], other.getLatitude(index), other.getLongitude(index)),
                1 / (noiseVariance + curveMetres * curveMetres)));
      }
    }
    return residuals;
  }

  private double[] interpolatePosition(int fromIndex, int toIndex, double seconds) {
    double fraction =
        (seconds - getSeconds(fromIndex)) / (getSeconds(toIndex) - getSeconds(fromIndex));
    return new double[] {
      getLatitude(fromIndex) + fraction * (getLatitude(toIndex) - getLatitude(fromIndex)),
      getLongitude(fromIndex)
          + fraction * Math.IEEEremainder(getLongitude(toIndex) - getLongitude(fromIndex), 360)
    };
  }

  private double getIntervalSeconds() {
    return (getSeconds(sampleCount - 1) - getSeconds(0)) / (sampleCount - 1);
  }

  private double getSeconds(int index) {
    return precision.toMillis(startTime + samples[3 * index]) / 1000.0;
  }

  private double getLatitude(int index) {
    return precision.toDegrees(samples[3 * index + 1]);
  }

  private double getLongitude(int index) {
    return precision.toDegrees(samples[3 * index + 2]);
  }
}
