package org.trackpicture.server.duplicates;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Learns by how much two sources disagree, from the pairs of their tracks that have no rival. That
 * separates the members of a formation who are closer together than the sources' biases.
 */
final class SourceBiases {
  /** What is assumed about two sources until their bias is learned. */
  static final Offset PRIOR = new Offset(0, 0, 300 * 300);

  private static final int MIN_SAMPLE_COUNT = 5;
  private static final int MAX_SAMPLE_COUNT = 64;
  private static final int MAX_SOURCE_PAIR_COUNT = 4_096;
  private static final double MIN_VARIANCE = 15 * 15;

  /** The median of a squared two-dimensional Gaussian error is this many variances. */
  private static final double MEDIAN_SQUARE_RATIO = 2 * Math.log(2);

  /** {@code first} is the smaller name. */
  private record SourcePair(String first, String second) {
    static SourcePair createPair(String source, String otherSource) {
      return source.compareTo(otherSource) < 0
          ? new SourcePair(source, otherSource)
          : new SourcePair(otherSource, source);
    }
  }

  /** The offsets from the first source to the second, by the id of the first source's track. */
  private final Map<SourcePair, Map<String, Offset>> samplesByPair = new LinkedHashMap<>();

  private final Map<SourcePair, Offset> estimatesByPair = new HashMap<>();

  void addSample(Candidate from, Candidate to, Offset offset) {
    SourcePair pair = SourcePair.createPair(from.getSource(), to.getSource());
    Map<String, Offset> samples =
        samplesByPair.computeIfAbsent(pair, unused -> new LinkedHashMap<>());
    boolean isForward = pair.first().equals(from.getSource());
    samples.put((isForward ? from : to).getId(), isForward ? offset : offset.reverseOffset());
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.remove(samples.keySet().iterator().next());
    }
    if (samplesByPair.size() > MAX_SOURCE_PAIR_COUNT) {
      samplesByPair.remove(samplesByPair.keySet().iterator().next());
    }
  }

  /** Makes {@link #findBias} use the samples that have been added. */
  void updateEstimates() {
    estimatesByPair.clear();
    samplesByPair.forEach(
        (pair, samples) -> {
          if (samples.size() >= MIN_SAMPLE_COUNT) {
            estimatesByPair.put(pair, estimateBias(samples.values()));
          }
        });
  }

  /** Returns the offset between two tracks of one object, or null if it has not been learned. */
  @Nullable Offset findBias(Candidate from, Candidate to) {
    SourcePair pair = SourcePair.createPair(from.getSource(), to.getSource());
    Offset bias = estimatesByPair.get(pair);
    return bias == null || pair.first().equals(from.getSource()) ? bias : bias.reverseOffset();
  }

  /** Medians ignore false pairs. A bias that varies with the position raises the variance. */
  private static Offset estimateBias(Collection<Offset> samples) {
    double north = computeMedian(samples, Offset::northMetres);
    double east = computeMedian(samples, Offset::eastMetres);
    double spread =
        computeMedian(
                samples,
                sample ->
                    Math.pow(sample.northMetres() - north, 2)
                        + Math.pow(sample.eastMetres() - east, 2))
            / MEDIAN_SQUARE_RATIO;
    double noise = computeMedian(samples, Offset::variance);
    double medianVariance = Math.PI / 2 * Math.max(spread, noise) / samples.size();
    return new Offset(north, east, MIN_VARIANCE + medianVariance + Math.max(0, spread - noise));
  }

  private static double computeMedian(Collection<Offset> samples, ToDoubleFunction<Offset> value) {
    return samples.stream().mapToDouble(value).sorted().toArray()[samples.size() / 2];
  }
}
